CREATE TABLE balances (buyer_id bigint PRIMARY KEY, amount int, changed_at timestamptz) WITH (shard_key = 'buyer_id')
CREATE TABLE events (id serial, note text)
INSERT INTO balances SELECT n, 0 FROM generate_series(1, 12) n
CREATE PROCEDURE add_amount(buyer bigint, added int, at timestamptz DEFAULT NULL) LANGUAGE sql AS 'UPDATE balances SET amount = amount + added, changed_at = at WHERE buyer_id = buyer'
CREATE PROCEDURE read_amount(OUT total int, buyer bigint, INOUT factor int) LANGUAGE plpgsql AS $$ BEGIN SELECT amount * factor INTO total FROM balances WHERE buyer_id = buyer; END $$
CREATE PROCEDURE log_event(note text) LANGUAGE sql AS 'INSERT INTO events (note) VALUES (note)'
CALL add_amount(1, 10)
CALL add_amount(2, 20)
call script_procedures.add_amount(3, 30, '2020-01-01')
BEGIN
CALL add_amount(4, 40, now())
CALL log_event('a')
SELECT buyer_id FROM balances WHERE changed_at = now()
ROLLBACK
CALL log_event('b')
SELECT buyer_id, amount FROM balances ORDER BY 1
SELECT note FROM events
CALL read_amount(NULL, 1, 2)
CALL read_amount(9, 2, 3)
CALL read_amount(NULL, 3, 4)
CALL missing(1)
CALL lower('A')
SELECT add_amount(1, 1)
EXPLAIN ANALYZE CALL add_amount(1, 1)
DECLARE called CURSOR WITH HOLD FOR CALL add_amount(1, 1)
REFUSED COPY (CALL add_amount(1, 1)) TO STDOUT
BEGIN READ ONLY
CALL add_amount(1, 1)
ROLLBACK
REFUSED CALL add_amount(1 + 1, 5)
REFUSED CALL add_amount(added => 5, buyer => 1)
REFUSED CALL add_amount(1, nextval('events_id_seq')::int)
CREATE PROCEDURE reset_amounts() LANGUAGE sql AS 'UPDATE balances SET amount = 0'
CREATE PROCEDURE commit_event() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events DEFAULT VALUES; COMMIT; END $$
REFUSED CALL reset_amounts()
REFUSED CALL commit_event()
SELECT buyer_id, amount FROM balances ORDER BY 1
