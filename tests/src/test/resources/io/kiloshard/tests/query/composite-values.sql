-- Subqueries and sequence values inside a row constructor.
CREATE TYPE state AS ENUM ('new', 'paid')
CREATE TYPE price AS (currency varchar(3), amount numeric(6, 2))
CREATE TYPE offer AS (state state, price price)
CREATE TABLE offers (shop_id bigint, price price, offer offer) WITH (shard_key = 'shop_id')
CREATE SEQUENCE amounts
INSERT INTO offers VALUES (1, ROW('EUR', (SELECT 1.234)), ROW('paid', NULL)), (2, ('USD', nextval('amounts')), NULL)
INSERT INTO offers VALUES (3, ROW((SELECT max((price).currency) FROM offers), 3), ROW((SELECT (offer).state FROM offers WHERE shop_id = 1), ROW('JPY', 1 + (SELECT count(*) FROM offers))))
INSERT INTO offers VALUES (4, NULL, ROW('new', (SELECT price FROM offers WHERE shop_id = 2)))
INSERT INTO offers VALUES (5, ROW('EURO', (SELECT 1)))
SELECT * FROM offers ORDER BY 1
-- Columns without equality depend on the primary keys of tables in different buckets.
CREATE TABLE shops (shop_id bigint PRIMARY KEY, profile json) WITH (shard_key = 'shop_id')
CREATE TABLE orders (buyer_id bigint PRIMARY KEY, shop_id bigint, details json) WITH (shard_key = 'buyer_id')
INSERT INTO shops SELECT n, json_build_object('n', n) FROM generate_series(1, 4) n
INSERT INTO orders SELECT n, n % 5, json_build_array(n) FROM generate_series(1, 12) n
SELECT o.*, s.*, count(*) FROM orders o JOIN shops s ON s.shop_id = o.shop_id GROUP BY o.buyer_id, s.shop_id ORDER BY o.buyer_id
SELECT o.details, s.profile ->> 'n', count(s.profile) FROM orders o LEFT JOIN shops s ON s.shop_id = o.shop_id GROUP BY o.buyer_id, s.shop_id ORDER BY o.buyer_id DESC LIMIT 5
SELECT * FROM (SELECT o.buyer_id, s.profile FROM orders o JOIN shops s ON s.shop_id = o.shop_id GROUP BY o.buyer_id, s.shop_id) g ORDER BY 1
SELECT o.details, s.profile FROM orders o JOIN shops s ON s.shop_id = o.shop_id WHERE o.buyer_id = 3 GROUP BY o.buyer_id, s.shop_id
-- A locking subquery passes its keys exactly under any output settings.
CREATE TYPE voucher_key AS (rate float8, day date)
CREATE TABLE vouchers (id voucher_key, rates float8[], uses int, PRIMARY KEY (id, rates)) WITH (reference = true)
INSERT INTO vouchers VALUES ((0.1::float8 + 0.2, '2024-01-02'), ARRAY[0.1::float8 + 0.2], 0), ((0.3, '2024-01-02'), '{0.3}', 0)
SET extra_float_digits = 0
UPDATE vouchers SET uses = uses + 1 WHERE (id, rates) = (SELECT id, rates FROM vouchers ORDER BY id DESC LIMIT 1 FOR UPDATE)
WITH next AS (SELECT v.id AS key FROM vouchers v ORDER BY 1 DESC LIMIT 1 FOR UPDATE SKIP LOCKED) UPDATE vouchers SET uses = uses + 10 FROM next WHERE id = next.key
RESET extra_float_digits
SELECT * FROM vouchers ORDER BY id
