CREATE TABLE sales (id bigserial PRIMARY KEY, buyer int NOT NULL, amount int, version int DEFAULT 1, note text, words tsvector, changed_at timestamptz) WITH (shard_key = 'buyer')
CREATE TABLE totals (buyer int PRIMARY KEY, total bigint NOT NULL) WITH (shard_key = 'buyer')
CREATE TABLE sale_notes (sale_id bigint, note text, noted_at timestamptz DEFAULT now()) WITH (shard_key = 'sale_id', parent = 'sales')
CREATE TABLE fees (id int PRIMARY KEY, percent int, changed_at timestamptz) WITH (reference = true)
CREATE TABLE counters (name text PRIMARY KEY, value int, changed_at timestamptz)
INSERT INTO fees VALUES (1, 10)
INSERT INTO counters VALUES ('calls', 0)
CREATE FUNCTION touch_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.changed_at = now(); RETURN NEW; END $$
CREATE FUNCTION check_sale() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE fee int; BEGIN IF NEW.amount < 0 THEN RAISE EXCEPTION 'negative %', NEW.amount USING ERRCODE = '22003'; ELSIF NEW.amount = 0 THEN RETURN NULL; END IF; SELECT percent INTO STRICT fee FROM fees WHERE id = 1; NEW.version := CASE WHEN TG_OP = 'UPDATE' THEN OLD.version + 1 ELSE fee END; RETURN NEW; END $$
CREATE FUNCTION sum_sales() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO totals VALUES (NEW.buyer, NEW.amount) ON CONFLICT (buyer) DO UPDATE SET total = (SELECT sum(amount) FROM sales WHERE buyer = NEW.buyer); IF NOT EXISTS (SELECT FROM sale_notes WHERE sale_id = NEW.id) THEN INSERT INTO sale_notes VALUES (NEW.id, 'first', now()); END IF; RETURN NULL; END $$
CREATE TRIGGER touch BEFORE UPDATE ON sales FOR EACH ROW EXECUTE FUNCTION touch_row()
CREATE TRIGGER touch BEFORE UPDATE ON fees FOR EACH ROW EXECUTE FUNCTION touch_row()
CREATE TRIGGER touch BEFORE UPDATE ON counters FOR EACH ROW EXECUTE FUNCTION touch_row()
CREATE TRIGGER validate BEFORE INSERT OR UPDATE ON sales FOR EACH ROW EXECUTE FUNCTION check_sale()
CREATE TRIGGER summarize AFTER INSERT OR UPDATE ON sales FOR EACH ROW EXECUTE FUNCTION sum_sales()
CREATE TRIGGER index_words BEFORE INSERT ON sales FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', note)
INSERT INTO sales (buyer, amount, note) SELECT n % 7, n, 'red boxes' FROM generate_series(0, 20) n
INSERT INTO sales (buyer, amount) VALUES (1, -1)
COPY sales (buyer, amount) FROM STDIN <<< 8\t5\n9\t0\n
BEGIN
UPDATE sales SET amount = amount + 1 WHERE amount > 10
UPDATE fees SET percent = 20
SELECT version, words, changed_at = now(), count(*) FROM sales GROUP BY 1, 2, 3 ORDER BY 1, 4
SELECT DISTINCT f.changed_at = now() FROM sales, fees f
COMMIT
SELECT * FROM totals ORDER BY 1
SELECT count(*) FROM sale_notes
ALTER TABLE sales DISABLE TRIGGER validate
INSERT INTO sales (buyer, amount) VALUES (1, -1) RETURNING version
-- Functions in statements.
CREATE FUNCTION double_amount(amount int) RETURNS int IMMUTABLE RETURN amount * 2
CREATE FUNCTION get_fee(amount int) RETURNS int LANGUAGE sql STABLE AS 'SELECT amount * percent FROM fees WHERE id = 1'
CREATE FUNCTION get_time() RETURNS timestamptz LANGUAGE sql AS 'SELECT now()'
CREATE FUNCTION count_call() RETURNS int LANGUAGE sql AS 'UPDATE counters SET value = value + 1 RETURNING value'
CREATE FUNCTION get_total(label text, customer int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN label || (SELECT total FROM totals WHERE buyer = customer); END $$
CREATE FUNCTION list_amounts(int) RETURNS SETOF int LANGUAGE sql AS 'SELECT amount FROM sales WHERE buyer = $1 ORDER BY 1'
CREATE FUNCTION clear_total(customer int) RETURNS void LANGUAGE sql AS 'UPDATE totals SET total = 0 WHERE buyer = customer'
CREATE INDEX ON sales (double_amount(amount))
SELECT sum(double_amount(amount)), max(get_fee(amount)), bool_and(get_time() = now()) FROM sales
SELECT count_call()
SELECT count_call(), value FROM counters
SELECT get_total('a', 2)
SELECT get_total('b', 3), count(*) FROM sales WHERE buyer = 3
SELECT * FROM list_amounts(4)
SELECT buyer FROM totals WHERE total = 0
SELECT clear_total(5)
SELECT buyer FROM totals WHERE total = 0
REFUSED SELECT get_total('a', buyer) FROM totals
REFUSED SELECT get_total('a', 2), count(*) FROM totals
REFUSED SELECT get_total(customer => 2, label => '3')
REFUSED INSERT INTO totals VALUES (77, length(get_total('a', 2)))
REFUSED ALTER TABLE sales ADD CHECK (get_total('a', 1) <> '')
REFUSED ALTER TABLE sales ALTER amount SET DEFAULT count_call()
REFUSED ALTER TABLE sales ALTER version TYPE int USING count_call()
-- A function that can leave its bucket is refused where it is used.
CREATE FUNCTION count_sales() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN count(*) FROM sales; END $$
CREATE FUNCTION get_other(customer int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN customer := customer + 1; RETURN (SELECT total FROM totals WHERE buyer = customer); END $$
CREATE FUNCTION get_all(buyer int) RETURNS numeric LANGUAGE sql AS 'SELECT sum(total) FROM totals t WHERE t.buyer = buyer'
CREATE FUNCTION run_text() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'DELETE FROM sales'; END $$
CREATE FUNCTION call_other() RETURNS bigint LANGUAGE sql AS 'SELECT count_sales()'
CREATE FUNCTION empty_totals() RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF true THEN TRUNCATE totals; END IF; END $$
REFUSED SELECT count_sales()
REFUSED SELECT get_other(1)
REFUSED SELECT get_all(1)
REFUSED SELECT run_text()
REFUSED SELECT call_other()
REFUSED SELECT empty_totals()
REFUSED CREATE OR REPLACE FUNCTION touch_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.buyer := 1; RETURN NEW; END $$
REFUSED CREATE OR REPLACE FUNCTION touch_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SELECT 1 INTO NEW.buyer; RETURN NEW; END $$
REFUSED CREATE OR REPLACE FUNCTION touch_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN jsonb_populate_record(NEW, '{}'); END $$
REFUSED CREATE OR REPLACE FUNCTION sum_sales() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE totals SET total = 0 WHERE buyer = NEW.amount; RETURN NULL; END $$
REFUSED CREATE OR REPLACE FUNCTION sum_sales() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE totals SET total = 0 WHERE buyer = NEW.id; RETURN NULL; END $$
REFUSED CREATE OR REPLACE FUNCTION sum_sales() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO totals VALUES (NEW.buyer + 1, 0); RETURN NULL; END $$
REFUSED CREATE OR REPLACE FUNCTION sum_sales() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO sale_notes VALUES (NEW.id); RETURN NULL; END $$
REFUSED CREATE OR REPLACE FUNCTION sum_sales() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE fees SET percent = 0; RETURN NULL; END $$
REFUSED CREATE OR REPLACE FUNCTION sum_sales() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM count_call(); RETURN NULL; END $$
REFUSED CREATE OR REPLACE FUNCTION sum_sales() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_listening_channels(); RETURN NULL; END $$
REFUSED CREATE TRIGGER once AFTER INSERT ON sales EXECUTE FUNCTION touch_row()
REFUSED ALTER TABLE sales ENABLE ALWAYS TRIGGER touch
REFUSED ALTER TABLE totals ADD UNIQUE (total, buyer), ADD code int UNIQUE
REFUSED CREATE FUNCTION pg_temp.get_one() RETURNS int RETURN 1
-- A trigger can set a global unique key.
CREATE TABLE members (team int, email text UNIQUE) WITH (shard_key = 'team')
CREATE FUNCTION fold_email() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.email := lower(NEW.email); RETURN NEW; END $$
CREATE TRIGGER fold BEFORE INSERT ON members FOR EACH ROW EXECUTE FUNCTION fold_email()
INSERT INTO members VALUES (1, 'Ann')
INSERT INTO members SELECT n, 'ANN' FROM generate_series(2, 2) n
SELECT team FROM members WHERE email = 'ann'
-- A reference table's triggers fire once, and every copy stores their result.
CREATE TABLE regions (id int PRIMARY KEY, name text, revision int NOT NULL DEFAULT 0, token float8) WITH (reference = true)
CREATE TABLE towns (id int PRIMARY KEY, region int REFERENCES regions ON DELETE SET NULL, revision int NOT NULL DEFAULT 0) WITH (reference = true)
CREATE TABLE region_log (name text)
CREATE FUNCTION add_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.revision := NEW.revision + 1; RETURN NEW; END $$
CREATE FUNCTION draw_token() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.token := random(); INSERT INTO region_log VALUES (NEW.name); RETURN NEW; END $$
CREATE TRIGGER revise BEFORE INSERT OR UPDATE ON regions FOR EACH ROW WHEN (NEW.name <> 'fixed') EXECUTE FUNCTION add_revision()
CREATE TRIGGER draw BEFORE INSERT OR UPDATE OF name ON regions FOR EACH ROW EXECUTE FUNCTION draw_token()
CREATE TRIGGER revise BEFORE UPDATE ON towns FOR EACH ROW EXECUTE FUNCTION add_revision()
INSERT INTO regions VALUES (1, 'north'), (2, 'fixed')
COPY regions (id, name) FROM STDIN <<< 3\tsouth\n
INSERT INTO regions VALUES (1, 'west') ON CONFLICT (id) DO UPDATE SET name = excluded.name
UPDATE regions SET name = upper(name) WHERE id = 3
INSERT INTO towns VALUES (1, 2)
DELETE FROM regions WHERE id = 2
SELECT r.id, r.name, r.revision, count(DISTINCT token), count(*) FROM totals, regions r GROUP BY 1, 2, 3 ORDER BY 1
SELECT DISTINCT t.* FROM totals, towns t
SELECT * FROM region_log ORDER BY 1
REFUSED CREATE TRIGGER draw BEFORE UPDATE ON towns FOR EACH ROW EXECUTE FUNCTION draw_token()
REFUSED UPDATE regions SET name = get_total('a', 2)
-- Aggregates, volatile functions, sets and standard bodies.
CREATE FUNCTION add_squares(total bigint, value int) RETURNS bigint BEGIN ATOMIC SELECT CASE WHEN total IS NULL THEN 0 ELSE total END + value * value; END
CREATE AGGREGATE sum_squares(int) (SFUNC = add_squares, STYPE = bigint)
SELECT sum_squares(amount) FROM sales
SELECT buyer, sum_squares(amount), count(*) FROM sales GROUP BY 1 ORDER BY 1
SELECT amount % 2, sum_squares(amount), count(*) FROM sales GROUP BY 1 ORDER BY 1
CREATE FUNCTION draw_label() RETURNS text RETURN md5(random()::text)
CREATE FUNCTION list_twice(int) RETURNS SETOF int LANGUAGE sql AS 'VALUES ($1), ($1)'
CREATE TABLE labels (name text PRIMARY KEY DEFAULT draw_label(), code text UNIQUE DEFAULT draw_label(), total text) WITH (shard_key = 'name')
INSERT INTO labels (total) SELECT get_total('a', 2) FROM generate_series(1, 9)
INSERT INTO labels (total) VALUES ((SELECT get_total('b', 3))), (NULL)
UPDATE labels SET code = draw_label()
SELECT l.total, count(*) FROM labels l JOIN labels m USING (name) WHERE l.code = m.code GROUP BY 1 ORDER BY 1
REFUSED SELECT list_twice(amount) FROM sales ORDER BY amount LIMIT 3
REFUSED INSERT INTO totals VALUES (88, list_twice(1))
REFUSED SELECT name FROM labels WHERE code < draw_label()
CREATE VIEW all_totals AS TABLE totals
REFUSED CREATE TRIGGER instead INSTEAD OF INSERT ON all_totals FOR EACH ROW EXECUTE FUNCTION touch_row()
-- Only some backends have loaded PL/pgSQL, which reserves its prefix.
SET plpgsql.no_such_setting = on
SELECT count(*) FROM totals
-- A view or a function in FROM hides neither a call nor a column.
CREATE VIEW second_total AS SELECT get_total('a', 2) AS total, 3 AS customer
CREATE VIEW other_customer AS SELECT 3 AS customer
CREATE FUNCTION read_view() RETURNS text LANGUAGE sql AS 'SELECT total FROM second_total'
CREATE FUNCTION get_hidden(customer int) RETURNS bigint LANGUAGE sql AS 'SELECT total FROM other_customer, totals WHERE buyer = customer'
CREATE FUNCTION get_each(key text) RETURNS text LANGUAGE sql AS $$SELECT code FROM json_each('{"a": 1}'), labels WHERE name = key$$
SELECT * FROM second_total
REFUSED SELECT read_view()
REFUSED SELECT get_hidden(2)
REFUSED SELECT get_each('b')
-- Statements that the planner divides into several.
MERGE INTO sales s USING (VALUES (1), (2), (40)) v(buyer) ON s.buyer = v.buyer WHEN MATCHED THEN UPDATE SET amount = double_amount(amount) WHEN NOT MATCHED THEN INSERT (buyer, amount) VALUES (v.buyer, 4)
SELECT * FROM totals ORDER BY 1
INSERT INTO members VALUES (3, 'ANN')
INSERT INTO members VALUES (4, 'Bob')
INSERT INTO members VALUES (5, 'bob')
REFUSED WITH changed AS (UPDATE sales SET amount = 1 RETURNING buyer) SELECT count(*) FROM changed, totals
-- PL/pgSQL counts OUT arguments in $n, and the language SQL does not.
CREATE TABLE credits (buyer_id bigint PRIMARY KEY, amount bigint) WITH (shard_key = 'buyer_id')
CREATE FUNCTION add_credit(OUT stored bigint, bigint, bigint) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO credits VALUES ($2, $3) RETURNING amount INTO stored; END $$
CREATE FUNCTION get_credit(bigint, OUT total bigint, bigint) LANGUAGE plpgsql AS $$ BEGIN SELECT amount + $1 INTO total FROM credits WHERE buyer_id = $3; END $$
CREATE FUNCTION read_credit(OUT total bigint, bigint, bigint) LANGUAGE sql AS 'SELECT amount + $1 FROM credits WHERE buyer_id = $2'
SELECT add_credit(1, 500)
SELECT add_credit(2, 500)
SELECT add_credit(3, 500)
SELECT add_credit(4, 500)
SELECT get_credit(500, 1), read_credit(500, 1)
SELECT get_credit(500, 2), read_credit(500, 2)
SELECT get_credit(500, 3), read_credit(500, 3)
SELECT get_credit(500, 4), read_credit(500, 4)
