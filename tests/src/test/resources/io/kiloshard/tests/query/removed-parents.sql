-- A child row is checked before a later write's foreign key action can reach it.
CREATE TABLE orders (buyer_id bigint, number int, PRIMARY KEY (buyer_id, number)) WITH (shard_key = 'buyer_id')
CREATE TABLE notes (buyer_id bigint, number int, body text, FOREIGN KEY (buyer_id, number) REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE) WITH (shard_key = 'buyer_id')
INSERT INTO orders SELECT b, n FROM generate_series(1, 9) b, generate_series(1, 6) n
WITH added AS (INSERT INTO notes VALUES (1, 1, 'a'), (2, 1, 'b'), (3, 1, 'c') RETURNING number) DELETE FROM orders WHERE number IN (SELECT number FROM added)
WITH added AS (INSERT INTO notes VALUES (1, 1, 'a'), (2, 1, 'b'), (3, 1, 'c') RETURNING *) UPDATE orders SET number = 11 WHERE number IN (SELECT number FROM added)
WITH added AS (INSERT INTO notes AS n SELECT b, 1, 'a' FROM generate_series(1, 5) b RETURNING body), removed AS (DELETE FROM orders WHERE number = 1 RETURNING 1) SELECT * FROM added
WITH added AS (INSERT INTO notes VALUES (1, 1, 'a'), (2, 1, 'b'), (3, NULL, 'c') RETURNING *) DELETE FROM orders WHERE number IN (SELECT number + 1 FROM added)
-- An entry that nothing reads runs last, so the cascade comes first.
WITH added AS (INSERT INTO notes VALUES (1, 3, 'd'), (2, 3, 'e'), (3, 3, 'f') RETURNING *) DELETE FROM orders WHERE number = 3
WITH added AS (INSERT INTO notes VALUES (1, 5, 'd'), (2, 5, 'e'), (3, 5, 'f') RETURNING 1), removed AS (DELETE FROM orders WHERE number = 5 RETURNING 1) SELECT (SELECT count(*) FROM removed), (SELECT count(*) FROM added)
WITH added AS (INSERT INTO notes VALUES (1, 6, 'd'), (2, 6, 'e'), (3, 6, 'f') RETURNING 1), removed AS (DELETE FROM orders WHERE number = 6 RETURNING 1) SELECT (SELECT count(*) FROM added), (SELECT count(*) FROM removed)
REFUSED WITH moved AS (UPDATE notes SET number = 4 WHERE number = 1 RETURNING number) DELETE FROM orders WHERE number IN (SELECT number FROM moved)
WITH moved AS (UPDATE notes SET number = 4 WHERE number = 1 RETURNING 1 AS number) DELETE FROM orders WHERE number IN (SELECT number FROM moved)
SELECT * FROM notes ORDER BY 1, 2, 3
SELECT count(*) FROM orders
CREATE TABLE regions (id int PRIMARY KEY) WITH (reference = true)
CREATE TABLE shops (id bigint, region_id int DEFAULT 2 REFERENCES regions ON DELETE SET NULL) WITH (shard_key = 'id')
INSERT INTO regions VALUES (1), (2), (3)
WITH added AS (INSERT INTO shops VALUES (1), (2) RETURNING id) DELETE FROM regions WHERE id IN (SELECT id FROM added)
WITH added AS (INSERT INTO shops VALUES (1), (3) RETURNING id) DELETE FROM regions WHERE id IN (SELECT id FROM added)
SELECT * FROM shops ORDER BY 1
-- MERGE takes its source rows in order. The settings make PostgreSQL's join keep that order.
SET enable_hashjoin = off
SET enable_mergejoin = off
CREATE TABLE comments (product_id bigint, id int, parent_id int, PRIMARY KEY (product_id, id), FOREIGN KEY (product_id, parent_id) REFERENCES comments ON DELETE CASCADE) WITH (shard_key = 'product_id')
INSERT INTO comments SELECT p, n, NULL FROM generate_series(1, 3) p, generate_series(1, 5) n
MERGE INTO comments c USING (VALUES (1, 9, 1), (1, 1, NULL)) s (product_id, id, parent_id) ON c.product_id = s.product_id AND c.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.product_id, s.id, s.parent_id)
MERGE INTO comments c USING (VALUES (1, 1, NULL), (1, 9, 1)) s (product_id, id, parent_id) ON c.product_id = s.product_id AND c.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.product_id, s.id, s.parent_id)
MERGE INTO comments c USING (VALUES (3, 9, 1), (2, 1, NULL)) s (product_id, id, parent_id) ON c.product_id = s.product_id AND c.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.product_id, s.id, s.parent_id)
MERGE INTO comments c USING (VALUES (2, 3), (3, NULL)) s (id, parent_id) ON c.product_id = 1 AND c.id = s.id WHEN MATCHED AND s.parent_id IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET parent_id = s.parent_id
MERGE INTO comments c USING (VALUES (9, 1), (1, NULL)) s (id, parent_id) ON c.product_id = 3 AND c.id = s.id WHEN MATCHED AND s.parent_id IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET parent_id = s.parent_id
SELECT * FROM comments ORDER BY 1, 2
CREATE TABLE categories (id int PRIMARY KEY, parent_id int REFERENCES categories ON DELETE SET NULL) WITH (reference = true)
CREATE TABLE pages (id int PRIMARY KEY, parent_id int REFERENCES pages ON DELETE CASCADE)
INSERT INTO categories VALUES (1), (2)
INSERT INTO pages VALUES (1), (2)
MERGE INTO categories c USING (VALUES (9), (1)) s (id) ON c.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (parent_id, id) VALUES ('1', s.id)
MERGE INTO pages c USING (VALUES (9), (1)) s (id) ON c.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1)
MERGE INTO pages c USING (VALUES (9), (1)) s (id) ON c.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id)
SELECT * FROM categories UNION ALL SELECT * FROM pages ORDER BY 1, 2
