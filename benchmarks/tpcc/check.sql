-- Returns the name of each consistency condition that is violated.
SELECT 'w_ytd is the sum of d_ytd' FROM warehouse w
 WHERE w_ytd <> (SELECT sum(d_ytd) FROM district WHERE w_id = w.w_id) LIMIT 1;

SELECT 'd_ytd is the sum of h_amount' FROM district d
 WHERE d_ytd <> (SELECT sum(h_amount) FROM history WHERE w_id = d.w_id AND d_id = d.d_id) LIMIT 1;

SELECT 'd_next_o_id follows the orders, which have no gap' FROM district d
 WHERE (d_next_o_id - 1, d_next_o_id - 1)
    <> (SELECT max(o_id), count(*) FROM orders WHERE w_id = d.w_id AND d_id = d.d_id) LIMIT 1;

SELECT 'new_order has no gap' FROM new_order GROUP BY w_id, d_id HAVING count(*) <> max(o_id) - min(o_id) + 1 LIMIT 1;

SELECT 'new_order has the orders without a carrier'
 WHERE (SELECT count(*) FROM new_order) <> (SELECT count(*) FROM orders WHERE o_carrier_id IS NULL);

SELECT 'o_ol_cnt counts the lines' WHERE (SELECT sum(o_ol_cnt) FROM orders) <> (SELECT count(*) FROM order_line);

-- These two span warehouses, and so shards.
SELECT 'c_ytd_payment is the sum of h_amount'
 WHERE (SELECT sum(c_ytd_payment) FROM customer) <> (SELECT sum(h_amount) FROM history);

SELECT 's_ytd is the sum of ol_quantity'
 WHERE (SELECT sum(s_ytd) FROM stock) <> (SELECT coalesce(sum(ol_quantity), 0) FROM order_line WHERE o_id > 3000);
