CREATE TABLE buyers (id int PRIMARY KEY, name text) WITH (shard_key = 'id')
CREATE TABLE orders (id int PRIMARY KEY, buyer_id int, status text, number text UNIQUE) WITH (shard_key = 'id')
CREATE TABLE settings (id int PRIMARY KEY, buyer_id int, status text)
INSERT INTO buyers SELECT n, 'name-' || n % 7 FROM generate_series(1, 20) n
INSERT INTO orders SELECT n, n % 23, 'new', n FROM generate_series(1, 60) n
INSERT INTO settings SELECT n, n % 23, 'new' FROM generate_series(1, 30) n
-- Hibernate joins the target of a write to itself by ctid.
UPDATE orders o SET status = b.name FROM orders dml_target_ JOIN buyers b ON b.id = dml_target_.buyer_id WHERE b.name > 'name-3' AND o.ctid = dml_target_.ctid
UPDATE orders dml_target_ SET status = coalesce(b.name, 'none') FROM orders o LEFT JOIN buyers b ON b.id = o.buyer_id WHERE o.id > 40 AND dml_target_.ctid = o.ctid
UPDATE orders t SET number = o.number || 'x' FROM orders o JOIN buyers b ON b.id = o.buyer_id WHERE o.id = 5 AND t.ctid = o.ctid RETURNING t.number
UPDATE settings t SET status = b.name FROM settings s JOIN buyers b ON b.id = s.buyer_id WHERE t.ctid = s.ctid
DELETE FROM orders t USING orders o JOIN buyers b ON b.id = o.buyer_id WHERE b.name = 'name-1' AND t.ctid = o.ctid
SELECT * FROM orders ORDER BY 1
SELECT * FROM settings ORDER BY 1
REFUSED UPDATE orders o SET status = 'x' FROM buyers b WHERE o.ctid = b.ctid
REFUSED UPDATE orders t SET status = 'x' FROM orders o WHERE t.ctid = o.ctid OR t.id = 1
REFUSED UPDATE orders t SET status = o.ctid::text FROM orders o WHERE t.ctid = o.ctid
-- Sequelize locks a page through the query that joins its associations.
SELECT b.*, o.id FROM (SELECT id, name FROM buyers b ORDER BY name, id LIMIT 3) AS b LEFT OUTER JOIN orders o ON b.id = o.buyer_id ORDER BY b.name, b.id, o.id FOR UPDATE OF b SKIP LOCKED
SELECT b.*, o.id FROM (SELECT id, name FROM buyers ORDER BY id LIMIT 3 OFFSET 1) AS b JOIN orders o ON b.id = o.buyer_id ORDER BY b.id, o.id FOR NO KEY UPDATE
SELECT * FROM (SELECT DISTINCT name FROM buyers LIMIT 3) AS b FOR UPDATE
SELECT o.id FROM orders o LEFT JOIN (SELECT id FROM buyers LIMIT 5) b ON b.id = o.buyer_id FOR UPDATE OF b
REFUSED SELECT * FROM (SELECT id FROM buyers) AS b WHERE id > 3 FOR UPDATE
