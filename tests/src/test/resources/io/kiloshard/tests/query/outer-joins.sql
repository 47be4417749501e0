CREATE TABLE orders (buyer_id bigint, number int, coupon_id bigint, status text, PRIMARY KEY (buyer_id, number)) WITH (shard_key = 'buyer_id')
CREATE TABLE coupons (id bigint PRIMARY KEY, code text UNIQUE, percent int) WITH (shard_key = 'id')
CREATE TABLE shipments (buyer_id bigint, number int, parcel text, PRIMARY KEY (buyer_id, number, parcel)) WITH (shard_key = 'buyer_id')
CREATE TABLE regions (id bigint PRIMARY KEY, name text) WITH (reference = true)
INSERT INTO coupons VALUES (1, 'SPRING', 10), (2, 'SUMMER', 20), (3, 'WINTER', 30)
INSERT INTO orders SELECT n % 6, n, nullif(n % 4, 0), 'paid' FROM generate_series(1, 12) n
INSERT INTO shipments SELECT buyer_id, number, parcel FROM orders, (VALUES (''), ('b')) p (parcel) WHERE number % 3 = 0
INSERT INTO regions VALUES (1, 'north')
-- A global unique key on the nullable side restricts only that side.
SELECT o.number, c.percent FROM orders o LEFT JOIN coupons c ON c.code = 'MISSING' WHERE o.buyer_id = 1 ORDER BY 1
SELECT count(*), count(c.id) FROM orders o LEFT JOIN coupons c ON c.id = o.coupon_id AND c.code = 'SPRING'
SELECT count(*), count(c.id) FROM coupons c RIGHT JOIN orders o ON c.id = o.coupon_id AND c.code IN ('SPRING', 'SUMMER')
SELECT count(*), count(c.id) FROM coupons c JOIN regions r ON c.code = 'SPRING' RIGHT JOIN orders o ON c.id = o.coupon_id
SELECT count(*), count(o.number) FROM coupons c LEFT JOIN orders o ON c.id = o.coupon_id WHERE c.code = 'SPRING'
UPDATE orders SET status = 'plain' FROM orders o LEFT JOIN coupons c ON c.id = o.coupon_id AND c.code = 'SPRING' WHERE c.id IS NULL AND o.buyer_id = orders.buyer_id AND o.number = orders.number
-- A locked page includes the rows without a match.
SELECT o.number, r.name FROM orders o LEFT JOIN regions r ON r.id = o.coupon_id WHERE o.number = 6 LIMIT 21 FOR UPDATE OF o
SELECT o.number, r.name FROM orders o LEFT JOIN regions r ON r.id = o.coupon_id ORDER BY o.number LIMIT 4 FOR UPDATE OF o
SELECT o.number, s.parcel FROM orders o LEFT JOIN shipments s USING (buyer_id, number) ORDER BY 1, 2 LIMIT 5 OFFSET 1 FOR UPDATE OF o
SELECT o.number, c.code FROM orders o LEFT JOIN coupons c ON c.percent = 10 * o.coupon_id ORDER BY 1 LIMIT 5 FOR UPDATE OF o
UPDATE orders SET status = 'packing' WHERE (buyer_id, number) IN (SELECT o.buyer_id, o.number FROM orders o LEFT JOIN shipments s USING (buyer_id, number) WHERE s.number IS NULL ORDER BY o.number LIMIT 3 FOR UPDATE OF o SKIP LOCKED)
SELECT number, status FROM orders ORDER BY 1
