CREATE TABLE orders (buyer_id bigint, number int, merchant_id bigint, status text, PRIMARY KEY (buyer_id, number)) WITH (shard_key = 'buyer_id')
CREATE TABLE merchants (id bigint PRIMARY KEY, name text, weight numeric, profile json) WITH (shard_key = 'id')
CREATE TABLE statuses (status text PRIMARY KEY, label text)
INSERT INTO merchants SELECT n, ' merchant ' || n, n, json_build_object('tier', n % 2) FROM generate_series(1, 9) n
INSERT INTO statuses VALUES ('paid', 'Paid'), ('shipped', 'Shipped')
INSERT INTO orders SELECT n, n, n % 4 + 1, 'paid' FROM generate_series(1, 40) n
-- RETURNING sees the new value of a filtered column.
UPDATE orders SET status = 'shipped' WHERE buyer_id = 3 AND status = 'paid' RETURNING (SELECT label FROM statuses s WHERE s.status = orders.status)
UPDATE orders SET merchant_id = 7 WHERE merchant_id = 2 AND number = 5 RETURNING (SELECT name FROM merchants m WHERE m.id = orders.merchant_id)
-- A volatile expression is evaluated once.
CREATE SEQUENCE batches
UPDATE orders SET status = batch FROM gen_random_uuid() batch
SELECT count(DISTINCT status) FROM orders
UPDATE orders SET status = batch FROM nextval('batches') batch
SELECT DISTINCT status FROM orders
INSERT INTO orders SELECT n, n FROM generate_series(1, 40) n ON CONFLICT (buyer_id, number) DO UPDATE SET status = (SELECT gen_random_uuid())
SELECT count(DISTINCT status) FROM orders
SELECT avg(1) FILTER (WHERE random() < 0.5) = 1, avg(CASE WHEN random() < 0.5 THEN 1 END) = 1 FROM orders, generate_series(1, 200)
-- Values that are equal in their own type can differ in another.
CREATE EXTENSION citext
CREATE TABLE uses (buyer_id bigint, coupon citext, price numeric) WITH (shard_key = 'buyer_id')
CREATE TABLE coupons (id bigint PRIMARY KEY, coupon text) WITH (shard_key = 'id')
INSERT INTO uses SELECT buyer_id, (ARRAY['sale', 'Sale', 'SALE'])[n], round(1, n) FROM generate_series(1, 12) buyer_id, generate_series(1, 3) n
INSERT INTO coupons VALUES (1, 'sale'), (2, 'Sale'), (3, 'SALE'), (4, 'unused')
SELECT count(*) FROM coupons WHERE coupon IN (SELECT coupon FROM uses)
SELECT coupon FROM coupons EXCEPT SELECT coupon FROM uses
SELECT count(*) FROM (SELECT coupon FROM uses UNION SELECT coupon FROM coupons WHERE id = 4) u
SELECT count(DISTINCT coupon::text) FILTER (WHERE buyer_id > 0), count(DISTINCT price::text) FILTER (WHERE buyer_id > 1) FROM uses
SELECT count(DISTINCT 12 / (buyer_id - 1)) FILTER (WHERE buyer_id > 1), string_agg(DISTINCT price::text, ',' ORDER BY price::text) FILTER (WHERE buyer_id = 2) FROM uses
DELETE FROM coupons WHERE NOT coupon IN (SELECT coupon FROM uses)
SELECT count(*) FROM orders JOIN merchants m (id, name, number) USING (number) WHERE number / 2 = 1.5
-- The operands of UNION ALL fill a LIMIT in order.
SELECT id FROM merchants WHERE weight = 1 UNION ALL SELECT 0 FROM orders LIMIT 1
SELECT id FROM merchants WHERE weight = 2 UNION ALL SELECT 0 FROM orders LIMIT 2
SELECT id FROM merchants WHERE weight = 3 UNION ALL (SELECT 0 FROM orders) LIMIT 1 OFFSET 1
SELECT * FROM (SELECT id FROM merchants WHERE weight = 4 UNION ALL SELECT 0 FROM orders) u LIMIT 1
SELECT (SELECT id FROM merchants WHERE weight = 5 UNION ALL SELECT 0 FROM orders FETCH FIRST ROW ONLY)
WITH u AS (SELECT id FROM merchants WHERE weight = 5 UNION ALL SELECT 0 FROM orders) SELECT * FROM u WHERE id >= 0 LIMIT 1
WITH u AS (SELECT id FROM merchants WHERE weight = 3 UNION ALL SELECT 0 FROM orders) SELECT * FROM u WHERE id >= 0 LIMIT 1
-- Names and constants.
SELECT row_to_json(o) FROM (SELECT FROM orders LIMIT 1) o
WITH u AS (UPDATE orders SET status = 'seen' WHERE number > 3) SELECT script_moved_values.orders.status = 'seen' FROM orders WHERE script_moved_values.orders.number = 9
MERGE INTO coupons c USING merchants ON c.id = script_moved_values.merchants.id WHEN MATCHED THEN UPDATE SET coupon = script_moved_values.merchants.name
WITH m AS (SELECT trim(name), trim(LEADING FROM name), name IS NORMALIZED, (date '2024-01-01', date '2024-01-03') OVERLAPS (date '2024-01-02', date '2024-01-04'), weight FROM merchants) SELECT row_to_json(m) FROM m WHERE weight = 1
WITH intermediate AS (SELECT 5 AS c1) SELECT (SELECT c1 + m.weight FROM intermediate) FROM merchants m WHERE weight = 1 GROUP BY m.weight
SELECT count(s.label) FROM (SELECT 'all' AS label, count(*) FROM orders GROUP BY ROLLUP (1)) s, merchants WHERE weight = 1
INSERT INTO coupons (coupon, id) SELECT 'all', count(*) + row_number() OVER () FROM orders GROUP BY ROLLUP (1)
SELECT coupon FROM coupons WHERE id > 10 ORDER BY 1
SELECT script_moved_values.merchants.name FROM script_moved_values.orders JOIN script_moved_values.merchants ON script_moved_values.merchants.id = script_moved_values.orders.merchant_id WHERE script_moved_values.orders.buyer_id = 3
SELECT m.profile, m.profile ->> 'tier', count(*) FROM merchants m JOIN orders o ON o.merchant_id = m.id GROUP BY m.id HAVING count(*) > 1 ORDER BY m.id
SELECT count(DISTINCT profile ->> 'tier') FILTER (WHERE id > 1) FROM merchants
-- Expressions that PostgreSQL does not evaluate.
SELECT EXISTS (SELECT 1 / (number - number) FROM orders)
SELECT count(CASE WHEN number < 0 THEN (SELECT 100 / sum(number - number) FROM orders) END) FROM orders
-- A sample of a fixed size is one of the whole table.
CREATE EXTENSION tsm_system_rows
REFUSED SELECT count(*) FROM orders TABLESAMPLE system_rows(10)
-- A field selection can be a call.
CREATE FUNCTION count_equal(int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM orders WHERE number = $1'
CREATE FUNCTION label(int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM orders WHERE number = $1'
REFUSED SELECT (number).count_equal FROM orders WHERE buyer_id = 1
REFUSED SELECT (number).label FROM orders WHERE buyer_id = 1
REFUSED SELECT n.count_equal FROM generate_series(1, 2) n
SELECT (s).label FROM statuses s ORDER BY 1
-- A function can find its table in the user's schema.
CREATE SCHEMA kiloshard_read_only
CREATE TABLE kiloshard_read_only.visits (buyer_id bigint) WITH (shard_key = 'buyer_id')
CREATE FUNCTION count_visits() RETURNS bigint LANGUAGE plpgsql SET search_path = "$user", public AS 'BEGIN RETURN (SELECT count(*) FROM visits); END'
REFUSED SELECT count_visits()
DROP SCHEMA kiloshard_read_only CASCADE
-- A view keeps its operators.
CREATE VIEW rates AS SELECT buyer_id, CASE coupon WHEN 'SALE' THEN 10 ELSE 0 END AS percent FROM uses
CREATE VIEW sales AS SELECT buyer_id FROM uses JOIN orders USING (buyer_id) WHERE coupon = 'SALE'
SELECT sum(percent) FROM rates
SET search_path = public
REFUSED SELECT sum(percent) FROM script_moved_values.rates
SELECT count(*) FROM script_moved_values.sales
SET search_path = script_moved_values
-- A type without a binary format.
CREATE EXTENSION isn
CREATE TABLE books (id bigint PRIMARY KEY, isbn isbn13) WITH (shard_key = 'id')
INSERT INTO books VALUES (1, '978-0-393-04002-9')
INSERT INTO books SELECT id + 1, isbn FROM books
INSERT INTO books VALUES (3, (SELECT isbn FROM books WHERE id = 1))
MERGE INTO books b USING books s ON b.id = s.id + 10 WHEN NOT MATCHED THEN INSERT VALUES (s.id + 10, s.isbn)
SELECT * FROM books ORDER BY 1
