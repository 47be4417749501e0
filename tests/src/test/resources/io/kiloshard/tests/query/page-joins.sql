CREATE TABLE buyers (buyer_id int PRIMARY KEY, name text) WITH (shard_key = 'buyer_id')
CREATE TABLE orders (buyer_id int, number int, merchant_id int NOT NULL, day date NOT NULL, score int, PRIMARY KEY (buyer_id, number)) WITH (shard_key = 'buyer_id')
CREATE TABLE items (buyer_id int, number int, line int, quantity int, PRIMARY KEY (buyer_id, number, line)) WITH (shard_key = 'buyer_id')
CREATE TABLE products (line int PRIMARY KEY, label text) WITH (shard_key = 'line')
CREATE INDEX ON orders (merchant_id, day, number)
INSERT INTO buyers SELECT n, 'b' || n FROM generate_series(0, 90) n
INSERT INTO orders SELECT n % 97, n, n % 3, date '2024-01-01' + n / 40, nullif(n % 50, 7) FROM generate_series(1, 2400) n
INSERT INTO orders VALUES (5, 5000, 9, '2024-01-01'), (6, 5001, 9, '2024-01-01')
INSERT INTO items SELECT buyer_id, number, line, number % 5 FROM orders, generate_series(1, number % 4) line
INSERT INTO products SELECT n, 'p' || n FROM generate_series(1, 40) n
SELECT number, line, name FROM orders o JOIN items USING (buyer_id, number) JOIN buyers USING (buyer_id) WHERE merchant_id = 1 ORDER BY day DESC, o.number DESC, line LIMIT 7
SELECT number, line FROM orders o LEFT JOIN items USING (buyer_id, number) WHERE merchant_id = 2 ORDER BY day, o.number DESC, line LIMIT 5 OFFSET 11
SELECT number, line FROM orders o JOIN items USING (buyer_id, number) WHERE merchant_id = 2 AND (day, o.number) < ('2024-01-20', 770) ORDER BY day DESC, o.number DESC, line LIMIT 9
-- The join drops most rows, or all of them.
SELECT number FROM orders o JOIN buyers b USING (buyer_id) WHERE merchant_id = 0 AND name IN ('b3', 'b4') ORDER BY day, number LIMIT 4
SELECT number FROM orders o JOIN buyers b USING (buyer_id) WHERE merchant_id = 0 AND name = 'none' ORDER BY day, number LIMIT 4
SELECT number FROM orders o WHERE merchant_id = 0 AND NOT EXISTS (SELECT FROM buyers b WHERE b.buyer_id = o.buyer_id) ORDER BY day, number LIMIT 6
-- Few rows, no rows, ties, and a nullable sort key.
SELECT number, name FROM orders JOIN buyers USING (buyer_id) WHERE merchant_id = 9 ORDER BY day, number LIMIT 20
SELECT number, name FROM orders JOIN buyers USING (buyer_id) WHERE merchant_id = 8 ORDER BY day, number LIMIT 20
SELECT number, name FROM orders JOIN buyers USING (buyer_id) WHERE merchant_id = 1 ORDER BY day DESC, name, number LIMIT 3
SELECT number, name FROM orders JOIN buyers USING (buyer_id) WHERE merchant_id = 1 ORDER BY day, score DESC, number LIMIT 30
SELECT number, name FROM orders JOIN buyers USING (buyer_id) WHERE merchant_id = 1 ORDER BY day, number LIMIT 0
SELECT o.number, sum(quantity) FROM orders o JOIN items USING (buyer_id, number) WHERE merchant_id = 1 GROUP BY o.buyer_id, o.number HAVING count(*) > 2 ORDER BY day DESC, o.number DESC LIMIT 10
SELECT buyer_id, count(*) FROM orders WHERE merchant_id = 1 GROUP BY 1 ORDER BY 1 DESC LIMIT 3
-- The other table lies in other buckets.
SELECT number, label FROM orders JOIN products ON line = score WHERE merchant_id = 2 ORDER BY day DESC, number DESC LIMIT 20
SELECT number, label FROM orders LEFT JOIN products ON line = score WHERE merchant_id = 2 ORDER BY day, label, number LIMIT 8 OFFSET 3
-- An unsorted lookup is read as a page once it has had few rows. Some of these lie on one shard.
INSERT INTO orders SELECT 5, 6000 + n, 10 + n / 60, '2024-01-01' FROM generate_series(0, 94) n
SELECT merchant_id > 0 FROM orders WHERE merchant_id IN (8, 9)
SELECT merchant_id > 0 FROM orders WHERE merchant_id IN (10, 11)
SELECT merchant_id > 0 FROM orders WHERE merchant_id IN (9, 10)
SELECT merchant_id > 0 FROM orders WHERE merchant_id IN (7, 8)
SELECT merchant_id > 0 FROM orders WHERE merchant_id IN (1, 10)
SELECT merchant_id > 0 FROM orders WHERE merchant_id IN (8, 9) LIMIT 50
SELECT merchant_id > 0 FROM orders WHERE merchant_id IN (1, 2) LIMIT 50
