-- A literal has the value and the checks that it has in the original text.
CREATE TYPE terms AS (duration interval day)
CREATE DOMAIN quantity AS int CHECK (VALUE > 0)
CREATE TABLE offers (id int, terms terms, quantity quantity) WITH (shard_key = 'id')
INSERT INTO offers (id) VALUES (1)
UPDATE offers SET terms.duration = '5' WHERE id = 1 RETURNING (terms).duration::text
UPDATE offers SET quantity = '-1' WHERE id = 2
UPDATE offers SET quantity = '-1' WHERE id = 1
-- The RETURNING list that reports the written partitions changes no outcome.
CREATE TABLE items (buyer_id int, position int, merchant_id int, price int, UNIQUE (buyer_id, position) DEFERRABLE INITIALLY DEFERRED) WITH (shard_key = 'buyer_id')
CREATE INDEX ON items (merchant_id, price)
INSERT INTO items VALUES (1, 1, 1, 10), (1, 2, 1, 20)
BEGIN
UPDATE items SET position = 2 WHERE buyer_id = 1 AND position = 1
UPDATE items SET merchant_id = 2 WHERE buyer_id = 1 AND position = 2
ROLLBACK
CREATE SCHEMA script_staging
CREATE TABLE script_staging.items (buyer_id int, position int, price int) WITH (shard_key = 'buyer_id')
INSERT INTO script_staging.items VALUES (1, 1, 11)
UPDATE script_rewritten_writes.items SET price = script_staging.items.price FROM script_staging.items WHERE script_rewritten_writes.items.buyer_id = 1 AND script_staging.items.buyer_id = 1 AND script_rewritten_writes.items.position = script_staging.items.position
SELECT * FROM items ORDER BY position
DROP SCHEMA script_staging CASCADE
