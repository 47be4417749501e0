-- A WITH query that is MATERIALIZED, or read twice, does not get the conditions of its readers.
CREATE TABLE codes (id bigint PRIMARY KEY, code text) WITH (shard_key = 'id')
INSERT INTO codes SELECT n, CASE WHEN n % 3 = 0 THEN 'none' ELSE n::text END FROM generate_series(1, 600) n
WITH numbers AS MATERIALIZED (SELECT * FROM codes WHERE lower(upper(lower(upper(code)))) ~ '^[0-9]+$') SELECT id FROM numbers WHERE code::int > 590 ORDER BY 1 LIMIT 5
WITH numbers AS (SELECT * FROM codes WHERE lower(upper(lower(upper(code)))) ~ '^[0-9]+$') SELECT count(*) FROM numbers a JOIN numbers b USING (id) WHERE a.code::int > 590
WITH numbers AS MATERIALIZED (SELECT code, count(*) FROM codes GROUP BY 1 HAVING count(*) = 1) SELECT sum(count) FROM numbers WHERE code::int > 590
WITH numbers AS MATERIALIZED (SELECT * FROM codes WHERE lower(upper(lower(upper(code)))) ~ '^[0-9]+$') UPDATE codes c SET code = '0' FROM numbers n WHERE n.id = c.id AND n.code::int > 590
WITH numbers AS NOT MATERIALIZED (SELECT id, 1 / (id - 7) AS share FROM codes) SELECT count(*) FROM numbers a JOIN numbers b USING (id)
-- HAVING removes a group before its aggregates are evaluated.
SELECT id % 7, sum(100 / (id % 7)) FROM codes GROUP BY 1 HAVING id % 7 > 0 AND count(*) > 1 ORDER BY 1
-- A correlated subquery reads the rows that were computed once.
CREATE TABLE labels (id int PRIMARY KEY, code text) WITH (reference = true)
INSERT INTO labels VALUES (1, '1'), (2, 'none')
WITH numbers AS MATERIALIZED (SELECT * FROM labels WHERE lower(upper(lower(upper(code)))) ~ '^[0-9]+$') SELECT sum((SELECT count(*) FROM numbers n WHERE n.code::int < c.id)) FROM codes c
