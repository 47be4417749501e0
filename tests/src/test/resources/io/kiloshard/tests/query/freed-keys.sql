-- Rows cannot exchange their global unique keys in one statement, whichever is updated first.
CREATE TABLE codes (id int PRIMARY KEY, code int UNIQUE, label varchar(4) UNIQUE, version int DEFAULT 0) WITH (shard_key = 'id')
INSERT INTO codes SELECT n, n, n FROM generate_series(1, 12) n
UPDATE codes SET code = 3 - code WHERE id IN (1, 2)
UPDATE codes SET code = 7 - code WHERE id IN (3, 4)
UPDATE codes SET code = 11 - code WHERE code IN (5, 6) RETURNING *
UPDATE codes c SET label = CASE WHEN id = 7 THEN '8' ELSE '7' END WHERE id IN (7, 8)
UPDATE codes SET (version, code) = (1, 19 - code) WHERE id IN (9, 10)
UPDATE codes SET code = code % 3 + 1 WHERE id <= 3
UPDATE codes SET code = changed.code FROM (VALUES (11, 12), (12, 11)) changed (id, code) WHERE codes.id = changed.id
UPDATE codes SET code = other.code FROM codes other WHERE other.id = 13 - codes.id AND codes.id IN (1, 12)
UPDATE codes SET code = (SELECT other.code FROM codes other WHERE other.id = 13 - codes.id) WHERE id IN (2, 11)
MERGE INTO codes USING (VALUES (3, 10), (10, 3)) changed (id, code) ON codes.id = changed.id WHEN MATCHED THEN UPDATE SET code = changed.code
SELECT * FROM codes ORDER BY id
-- Unchanged keys, NULL, a chain and an exchange through other values are no cycle.
UPDATE codes SET code = code, label = label || '', version = version + 1
WITH changed AS (SELECT 1 AS step) UPDATE codes SET code = code + step - 1 FROM changed WHERE id = 4 OR code = 99 RETURNING *
UPDATE codes SET label = nullif(label, '1')
UPDATE codes SET code = -code
UPDATE codes SET code = 13 + code
BEGIN
UPDATE codes SET code = -code
UPDATE codes SET code = id
COMMIT
SELECT * FROM codes ORDER BY id
CREATE TABLE steps (id int PRIMARY KEY, position int UNIQUE) WITH (shard_key = 'id')
INSERT INTO steps SELECT n, n FROM generate_series(1, 12) n
UPDATE steps SET position = position - 1
SELECT * FROM steps ORDER BY id
-- A key can have an expression and a predicate, or be generated.
CREATE TYPE place AS (city text, street text)
CREATE TABLE seats (id int PRIMARY KEY, name text, is_taken bool, address place, number int, doubled int GENERATED ALWAYS AS (2 * number) STORED UNIQUE) WITH (shard_key = 'id')
CREATE UNIQUE INDEX ON seats (lower(name)) WHERE is_taken
INSERT INTO seats SELECT n, 's' || n, n <= 6, NULL, n FROM generate_series(1, 8) n
UPDATE seats SET name = 'S' || 3 - id WHERE id IN (1, 2)
UPDATE seats SET name = 'S' || 7 - id WHERE id IN (3, 4)
UPDATE seats SET name = 'S' || 15 - id WHERE id IN (7, 8)
UPDATE seats SET number = 3 - number WHERE id IN (1, 2)
UPDATE seats SET number = 7 - number WHERE id IN (3, 4)
UPDATE seats SET id = id, address = (name, 'main')
SELECT * FROM seats ORDER BY id
-- A trigger frees a key only for the rows that follow its own, and an AFTER trigger for none.
CREATE TABLE badges (owner int, code int UNIQUE, is_stored bool DEFAULT true) WITH (shard_key = 'owner')
INSERT INTO badges SELECT n, n FROM generate_series(1, 20) n
CREATE FUNCTION replace_badge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM badges WHERE owner = NEW.owner AND code = NEW.owner; IF NEW.is_stored THEN RETURN NEW; END IF; RETURN NULL; END $$
CREATE TRIGGER replace_badge BEFORE INSERT ON badges FOR EACH ROW EXECUTE FUNCTION replace_badge()
INSERT INTO badges VALUES (101, 1), (1, -1)
INSERT INTO badges VALUES (102, 2), (2, -2)
INSERT INTO badges VALUES (103, 3, true), (3, -3, false)
INSERT INTO badges VALUES (4, -4), (104, 4)
INSERT INTO badges VALUES (5, -5, false), (105, 5, true), (5, -55, true)
INSERT INTO badges VALUES (106, 6, false), (6, -6, true), (206, 6, true)
INSERT INTO badges VALUES (7, -7), (107, 7 + 0 * random())
REFUSED INSERT INTO badges VALUES (202, 2 + 0 * random()), (2, -2)
SELECT * FROM badges ORDER BY code
DROP TRIGGER replace_badge ON badges
CREATE TRIGGER replace_badge AFTER INSERT ON badges FOR EACH ROW EXECUTE FUNCTION replace_badge()
INSERT INTO badges VALUES (11, -11), (111, 11)
INSERT INTO badges VALUES (112, 12), (12, -12)
INSERT INTO badges VALUES (13, -13), (113, 13)
SELECT * FROM badges ORDER BY code
-- A row that a trigger skips does not affect another a second time.
CREATE TABLE prices (id int PRIMARY KEY, sku text UNIQUE, amount int) WITH (shard_key = 'id')
CREATE FUNCTION skip_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.amount < 0 THEN RETURN NULL; END IF; RETURN NEW; END $$
CREATE TRIGGER skip_price BEFORE INSERT OR UPDATE ON prices FOR EACH ROW EXECUTE FUNCTION skip_price()
INSERT INTO prices VALUES (1, 'a', 1), (1, 'a', -1), (2, 'b', 2) ON CONFLICT (sku) DO UPDATE SET amount = excluded.amount RETURNING *
INSERT INTO prices VALUES (3, 'a', 3), (4, 'c', 4), (5, 'a', -1), (6, 'c', -1), (7, 'b', 7) ON CONFLICT (sku) DO UPDATE SET amount = excluded.id WHERE prices.amount > 0 OR false RETURNING *
INSERT INTO prices VALUES (8, 'd', 8), (9, 'd', 9) ON CONFLICT (sku) DO UPDATE SET amount = excluded.amount
INSERT INTO prices VALUES (8, 'd', 8), (9, 'd', -1), (8, 'd', 9) ON CONFLICT (sku) DO UPDATE SET amount = -1
INSERT INTO prices VALUES (8, 'a', 8), (9, 'a', 9) ON CONFLICT (sku) DO UPDATE SET amount = (excluded.amount) WHERE (excluded.amount = 8)
SELECT * FROM prices ORDER BY id
-- A conflicting row computes its generated columns from its own shard key.
CREATE TABLE shares (id int PRIMARY KEY, name text UNIQUE, base int, ratio int GENERATED ALWAYS AS (100 / (id - base)) STORED, tag varchar(3) GENERATED ALWAYS AS (id::text) STORED) WITH (shard_key = 'id')
INSERT INTO shares VALUES (1, 'a', 0)
INSERT INTO shares VALUES (2, 'a', 2) ON CONFLICT (name) DO UPDATE SET base = 3
INSERT INTO shares VALUES (1000, 'a', 2) ON CONFLICT DO NOTHING
INSERT INTO shares VALUES (2, 'a', 1) ON CONFLICT (name) DO UPDATE SET base = excluded.ratio RETURNING *
SELECT * FROM shares
INSERT INTO shares VALUES (3, 'c', 0), (4, 'd', 0), (5, 'e', 0)
INSERT INTO shares VALUES (6, 'f', 0), (7, 'c', 7) ON CONFLICT DO NOTHING
INSERT INTO shares VALUES (6, 'f', 0), (7, 'c', 3), (8, 'd', 4), (5, 'e', 1), (9, 'g', 0) ON CONFLICT (name) DO UPDATE SET base = -excluded.base RETURNING *
INSERT INTO shares VALUES (10, 'c', 3), (11, 'd', 4), (12, 'c', 3) ON CONFLICT DO NOTHING RETURNING *
INSERT INTO shares VALUES (10, 'c', 3), (11, 'd', 4) ON CONFLICT (name) DO UPDATE SET base = -excluded.ratio RETURNING *
INSERT INTO shares VALUES (10, 'c', (SELECT 10 FROM shares WHERE id = 1)) ON CONFLICT DO NOTHING
INSERT INTO shares VALUES (5 + 5, 'c', (SELECT 3 FROM shares WHERE id = 1)), (11, 'h', 0) ON CONFLICT (name) DO UPDATE SET base = (SELECT -count(*) FROM steps WHERE steps.id = shares.id) RETURNING *
INSERT INTO shares SELECT n + 20, name, id FROM shares, generate_series(1, 1) n WHERE id IN (3, 4) ON CONFLICT (name) DO UPDATE SET base = -7
INSERT INTO shares VALUES (12, 'c', 0), (13, 'd', 0) ON CONFLICT (name) DO UPDATE SET base = (SELECT -sum(n) FROM generate_series(1, excluded.id) n) RETURNING *
SELECT * FROM shares ORDER BY id
-- A repeated key gets 21000, also if a trigger reads the shard key or a table.
CREATE TABLE offers (id int PRIMARY KEY, sku text UNIQUE, label text) WITH (shard_key = 'id')
CREATE FUNCTION label_offer() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.id < 0 OR EXISTS (SELECT FROM offers WHERE id = NEW.id AND label = 'closed') THEN RETURN NULL; END IF; NEW.label := coalesce(NEW.label, NEW.id::text); RETURN NEW; END $$
CREATE TRIGGER label_offer BEFORE INSERT ON offers FOR EACH ROW EXECUTE FUNCTION label_offer()
INSERT INTO offers VALUES (20, 'x', NULL), (21, 'y', 'closed')
INSERT INTO offers VALUES (1, 'a'), (2, 'a') ON CONFLICT (sku) DO UPDATE SET label = excluded.label
INSERT INTO offers VALUES (1, 'a'), (20, 'a') ON CONFLICT (sku) DO UPDATE SET label = excluded.label RETURNING *
INSERT INTO offers VALUES (1, 'a'), (1, 'a') ON CONFLICT (sku) DO UPDATE SET label = excluded::text
INSERT INTO offers VALUES (1, 'a'), (3, 'a') ON CONFLICT (sku) DO UPDATE SET label = (SELECT position FROM steps WHERE steps.id = offers.id)
INSERT INTO offers VALUES (1, 'a'), (-2, 'a'), (21, 'a'), (4, 'b') ON CONFLICT (sku) DO UPDATE SET label = excluded.label RETURNING *
SELECT * FROM offers ORDER BY id
-- A swap fails in each form of SET, and valid changes in those forms succeed.
CREATE TYPE shade AS ENUM ('dark', 'light')
CREATE TABLE slots (id int PRIMARY KEY, code int UNIQUE, note varchar(5), shade shade, tags text[], delay interval hour) WITH (shard_key = 'id')
INSERT INTO slots SELECT n, n FROM generate_series(1, 12) n
UPDATE slots SET (code, note) = (SELECT 13 - code, 'x')
UPDATE slots SET (note, code) = (SELECT 'x', other.code FROM slots other WHERE other.id = 13 - slots.id)
UPDATE slots SET (code) = (SELECT max(13 - other.code) FROM slots other WHERE other.id = slots.id)
UPDATE slots SET (code, note) = (SELECT -code AS negated, 'y' WHERE id % 3 > 0 ORDER BY negated)
UPDATE slots SET (code) = (SELECT DISTINCT slots.id + 100 FROM generate_series(1, 2) ORDER BY slots.id + 100)
UPDATE slots SET (code) = (SELECT generate_series(id, id))
SELECT * FROM slots ORDER BY id
CREATE FUNCTION mirror_code() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.code := CASE WHEN NEW.shade = 'light' THEN -OLD.code ELSE 13 - OLD.code END; RETURN NEW; END $$
CREATE TRIGGER mirror_code BEFORE UPDATE ON slots FOR EACH ROW EXECUTE FUNCTION mirror_code()
UPDATE slots SET note = 'z'
UPDATE slots SET note = 5
UPDATE slots SET shade = 'dark'
UPDATE slots SET tags[1] = 'a', note = NULL
UPDATE slots SET note = 'too long', shade = 'light'
UPDATE slots SET delay = '2', tags[1] = 'a', shade = 'light'
UPDATE slots SET note = 7
UPDATE slots SET (tags, note) = ('{b}', DEFAULT)
SELECT * FROM slots ORDER BY id
-- A row that runs in its holder's bucket must not read its own bucket there.
CREATE TABLE pairs (id int, other int, total int) WITH (shard_key = 'id')
CREATE UNIQUE INDEX ON pairs (least(id, other), greatest(id, other))
INSERT INTO pairs SELECT n, 13 - n FROM generate_series(1, 6) n
INSERT INTO pairs VALUES (12, 1), (11, 2), (10, 3), (9, 4) ON CONFLICT (least(id, other), greatest(id, other)) DO UPDATE SET total = (SELECT position FROM steps WHERE steps.id = pairs.id) + excluded.id RETURNING *
REFUSED INSERT INTO pairs VALUES (12, 1), (11, 2), (10, 3), (9, 4) ON CONFLICT (least(id, other), greatest(id, other)) DO UPDATE SET total = (SELECT position FROM steps WHERE steps.id = excluded.id) RETURNING *
REFUSED INSERT INTO shares VALUES (12, 'c', 0) ON CONFLICT (name) DO UPDATE SET base = -(SELECT position FROM steps WHERE steps.id = excluded.id) RETURNING *
