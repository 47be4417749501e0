-- Each trigger appends its argument to the log of its key. first_step queues third_step, which queues fourth_step.
CREATE TABLE step_logs (id int PRIMARY KEY, steps text) WITH (shard_key = 'id')
CREATE TABLE step_orders (id int) WITH (shard_key = 'id')
CREATE TABLE step_invoices (id int) WITH (shard_key = 'id')
CREATE TABLE step_receipts (id int) WITH (shard_key = 'id')
INSERT INTO step_logs SELECT generate_series(1, 20), ''
CREATE FUNCTION log_step() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE step_logs SET steps = steps || TG_ARGV[0] WHERE id = NEW.id; IF TG_ARGV[0] = '1' THEN INSERT INTO step_invoices (id) VALUES (NEW.id); ELSIF TG_ARGV[0] = '3' THEN INSERT INTO step_receipts (id) VALUES (NEW.id); END IF; UPDATE step_logs SET steps = steps || '.' WHERE id = NEW.id; RETURN NULL; END $$
-- The triggers of the same transaction are not yet in the shards' catalog.
BEGIN
CREATE CONSTRAINT TRIGGER first_step AFTER INSERT ON step_orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_step('1')
CREATE CONSTRAINT TRIGGER second_step AFTER INSERT ON step_orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_step('2')
CREATE CONSTRAINT TRIGGER third_step AFTER INSERT ON step_invoices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_step('3')
CREATE CONSTRAINT TRIGGER immediate_step AFTER INSERT ON step_invoices DEFERRABLE FOR EACH ROW EXECUTE FUNCTION log_step('i')
CREATE CONSTRAINT TRIGGER fourth_step AFTER INSERT ON step_receipts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_step('4')
INSERT INTO step_orders SELECT generate_series(1, 20)
COMMIT
SELECT DISTINCT steps FROM step_logs
UPDATE step_logs SET steps = ''; INSERT INTO step_orders SELECT n % 20 + 1 FROM generate_series(1, 40) n
SELECT DISTINCT steps FROM step_logs
INSERT INTO step_orders VALUES (1), (1)
SELECT steps FROM step_logs WHERE id = 1
-- The client's constraint modes apply to the writes of the triggers, unless a rollback has undone them.
BEGIN; UPDATE step_logs SET steps = ''; SET CONSTRAINTS ALL DEFERRED; INSERT INTO step_orders SELECT generate_series(1, 20); COMMIT
SELECT DISTINCT steps FROM step_logs
BEGIN; UPDATE step_logs SET steps = ''; INSERT INTO step_orders SELECT generate_series(1, 20); SET /* comment */ CONSTRAINTS third_step IMMEDIATE; COMMIT
SELECT DISTINCT steps FROM step_logs
BEGIN; UPDATE step_logs SET steps = ''; INSERT INTO step_orders SELECT generate_series(1, 20); SAVEPOINT step; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO step; COMMIT
SELECT DISTINCT steps FROM step_logs
BEGIN; UPDATE step_logs SET steps = ''; SAVEPOINT step; INSERT INTO step_orders SELECT generate_series(1, 20); ROLLBACK TO step; INSERT INTO step_orders SELECT generate_series(1, 20); COMMIT
SELECT DISTINCT steps FROM step_logs
BEGIN; UPDATE step_logs SET steps = ''; INSERT INTO step_orders SELECT generate_series(1, 20); SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS first_step, second_step, fourth_step DEFERRED; INSERT INTO step_orders SELECT generate_series(1, 20); COMMIT
SELECT DISTINCT steps FROM step_logs
BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE step_logs SET steps = ''; INSERT INTO step_orders SELECT generate_series(1, 20); COMMIT
SELECT DISTINCT steps FROM step_logs
BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO step_orders VALUES (1); COMMIT
SELECT steps FROM step_logs WHERE id = 1
UPDATE step_logs SET steps = ''
COPY step_orders FROM STDIN <<< 1\n2\n3\n4\n5\n6\n
SELECT DISTINCT steps FROM step_logs ORDER BY 1
-- A transaction that has become read-only commits if no trigger is queued.
BEGIN; DELETE FROM step_orders; SET TRANSACTION READ ONLY; COMMIT
SELECT count(*) FROM step_orders
-- Most deferrable constraints can also be immediate at first.
CREATE TABLE step_slots (c0 int UNIQUE DEFERRABLE, c1 int UNIQUE DEFERRABLE, c2 int UNIQUE DEFERRABLE, c3 int UNIQUE DEFERRABLE, c4 int UNIQUE DEFERRABLE, c5 int UNIQUE DEFERRABLE, c6 int UNIQUE DEFERRABLE, c7 int UNIQUE DEFERRABLE, c8 int UNIQUE DEFERRABLE, c9 int UNIQUE DEFERRABLE, c10 int UNIQUE DEFERRABLE, c11 int UNIQUE DEFERRABLE, c12 int UNIQUE DEFERRABLE, c13 int UNIQUE DEFERRABLE, c14 int UNIQUE DEFERRABLE, c15 int UNIQUE DEFERRABLE, c16 int UNIQUE DEFERRABLE, c17 int UNIQUE DEFERRABLE, c18 int UNIQUE DEFERRABLE, c19 int UNIQUE DEFERRABLE, c20 int UNIQUE DEFERRABLE, c21 int UNIQUE DEFERRABLE, c22 int UNIQUE DEFERRABLE, c23 int UNIQUE DEFERRABLE, c24 int UNIQUE DEFERRABLE, c25 int UNIQUE DEFERRABLE, c26 int UNIQUE DEFERRABLE, c27 int UNIQUE DEFERRABLE, c28 int UNIQUE DEFERRABLE, c29 int UNIQUE DEFERRABLE, c30 int UNIQUE DEFERRABLE, c31 int UNIQUE DEFERRABLE, c32 int UNIQUE DEFERRABLE, c33 int UNIQUE DEFERRABLE, c34 int UNIQUE DEFERRABLE, c35 int UNIQUE DEFERRABLE, c36 int UNIQUE DEFERRABLE, c37 int UNIQUE DEFERRABLE, c38 int UNIQUE DEFERRABLE, c39 int UNIQUE DEFERRABLE)
UPDATE step_logs SET steps = ''; INSERT INTO step_orders SELECT generate_series(1, 20)
SELECT DISTINCT steps FROM step_logs
