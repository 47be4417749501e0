-- A STABLE function reads the statement's snapshot, and a VOLATILE one the rows written so far.
CREATE TABLE tariffs (id int PRIMARY KEY, rate numeric, valid_from timestamptz DEFAULT now()) WITH (reference = true)
INSERT INTO tariffs VALUES (1, 10), (2, 20)
CREATE FUNCTION get_rate(int) RETURNS numeric STABLE LANGUAGE sql AS 'SELECT rate FROM tariffs WHERE id = $1'
CREATE FUNCTION get_latest_rate(int) RETURNS numeric LANGUAGE sql AS 'SELECT rate FROM tariffs WHERE id = $1'
WITH added AS (INSERT INTO tariffs VALUES (5, 50) RETURNING id) SELECT id, get_rate(1), get_rate(5) FROM added
WITH raised AS (UPDATE tariffs SET rate = rate + 1 WHERE id < 5 RETURNING id, rate) SELECT *, get_rate(id) FROM raised ORDER BY id DESC
WITH raised (key) AS (UPDATE tariffs SET rate = rate + 1 WHERE id = 1 RETURNING id) SELECT get_latest_rate(key), get_latest_rate(2) FROM raised
WITH raised AS (UPDATE tariffs SET rate = rate + 1) SELECT get_latest_rate(1)
WITH removed AS (DELETE FROM tariffs WHERE id = 5 RETURNING id) SELECT get_rate(id) FROM removed WHERE id > 9
WITH removed AS (DELETE FROM tariffs WHERE id = 2 RETURNING id) SELECT get_rate(id) / 0 FROM removed
CREATE TABLE wallets (buyer_id bigint PRIMARY KEY, amount int) WITH (shard_key = 'buyer_id')
INSERT INTO wallets SELECT n, n FROM generate_series(1, 12) n
-- Every shard has the changed rows.
SELECT t.id, t.rate, count(*) FROM wallets, tariffs t GROUP BY 1, 2 ORDER BY 1
CREATE FUNCTION get_amount(bigint) RETURNS int STABLE LANGUAGE sql AS 'SELECT amount FROM wallets WHERE buyer_id = $1'
CREATE FUNCTION get_latest_amount(bigint) RETURNS int LANGUAGE sql AS 'SELECT amount FROM wallets WHERE buyer_id = $1'
WITH raised AS (UPDATE wallets SET amount = amount + 1 RETURNING amount) SELECT sum(amount), get_amount(3), get_amount(4) + 1 FROM raised
WITH added AS (INSERT INTO wallets VALUES (20, 1), (21, 1), (22, 1) RETURNING buyer_id) SELECT *, get_amount(21) FROM added ORDER BY 1
WITH added AS (INSERT INTO tariffs VALUES (6, 60) RETURNING id) UPDATE wallets SET amount = coalesce(get_rate(6), get_rate(1))
REFUSED WITH raised AS (UPDATE wallets SET amount = amount + 1 RETURNING amount) SELECT sum(amount), get_latest_amount(3) FROM raised
SELECT * FROM wallets ORDER BY 1
