CREATE TABLE orders (is_deleted bool DEFAULT false, buyer_id int, number int, status text DEFAULT 'new', code text UNIQUE, PRIMARY KEY (buyer_id, number)) WITH (shard_key = 'buyer_id')
CREATE TABLE regions (id int PRIMARY KEY, name text) WITH (reference = true)
CREATE TABLE changes (number int, status text, is_deleted bool)
INSERT INTO orders (is_deleted, buyer_id, number) SELECT n % 4 = 0, n % 7, n FROM generate_series(1, 40) n
INSERT INTO changes VALUES (3, 'held', false), (4, 'held', false), (5, 'held', true)
CREATE VIEW live AS SELECT buyer_id, number, status, code FROM orders o WHERE NOT o.is_deleted OR number = 40
CREATE VIEW paid AS SELECT number, buyer_id, status, upper(status) AS label, code AS reference FROM live WHERE status = 'paid'
CREATE VIEW all_regions AS TABLE regions
UPDATE live SET status = 'paid' WHERE number < 10 OR number > 35
UPDATE live SET status = 'lost' WHERE buyer_id = 5 AND number = 12
UPDATE live l SET status = l.status || '!' WHERE l.buyer_id = 4 AND number = 11 RETURNING *
UPDATE script_view_writes.live SET code = 'a' WHERE script_view_writes.live.number = 13 RETURNING number, live.*
UPDATE live SET status = c.status FROM changes c WHERE c.number = live.number AND NOT c.is_deleted RETURNING live.number
INSERT INTO live VALUES (1, 50), (2, 51) RETURNING *
INSERT INTO live (number, buyer_id, code) VALUES (52, 3, 'a')
INSERT INTO live SELECT buyer_id, number + 100, status FROM orders WHERE is_deleted
INSERT INTO live VALUES (4, 4, 'again') ON CONFLICT (buyer_id, number) DO UPDATE SET status = live.status || excluded.status RETURNING *
INSERT INTO paid VALUES (60, 6, 'unpaid')
DELETE FROM paid WHERE number % 2 = 0
WITH deleted AS (DELETE FROM paid WHERE number = 1 RETURNING number) SELECT * FROM deleted
DELETE FROM live WHERE number IN (SELECT number + 10 FROM paid)
SELECT * FROM orders ORDER BY number
INSERT INTO all_regions VALUES (1, 'north'), (2, 'south')
UPDATE all_regions SET name = upper(name) WHERE id = 2
DELETE FROM all_regions WHERE id = 1
SELECT DISTINCT name FROM regions, orders
-- PostgreSQL's own errors.
CREATE VIEW counts AS SELECT buyer_id FROM orders GROUP BY 1
CREATE VIEW first_orders AS SELECT buyer_id FROM orders LIMIT 1
CREATE VIEW repeated AS SELECT buyer_id, generate_series(1, 2) FROM orders
DELETE FROM counts
DELETE FROM first_orders
DELETE FROM repeated WHERE buyer_id = 1
UPDATE live SET is_deleted = true
UPDATE paid SET label = 'x'
INSERT INTO live VALUES (1, 70, 'new', 'b', true)
BEGIN READ ONLY
DELETE FROM live
ROLLBACK
-- The table would give these names another meaning.
REFUSED UPDATE paid SET reference = 'b'
REFUSED DELETE FROM paid WHERE label = 'PAID'
REFUSED DELETE FROM paid RETURNING *
REFUSED DELETE FROM live RETURNING row_to_json(live)
REFUSED DELETE FROM live RETURNING live.row_to_json
REFUSED DELETE FROM live USING changes WHERE is_deleted
REFUSED INSERT INTO live VALUES (4, 4) ON CONFLICT (buyer_id, number) DO UPDATE SET status = excluded::text
REFUSED UPDATE live SET buyer_id = buyer_id + 1
REFUSED MERGE INTO live USING changes ON true WHEN MATCHED THEN DELETE
ALTER VIEW live ALTER status SET DEFAULT 'default of the view'
REFUSED INSERT INTO live VALUES (1, 80)
ALTER VIEW live ALTER status DROP DEFAULT
ALTER VIEW live SET (check_option = local)
REFUSED UPDATE paid SET status = 'paid'
SELECT * FROM orders ORDER BY number
