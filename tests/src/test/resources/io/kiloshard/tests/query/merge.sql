CREATE TABLE orders (buyer_id bigint, number int, status text DEFAULT 'new', amount int CHECK (amount >= 0), PRIMARY KEY (buyer_id, number)) WITH (shard_key = 'buyer_id')
CREATE TABLE feed (feed_id int PRIMARY KEY, buyer_id bigint, number int, delta int) WITH (shard_key = 'feed_id')
CREATE TABLE rates (code text PRIMARY KEY, price numeric) WITH (reference = true)
CREATE TABLE totals (status text PRIMARY KEY, total bigint)
CREATE TABLE events (buyer_id bigint, note text) WITH (shard_key = 'buyer_id')
INSERT INTO orders SELECT n, 100 + n, 'new', 10 * n FROM generate_series(1, 12) n
INSERT INTO feed SELECT n, n + 6, 106 + n, 25 * (n % 4) - 80 * (n % 2) FROM generate_series(1, 12) n
-- Unmatched rows are inserted although the condition names one shard key.
MERGE INTO orders o USING (VALUES (2, 102, 25), (5, 205, 55), (29, 209, 95)) AS s (buyer_id, number, amount) ON o.buyer_id = s.buyer_id AND o.number = s.number AND o.buyer_id = 2 WHEN MATCHED THEN UPDATE SET amount = s.amount WHEN NOT MATCHED THEN INSERT VALUES (s.buyer_id, s.number, 'imported', s.amount)
SELECT * FROM orders ORDER BY 1, 2
MERGE INTO orders o USING feed f ON (o.buyer_id, o.number) = (f.buyer_id, f.number) WHEN NOT MATCHED AND delta < 0 THEN DO NOTHING WHEN NOT MATCHED AND delta = 0 THEN INSERT (buyer_id, number, status) VALUES (f.buyer_id, f.number, DEFAULT) WHEN NOT MATCHED THEN INSERT VALUES (buyer_id, number, NULL, delta) WHEN MATCHED AND amount + delta < 20 THEN DELETE WHEN MATCHED AND delta = 0 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET amount = amount + delta, status = DEFAULT
SELECT * FROM orders ORDER BY 1, 2
MERGE INTO orders USING (SELECT 3 AS buyer, 103 AS n) s ON buyer_id = buyer AND number = n WHEN MATCHED THEN UPDATE SET (status, number) = ('paid', number + 1000)
WITH s AS (SELECT number FROM feed WHERE delta > 0) MERGE INTO orders USING s ON orders.number = s.number WHEN MATCHED THEN UPDATE SET status = 'seen'
MERGE INTO orders o USING generate_series(1, 40, 13) g ON o.buyer_id = g.g WHEN NOT MATCHED THEN INSERT (buyer_id, number) VALUES (g.g, 1)
SELECT * FROM orders ORDER BY 1, 2
-- Errors leave no change behind.
MERGE INTO orders o USING (VALUES (1), (1), (4)) s (buyer) ON o.buyer_id = s.buyer WHEN MATCHED THEN UPDATE SET amount = 0
MERGE INTO orders o USING (VALUES (1, 1), (1, 2)) s (buyer, n) ON o.buyer_id = s.buyer WHEN MATCHED AND n = 1 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET amount = n
MERGE INTO orders o USING (VALUES (4, 1), (77, -1)) s (buyer, n) ON o.buyer_id = s.buyer WHEN MATCHED THEN UPDATE SET amount = n WHEN NOT MATCHED THEN INSERT VALUES (buyer, 1, 'x', n)
MERGE INTO orders o USING (VALUES (78), (78)) s (buyer) ON o.buyer_id = s.buyer WHEN NOT MATCHED THEN INSERT VALUES (buyer, 1)
MERGE INTO orders o USING feed f ON o.missing = f.delta WHEN MATCHED THEN DELETE
MERGE INTO orders o USING (SELECT * FROM feed WHERE false) f ON o.buyer_id = f.buyer_id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (f.buyer_id, 1)
SELECT * FROM orders ORDER BY 1, 2
-- Reference, unsharded and keyless targets.
MERGE INTO rates r USING (VALUES ('a', 1.50), ('b', 2)) s (code, price) ON r.code = s.code WHEN NOT MATCHED THEN INSERT VALUES (s.code, s.price)
MERGE INTO rates r USING (VALUES ('a', 1.25), ('c', 3)) s (code, price) ON r.code = s.code WHEN MATCHED THEN UPDATE SET price = r.price + s.price WHEN NOT MATCHED THEN INSERT VALUES (s.code, s.price)
SELECT DISTINCT r.* FROM rates r, orders ORDER BY 1
INSERT INTO totals VALUES ('new', 1)
MERGE INTO totals t USING (SELECT status, sum(amount) AS total FROM orders WHERE status IS NOT NULL GROUP BY 1) s ON t.status = s.status WHEN MATCHED THEN UPDATE SET total = t.total + s.total WHEN NOT MATCHED THEN INSERT VALUES (s.status, s.total)
SELECT * FROM totals ORDER BY 1
MERGE INTO events e USING feed f ON e.buyer_id = f.buyer_id WHEN NOT MATCHED THEN INSERT VALUES (f.buyer_id, 'first')
SELECT * FROM events ORDER BY 1
REFUSED MERGE INTO events e USING feed f ON e.buyer_id = f.buyer_id WHEN MATCHED THEN DELETE
REFUSED MERGE INTO orders o USING feed f ON o.buyer_id = f.buyer_id WHEN MATCHED THEN UPDATE SET status = f::text
MERGE INTO orders o USING feed f ON o.buyer_id = f.buyer_id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (f.buyer_id, (SELECT count(*) FROM orders))
SELECT * FROM orders ORDER BY 1, 2
REFUSED MERGE INTO orders o USING feed f ON o.buyer_id = f.buyer_id WHEN MATCHED THEN UPDATE SET amount = 0 WHEN NOT MATCHED THEN INSERT VALUES (f.buyer_id, (SELECT count(*) FROM orders))
