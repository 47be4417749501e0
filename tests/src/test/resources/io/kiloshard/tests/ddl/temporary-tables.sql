CREATE TABLE orders (buyer_id bigint, number int, status text, amount int, PRIMARY KEY (buyer_id, number)) WITH (shard_key = 'buyer_id')
INSERT INTO orders SELECT n % 7, n, 'new', 10 * n FROM generate_series(1, 60) n
DROP TABLE IF EXISTS pg_temp.staged
BEGIN
CREATE TEMPORARY TABLE undone (id int)
ROLLBACK
SELECT * FROM undone
CREATE TEMPORARY TABLE large_buyers AS SELECT buyer_id FROM orders GROUP BY 1 HAVING sum(amount) > 2600
UPDATE orders SET status = 'priority' FROM large_buyers WHERE orders.buyer_id = large_buyers.buyer_id
SELECT status, count(*) FROM orders GROUP BY 1 ORDER BY 1
CREATE TEMP TABLE staged (id serial PRIMARY KEY, buyer_id bigint, note text UNIQUE) WITH (shard_key = 'buyer_id') ON COMMIT PRESERVE ROWS
CREATE TEMP TABLE staged (id int)
CREATE TEMP TABLE IF NOT EXISTS staged (id int)
COPY staged (buyer_id, note) FROM STDIN <<< 1\ta\n2\tb\n3\tc\n
CREATE INDEX ON staged (buyer_id)
ANALYZE staged
SELECT note, sum(amount) FROM pg_temp.staged JOIN orders USING (buyer_id) GROUP BY 1 ORDER BY 1
SELECT attname FROM pg_attribute WHERE attrelid = 'staged'::regclass AND attnum > 0 ORDER BY attnum
SHOW search_path
SELECT current_schema()
CREATE TABLE permanent AS SELECT note FROM staged
SELECT relnamespace::regnamespace FROM pg_class WHERE oid = 'permanent'::regclass
CREATE TEMP VIEW notes AS SELECT note FROM staged
CREATE TEMP SEQUENCE numbers
SELECT note, nextval('numbers') > 0 FROM notes ORDER BY 1
SELECT number INTO TEMP first_numbers FROM orders WHERE number < 3
CREATE TABLE pg_temp.qualified (id int)
SELECT (SELECT count(*) FROM first_numbers), (SELECT count(*) FROM qualified)
CREATE TEMP TABLE public.misplaced (id int)
-- ON COMMIT DROP.
BEGIN
CREATE TEMP TABLE batch ON COMMIT DROP AS SELECT * FROM orders WHERE number <= 10
DELETE FROM orders USING batch WHERE (orders.buyer_id, orders.number) = (batch.buyer_id, batch.number)
SAVEPOINT before_duplicate
CREATE TEMP TABLE batch (id int)
ROLLBACK TO before_duplicate
COMMIT
SELECT * FROM batch
SELECT count(*) FROM orders
CREATE TEMP TABLE batch (id int) ON COMMIT DROP
SELECT * FROM batch
REFUSED CREATE TEMP TABLE emptied (id int) ON COMMIT DELETE ROWS
-- A permanent table never stands in for a temporary one.
REFUSED CREATE TEMP TABLE orders (id int)
CREATE TABLE script_temporary_tables.large_buyers (other int)
REFUSED SELECT * FROM large_buyers
SELECT * FROM pg_temp.large_buyers ORDER BY 1
DROP TABLE pg_temp.large_buyers
SELECT other FROM large_buyers
DISCARD TEMP
SELECT * FROM staged
SELECT * FROM permanent ORDER BY 1
CREATE TEMP TABLE staged AS SELECT 1 AS id
SELECT * FROM staged
