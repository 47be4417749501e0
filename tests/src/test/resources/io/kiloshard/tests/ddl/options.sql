CREATE TABLE parents (id int PRIMARY KEY)
CREATE TABLE peers (k int PRIMARY KEY) WITH (shard_key = 'k')
CREATE TABLE children (k int, parent_id int, missing int) WITH (shard_key = 'k')
INSERT INTO parents VALUES (1)
INSERT INTO peers VALUES (1)
INSERT INTO children SELECT k, 1 FROM generate_series(1, 20) k
REFUSED ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES parents
REFUSED ALTER TABLE children ADD CONSTRAINT link FOREIGN KEY (parent_id) REFERENCES peers (k)
REFUSED ALTER TABLE children ADD COLUMN other int DEFAULT 1 REFERENCES parents
REFUSED DO $$BEGIN ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES parents; EXCEPTION WHEN duplicate_object THEN NULL; END$$
ALTER TABLE children ADD FOREIGN KEY (k) REFERENCES peers
REFUSED ALTER TABLE peers REPLICA IDENTITY USING INDEX peers_pkey
ALTER TABLE peers REPLICA IDENTITY FULL
REFUSED ALTER TABLE children REPLICA IDENTITY NOTHING
ALTER TABLE children REPLICA IDENTITY FULL
REFUSED ALTER TABLE peers RESET (shard_key)
ALTER TABLE peers RESET (fillfactor)
CREATE INDEX children_k ON children (k)
BEGIN
DROP INDEX CONCURRENTLY children_k
ROLLBACK
DROP INDEX CONCURRENTLY children_k
-- Only PostgreSQL knows whether a word is a time.
CREATE TYPE horizon AS ENUM ('today', 'tomorrow')
CREATE TABLE tracks (k int, label text DEFAULT 'Now playing', word text DEFAULT 'now', due horizon DEFAULT 'today', released date DEFAULT '2020-01-01')
INSERT INTO tracks (k) VALUES (1) RETURNING *
REFUSED CREATE TABLE dated (label text DEFAULT 'Now playing', released date DEFAULT 'today')
REFUSED CREATE TABLE dated (period daterange DEFAULT '[yesterday,)')
REFUSED CREATE TABLE dated (days date[] DEFAULT '{tomorrow}')
REFUSED CREATE TABLE dated (released date DEFAULT 'now'::text::date)
REFUSED CREATE INDEX ON tracks (k) WHERE released < 'today'
-- Listings show only the application's objects.
CREATE TABLE accounts (id bigserial PRIMARY KEY, owner int NOT NULL, region int NOT NULL, email text UNIQUE) WITH (shard_key = 'owner')
CREATE INDEX by_region ON accounts (region, id) WITH (global = true)
SELECT nspname FROM pg_namespace WHERE nspname ~ 'kiloshard' OR nspname = current_schema
SELECT schema_name FROM information_schema.schemata WHERE schema_name ~ 'kiloshard'
SELECT tablename FROM pg_tables WHERE schemaname ~ 'kiloshard' OR schemaname = current_schema ORDER BY 1
SELECT viewname FROM pg_views WHERE schemaname ~ 'kiloshard' UNION SELECT sequencename FROM pg_sequences WHERE schemaname ~ 'kiloshard'
SELECT indexname FROM pg_indexes WHERE schemaname IN ('kiloshard', 'kiloshard_claims', current_schema) ORDER BY 1
SELECT table_name, count(*) FROM information_schema.columns WHERE table_schema IN ('kiloshard', current_schema) GROUP BY 1 ORDER BY 1
SELECT c.relname, c.tableoid::regclass::text, count(i.indexrelid) FROM pg_class c LEFT JOIN pg_index i ON indrelid = c.oid JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r' AND nspname IN ('kiloshard', current_schema) GROUP BY c.oid, c.tableoid ORDER BY 1
SELECT count(*) FROM pg_proc p WHERE (pronamespace::regnamespace::text = 'kiloshard')
SELECT relname FROM pg_stat_user_tables WHERE schemaname IN ('kiloshard', current_schema) ORDER BY 1
TABLE pg_publication
