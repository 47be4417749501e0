-- RETURNING keeps the order of VALUES when ON CONFLICT or a trigger skips rows.
CREATE TABLE tags (tenant_id bigint, name text, shop_id int, rank int, PRIMARY KEY (tenant_id, name)) WITH (shard_key = 'tenant_id')
CREATE INDEX ON tags (shop_id, rank)
INSERT INTO tags SELECT n, 'a', 1, 1 FROM generate_series(1, 12, 2) n
BEGIN
INSERT INTO tags VALUES (1, 'a'), (2, 'b'), (1, 'b'), (3, 'a'), ('4', 'c'), (5, 'c'), (3, 'd'), (2, 'b'), (3 + 3, 'e'), (1, 'f'), (7, 'g') ON CONFLICT DO NOTHING RETURNING name, tenant_id
INSERT INTO tags SELECT n % 12, chr(97 + n / 12), 2, n FROM generate_series(1, 60) n ON CONFLICT (tenant_id, name) DO UPDATE SET rank = excluded.rank WHERE excluded.rank % 2 = 0 RETURNING *
COMMIT
INSERT INTO tags SELECT n % 50, chr(97 + n / 50) FROM generate_series(1, 400) n ON CONFLICT DO NOTHING RETURNING name || tenant_id
WITH added AS (INSERT INTO tags SELECT n, 'a' FROM generate_series(70, 40, -1) n ON CONFLICT DO NOTHING RETURNING tenant_id) SELECT array_agg(tenant_id) FROM added
CREATE TABLE users (name varchar(3) PRIMARY KEY, email text UNIQUE) WITH (shard_key = 'name')
INSERT INTO users VALUES ('3', 'x'), ('x', '7')
INSERT INTO users SELECT n, n FROM generate_series(1, 20) n ON CONFLICT DO NOTHING RETURNING email
INSERT INTO users VALUES ('21', '21'), ('22', '22'), ('long', 'long'), ('23', '23') ON CONFLICT DO NOTHING RETURNING email
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.rank % 3 = 0 THEN RETURN NULL; END IF; RETURN NEW; END $$
CREATE TRIGGER skip_row BEFORE INSERT ON tags FOR EACH ROW EXECUTE FUNCTION skip_row()
INSERT INTO tags SELECT n % 7, 'z' || n, 1, n FROM generate_series(1, 30) n RETURNING rank
-- A sorted lock computes its sort keys from a copy of each row.
CREATE TABLE tasks (id int PRIMARY KEY, priority int, name text COLLATE "C", "Due Date" date, tags int[]) WITH (shard_key = 'id')
CREATE TABLE task_notes (id int, priority int, body text) WITH (shard_key = 'id')
INSERT INTO tasks SELECT n, n * 7 % 11, 'task' || n % 4, date '2030-01-01' + n * 5 % 13, ARRAY[-n] FROM generate_series(1, 10) n
INSERT INTO task_notes SELECT n, n * 7 % 11, 'note' || n FROM generate_series(1, 10, 3) n
TABLE tasks ORDER BY priority FOR UPDATE
SELECT *, t, t.*, 'x', NULL FROM tasks t ORDER BY name DESC, "Due Date" NULLS FIRST, id FOR NO KEY UPDATE
SELECT priority AS id, id AS priority FROM tasks ORDER BY id FOR UPDATE SKIP LOCKED
SELECT id, 100 / priority AS share FROM tasks WHERE priority > 0 ORDER BY share, tags[1] FOR UPDATE NOWAIT
SELECT * FROM tasks JOIN task_notes USING (id, priority) ORDER BY priority FOR UPDATE
SELECT * FROM tasks t LEFT JOIN task_notes n ON n.id = t.id ORDER BY n.body, t.priority FOR UPDATE OF t
SELECT id FROM tasks t, unnest(tags) tag ORDER BY 100 / (priority - 20) + tag, (SELECT count(*) FROM task_notes n WHERE n.id = t.id AND n.priority = t.priority), id FOR UPDATE OF t
SELECT a, b FROM tasks t (a, b) WHERE a IN (SELECT id FROM task_notes) ORDER BY b + (SELECT max(priority) FROM task_notes) FOR UPDATE
SELECT j.name FROM (tasks JOIN task_notes USING (id, priority)) j ORDER BY j.body FOR UPDATE
SELECT ARRAY(SELECT name FROM tasks ORDER BY priority FOR UPDATE)
WITH locked AS (SELECT id FROM tasks ORDER BY name, priority FOR UPDATE) UPDATE tasks SET priority = -priority WHERE id IN (TABLE locked)
SELECT id FROM tasks ORDER BY priority OFFSET 7 FOR UPDATE
