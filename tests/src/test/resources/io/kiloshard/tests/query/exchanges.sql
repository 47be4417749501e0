-- Statements for a cluster with tiny memory limits. Each has an Exchange in its plan.
SELECT merchant_id, status, sum(amount), count(*) FROM orders GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 7 OFFSET 2;
SELECT note, priority, max(amount) FROM orders GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY 1, 2;
SELECT date_trunc('day', created_at), count(DISTINCT merchant_id), sum(amount), avg(amount) FROM orders GROUP BY 1 ORDER BY 1;
SELECT count(DISTINCT amount), count(*), min(amount) FROM orders;
SELECT count(DISTINCT amount), count(*) FROM orders WHERE amount::text > status || 'x';
SELECT status, count(DISTINCT merchant_id), count(DISTINCT amount) FROM orders GROUP BY 1;
SELECT merchant_id, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount), mode() WITHIN GROUP (ORDER BY status) FROM orders GROUP BY 1;
SELECT percentile_cont(ARRAY[0.5, 0.95]) WITHIN GROUP (ORDER BY amount) FROM orders;
SELECT DISTINCT ON (merchant_id) merchant_id, order_id FROM orders ORDER BY merchant_id, amount DESC, order_id;
SELECT DISTINCT count(*) FROM orders GROUP BY merchant_id, status ORDER BY 1;
SELECT DISTINCT amount, score, created_at FROM orders ORDER BY 1 DESC, 2, 3 FETCH FIRST 5 ROWS ONLY;
SELECT * FROM (SELECT order_id, rank() OVER (PARTITION BY merchant_id % 5 ORDER BY amount, order_id) AS position FROM orders) r WHERE position <= 2 ORDER BY 1;
SELECT order_id, sum(amount) OVER w, count(*) OVER (PARTITION BY status) FROM orders WINDOW w AS (PARTITION BY merchant_id, status);
SELECT merchant_id, status, rank() OVER (PARTITION BY status ORDER BY sum(amount)) FROM orders GROUP BY 1, 2;
-- Equal values with different spellings must meet in one partition.
SELECT count(*) FROM (SELECT round(merchant_id::numeric, buyer_id::int % 3) FROM orders GROUP BY 1) g;
SELECT count(*) FROM (SELECT DISTINCT merchant_id * CASE WHEN buyer_id % 2 = 0 THEN interval '1 day' ELSE interval '24 hours' END FROM orders) g;
SELECT count(*) FROM (SELECT DISTINCT (merchant_id::text || repeat(' ', buyer_id::int % 3))::bpchar, 0 * (score - 1) FROM orders) g;
-- Keys of different types.
SELECT o.order_id, i.order_id FROM orders o JOIN items i ON i.product_id = o.merchant_id;
SELECT o.order_id, g.n FROM orders o JOIN (SELECT round(quantity, 2) AS k, count(*) AS n FROM items GROUP BY 1) g ON g.k = o.merchant_id;
SELECT o.order_id, g.n FROM orders o JOIN (SELECT quantity::float8 AS k, count(*) AS n FROM items GROUP BY 1) g ON g.k = o.merchant_id;
SELECT s.token, o.order_id FROM sessions s JOIN (SELECT order_id, ('r' || merchant_id)::varchar AS region FROM orders) o ON o.region = s.code;
SELECT a.order_id, b.order_id FROM orders a JOIN orders b ON a.priority = b.priority AND a.merchant_id = b.merchant_id;
SELECT a.order_id, b.order_id FROM orders a JOIN orders b ON a.note = b.status;
SELECT m.merchant_id, m.label, count(o.order_id) FROM merchants m LEFT JOIN orders o ON o.merchant_id = m.merchant_id AND o.amount > 5 GROUP BY 1;
SELECT o.order_id, i.price FROM orders o FULL JOIN items i ON i.quantity = o.merchant_id;
SELECT price, count(o.order_id), count(i.order_id) FROM (SELECT order_id, amount AS price FROM orders) o FULL JOIN items i USING (price) GROUP BY 1;
SELECT p.product_id, count(i.order_id) FROM products p LEFT JOIN items i USING (product_id) GROUP BY 1;
SELECT order_id FROM orders WHERE merchant_id IN (SELECT quantity FROM items WHERE price > 3);
SELECT order_id FROM orders WHERE merchant_id NOT IN (SELECT quantity FROM items);
SELECT order_id FROM orders o WHERE NOT EXISTS (SELECT FROM items i WHERE i.quantity = o.merchant_id AND i.price > o.amount);
SELECT order_id FROM orders o WHERE amount > (SELECT avg(amount) FROM orders p WHERE p.merchant_id = o.merchant_id);
SELECT m.label, last.order_id FROM merchants m, LATERAL (SELECT order_id FROM orders o WHERE o.merchant_id = m.merchant_id ORDER BY amount, order_id LIMIT 2) last;
-- Several join keys.
SELECT m.status, b.label, sum(i.price) FROM items i JOIN orders o USING (order_id) JOIN buyers b USING (buyer_id) JOIN products p USING (product_id) JOIN orders m ON m.merchant_id = o.merchant_id GROUP BY 1, 2;
SELECT o.order_id, j.price, s.code FROM orders o JOIN items i USING (order_id) LEFT JOIN items j ON j.quantity = o.merchant_id AND j.price > i.price LEFT JOIN sessions s USING (buyer_id) WHERE o.amount > 3;
SELECT * FROM orders o JOIN merchants m USING (merchant_id) JOIN coupons c ON c.buyer_id = o.buyer_id JOIN sessions s ON s.token = c.token;
SELECT o.order_id, o.status, count(*) FROM orders o, items i, merchants m, coupons c WHERE i.order_id = o.order_id AND m.merchant_id = i.quantity AND c.buyer_id = o.buyer_id GROUP BY o.order_id;
SELECT count(*) FROM items i, orders o WHERE o.merchant_id = i.quantity AND i.price > 3 AND o.amount > 1 OR i.quantity = o.merchant_id AND i.price < 2 AND o.status IS NOT NULL;
SELECT merchant_id, amount FROM orders UNION SELECT quantity, price FROM items ORDER BY 1, 2;
SELECT merchant_id FROM orders EXCEPT ALL SELECT product_id FROM items EXCEPT ALL VALUES (1), (NULL);
SELECT merchant_id, 'x' FROM orders INTERSECT ALL SELECT quantity, 'x' FROM items;
SELECT '1', amount FROM orders UNION SELECT quantity, price FROM items;
SELECT json_agg(order_id)::text FROM (SELECT * FROM (SELECT * FROM orders ORDER BY amount, order_id) a) b;
WITH totals AS (SELECT merchant_id, status, sum(amount) AS total FROM orders GROUP BY 1, 2) SELECT * FROM totals a JOIN totals b USING (merchant_id) WHERE a.total < b.total;
SELECT merchant_id, status, stddev(amount), var_pop(buyer_id) FROM orders GROUP BY 1, 2;
