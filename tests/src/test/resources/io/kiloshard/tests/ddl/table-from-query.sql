CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0)
CREATE TABLE orders (buyer_id bigint, number int, code varchar(8) COLLATE "C", amount cents, rate numeric(5, 2), PRIMARY KEY (buyer_id, number)) WITH (shard_key = 'buyer_id')
INSERT INTO orders SELECT n % 7, n, 'c' || n, 10 * n, n / 8.0 FROM generate_series(1, 60) n
CREATE TABLE copies AS SELECT * FROM orders WHERE number > 20
SELECT * FROM copies ORDER BY number
SELECT attname, format_type(atttypid, atttypmod), attcollation, attnotnull FROM pg_attribute WHERE attrelid = 'copies'::regclass AND attnum > 0 ORDER BY attnum
CREATE TABLE totals (remainder, total) WITH (shard_key = 'remainder') AS SELECT number % 5, sum(amount) FROM orders GROUP BY 1 WITH DATA
SELECT * FROM totals ORDER BY 1
SELECT total FROM totals WHERE remainder = 3
CREATE TABLE totals AS SELECT 1
CREATE TABLE IF NOT EXISTS totals AS SELECT 1, 2
SELECT count(*) FROM totals
CREATE TABLE IF NOT EXISTS top_orders AS (SELECT number FROM orders ORDER BY amount DESC LIMIT 3)
SELECT * FROM top_orders ORDER BY 1
CREATE TABLE no_rows AS TABLE orders WITH NO DATA
SELECT count(*) FROM no_rows
CREATE TABLE constants AS VALUES (1, 'a', NULL), (2, 'b', NULL)
SELECT *, pg_typeof(column3) FROM constants ORDER BY 1
CREATE TABLE "Mixed Case" AS WITH data AS (SELECT buyer_id, now() = transaction_timestamp() AS is_equal FROM orders) SELECT DISTINCT * FROM data
SELECT * FROM "Mixed Case" ORDER BY 1
-- A failure leaves no table.
CREATE TABLE failed AS SELECT 1 / (number - 30) AS ratio FROM orders
SELECT to_regclass('failed')
CREATE TABLE failed AS SELECT number, number FROM orders
CREATE TABLE failed AS SELECT missing FROM orders
CREATE TABLE failed AS DELETE FROM orders RETURNING *
CREATE TABLE failed (a int) ON COMMIT DROP
BEGIN
CREATE TABLE undone AS SELECT * FROM orders
SELECT count(*) FROM undone
ROLLBACK
SELECT to_regclass('undone')
BEGIN READ ONLY
CREATE TABLE failed AS SELECT 1
ROLLBACK
BEGIN ISOLATION LEVEL REPEATABLE READ
REFUSED CREATE TABLE failed AS SELECT * FROM orders
ROLLBACK
CREATE TABLE archived AS WITH deleted AS (DELETE FROM orders WHERE number > 50 RETURNING *) SELECT * FROM deleted
SELECT (SELECT count(*) FROM archived), (SELECT count(*) FROM orders)
SELECT buyer_id, count(*) AS order_count INTO TABLE counts FROM orders GROUP BY 1
SELECT * FROM counts ORDER BY 1
WITH small AS (SELECT * FROM orders WHERE number < 4) SELECT number IS DISTINCT FROM 2 AS differs INTO flags FROM small
SELECT * FROM flags ORDER BY 1
SELECT 1 AS into
REFUSED CREATE TABLE failed AS EXECUTE statement
REFUSED DO $$BEGIN CREATE TABLE failed AS SELECT * FROM orders; EXCEPTION WHEN duplicate_table THEN NULL; END$$
