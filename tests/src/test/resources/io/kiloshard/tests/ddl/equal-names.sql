-- Another schema's table of the same name matters only while search_path selects it.
CREATE TABLE wallets (buyer_id bigint PRIMARY KEY, amount int) WITH (shard_key = 'buyer_id')
CREATE TABLE deposits (buyer_id bigint REFERENCES wallets ON DELETE CASCADE, amount int) WITH (shard_key = 'buyer_id')
INSERT INTO wallets SELECT n, 0 FROM generate_series(1, 9) n
CREATE FUNCTION get_balance(bigint) RETURNS int LANGUAGE sql AS 'SELECT amount FROM wallets WHERE buyer_id = $1'
CREATE FUNCTION add_deposit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE wallets SET amount = amount + NEW.amount WHERE buyer_id = NEW.buyer_id; RETURN NULL; END $$
CREATE TRIGGER add_deposit AFTER INSERT ON deposits FOR EACH ROW EXECUTE FUNCTION add_deposit()
CREATE SCHEMA equal_names_staging
CREATE TABLE equal_names_staging.wallets (buyer_id bigint, amount int)
INSERT INTO deposits SELECT n, n FROM generate_series(1, 9) n
COPY deposits FROM STDIN <<< 3\t10\n4\t10\n
SELECT get_balance(3)
SET search_path = script_equal_names, equal_names_staging
SELECT get_balance(4)
SET search_path = equal_names_staging, script_equal_names
REFUSED SELECT get_balance(3)
REFUSED INSERT INTO deposits VALUES (5, 1)
REFUSED COPY deposits FROM STDIN
REFUSED MERGE INTO deposits d USING (VALUES (5)) s (id) ON false WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1)
DELETE FROM deposits WHERE amount < 5
SET search_path = script_equal_names
SELECT * FROM wallets ORDER BY 1
-- A function's own setting would hide the search path from the planner.
REFUSED CREATE FUNCTION get_one() RETURNS int LANGUAGE sql SET search_path = equal_names_staging AS 'SELECT 1'
DROP SCHEMA equal_names_staging CASCADE
