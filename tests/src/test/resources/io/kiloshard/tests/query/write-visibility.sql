-- A BEFORE DELETE trigger fires before the later parts run.
CREATE TABLE orders (buyer_id bigint, number int, status text, PRIMARY KEY (buyer_id, number)) WITH (shard_key = 'buyer_id')
CREATE TABLE items (buyer_id bigint, number int, line int, PRIMARY KEY (buyer_id, number, line), FOREIGN KEY (buyer_id, number) REFERENCES orders) WITH (shard_key = 'buyer_id')
CREATE TABLE archive (buyer_id bigint, number int, line int) WITH (shard_key = 'buyer_id')
INSERT INTO orders SELECT n, n, CASE WHEN n % 2 = 0 THEN 'paid' ELSE 'draft' END FROM generate_series(1, 40) n
INSERT INTO items SELECT buyer_id, number, line FROM orders, generate_series(1, 2) line
CREATE FUNCTION archive_items() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF OLD.status = 'paid' THEN RETURN NULL; END IF; INSERT INTO archive SELECT OLD.buyer_id, number, line FROM items WHERE buyer_id = OLD.buyer_id AND number = OLD.number; RETURN OLD; END $$
CREATE TRIGGER archive_items BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION archive_items()
WITH d AS (DELETE FROM orders WHERE number > 36 RETURNING number) DELETE FROM items WHERE number IN (SELECT number FROM d)
CREATE OR REPLACE TRIGGER archive_items BEFORE DELETE ON orders FOR EACH ROW EXECUTE FUNCTION archive_items()
WITH d AS (DELETE FROM orders WHERE number > 20 RETURNING buyer_id, number) DELETE FROM items i USING d WHERE i.buyer_id = d.buyer_id AND i.number = d.number
WITH d AS (DELETE FROM orders WHERE buyer_id = 1 RETURNING *), i AS (DELETE FROM items i USING d WHERE i.buyer_id = d.buyer_id RETURNING line) SELECT count(*) FROM i
REFUSED WITH d AS (DELETE FROM orders WHERE number > 10 RETURNING number) DELETE FROM items WHERE number IN (SELECT number FROM d)
SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM items), (SELECT count(*) FROM archive)
-- A partition shares its rows with its partitioned table.
CREATE TABLE invoices (buyer_id bigint, day int, amount int, PRIMARY KEY (buyer_id, day)) PARTITION BY RANGE (day) WITH (shard_key = 'buyer_id')
CREATE TABLE invoices_old PARTITION OF invoices FOR VALUES FROM (0) TO (100)
CREATE TABLE invoices_new PARTITION OF invoices FOR VALUES FROM (100) TO (200)
INSERT INTO invoices SELECT n, n, 10 FROM generate_series(1, 30) n
WITH raised AS (UPDATE invoices SET amount = amount + 1 WHERE day > 0) SELECT sum(amount) FROM invoices_old WHERE day > 0
WITH purged AS (DELETE FROM invoices_old WHERE day <= 5) SELECT count(*) FROM invoices WHERE day > 0
WITH moved AS (DELETE FROM invoices_old WHERE day <= 8 RETURNING *) INSERT INTO invoices_new SELECT buyer_id, day + 100, amount FROM moved
REFUSED WITH added AS (INSERT INTO invoices SELECT n, 50, 99 FROM generate_series(1, 8) n) DELETE FROM invoices_old WHERE day > 0
CREATE TABLE payments (buyer_id bigint, day int, FOREIGN KEY (buyer_id, day) REFERENCES invoices_old ON DELETE CASCADE) WITH (shard_key = 'buyer_id')
INSERT INTO payments SELECT buyer_id, day FROM invoices_old
WITH purged AS (DELETE FROM invoices WHERE day <= 12) SELECT count(*) FROM payments WHERE day > 0
CREATE TABLE reminders (buyer_id bigint, day int, FOREIGN KEY (buyer_id, day) REFERENCES invoices_old) WITH (shard_key = 'buyer_id')
INSERT INTO reminders SELECT buyer_id, day FROM invoices_old WHERE day <= 15
WITH purged AS (DELETE FROM invoices WHERE day <= 15 RETURNING day) DELETE FROM reminders WHERE day IN (SELECT day FROM purged)
-- A DELETE that waits for its child table stays invisible.
DROP TRIGGER archive_items ON orders
WITH o AS (DELETE FROM orders WHERE number <= 5 RETURNING number), i AS (DELETE FROM items WHERE number IN (SELECT number FROM o)) SELECT count(*) FROM orders WHERE number > 0
-- Functions read and write tables too.
CREATE FUNCTION get_total(bigint) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(amount) FROM invoices WHERE buyer_id = $1'
CREATE FUNCTION add_invoice(bigint) RETURNS int LANGUAGE sql AS 'INSERT INTO invoices VALUES ($1, 77, 1) RETURNING amount'
WITH raised AS (UPDATE invoices SET amount = amount + 1 WHERE day > 0) SELECT get_total(20)
WITH raised AS (UPDATE invoices SET amount = amount + 1 WHERE buyer_id = 20) SELECT get_total(20)
WITH archived AS (UPDATE archive SET line = line + 1) SELECT get_total(20)
REFUSED WITH added AS (SELECT add_invoice(20)), archived AS (UPDATE archive SET line = line + 1) SELECT count(*) FROM added, invoices WHERE day > 0
SELECT * FROM invoices ORDER BY 1, 2
-- Each reference to a WITH query has its own conditions.
CREATE TABLE buyers (buyer_id bigint PRIMARY KEY) WITH (reference = true)
INSERT INTO buyers SELECT generate_series(1, 30)
WITH capped AS (UPDATE invoices SET amount = 0 WHERE day > 25), paid AS (SELECT buyer_id, amount FROM invoices WHERE amount > 0) SELECT (SELECT count(*) FROM buyers b JOIN paid p ON p.buyer_id = b.buyer_id WHERE b.buyer_id = 20), (SELECT count(*) FROM paid)
WITH raised AS (UPDATE invoices SET amount = 5 WHERE buyer_id IN (21, 22, 23) RETURNING buyer_id) SELECT i.amount FROM invoices i JOIN raised r ON r.buyer_id = i.buyer_id WHERE i.day > 0 ORDER BY 1
-- A later chunk of an INSERT would see the earlier ones in a partition of its target.
REFUSED INSERT INTO invoices SELECT 1, 60 RETURNING (SELECT count(*) FROM invoices_old o WHERE o.buyer_id = invoices.buyer_id)
