-- A row that conflicts on a global unique key keeps its own shard key.
CREATE TABLE users (id bigint PRIMARY KEY, email text UNIQUE, referrer_id bigint CHECK (referrer_id <> id), handle text GENERATED ALWAYS AS (email || '-' || id::text) STORED, nickname text) WITH (shard_key = 'id')
INSERT INTO users VALUES (1, 'a')
INSERT INTO users VALUES (9, 'a') ON CONFLICT (email) DO UPDATE SET nickname = excluded.handle
INSERT INTO users VALUES (9, 'a', 9) ON CONFLICT (email) DO NOTHING
INSERT INTO users VALUES (8, 'b', 1), (9, 'a', 2) ON CONFLICT (email) DO NOTHING
INSERT INTO users VALUES (9, 'a', 1) ON CONFLICT (email) DO UPDATE SET nickname = 'referred'
INSERT INTO users VALUES (9, 'a', 1), (10, 'b', 1) ON CONFLICT (email) DO UPDATE SET nickname = 'referred'
CREATE TABLE guests (id bigint PRIMARY KEY, email text UNIQUE, referrer_id bigint CHECK (referrer_id <> id)) WITH (shard_key = 'id')
INSERT INTO guests VALUES (1, 'a')
REFUSED INSERT INTO guests VALUES (9, 'a', 1), (10, 'b', 1) ON CONFLICT (email) DO UPDATE SET referrer_id = NULL
CREATE TABLE signups (user_id bigint) WITH (shard_key = 'user_id')
CREATE FUNCTION prepare_user() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.nickname := 'new'; RETURN NEW; END $$
CREATE TRIGGER prepare_user BEFORE INSERT ON users FOR EACH ROW EXECUTE FUNCTION prepare_user()
ALTER TABLE users DROP CONSTRAINT users_check
INSERT INTO users VALUES (9, 'b') ON CONFLICT (email) DO UPDATE SET nickname = excluded.nickname
CREATE OR REPLACE FUNCTION prepare_user() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO signups VALUES (NEW.id); RETURN NEW; END $$
REFUSED INSERT INTO users VALUES (9, 'a') ON CONFLICT DO NOTHING
INSERT INTO users VALUES (1, 'a'), (2, 'c') ON CONFLICT DO NOTHING
SELECT * FROM users ORDER BY 1
SELECT * FROM signups ORDER BY 1
-- An AFTER trigger sees the whole statement.
CREATE TABLE lines (buyer_id bigint, line int, next_line int, PRIMARY KEY (buyer_id, line), FOREIGN KEY (buyer_id, next_line) REFERENCES lines) WITH (shard_key = 'buyer_id')
CREATE TABLE totals (buyer_id bigint, line_count bigint) WITH (shard_key = 'buyer_id')
REFUSED INSERT INTO lines SELECT 1, n, CASE WHEN n = 1 THEN 6000 END FROM generate_series(1, 6000) n ON CONFLICT DO NOTHING
REFUSED INSERT INTO lines SELECT 1, n, CASE WHEN n = 1 THEN 33000 END FROM generate_series(1, 33000) n
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO totals VALUES (NEW.buyer_id, 0); RETURN NULL; END $$
CREATE TRIGGER store_total AFTER INSERT ON lines FOR EACH ROW WHEN (NEW.line = 1) EXECUTE FUNCTION store_total()
INSERT INTO lines SELECT 2, n, NULL FROM generate_series(1, 6000) n
CREATE OR REPLACE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO totals SELECT NEW.buyer_id, count(*) FROM lines WHERE buyer_id = NEW.buyer_id; RETURN NULL; END $$
INSERT INTO lines SELECT b, n FROM generate_series(3, 9) b, generate_series(1, 100) n
REFUSED INSERT INTO lines SELECT 10, n, NULL FROM generate_series(1, 6000) n
SELECT * FROM totals ORDER BY 1
-- So does a transition table.
CREATE TABLE events (buyer_id bigint, number int) WITH (shard_key = 'buyer_id')
CREATE FUNCTION count_events() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO totals SELECT NEW.buyer_id, count(*) FROM written; RETURN NULL; END $$
CREATE TRIGGER count_inserts AFTER INSERT ON events REFERENCING NEW TABLE AS written FOR EACH ROW EXECUTE FUNCTION count_events()
CREATE TRIGGER count_updates AFTER UPDATE ON events REFERENCING NEW TABLE AS written FOR EACH ROW EXECUTE FUNCTION count_events()
INSERT INTO events VALUES (20, 1), (20, 2)
UPDATE events SET number = number + 1 WHERE buyer_id = 20
REFUSED INSERT INTO events SELECT n, 1 FROM generate_series(1, 12) n
REFUSED UPDATE events SET number = 0
DELETE FROM events
SELECT * FROM totals WHERE buyer_id >= 10 ORDER BY 1
-- A CHECK must not judge the total of some of the rows.
CREATE TABLE ledgers (id bigint PRIMARY KEY, total bigint CHECK (total = 0)) WITH (shard_key = 'id')
CREATE TABLE postings (id bigint, amount int, a int, b int, c int, d int, e int, f int, g int, h int, i int, j int, k int, l int, m int, n int) WITH (shard_key = 'id')
CREATE FUNCTION total_postings() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE ledgers SET total = (SELECT sum(amount) FROM postings WHERE id = NEW.id) WHERE id = NEW.id; RETURN NULL; END $$
CREATE TRIGGER total_postings AFTER INSERT ON postings FOR EACH ROW EXECUTE FUNCTION total_postings()
INSERT INTO ledgers VALUES (1, 0)
REFUSED INSERT INTO postings SELECT 1, sign(n - 600.5), 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0 FROM generate_series(1, 1200) n ON CONFLICT DO NOTHING
REFUSED INSERT INTO postings SELECT 1, sign(n - 16500.5), 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0 FROM generate_series(1, 33000) n
-- Ordinary triggers and CHECKs allow a conflict with a row of another shard key.
CREATE TABLE profiles (id bigserial PRIMARY KEY, email text UNIQUE, name text, revision int, slug text) WITH (shard_key = 'id')
CREATE TABLE accounts (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), email text UNIQUE, referrer uuid, slug text, CHECK (referrer <> id)) WITH (shard_key = 'id')
CREATE TABLE members (id bigserial PRIMARY KEY, tenant int NOT NULL CHECK (tenant >= 0), email text UNIQUE, revision int) WITH (shard_key = 'tenant')
CREATE FUNCTION set_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF TG_OP = 'INSERT' OR NEW IS DISTINCT FROM OLD OR ROW(OLD.*) IS DISTINCT FROM ROW(NEW.*) THEN NEW.revision = coalesce(OLD.revision, 0) + 1; END IF; RETURN NEW; END $$
CREATE FUNCTION set_slug() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.slug = 'row-' || NEW.id; RETURN NEW; END $$
CREATE TRIGGER set_revision BEFORE INSERT OR UPDATE ON profiles FOR EACH ROW EXECUTE FUNCTION set_revision()
CREATE TRIGGER set_revision BEFORE INSERT OR UPDATE ON members FOR EACH ROW EXECUTE FUNCTION set_revision()
CREATE TRIGGER set_slug BEFORE INSERT ON profiles FOR EACH ROW EXECUTE FUNCTION set_slug()
CREATE TRIGGER set_slug BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION set_slug()
INSERT INTO profiles (email) VALUES ('a')
INSERT INTO accounts (email) VALUES ('a')
INSERT INTO members (tenant, email) VALUES (1, 'a')
INSERT INTO profiles (email) VALUES ('a'), ('b') ON CONFLICT DO NOTHING
INSERT INTO profiles (email, name) VALUES ('a', 'x') ON CONFLICT (email) DO UPDATE SET name = excluded.name, revision = excluded.revision
REFUSED INSERT INTO profiles (email) VALUES ('a') ON CONFLICT (email) DO UPDATE SET slug = excluded.slug
REFUSED INSERT INTO profiles (id, email) VALUES (7, 'a') ON CONFLICT DO NOTHING
SELECT email, name, revision, slug = 'row-' || id FROM profiles ORDER BY 1
INSERT INTO accounts (email) VALUES ('a'), ('b') ON CONFLICT DO NOTHING
INSERT INTO accounts (email, referrer) VALUES ('a', '00000000-0000-0000-0000-000000000001') ON CONFLICT (email) DO UPDATE SET referrer = excluded.referrer
SELECT email, referrer, slug = 'row-' || id FROM accounts ORDER BY 1
INSERT INTO members (tenant, email) VALUES ((SELECT 2), 'a') ON CONFLICT DO NOTHING
INSERT INTO members (tenant, email) VALUES ((SELECT max(tenant) + 1 FROM members), 'a') ON CONFLICT (email) DO UPDATE SET email = 'b'
INSERT INTO members (tenant, email) VALUES ((SELECT -tenant FROM members WHERE email = 'b'), 'b') ON CONFLICT DO NOTHING
SELECT tenant, email, revision FROM members
-- Rows with one global key run as separate parts, whose subqueries must not see each other's rows.
REFUSED INSERT INTO members (tenant, email, revision) VALUES (2, 'c', 0), (3, 'c', 0), (4, 'd', (SELECT count(*) FROM members)) ON CONFLICT (email) DO NOTHING
INSERT INTO members (tenant, email, revision) VALUES (2, 'c', (SELECT count(*) FROM members)), (3, 'c', 0), (4, 'd', (SELECT count(*) FROM profiles)) ON CONFLICT (email) DO NOTHING
INSERT INTO members (tenant, email, revision) VALUES (5, 'e', 0), (6, 'f', (SELECT count(*) FROM members)) ON CONFLICT (email) DO NOTHING
SELECT tenant, email FROM members ORDER BY 1
INSERT INTO members (tenant, email, revision) VALUES (10, 'i', 0), (11, 'i', 0) ON CONFLICT (email) DO NOTHING RETURNING (SELECT 1), email AS members
CREATE FUNCTION record_signup() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO signups VALUES (NEW.tenant); RETURN NULL; END $$
CREATE TRIGGER record_signup AFTER INSERT ON members FOR EACH ROW EXECUTE FUNCTION record_signup()
REFUSED INSERT INTO members (tenant, email, revision) VALUES (7, 'g', 0), (8, 'g', 0), (9, 'h', (SELECT count(*) FROM signups)) ON CONFLICT (email) DO NOTHING
CREATE TABLE teams (name text PRIMARY KEY, size int) WITH (reference = true)
CREATE TABLE players (tenant int, email text UNIQUE, size int) WITH (shard_key = 'tenant')
INSERT INTO players VALUES (1, 'a', 0), (2, 'a', 0), (3, 'b', (SELECT count(players.name) AS players FROM teams players)) ON CONFLICT (email) DO NOTHING
REFUSED INSERT INTO players VALUES (1, 'c', 0), (2, 'c', 0), (3, 'd', (SELECT count(*) FROM teams, ONLY (players))) ON CONFLICT (email) DO NOTHING
SELECT * FROM players ORDER BY 1
-- An upsert can have several chunks, but must not update a row twice.
CREATE TABLE prices (id bigint PRIMARY KEY, sku varchar(9) UNIQUE, amount int, a int, b int, c int, d int, e int) WITH (shard_key = 'id')
INSERT INTO prices SELECT n, 's' || n, 0, 0, 0, 0, 0, 0 FROM generate_series(1, 2100, 2) n
INSERT INTO prices SELECT n, 's' || n, n, 0, 0, 0, 0, 0 FROM generate_series(1, 2100) n ON CONFLICT (id) DO UPDATE SET id = excluded.id, amount = excluded.amount
INSERT INTO prices SELECT n, 's' || n, 1, 0, 0, 0, 0, 0 FROM generate_series(101, 2200) n ON CONFLICT (sku) DO UPDATE SET amount = prices.amount + 1 WHERE prices.amount > 200
INSERT INTO prices SELECT n % 2050, 's' || n % 2050, 2, 0, 0, 0, 0, 0 FROM generate_series(1, 2100) n ON CONFLICT (id) DO UPDATE SET amount = excluded.amount
SELECT count(*), sum(amount) FROM prices
-- A global key can read the shard key, so a conflicting row must keep its own.
CREATE TABLE pairs (a int, b int, n int, note text CHECK (a <> b)) WITH (shard_key = 'a')
CREATE UNIQUE INDEX ON pairs (least(a, b), greatest(a, b))
INSERT INTO pairs SELECT n, n + 1, 0 FROM generate_series(1, 12) n
INSERT INTO pairs VALUES (2, 1, 0) ON CONFLICT DO NOTHING
INSERT INTO pairs VALUES (3, 2, 0), (20, 21, 0), (21, 20, 5), (4, 3, 0), (4, 5, 0) ON CONFLICT DO NOTHING RETURNING *
INSERT INTO pairs SELECT n + 1, n, n FROM generate_series(1, 14) n ON CONFLICT (least(a, b), greatest(a, b)) DO UPDATE SET n = excluded.a, note = excluded::text RETURNING *
INSERT INTO pairs VALUES (1, 2, 0), (2, 1, 0) ON CONFLICT (least(a, b), greatest(a, b)) DO UPDATE SET n = 0
SELECT * FROM pairs ORDER BY 1, 2
CREATE TABLE bids (a int, b int, n int) WITH (shard_key = 'a')
CREATE UNIQUE INDEX ON bids (b) WHERE a > n
INSERT INTO bids VALUES (3, 7, 1)
INSERT INTO bids VALUES (9, 7, 5) ON CONFLICT DO NOTHING
SELECT * FROM bids
CREATE TABLE leases (a int, b int UNIQUE, n int) WITH (shard_key = 'a')
CREATE FUNCTION delete_expired() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM leases WHERE a = NEW.a AND n = 1; RETURN NEW; END $$
CREATE TRIGGER delete_expired BEFORE UPDATE ON leases FOR EACH ROW EXECUTE FUNCTION delete_expired()
INSERT INTO leases VALUES (1, 1, 1), (1, 2, 0)
REFUSED INSERT INTO leases VALUES (1, 2, 0), (8, 1, 0) ON CONFLICT (b) DO UPDATE SET n = 7
SELECT * FROM leases ORDER BY 2
-- A trigger that skips its row runs once.
CREATE TABLE letters (a int, b int UNIQUE) WITH (shard_key = 'a')
CREATE FUNCTION redirect_letter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO signups VALUES (NEW.a); IF NEW.a <= 102 THEN RETURN NULL; END IF; RETURN NEW; END $$
CREATE TRIGGER redirect_letter BEFORE INSERT ON letters FOR EACH ROW EXECUTE FUNCTION redirect_letter()
INSERT INTO letters VALUES (101, 1) RETURNING b
BEGIN
INSERT INTO letters VALUES (102, 1)
INSERT INTO letters VALUES (103, 1)
COMMIT
INSERT INTO letters VALUES (104, 1)
SELECT * FROM signups WHERE user_id > 100 ORDER BY 1
-- A name in a global key or an upsert can equal a column's without being one.
CREATE TYPE address AS (city text)
CREATE FUNCTION fold_case(city text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)'
CREATE TABLE shops (id int, city text, location address, excluded bool) WITH (shard_key = 'id')
CREATE UNIQUE INDEX ON shops (fold_case(city => city), ((location).city))
INSERT INTO shops VALUES (1, 'a', '(b)', false)
INSERT INTO shops VALUES (2, 'A', '(b)', true)
INSERT INTO shops VALUES (2, 'A', '(b)', true) ON CONFLICT (fold_case(city => city), ((location).city)) DO UPDATE SET excluded = excluded.excluded RETURNING shops.excluded
SELECT * FROM shops
-- A row that its local key does not skip still violates a global key.
CREATE TABLE logins (id int PRIMARY KEY, email text UNIQUE) WITH (shard_key = 'id')
INSERT INTO logins SELECT n, n FROM generate_series(1, 4) n
INSERT INTO logins VALUES (1, '1'), (2, '3'), (5, '5') ON CONFLICT (id) DO NOTHING
INSERT INTO logins VALUES (6, '1') ON CONFLICT (id) DO NOTHING
INSERT INTO logins VALUES (6, '2') ON CONFLICT (id) DO NOTHING
INSERT INTO logins VALUES (1, '1'), (6, '3') ON CONFLICT (id) DO NOTHING
SELECT * FROM logins ORDER BY 1
