CREATE TABLE payments (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, buyer int NOT NULL, token text UNIQUE, amount int CHECK (amount > 0)) WITH (shard_key = 'buyer')
INSERT INTO payments (buyer, token) VALUES (1, 'a'), (2, 'b'), (3, NULL), (4, NULL), (5, E'it''s \\ é') RETURNING buyer, token
INSERT INTO payments (buyer, token) VALUES (6, 'a')
INSERT INTO payments (buyer, token, amount) VALUES (6, 'a', 0)
INSERT INTO payments (buyer, token) VALUES (6, 'c'), (7, 'c'), (8, 'c')
INSERT INTO payments (buyer, token) SELECT n, 'c' FROM generate_series(6, 12) n ON CONFLICT (token) DO NOTHING RETURNING buyer
INSERT INTO payments (buyer, token) VALUES (7, 'a'), (8, 'd'), (9, 'b'), (10, 'd') ON CONFLICT DO NOTHING RETURNING buyer, token
INSERT INTO payments AS p (buyer, token, amount) VALUES (7, 'a', 5), (8, 'e', 6) ON CONFLICT (token) DO UPDATE SET amount = excluded.amount + p.buyer RETURNING buyer, token, amount
INSERT INTO payments (buyer, token) VALUES (7, 'a'), (9, 'b'), (20, 'f') ON CONFLICT ON CONSTRAINT payments_token_key DO UPDATE SET amount = excluded.buyer RETURNING buyer, amount
INSERT INTO payments (buyer, token) VALUES (7, 'a') ON CONFLICT (token) DO UPDATE SET amount = 1 WHERE payments.buyer = excluded.buyer
INSERT INTO payments (buyer, token) VALUES (7, 'a'), (8, 'a') ON CONFLICT (token) DO UPDATE SET amount = 1
INSERT INTO payments (buyer, token) VALUES (7, 'a') ON CONFLICT (token) DO UPDATE SET token = 'b'
INSERT INTO payments (buyer, token) VALUES (7, 'a') ON CONFLICT (id) DO NOTHING
REFUSED INSERT INTO payments (buyer, token) VALUES (7, 'a') ON CONFLICT (token) DO UPDATE SET buyer = excluded.buyer
SELECT buyer FROM payments WHERE token = E'it''s \\ é'
SELECT count(*) FROM payments WHERE token = 'absent'
SELECT buyer FROM payments WHERE (token = 'a' OR token = 'b') AND amount > 0 ORDER BY 1
UPDATE payments SET token = 'b' WHERE token = 'a'
UPDATE payments SET token = 'g' WHERE token = 'a' RETURNING buyer
UPDATE payments SET token = 'same' WHERE token IS NULL
INSERT INTO payments (buyer, token) VALUES (30, 'a')
DELETE FROM payments WHERE token = 'b' RETURNING buyer
COPY payments (buyer, token) FROM STDIN <<< 31\tb\n32\th\n33\t\\N\n
COPY payments (buyer, token) FROM STDIN <<< 34\ti\n35\th\n
COPY payments (buyer, token) FROM STDIN <<< 34\ti\textra\n
BEGIN
DELETE FROM payments WHERE token = 'h'
SAVEPOINT deleted
INSERT INTO payments (buyer, token) VALUES (36, 'h')
SELECT buyer FROM payments WHERE token = 'h'
ROLLBACK TO deleted
SELECT buyer FROM payments WHERE token = 'h'
INSERT INTO payments (buyer, token) VALUES (37, 'h')
ROLLBACK
WITH removed AS (DELETE FROM payments WHERE buyer = 32 RETURNING token) INSERT INTO payments (buyer, token) SELECT 38, token FROM removed
SELECT buyer, token, amount FROM payments ORDER BY 1, 2
-- The key follows schema changes.
ALTER TABLE payments RENAME token TO request_key
ALTER TABLE payments RENAME CONSTRAINT payments_token_key TO one_request
ALTER TABLE payments ALTER request_key TYPE varchar(20) USING upper(request_key)
INSERT INTO payments (buyer, request_key) VALUES (40, 'A')
SELECT buyer FROM payments WHERE request_key = 'H'
REINDEX INDEX one_request
INSERT INTO payments (buyer, request_key) VALUES (40, 'G')
ALTER TABLE payments ADD UNIQUE (amount)
CREATE UNIQUE INDEX ON payments ((buyer % 2))
CREATE UNIQUE INDEX CONCURRENTLY one_large ON payments ((amount / 100)) WHERE amount >= 100
INSERT INTO payments (buyer, amount) VALUES (41, 100), (42, 99)
INSERT INTO payments (buyer, amount) VALUES (43, 150)
INSERT INTO payments (buyer, amount) VALUES (43, 150) ON CONFLICT ((amount / 100)) WHERE amount >= 100 DO UPDATE SET amount = 250 RETURNING buyer
TRUNCATE payments
INSERT INTO payments (buyer, request_key) VALUES (40, 'A')
ALTER TABLE payments DROP CONSTRAINT one_request
INSERT INTO payments (buyer, request_key) VALUES (41, 'A')
-- A generated shard key, and keys whose equal values differ in their text.
CREATE EXTENSION citext
CREATE TYPE plan AS ENUM ('free', 'paid')
CREATE TABLE users (id bigserial PRIMARY KEY, email citext UNIQUE, name text, price numeric(6, 1) UNIQUE, code char(4) UNIQUE, plan plan, joined timestamptz, token uuid UNIQUE DEFAULT gen_random_uuid(), UNIQUE NULLS NOT DISTINCT (plan, joined)) WITH (shard_key = 'id')
CREATE UNIQUE INDEX ON users (lower(name))
INSERT INTO users (email, name, price, code, plan, joined) VALUES ('Ann@x', 'Ann', 1.5, 'a', 'free', '2026-01-01 12:00+00')
INSERT INTO users (email) VALUES ('ann@X')
INSERT INTO users (name) VALUES ('ANN')
INSERT INTO users (price) VALUES (1.54) ON CONFLICT DO NOTHING
INSERT INTO users (code) VALUES ('a  ')
INSERT INTO users (plan, joined) VALUES ('free', '2026-01-01 14:00+02')
INSERT INTO users (plan) VALUES ('paid'), ('paid'), ('paid')
INSERT INTO users (email, name) VALUES ('ANN@X', 'Anna'), ('bob@x', 'Bob') ON CONFLICT (email) DO UPDATE SET name = excluded.name RETURNING email, name
ALTER TYPE plan RENAME VALUE 'free' TO 'basic'
INSERT INTO users (plan, joined) VALUES ('basic', '2026-01-01 12:00+00')
SELECT email, name FROM users ORDER BY name
-- IDs that do not carry their bucket.
CREATE TABLE imported (id bigserial PRIMARY KEY, buyer text) WITH (shard_key = 'buyer', keep_ids = true)
INSERT INTO imported SELECT n, 'b' || n FROM generate_series(1, 20) n
INSERT INTO imported VALUES (7, 'other')
INSERT INTO imported (buyer, id) VALUES ('other', 7) ON CONFLICT DO NOTHING
SELECT buyer FROM imported WHERE id = 7
CREATE TABLE loaded (id bigserial, buyer int) WITH (shard_key = 'buyer')
INSERT INTO loaded SELECT n, n FROM generate_series(1, 20) n
ALTER TABLE loaded ADD PRIMARY KEY (id)
INSERT INTO loaded VALUES (7, 99)
DELETE FROM loaded WHERE id = 7 RETURNING buyer
-- A cascade leaves a claim without a row.
CREATE TABLE buyers (buyer int PRIMARY KEY) WITH (shard_key = 'buyer')
CREATE TABLE cards (buyer int REFERENCES buyers ON DELETE CASCADE, number int PRIMARY KEY) WITH (shard_key = 'buyer')
INSERT INTO buyers SELECT generate_series(1, 9)
INSERT INTO cards VALUES (1, 100)
DELETE FROM buyers WHERE buyer = 1
SELECT * FROM cards WHERE number = 100
INSERT INTO cards VALUES (2, 100)
SELECT b.buyer FROM buyers b JOIN cards c USING (buyer) WHERE number = 100
REFUSED ALTER TABLE cards ADD UNIQUE (number) DEFERRABLE
REFUSED CREATE TABLE measurements (k int, value float8 UNIQUE) WITH (shard_key = 'k')
REFUSED DROP SCHEMA kiloshard_claims CASCADE
-- A claim has the stored value, and a later row of an upsert frees no key for an earlier one.
CREATE TABLE vouchers (id bigint PRIMARY KEY, code varchar(4) UNIQUE) WITH (shard_key = 'id')
INSERT INTO vouchers VALUES (1, 'abcd ') ON CONFLICT (code) DO NOTHING
INSERT INTO vouchers VALUES (2, 'abcd ') ON CONFLICT (code) DO NOTHING
INSERT INTO vouchers SELECT n, n FROM generate_series(2, 6) n
INSERT INTO vouchers VALUES (2, 'abcd'), (1, 'x') ON CONFLICT (id) DO UPDATE SET code = excluded.code
INSERT INTO vouchers VALUES (3, '4'), (4, 'y') ON CONFLICT (id) DO UPDATE SET code = excluded.code
INSERT INTO vouchers VALUES (5, '2'), (2, 'z') ON CONFLICT (id) DO UPDATE SET code = excluded.code
INSERT INTO vouchers VALUES (1, 'x'), (2, 'abcd'), (3, '2'), (4, '4') ON CONFLICT (id) DO UPDATE SET code = excluded.code
SELECT * FROM vouchers ORDER BY 1
SELECT n FROM (vouchers JOIN (VALUES (1)) v (n) ON code = 'x') AS joined
-- ON CONFLICT on a generated key.
CREATE TABLE members (id int PRIMARY KEY, email text UNIQUE, realm text DEFAULT 'main', visits int DEFAULT 0, login varchar(40) GENERATED ALWAYS AS (realm || ':' || lower(email)) STORED UNIQUE) WITH (shard_key = 'id')
INSERT INTO members (id, email) SELECT n, 'User' || n FROM generate_series(1, 20) n
INSERT INTO members (id, email) SELECT n + 100, 'User' || n FROM generate_series(1, 25) n ON CONFLICT (login) DO NOTHING
INSERT INTO members (id, email) SELECT n + 200, 'USER' || n FROM generate_series(1, 30) n ON CONFLICT (login) DO UPDATE SET visits = members.visits + length(excluded.login)
INSERT INTO members (id, email) VALUES (301, 'new'), (302, 'NEW'), (303, NULL), (304, 'user1') ON CONFLICT DO NOTHING
INSERT INTO members (id, email) VALUES (305, 'twice'), (306, 'TWICE') ON CONFLICT (login) DO UPDATE SET visits = 1
INSERT INTO members (id, email) VALUES (307, 'user2') ON CONFLICT (login) DO UPDATE SET email = 'renamed' RETURNING *
INSERT INTO members (id, email, realm) VALUES (308, 'User3', 'other') ON CONFLICT (login) DO NOTHING
INSERT INTO members (id, email) VALUES (309, 'user4') ON CONFLICT (email) DO NOTHING
INSERT INTO members (id, email) VALUES (310, repeat('x', 50)) ON CONFLICT DO NOTHING
SELECT * FROM members ORDER BY id
CREATE TABLE tickets (id int PRIMARY KEY, code text UNIQUE, number int GENERATED ALWAYS AS (id % 100) STORED UNIQUE) WITH (shard_key = 'id')
INSERT INTO tickets SELECT n, n FROM generate_series(1, 20) n
REFUSED INSERT INTO tickets SELECT n + 100, n FROM generate_series(1, 20) n ON CONFLICT (number) DO NOTHING
