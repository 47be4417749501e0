\set order_id random(1, :order_count)
\set buyer_id :order_id % 15000
UPDATE orders SET amount = amount + 1 WHERE buyer_id = :buyer_id AND order_id = :order_id;
