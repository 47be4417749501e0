CREATE TABLE orders (buyer_id bigint, number int, merchant_id int, amount int, PRIMARY KEY (buyer_id, number)) WITH (shard_key = 'buyer_id')
INSERT INTO orders SELECT n % 7, n, n % 5, 10 * n FROM generate_series(1, 60) n
CREATE MATERIALIZED VIEW totals (merchant_id, total) WITH (shard_key = 'merchant_id') AS SELECT merchant_id, sum(amount), count(*) FROM orders GROUP BY 1
CREATE MATERIALIZED VIEW best AS SELECT * FROM totals ORDER BY total DESC LIMIT 2
CREATE MATERIALIZED VIEW best AS SELECT 1
CREATE MATERIALIZED VIEW IF NOT EXISTS best AS SELECT 1
UPDATE orders SET amount = amount * 3 WHERE merchant_id = 1
SELECT * FROM totals ORDER BY 1
REFRESH MATERIALIZED VIEW totals
SELECT * FROM totals ORDER BY 1
SELECT * FROM best ORDER BY 1
REFRESH MATERIALIZED VIEW best WITH DATA
SELECT o.number, b.total FROM best b JOIN orders o USING (merchant_id) WHERE o.number < 12 ORDER BY 1
-- CONCURRENTLY needs a unique index, which a failed refresh leaves intact.
REFRESH MATERIALIZED VIEW CONCURRENTLY totals
CREATE UNIQUE INDEX ON totals (merchant_id)
CREATE UNIQUE INDEX ON totals (total)
DELETE FROM orders WHERE merchant_id = 2
REFRESH MATERIALIZED VIEW CONCURRENTLY totals
SELECT * FROM totals ORDER BY 1
INSERT INTO orders VALUES (1, 100, 8, 5), (2, 101, 9, 5)
REFRESH MATERIALIZED VIEW totals
SELECT * FROM totals ORDER BY 1
DELETE FROM orders WHERE number = 101
BEGIN
REFRESH MATERIALIZED VIEW totals
SELECT count(*) FROM totals
ROLLBACK
SELECT count(*) FROM totals
BEGIN ISOLATION LEVEL REPEATABLE READ
REFUSED REFRESH MATERIALIZED VIEW totals
ROLLBACK
REFRESH MATERIALIZED VIEW totals
SELECT * FROM totals ORDER BY 1
-- Only REFRESH writes.
DELETE FROM totals
DELETE FROM best
UPDATE totals SET total = 0 WHERE merchant_id = 1
INSERT INTO totals VALUES (20, 1, 1)
WITH deleted AS (DELETE FROM best RETURNING *) SELECT count(*) FROM deleted
COPY totals FROM STDIN <<< 20\t1\t1\n
TRUNCATE totals
DROP TABLE best
ALTER TABLE totals ADD COLUMN note text
ALTER TABLE totals DROP COLUMN count CASCADE
DROP MATERIALIZED VIEW orders
ALTER MATERIALIZED VIEW orders RENAME TO other
REFRESH MATERIALIZED VIEW missing
DROP MATERIALIZED VIEW IF EXISTS missing
SELECT * FROM totals ORDER BY 1
-- Unpopulated views.
CREATE MATERIALIZED VIEW a_name_that_is_too_long_to_follow_the_prefix_of_its_query AS SELECT max(amount) FROM orders WITH NO DATA
SELECT * FROM a_name_that_is_too_long_to_follow_the_prefix_of_its_query
ALTER MATERIALIZED VIEW a_name_that_is_too_long_to_follow_the_prefix_of_its_query RENAME TO maximum
SELECT * FROM maximum
REFRESH MATERIALIZED VIEW CONCURRENTLY maximum
REFRESH MATERIALIZED VIEW maximum
SELECT * FROM maximum
REFRESH MATERIALIZED VIEW maximum WITH NO DATA
SELECT * FROM maximum
-- The query follows renames, and depends on its tables.
ALTER TABLE orders RENAME TO purchases
ALTER TABLE purchases RENAME amount TO price
ALTER TABLE maximum RENAME TO highest
ALTER MATERIALIZED VIEW highest RENAME COLUMN max TO price
COMMENT ON MATERIALIZED VIEW highest IS 'The highest price'
CREATE SCHEMA script_materialized_reports
ALTER MATERIALIZED VIEW highest SET SCHEMA script_materialized_reports
ALTER SCHEMA script_materialized_reports RENAME TO script_renamed_reports
REFRESH MATERIALIZED VIEW script_renamed_reports.highest
SELECT price, obj_description('script_renamed_reports.highest'::regclass) FROM script_renamed_reports.highest
DROP MATERIALIZED VIEW script_renamed_reports.highest
DROP SCHEMA script_renamed_reports
DROP MATERIALIZED VIEW totals
DROP TABLE purchases
DROP TABLE purchases CASCADE
SELECT relname FROM pg_class WHERE relnamespace = current_schema()::regnamespace
