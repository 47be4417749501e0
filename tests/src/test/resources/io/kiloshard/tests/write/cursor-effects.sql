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
