-- FETCH belongs to the current savepoint.
CREATE TABLE fee_accounts (id int PRIMARY KEY, balance int)
INSERT INTO fee_accounts SELECT generate_series(1, 1000), 100
CREATE FUNCTION charge_fee(account_id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN UPDATE fee_accounts SET balance = balance - 1 WHERE id = account_id; RETURN account_id; END $$
BEGIN; DECLARE fees CURSOR FOR SELECT charge_fee(id) FROM fee_accounts; SAVEPOINT step; MOVE 500 fees; ROLLBACK TO step; COMMIT
SELECT sum(balance) FROM fee_accounts
BEGIN; INSERT INTO fee_accounts VALUES (0, 100); DECLARE ratios CURSOR FOR SELECT 1 / (id - 900) FROM fee_accounts; SAVEPOINT step
FETCH ALL ratios
ROLLBACK TO step
SELECT count(*) FROM fee_accounts
COMMIT
-- The commit of a holdable cursor evaluates all its rows.
DECLARE all_fees CURSOR WITH HOLD FOR SELECT charge_fee(id) FROM fee_accounts
CLOSE all_fees
SELECT sum(balance) FROM fee_accounts
-- A holdable cursor ends with a failed commit.
CREATE TABLE fee_notes (account_id int REFERENCES fee_accounts INITIALLY DEFERRED)
BEGIN; INSERT INTO fee_notes VALUES (-1); DECLARE notes CURSOR WITH HOLD FOR SELECT * FROM fee_notes
COMMIT
FETCH ALL notes
-- FETCH prints under its own settings.
CREATE TYPE fee_state AS ENUM ('open')
CREATE TABLE fee_times (id int PRIMARY KEY, at timestamptz, state fee_state, term interval) WITH (shard_key = 'id')
INSERT INTO fee_times SELECT generate_series(1, 2000), '2020-01-02 03:04:05+00', 'open', '1 day'
SET TimeZone = 'UTC'
BEGIN; DECLARE times CURSOR FOR SELECT id, at, ARRAY[at], state FROM fee_times ORDER BY id; DECLARE terms CURSOR FOR SELECT term FROM fee_times
FETCH 1 times
SET TimeZone = 'Asia/Kolkata'
FETCH 1 times
SET IntervalStyle = iso_8601
FETCH ALL times
REFUSED FETCH 1 terms
ROLLBACK
-- A VOLATILE function reads the newest rows when it is called.
CREATE TABLE balances (account_id bigint, number int, amount int, PRIMARY KEY (account_id, number)) WITH (shard_key = 'account_id')
CREATE TABLE exchange_rates (id int PRIMARY KEY, rate int) WITH (reference = true)
INSERT INTO exchange_rates VALUES (1, 2)
INSERT INTO balances SELECT 1, n, 10 FROM generate_series(1, 3) n
CREATE FUNCTION sum_balances(bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(amount) FROM balances WHERE account_id = $1); END $$
CREATE FUNCTION get_exchange_rate() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT rate FROM exchange_rates); END $$
CREATE VIEW converted AS SELECT get_exchange_rate() AS rate, repeat('x', 2000) FROM balances
BEGIN
DECLARE totals CURSOR FOR SELECT sum_balances(1) FROM balances WHERE account_id = 1
DECLARE rates CURSOR FOR SELECT get_exchange_rate() FROM generate_series(1, 3)
UPDATE balances SET amount = 0 WHERE account_id = 1 AND number = 1
FETCH 1 FROM totals
FETCH 1 FROM rates
UPDATE balances SET amount = 5
UPDATE exchange_rates SET rate = 3
FETCH ALL FROM totals
FETCH ALL FROM rates
COMMIT
INSERT INTO balances SELECT n, 1, 1 FROM generate_series(2, 3000) n
DECLARE held_rates CURSOR WITH HOLD FOR SELECT * FROM converted
UPDATE exchange_rates SET rate = 4
MOVE 3000 FROM held_rates
FETCH ALL FROM held_rates
CLOSE held_rates
-- A cursor that has outlived its transaction holds no lock.
DECLARE held_rows CURSOR WITH HOLD FOR SELECT 1, repeat('x', 2000) FROM balances
FETCH 1 FROM held_rows
TRUNCATE balances
MOVE ALL FROM held_rows
CLOSE held_rows
-- The lock of a reference write may follow a savepoint.
CREATE TABLE prices (id bigint, rate_id int REFERENCES exchange_rates ON DELETE CASCADE) WITH (shard_key = 'id')
BEGIN ISOLATION LEVEL REPEATABLE READ
SAVEPOINT nested
INSERT INTO exchange_rates VALUES (2, 2)
COMMIT
BEGIN ISOLATION LEVEL REPEATABLE READ
SAVEPOINT nested
REFUSED LOCK TABLE exchange_rates IN SHARE MODE
ROLLBACK
-- Functions see the settings and the writes of the FETCH, or the FETCH is refused.
CREATE TABLE readings (sensor_id int, number int, at timestamptz, PRIMARY KEY (sensor_id, number)) WITH (shard_key = 'sensor_id')
CREATE TABLE scales (id int PRIMARY KEY, factor int) WITH (reference = true)
CREATE TABLE alarms (sensor_id int, scale_id int REFERENCES scales) WITH (shard_key = 'sensor_id')
INSERT INTO scales VALUES (1, 1)
INSERT INTO readings SELECT s, n, '2020-01-02 03:04:05+00' FROM generate_series(1, 20) s, generate_series(1, 3) n
CREATE FUNCTION get_search_path() RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN current_setting('search_path'); END $$
CREATE FUNCTION get_factor() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT factor FROM scales); END $$
CREATE FUNCTION get_sql_factor() RETURNS int LANGUAGE sql AS 'SELECT factor FROM scales'
CREATE FUNCTION format_sensor(int) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'sensor-' || $1::text
CREATE FUNCTION double_number(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 2 * $1; END $$
CREATE FUNCTION get_unit() RETURNS text LANGUAGE sql IMMUTABLE RETURN current_setting('app.unit')
CREATE FUNCTION format_unit() RETURNS text LANGUAGE sql IMMUTABLE RETURN upper(get_unit())
SET app.unit = 'm'
BEGIN
DECLARE names CURSOR FOR SELECT format_sensor(sensor_id) FROM readings ORDER BY sensor_id
DECLARE doubled CURSOR FOR SELECT double_number(sensor_id) FROM readings ORDER BY sensor_id
DECLARE units CURSOR FOR SELECT format_unit() FROM readings ORDER BY sensor_id
SET LOCAL app.unit = 'km'
FETCH 1 doubled
SET LOCAL search_path = script_cursor_effects, pg_catalog
FETCH 1 names
REFUSED FETCH 1 units
ROLLBACK
BEGIN
DECLARE one_bucket CURSOR FOR SELECT get_search_path() FROM readings WHERE sensor_id = 1
DECLARE all_buckets CURSOR FOR SELECT get_search_path(), current_setting('app.unit'), get_factor() FROM readings
DECLARE unfetched CURSOR FOR SELECT get_sql_factor() FROM readings
DECLARE next_days CURSOR FOR SELECT at + interval '1 day' FROM (SELECT * FROM readings) r
DECLARE held_units CURSOR WITH HOLD FOR SELECT current_setting('app.unit') FROM readings
DECLARE sorted_factors CURSOR FOR SELECT get_factor() FROM readings ORDER BY sensor_id
DECLARE sorted_units CURSOR FOR SELECT current_setting('app.unit') FROM readings ORDER BY sensor_id
DECLARE held_sorted_units CURSOR WITH HOLD FOR SELECT current_setting('app.unit') FROM readings ORDER BY sensor_id
DECLARE days CURSOR FOR SELECT at::date FROM readings
DECLARE plain CURSOR FOR SELECT sensor_id::text, at FROM readings ORDER BY 1
FETCH 1 all_buckets
INSERT INTO alarms SELECT n, 1 FROM generate_series(1, 20) n
SET LOCAL lock_timeout = '1min'
FETCH 1 sorted_factors
FETCH 1 sorted_units
UPDATE scales SET factor = 2
FETCH 1 unfetched
FETCH 30 all_buckets
SAVEPOINT refusal
REFUSED FETCH 1 sorted_factors
ROLLBACK TO refusal
SET LOCAL search_path = script_cursor_effects, pg_catalog
SET LOCAL app.unit = 'km'
SET LOCAL TimeZone = 'America/Lima'
FETCH 1 one_bucket
FETCH ALL all_buckets
FETCH 1 plain
SAVEPOINT refusal
REFUSED FETCH 1 sorted_units
ROLLBACK TO refusal
REFUSED FETCH 1 next_days
ROLLBACK TO refusal
REFUSED FETCH 1 days
ROLLBACK TO refusal
SET LOCAL search_path = script_cursor_effects, public
FETCH 1 one_bucket
ROLLBACK TO refusal
FETCH 1 one_bucket
SET LOCAL app.unit = 'mm'
COMMIT
FETCH ALL held_units
REFUSED FETCH 1 held_sorted_units
CLOSE ALL
-- Only a change that the cursor can read prevents its FETCH.
CREATE FUNCTION raise_alarm() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO alarms (sensor_id) VALUES (NEW.sensor_id); RETURN NULL; END $$
CREATE TRIGGER raise_alarm AFTER INSERT ON readings FOR EACH ROW EXECUTE FUNCTION raise_alarm()
CREATE TABLE calibrations (sensor_id int, scale_id int REFERENCES scales ON DELETE CASCADE) WITH (shard_key = 'sensor_id')
BEGIN
DECLARE sorted CURSOR FOR SELECT get_factor(), current_setting('app.zone', true) > 'a' IS TRUE FROM readings ORDER BY sensor_id
INSERT INTO readings VALUES (30, 1)
SET CONSTRAINTS ALL IMMEDIATE
SAVEPOINT attempt
SET LOCAL app.zone = 'north'
ROLLBACK TO attempt
FETCH 1 sorted
UPDATE scales SET factor = 3
REFUSED FETCH 1 sorted
ROLLBACK
BEGIN
DECLARE sorted CURSOR FOR SELECT get_factor() FROM readings ORDER BY sensor_id
CREATE TABLE unrelated (id int)
FETCH 1 sorted
TRUNCATE scales CASCADE
REFUSED FETCH 1 sorted
ROLLBACK
BEGIN
DECLARE sorted CURSOR FOR SELECT get_factor() FROM readings ORDER BY sensor_id
ALTER TABLE scales ALTER factor TYPE int USING factor + 1
REFUSED FETCH 1 sorted
ROLLBACK
BEGIN
DECLARE sorted CURSOR FOR SELECT get_factor() FROM readings ORDER BY sensor_id
ALTER TABLE alarms ADD type text
FETCH 1 sorted
CREATE OR REPLACE /* comment */ FUNCTION get_factor() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 7; END'
REFUSED FETCH 1 sorted
ROLLBACK
BEGIN
DECLARE sorted CURSOR FOR SELECT get_factor() FROM readings ORDER BY sensor_id
ALTER TABLE scales RENAME TO old_scales
REFUSED FETCH 1 sorted
ROLLBACK
-- The first FETCH evaluates a query without tables, and no cursor misses a parameter that the proxy holds.
BEGIN
DECLARE zone CURSOR FOR SELECT current_setting('app.zone', true)
DECLARE held_zone CURSOR WITH HOLD FOR SELECT current_setting('app.zone', true)
DECLARE client_name CURSOR FOR SELECT upper(current_setting('application_name'))
DECLARE client_names CURSOR FOR SELECT current_setting('application_name') FROM readings
DECLARE timeouts CURSOR FOR SELECT current_setting('statement_timeout') FROM readings
SET LOCAL app.zone = 'south'
SET LOCAL application_name = 'report'
FETCH ALL zone
FETCH ALL zone
FETCH 1 client_name
FETCH 1 timeouts
SAVEPOINT refusal
REFUSED FETCH 1 client_names
ROLLBACK TO refusal
COMMIT
FETCH ALL held_zone
CLOSE ALL
-- A WITH query that writes can be in parentheses.
(WITH raised AS (UPDATE scales SET factor = 5 RETURNING factor) SELECT factor FROM raised)
((WITH added AS (INSERT INTO alarms VALUES (21, 1), (22, 1) RETURNING sensor_id) SELECT sensor_id FROM added) ORDER BY 1 DESC) LIMIT 1
SELECT factor, count(*) FROM scales, alarms GROUP BY 1
