-- An expression that PostgreSQL does not evaluate raises no error.
CREATE TABLE orders (id bigint PRIMARY KEY, shop_id int, code text, amount int) WITH (shard_key = 'id')
CREATE TABLE shops (shop_id int PRIMARY KEY, rate int) WITH (shard_key = 'shop_id')
INSERT INTO orders SELECT n, n % 7, CASE WHEN n % 3 = 0 THEN 'none' ELSE n::text END, 0 FROM generate_series(1, 60) n
INSERT INTO shops SELECT n, n % 2 FROM generate_series(0, 5) n
SELECT count(CASE WHEN amount > 0 THEN (SELECT max(100 / amount) FROM orders) END) FROM orders
SELECT count(CASE WHEN id > 59 THEN (SELECT max(100 / amount) FROM orders) END) FROM orders
SELECT coalesce(1, (SELECT max(code::int) FROM orders))
SELECT (SELECT max(code::int) FROM orders) FROM shops WHERE rate > 1
SELECT * FROM (SELECT shop_id, sum(100 / shop_id) FROM orders GROUP BY 1) totals WHERE shop_id > 0 ORDER BY 1
SELECT o.id, s.share FROM orders o JOIN (SELECT *, 10 / rate AS share FROM shops) s USING (shop_id) WHERE s.rate > 0 ORDER BY 1 LIMIT 5
SELECT sum(code::int) FROM orders
BEGIN
SELECT count(CASE WHEN amount > 0 THEN (SELECT max(100 / amount) FROM orders) END) FROM orders
UPDATE orders SET amount = 1
COMMIT
SELECT sum(amount) FROM orders
-- Inside a transaction, a savepoint undoes the first attempt.
BEGIN
UPDATE orders SET amount = 0
DECLARE earlier CURSOR FOR SELECT id, repeat('x', 100) FROM orders, generate_series(1, 100) ORDER BY id
SELECT count(CASE WHEN amount > 0 THEN (SELECT max(100 / amount) FROM orders) END) FROM orders
SELECT * FROM (SELECT shop_id, sum(100 / shop_id) FROM orders GROUP BY 1) totals WHERE shop_id > 0 ORDER BY 1
SAVEPOINT attempt
SELECT count(CASE WHEN id > 59 THEN (SELECT max(100 / amount) FROM orders) END) FROM orders
SELECT 1
ROLLBACK TO attempt
MOVE ALL FROM earlier
COMMIT
BEGIN ISOLATION LEVEL REPEATABLE READ
SELECT count(CASE WHEN amount > 0 THEN (SELECT max(100 / amount) FROM orders) END) FROM orders
UPDATE orders SET amount = amount + 2 WHERE id = 1
SELECT coalesce(1, (SELECT max(code::int) FROM orders))
COMMIT
SELECT sum(amount) FROM orders
