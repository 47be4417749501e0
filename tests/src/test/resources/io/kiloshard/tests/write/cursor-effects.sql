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
