CREATE TYPE mood AS ENUM ('sad', 'ok');
CREATE TABLE items (buyer int, item int, note text DEFAULT 'none', day date, mood mood, total int GENERATED ALWAYS AS (item * 2) STORED, PRIMARY KEY (buyer, item)) WITH (shard_key = 'buyer');
CREATE TABLE codes (code varchar(3) PRIMARY KEY DEFAULT 'x', n int) WITH (shard_key = 'code');
CREATE TABLE tokens (token uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int) WITH (shard_key = 'token');
CREATE TABLE local (id serial PRIMARY KEY, n bigint);
CREATE SEQUENCE numbers;

INSERT INTO items VALUES (1, 1) RETURNING *;
INSERT INTO items AS i (item, buyer, mood) VALUES (2, 9, 'ok'), (2, 1, DEFAULT), (2, '5', 'sad'), (3, 9, NULL), (2, (-7)::int8, 'ok') RETURNING i.*;
INSERT INTO items (buyer, item) VALUES (10 + 1, 1), (12.5, 1), (length('abcdefghijklmn'), 1), (1.5e1, 1) RETURNING buyer;
SELECT buyer FROM items WHERE buyer IN (11, 13, 14, 15, -7) ORDER BY 1;
INSERT INTO items (buyer, item) VALUES ((SELECT max(buyer) + 1 FROM items), (SELECT count(*) FROM items)) RETURNING *;
WITH top AS (SELECT max(buyer) AS buyer FROM items) INSERT INTO items VALUES ((SELECT buyer + 1 FROM top), 1) RETURNING buyer;
INSERT INTO items VALUES (20, nextval('numbers')), (21, nextval('numbers')), (22, nextval('numbers')) RETURNING buyer, item;

INSERT INTO items VALUES (30, 1), (31, 1), (32, 1), (1, 1);
INSERT INTO items VALUES (30, 1), (NULL, 1);
INSERT INTO items (item) VALUES (1);
INSERT INTO items VALUES ('abc', 1);
INSERT INTO items VALUES (5000000000, 1);
INSERT INTO items VALUES (true, 1);
INSERT INTO items (buyer, item) VALUES (1);
INSERT INTO items (buyer, missing) VALUES (1, 1);

INSERT INTO items VALUES (1, 1), (40, 1), (9, 2), (41, 1) ON CONFLICT DO NOTHING;
INSERT INTO items VALUES (9, 2, 'a'), (42, 1, 'b'), (1, 1, 'c') ON CONFLICT (buyer, item) DO UPDATE SET note = items.note || excluded.note, buyer = excluded.buyer RETURNING *;
INSERT INTO items VALUES (43, 1), (44, 1), (43, 1) ON CONFLICT (buyer, item) DO UPDATE SET note = 'twice';
INSERT INTO items VALUES (1, 1), (9, 2) ON CONFLICT (buyer, item) DO UPDATE SET note = 'z' WHERE items.buyer = 9 RETURNING buyer;

INSERT INTO items (buyer, item, day, mood) SELECT n % 50 + 100, n, '2026-01-02', NULL FROM generate_series(1, 9000) n;
INSERT INTO items (buyer, item, mood) SELECT buyer + 1000, item, mood FROM items;
INSERT INTO items SELECT n % 50 + 5000, n % 8500 FROM generate_series(1, 9000) n;
INSERT INTO items SELECT buyer, item FROM items WHERE buyer < 50 ON CONFLICT (buyer, item) DO UPDATE SET day = '2000-01-01';
WITH totals AS (SELECT buyer, count(*) FROM items WHERE buyer < 12 GROUP BY 1) INSERT INTO items SELECT buyer, -count FROM totals ORDER BY 1 RETURNING buyer, item;
INSERT INTO items SELECT 1, 1 WHERE false;
SELECT * FROM items ORDER BY buyer, item;

INSERT INTO codes VALUES ('ab     ', 1), ('é  ', 2), (12, 3), (DEFAULT, 4), ('q' || 'r    ', 5) RETURNING *;
INSERT INTO codes VALUES ('abcd', 1);
INSERT INTO codes DEFAULT VALUES;
SELECT n FROM codes WHERE code IN ('ab ', 'é  ', '12', 'x', 'qr ') ORDER BY 1;

INSERT INTO tokens (n) VALUES (1), (2), (3), (4), (5), (6) RETURNING n;
INSERT INTO tokens VALUES ('{A0EEBC999C0B4EF8BB6D6BB9BD380A11}', 7);
INSERT INTO tokens SELECT * FROM tokens ON CONFLICT DO NOTHING;

INSERT INTO local (n) SELECT count(*) FROM items GROUP BY mood ORDER BY 1 RETURNING *;
INSERT INTO local VALUES (DEFAULT, (SELECT sum(n) FROM tokens)) RETURNING *;

CREATE DOMAIN hours AS interval hour
CREATE TABLE leases (key int, length interval day, grace hours) WITH (shard_key = 'key')
INSERT INTO leases VALUES (1, '5', '2'), (2, NULL, NULL)
INSERT INTO leases VALUES (3, NULL, '2')
INSERT INTO leases SELECT 4, '6', '3'
UPDATE leases SET length = '7' WHERE key = 2
SELECT * FROM leases ORDER BY key

CREATE TABLE escapes (key text, value text) WITH (shard_key = 'key')
INSERT INTO escapes VALUES (E'a\vb', E'\303\251'), (U&'\0041', E'\x41\\')
INSERT INTO escapes VALUES ('byte', E'\xff')
INSERT INTO escapes VALUES ('surrogate', U&'\d800x')
SELECT * FROM escapes WHERE key IN (E'a\vb', 'A', 'byte', 'surrogate') ORDER BY key
