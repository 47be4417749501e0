CREATE TABLE merchants (merchant_id int PRIMARY KEY, code text, region int) WITH (shard_key = 'merchant_id')
CREATE TABLE listed_merchants (merchant_id smallint PRIMARY KEY, code varchar(5)) WITH (reference = true)
CREATE TABLE orders (buyer_id bigint, number int, merchant_id bigint, code text, amount int, PRIMARY KEY (buyer_id, number)) WITH (shard_key = 'buyer_id')
INSERT INTO merchants SELECT n, 'm' || n, n % 3 FROM generate_series(1, 9) n
INSERT INTO listed_merchants SELECT merchant_id, code FROM merchants
INSERT INTO orders SELECT n % 11, n, nullif(n % 7, 0), 'm' || n % 5, n FROM generate_series(1, 60) n
SELECT m.code, count(o.number), sum(amount) FROM merchants m LEFT JOIN orders o ON o.merchant_id = m.merchant_id WHERE m.merchant_id = 3 GROUP BY m.merchant_id
SELECT m.code, count(o.number) FROM listed_merchants m LEFT JOIN orders o USING (merchant_id) WHERE merchant_id = 8 GROUP BY 1
SELECT count(*), count(m.code) FROM orders o LEFT JOIN merchants m ON m.merchant_id = o.merchant_id AND m.merchant_id = 2
SELECT count(*), count(m.code) FROM orders o LEFT JOIN merchants m ON m.merchant_id = o.merchant_id AND o.merchant_id = 2
SELECT count(*), count(o.code) FROM merchants m FULL JOIN orders o ON m.merchant_id = o.merchant_id AND m.merchant_id = 2
SELECT count(*) FROM listed_merchants m JOIN orders o USING (merchant_id) JOIN merchants n ON n.merchant_id = o.merchant_id WHERE o.merchant_id = '99999'
SELECT number FROM listed_merchants m JOIN orders o ON o.buyer_id = m.merchant_id WHERE m.merchant_id = 4 ORDER BY 1
SELECT number FROM merchants m JOIN orders o USING (code) WHERE m.code = 'm2' ORDER BY 1
SELECT total FROM merchants m LEFT JOIN (SELECT merchant_id, sum(amount) AS total FROM orders GROUP BY 1) s USING (merchant_id) WHERE m.merchant_id = 5
SELECT amount FROM merchants m JOIN (SELECT * FROM orders ORDER BY amount LIMIT 10) s USING (merchant_id) WHERE m.merchant_id = 2 ORDER BY 1
SELECT rank FROM merchants m JOIN (SELECT merchant_id, rank() OVER (ORDER BY amount) FROM orders) s USING (merchant_id) WHERE m.merchant_id = 2 ORDER BY 1
SELECT (SELECT count(*) FROM orders o WHERE o.merchant_id = m.merchant_id) FROM merchants m WHERE merchant_id = 6
SELECT code FROM merchants m WHERE merchant_id = 8 AND NOT EXISTS (SELECT FROM orders o WHERE o.merchant_id = m.merchant_id)
-- An unsorted partition is cached from its second execution on, unless it is large.
CREATE INDEX ON orders (merchant_id, amount DESC, code)
SELECT count(number), sum(amount) FROM merchants m LEFT JOIN orders o USING (merchant_id) WHERE m.merchant_id = 3
SELECT FROM orders WHERE merchant_id = 3
SELECT count(number), sum(amount) FROM merchants m LEFT JOIN orders o USING (merchant_id) WHERE m.merchant_id = 3
SELECT FROM orders WHERE merchant_id = 3
INSERT INTO orders VALUES (1, 100, 3, NULL, NULL)
SELECT count(number), sum(amount) FROM merchants m LEFT JOIN orders o USING (merchant_id) WHERE m.merchant_id = 3
SELECT FROM orders WHERE merchant_id = 3
SELECT count(number), sum(amount) FROM merchants m LEFT JOIN orders o USING (merchant_id) WHERE m.merchant_id = 3
SELECT FROM orders WHERE merchant_id = 3
INSERT INTO orders SELECT n, n, 3, 'large', 1 FROM generate_series(101, 600) n
SELECT count(number), sum(amount) FROM merchants m LEFT JOIN orders o USING (merchant_id) WHERE m.merchant_id = 3
SELECT FROM orders WHERE merchant_id = 3
SELECT count(number), sum(amount) FROM merchants m LEFT JOIN orders o USING (merchant_id) WHERE m.merchant_id = 3
SELECT FROM orders WHERE merchant_id = 3
DELETE FROM orders WHERE number >= 100
-- Ranges of keys.
SELECT number FROM orders WHERE buyer_id BETWEEN 2 AND 4 ORDER BY 1
SELECT count(*) FROM orders WHERE buyer_id BETWEEN 4 AND 2
SELECT count(*) FROM orders WHERE buyer_id BETWEEN SYMMETRIC 4 AND 2
SELECT count(*) FROM orders WHERE buyer_id NOT BETWEEN 2 AND 4
SELECT count(*) FROM orders WHERE buyer_id BETWEEN 1.5 AND 3.5::int
SELECT count(*) FROM orders WHERE buyer_id BETWEEN '-9223372036854775808' AND 9223372036854775807
SELECT count(*) FROM orders WHERE (buyer_id, number) > (2, 20) AND 5 > buyer_id
SELECT count(*) FROM merchants m LEFT JOIN orders o ON o.number = m.merchant_id AND m.merchant_id BETWEEN 2 AND 3
UPDATE orders SET amount = amount WHERE buyer_id >= 2 AND buyer_id < 5
-- Keys that the statement lists.
UPDATE orders o SET amount = v.amount FROM (VALUES (1, 1, 0), (2, 13, -1), (NULL, 3, 3)) v (buyer_id, number, amount) WHERE o.buyer_id = v.buyer_id AND o.number = v.number
UPDATE orders o SET amount = u.amount FROM unnest('{7,8}'::int[], '{3,4}'::int8[]) u (amount, buyer_id) WHERE o.buyer_id = u.buyer_id
SELECT v.id, count(number) FROM (VALUES (1), (2 + 3), (50)) v (id) LEFT JOIN orders ON buyer_id = v.id GROUP BY 1 ORDER BY 1
SELECT count(*) FROM (VALUES (1)) v (id) RIGHT JOIN orders ON buyer_id = v.id
SELECT count(*) FROM orders WHERE buyer_id IN (SELECT id::int8 FROM (VALUES (1.6), (3)) v (id))
SELECT count(*) FROM orders WHERE buyer_id NOT IN (VALUES (1), (2))
SELECT count(*) FROM orders JOIN unnest(ARRAY[(1, 'a', 2)]::merchants[], '{9}'::text[]) u (a, b, c, d) ON buyer_id = u.c
SELECT * FROM orders ORDER BY number
