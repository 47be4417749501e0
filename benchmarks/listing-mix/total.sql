\set merchant_id random_zipfian(1, 10000, 1.01)
\set range_start random(1, :order_count)
\set range_end :range_start + :order_count / 100
SELECT count(*), sum(amount) FROM orders WHERE merchant_id = :merchant_id AND created_at >= :range_start AND created_at < :range_end;
