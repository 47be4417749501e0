-- A view's whole row has the type of the view in every position.
CREATE TABLE orders (buyer_id bigint PRIMARY KEY, amount float8) WITH (shard_key = 'buyer_id')
CREATE VIEW all_orders AS SELECT buyer_id, amount FROM orders
CREATE VIEW named_orders AS SELECT buyer_id AS v FROM orders
CREATE VIEW nested_orders AS SELECT buyer_id, v AS whole FROM all_orders v
CREATE TABLE archive (buyer_id bigint, whole all_orders) WITH (shard_key = 'buyer_id')
INSERT INTO orders SELECT n, 1.0 / (n % 4 + 2) FROM generate_series(1, 9) n
SELECT (coalesce(v)).amount FROM all_orders v ORDER BY buyer_id
SELECT (array_agg(v ORDER BY buyer_id))[2].amount FROM all_orders v
SELECT (array_agg(v.*))[1].amount FROM all_orders v WHERE buyer_id = 1
SELECT (s.v).amount FROM (SELECT v FROM all_orders v ORDER BY buyer_id LIMIT 3) s ORDER BY 1
SELECT DISTINCT v FROM all_orders v ORDER BY v
SELECT v, count(*) FROM all_orders v GROUP BY v ORDER BY 1
SELECT to_json(v)::text AS document, v AS whole FROM all_orders v GROUP BY v ORDER BY 1
SELECT (v).amount FROM all_orders v GROUP BY v.amount ORDER BY 1
SELECT n, v, v IS NULL, ROW(v.*)::text FROM generate_series(8, 11) n LEFT JOIN all_orders v ON v.buyer_id = n ORDER BY 1
SELECT v FROM named_orders v ORDER BY 1
SELECT (SELECT v FROM all_orders v WHERE buyer_id = 2)
SELECT * FROM nested_orders ORDER BY 1
SELECT json_agg(all_orders ORDER BY buyer_id)::text FROM all_orders
SELECT v FROM all_orders v WHERE buyer_id < 3 UNION SELECT v FROM all_orders v WHERE buyer_id < 5 ORDER BY 1
WITH w AS (SELECT v FROM all_orders v) SELECT a.v, b.v FROM w a JOIN w b ON (a.v).buyer_id = (b.v).buyer_id + 7 ORDER BY 1
INSERT INTO archive SELECT buyer_id, v FROM all_orders v
SELECT * FROM archive ORDER BY 1
SELECT (SELECT row_to_json(v)::text) FROM all_orders v ORDER BY buyer_id
SELECT v, (SELECT row_to_json(v)::text) FROM all_orders v GROUP BY v ORDER BY 1
SELECT v AS whole, grouping(v), count(*) FROM all_orders v GROUP BY ROLLUP (v) ORDER BY 1
SELECT (SELECT o::orders) FROM orders o WHERE buyer_id = 1
SELECT v, v.buyer_id, count(*) FROM all_orders v GROUP BY ROLLUP (v, v.buyer_id) ORDER BY 1, 2
SELECT to_json(v)::text, count(*) FROM all_orders v GROUP BY v.* ORDER BY 1
SELECT v, to_json(v)::text FROM all_orders v GROUP BY 1 ORDER BY v
SELECT json_agg(DISTINCT v.* ORDER BY v.*)::text FROM all_orders v
SELECT (coalesce(v)).amount, grouping(v) FROM all_orders v GROUP BY ROLLUP (v) ORDER BY 1, 2
SELECT ARRAY[v], (array_agg(v))[1].amount FROM all_orders v WHERE (coalesce(v)).buyer_id > 2 GROUP BY v HAVING (coalesce(v)).buyer_id < 8 ORDER BY (coalesce(v)).buyer_id
SELECT DISTINCT v FROM all_orders v GROUP BY v ORDER BY v
SELECT coalesce(v), count(*) FROM all_orders v GROUP BY v, coalesce(v) ORDER BY 1
-- Beside a relation whose columns the planner does not know, the name can also be such a column.
SELECT (coalesce(v)).buyer_id, v FROM all_orders v, pg_am WHERE buyer_id = 5 LIMIT 1
SELECT v, key FROM all_orders v, jsonb_each('{"a": 1}') ORDER BY buyer_id
SELECT key, v FROM jsonb_each('{"1": 1, "20": 2}') LEFT JOIN all_orders v ON buyer_id = key::int ORDER BY 1
SELECT (s.v).amount FROM (SELECT v FROM all_orders v, jsonb_each('{"a": 1}')) s ORDER BY 1
SELECT v, count(*) FROM all_orders v, jsonb_each('{"a": 1, "b": 2}') GROUP BY v ORDER BY v
SELECT (SELECT row_to_json(v)::text) FROM all_orders v, jsonb_each('{"a": 1}') WHERE buyer_id = 1 GROUP BY v
SELECT v AS whole, to_json(v)::text FROM all_orders v, jsonb_each('{"a": 1}') GROUP BY 1 ORDER BY 1
SELECT (SELECT (coalesce(v)).buyer_id) FROM all_orders v, jsonb_each('{"a": 1}') GROUP BY v ORDER BY 1
SELECT v, (SELECT (coalesce(v)).amount), grouping(v) FROM all_orders v, jsonb_each('{"a": 1}') WHERE buyer_id < 4 GROUP BY v ORDER BY v
SELECT (coalesce(v)).buyer_id, to_json(v.*)::text FROM all_orders v, jsonb_each('{"a": 1}') GROUP BY v ORDER BY 1
SELECT (SELECT key || 'x') FROM all_orders key, jsonb_each('{"a": 1}') GROUP BY key
SELECT (SELECT key || 'x' FROM jsonb_each('{"a": 1}')), to_json(key.*)::text FROM all_orders key WHERE buyer_id = 1 GROUP BY key
SELECT key || 'x', buyer_id FROM all_orders key, jsonb_each('{"a": 1}') ORDER BY 2
SELECT v FROM named_orders v, jsonb_each('{"a": 1}') ORDER BY 1
CREATE VIEW dated_orders AS SELECT buyer_id, 'due today'::text AS note, date '2020-01-02' AS day FROM orders
SELECT v, to_json(v)::text FROM dated_orders v GROUP BY v ORDER BY 1
SELECT v FROM dated_orders v, jsonb_each('{"a": 1}') ORDER BY 1
