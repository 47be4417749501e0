-- A function in a subquery or an argument commits with its statement, and runs once.
CREATE TABLE invoice_sequence (value int)
INSERT INTO invoice_sequence VALUES (0)
CREATE FUNCTION take_number() RETURNS int LANGUAGE sql AS 'UPDATE invoice_sequence SET value = value + 1 RETURNING value'
CREATE TABLE invoices (id int PRIMARY KEY, number int) WITH (shard_key = 'id')
CREATE TABLE receipts (id int PRIMARY KEY, token text UNIQUE, number int) WITH (shard_key = 'id')
INSERT INTO invoices VALUES (1, (SELECT take_number()))
INSERT INTO invoices VALUES (1, (SELECT take_number()))
INSERT INTO invoices VALUES (2, (SELECT take_number())), (3, 0), (4, 0), (1, 0)
SELECT value FROM invoice_sequence
INSERT INTO receipts VALUES (1, 'a', 0)
INSERT INTO receipts VALUES (1, 'b', (SELECT take_number())) ON CONFLICT DO NOTHING
INSERT INTO receipts VALUES (1, 'c', (SELECT take_number()))
SELECT value FROM invoice_sequence
PREPARE add_invoice (int, int) AS INSERT INTO invoices VALUES ($1, $2)
EXECUTE add_invoice(1, take_number())
EXECUTE add_invoice(5, take_number())
EXECUTE add_invoice(6, 0)
SELECT set_config('statement_timeout', 'x' || take_number(), false)
SELECT value FROM invoice_sequence
SELECT * FROM invoices ORDER BY id
-- A write of no rows, or of a sequence, does not change the error of a later step.
CREATE TABLE tickets (id int PRIMARY KEY, number serial) WITH (shard_key = 'id')
INSERT INTO tickets (id) VALUES (1)
INSERT INTO tickets (id) VALUES (1)
