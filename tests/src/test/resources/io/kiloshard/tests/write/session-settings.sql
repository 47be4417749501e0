-- Settings for output do not change the values that COPY and EXECUTE store.
CREATE DOMAIN event_time AS timestamptz
CREATE DOMAIN event_ratio AS float8
CREATE TYPE event_pair AS (at timestamptz, ratio float8)
CREATE TABLE timed_events (id int PRIMARY KEY, expected timestamptz DEFAULT now(), created_at event_time DEFAULT now(), validity tstzrange DEFAULT tstzrange(now(), NULL), ratio event_ratio, pair event_pair) WITH (shard_key = 'id')
PREPARE add_event (int, event_time, event_ratio, event_pair) AS INSERT INTO timed_events (id, created_at, ratio, pair) VALUES ($1, $2, $3, $4)
CREATE TABLE thirds (id int PRIMARY KEY, value float8 DEFAULT 1 / 3::float8) WITH (reference = true)
SET extra_float_digits = -3
COPY thirds (id) FROM STDIN <<< 1\n
COPY timed_events (id) FROM STDIN <<< 1\n
EXECUTE add_event(2, now(), 1 / 3::float8, ROW(now(), 1 / 3::float8))
EXECUTE add_event(3, current_timestamp, (1 / 3::float8), NULL)
EXECUTE add_event(4, now(), ('0.5'), '(,0.25)')
SET extra_float_digits = 3
SELECT * FROM thirds
SELECT id, created_at = expected, lower(validity) = expected, ratio, (pair).at = expected, (pair).ratio FROM timed_events ORDER BY id
-- A deferred trigger has the settings of the commit.
CREATE TABLE audited_accounts (id int PRIMARY KEY) WITH (shard_key = 'id')
CREATE TABLE audit_reasons (id int, reason text) WITH (shard_key = 'id')
CREATE FUNCTION log_reason() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit_reasons (id, reason) VALUES (NEW.id, current_setting('app.reason', true)); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER log_reason AFTER INSERT ON audited_accounts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_reason()
BEGIN; INSERT INTO audited_accounts VALUES (1), (2), (3); SET LOCAL app.reason = 'refund'; COMMIT
INSERT INTO audited_accounts VALUES (4); SET app.reason = 'implicit'
BEGIN; INSERT INTO audited_accounts VALUES (5); SET LOCAL app.reason = 'kept'; SAVEPOINT step; SELECT count(*) FROM audited_accounts; ROLLBACK TO step; COMMIT
SELECT * FROM audit_reasons ORDER BY id
-- An argument sees what the calls before it have set.
SELECT set_config('app.first', '1', false), set_config('app.second', current_setting('app.first', true) || '2', true), current_setting(lower('APP.SECOND'))
