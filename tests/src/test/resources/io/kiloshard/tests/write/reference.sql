CREATE TYPE tier AS ENUM ('low', 'high');
CREATE TABLE shops (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text UNIQUE, tiers tier[], rate float8, twice float8 GENERATED ALWAYS AS (rate * 2) STORED) WITH (reference = true);
CREATE TABLE labels (label text, extra json, n serial, PRIMARY KEY (label, n)) WITH (reference = true);
CREATE TABLE sales (buyer int, shop int) WITH (shard_key = 'buyer');
INSERT INTO sales SELECT n, n % 4 FROM generate_series(1, 100) n;

INSERT INTO shops (name, tiers, rate) VALUES ('a', '{low}', 0.1), ('b', NULL, NULL), ('c', '{low,high}', 3) RETURNING *;
INSERT INTO shops (name) VALUES ('d'), ('a');
INSERT INTO shops (name, rate) VALUES ('b', 5), ('e', 6) ON CONFLICT (name) DO UPDATE SET rate = excluded.rate RETURNING id;
INSERT INTO shops (name) VALUES ('a'), ('f') ON CONFLICT DO NOTHING;
INSERT INTO shops (name) SELECT DISTINCT 'shop' || shop FROM sales ORDER BY 1;
UPDATE shops s SET rate = rate / 3, tiers[3] = 'high' WHERE name = 'c' RETURNING s.*;
UPDATE shops SET name = upper(name);
DELETE FROM shops WHERE name = 'A' RETURNING name;
INSERT INTO labels VALUES ('x', '{}'), ('x', '{}'), ('', NULL), ('E', '1');
DELETE FROM labels WHERE label IS DISTINCT FROM 'E';
DELETE FROM shops USING labels WHERE name = label;
SELECT * FROM sales, shops, labels ORDER BY buyer, id;
