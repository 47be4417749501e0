\set merchant_id random_zipfian(1, 10000, 1.01)
\set order_id random(1000000000, 1000000000000000)
\set buyer_id random(0, 14999)
\set created_at :order_count + random(1, 1000000)
INSERT INTO orders VALUES (:buyer_id, :order_id, :merchant_id, 'new', 100, :created_at, 'Delivery note');
