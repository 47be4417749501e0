CREATE TABLE orders (buyer_id bigint, number int, status text, amount int, invoice bigint, PRIMARY KEY (buyer_id, number)) WITH (shard_key = 'buyer_id')
CREATE TABLE lines (buyer_id bigint, number int, sku text, PRIMARY KEY (buyer_id, number, sku), FOREIGN KEY (buyer_id, number) REFERENCES orders) WITH (shard_key = 'buyer_id')
CREATE TABLE discounts (buyer_id bigint, number int, sku text, FOREIGN KEY (buyer_id, number, sku) REFERENCES lines) WITH (shard_key = 'buyer_id')
CREATE TABLE notes (buyer_id bigint, number int, FOREIGN KEY (buyer_id, number) REFERENCES orders ON DELETE CASCADE) WITH (shard_key = 'buyer_id')
CREATE TABLE limits (limit_id int PRIMARY KEY, amount int) WITH (shard_key = 'limit_id')
INSERT INTO orders SELECT n, 100 + n, 'new', 10 * n FROM generate_series(1, 30) n
INSERT INTO lines SELECT buyer_id, number, sku FROM orders, (VALUES ('pen'), ('ink')) s (sku)
INSERT INTO discounts SELECT * FROM lines WHERE buyer_id BETWEEN 7 AND 12
INSERT INTO notes SELECT buyer_id, number FROM orders
INSERT INTO limits VALUES (1, 50), (2, 60)
-- Foreign keys are checked after all writes of a statement.
WITH o AS (DELETE FROM orders WHERE amount <= 20 RETURNING buyer_id, number) DELETE FROM lines l USING o WHERE l.buyer_id = o.buyer_id AND l.number = o.number
WITH o AS (DELETE FROM orders WHERE amount <= 40 RETURNING *), l AS (DELETE FROM lines WHERE number IN (SELECT number FROM o) RETURNING 1), n AS (DELETE FROM notes WHERE number IN (SELECT number FROM o) RETURNING 1) SELECT (SELECT sum(amount) FROM o), (SELECT count(*) FROM l), (SELECT count(*) FROM n)
WITH o AS (DELETE FROM orders USING limits WHERE orders.amount <= limits.amount RETURNING number), l AS (DELETE FROM lines WHERE number IN (SELECT number FROM o)) SELECT * FROM o ORDER BY 1
WITH o AS (DELETE FROM orders WHERE amount <= 80), l AS (DELETE FROM lines WHERE number <= 108) DELETE FROM discounts WHERE number <= 108
WITH l AS (DELETE FROM lines WHERE number <= 110), d AS (DELETE FROM discounts WHERE number <= 110) DELETE FROM orders WHERE amount <= 100
WITH l AS (DELETE FROM lines WHERE number <= 112), o AS (DELETE FROM orders WHERE amount <= 120) DELETE FROM discounts WHERE number <= 112
WITH o AS (DELETE FROM orders WHERE amount <= 150 RETURNING number) DELETE FROM lines WHERE number IN (SELECT number FROM o) AND sku = 'pen'
WITH l AS (INSERT INTO lines VALUES (90, 1, 'pen'), (91, 1, 'pen')) UPDATE orders SET amount = 0
REFUSED WITH l AS (INSERT INTO lines VALUES (90, 1, 'pen'), (91, 1, 'pen') RETURNING buyer_id, number) INSERT INTO orders SELECT * FROM l
SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM lines), (SELECT count(*) FROM discounts), (SELECT count(*) FROM notes)
-- Subqueries that lock rows.
WITH locked AS (SELECT buyer_id, number FROM orders WHERE amount > 260 ORDER BY 1, 2 FOR UPDATE) UPDATE orders o SET status = 'held' FROM locked l WHERE o.buyer_id = l.buyer_id AND o.number = l.number
UPDATE orders o SET status = 'paid' FROM (SELECT buyer_id, number FROM orders WHERE amount < 160 ORDER BY 1, 2 FOR NO KEY UPDATE) l WHERE o.buyer_id = l.buyer_id AND o.number = l.number
UPDATE orders SET status = 'void' WHERE (buyer_id, number) IN (SELECT buyer_id, number FROM orders WHERE status = 'new' AND amount > 220 FOR UPDATE SKIP LOCKED)
DELETE FROM notes n WHERE EXISTS (SELECT FROM orders o WHERE o.buyer_id = n.buyer_id AND status = 'void' FOR SHARE)
DELETE FROM notes WHERE buyer_id IN (SELECT buyer_id FROM orders WHERE status = 'paid' FOR UPDATE)
SELECT count(*), sum(amount) FROM (SELECT * FROM orders WHERE status = 'held' FOR UPDATE) locked
WITH locked AS (SELECT * FROM orders WHERE status = 'held' FOR UPDATE) SELECT a.number, b.number FROM locked a JOIN locked b ON a.amount < b.amount ORDER BY 1, 2
SELECT o.number FROM orders o JOIN limits l ON o.amount = 3 * l.amount ORDER BY 1 FOR UPDATE OF o
SELECT status, count(*) FROM orders GROUP BY 1 ORDER BY 1
-- Sequence values. The order in which several rows draw them is unspecified.
CREATE SEQUENCE invoices START 5000
UPDATE orders SET invoice = nextval('invoices') WHERE buyer_id = 13 AND number = 113 RETURNING *
UPDATE orders o SET invoice = coalesce(o.invoice, nextval('invoices')), amount = amount + 1 WHERE buyer_id IN (13, 14)
UPDATE orders SET (status, amount) = ('INV-' || lpad(nextval('invoices')::text, 6, '0'), 1) WHERE number = 115 RETURNING status
UPDATE orders o SET invoice = nextval('invoices') + l.limit_id FROM limits l WHERE o.amount = 3 * l.amount RETURNING o.invoice, l.amount
UPDATE orders SET invoice = nextval('invoices') WHERE false
ALTER TABLE orders ALTER invoice SET DEFAULT nextval('invoices')
UPDATE orders SET invoice = DEFAULT WHERE invoice IS NULL
SELECT count(DISTINCT invoice), max(invoice), nextval('invoices') FROM orders
SELECT number, nextval('invoices') FROM orders WHERE amount > 250 ORDER BY number DESC LIMIT 3
SELECT nextval('invoices') FROM orders WHERE buyer_id = 20
INSERT INTO limits SELECT nextval('invoices'), amount FROM orders WHERE amount > 280 ORDER BY amount
SELECT * FROM limits ORDER BY 1
REFUSED SELECT number FROM orders WHERE amount < nextval('invoices')
REFUSED UPDATE notes SET number = nextval('invoices')
