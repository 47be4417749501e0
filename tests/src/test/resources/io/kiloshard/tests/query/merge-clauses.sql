-- Foreign key actions and checks follow all clauses.
CREATE TABLE comments (product_id bigint, id int, parent_id int, PRIMARY KEY (product_id, id), FOREIGN KEY (product_id, parent_id) REFERENCES comments ON DELETE CASCADE) WITH (shard_key = 'product_id')
INSERT INTO comments SELECT p, n, nullif(n - 1, 0) FROM generate_series(1, 9) p, generate_series(1, 4) n
MERGE INTO comments c USING (VALUES (2, NULL), (3, 1)) s (id, parent_id) ON c.product_id = 1 AND c.id = s.id WHEN MATCHED AND s.parent_id IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET parent_id = s.parent_id
MERGE INTO comments c USING (VALUES (2, NULL), (3, 1)) s (id, parent_id) ON c.product_id > 2 AND c.id = s.id WHEN MATCHED AND s.parent_id IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET parent_id = s.parent_id
MERGE INTO comments c USING (VALUES (4, 1), (5, 4)) s (id, parent_id) ON c.product_id = 2 AND c.id = s.id WHEN MATCHED AND s.parent_id IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET parent_id = s.parent_id WHEN NOT MATCHED THEN INSERT VALUES (2, s.id, s.parent_id)
MERGE INTO comments c USING (VALUES (2), (6)) s (id) ON c.product_id = 2 AND c.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (2, s.id, 1)
REFUSED MERGE INTO comments c USING (VALUES (4, 9), (9, NULL)) s (id, parent_id) ON c.product_id = 2 AND c.id = s.id WHEN MATCHED THEN UPDATE SET parent_id = s.parent_id WHEN NOT MATCHED THEN INSERT VALUES (2, s.id, s.parent_id)
SELECT * FROM comments ORDER BY 1, 2
CREATE TABLE pages (id int PRIMARY KEY, parent_id int REFERENCES pages ON DELETE CASCADE, number serial, created_at timestamptz DEFAULT now())
INSERT INTO pages SELECT n, nullif(n - 1, 0) FROM generate_series(1, 4) n
MERGE INTO pages p USING (VALUES (2, NULL), (3, 1)) s (id, parent_id) ON p.id = s.id WHEN MATCHED AND s.parent_id IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET parent_id = s.parent_id
MERGE INTO pages p USING (VALUES (1, 9), (9, NULL)) s (id, parent_id) ON p.id = s.id WHEN MATCHED THEN UPDATE SET parent_id = s.parent_id WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.parent_id)
MERGE INTO pages p USING (VALUES (4), (20)) s (id) ON p.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id, (SELECT max(id) FROM pages WHERE id < 4) + (SELECT count(*) - 4 FROM pages))
SELECT id, parent_id, number FROM pages ORDER BY 1
CREATE TABLE categories (id int PRIMARY KEY, parent_id int REFERENCES categories ON DELETE CASCADE) WITH (reference = true)
INSERT INTO categories SELECT n, nullif(n - 1, 0) FROM generate_series(1, 4) n
MERGE INTO categories c USING (VALUES (2, NULL), (3, 1)) s (id, parent_id) ON c.id = s.id WHEN MATCHED AND s.parent_id IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET parent_id = s.parent_id
MERGE INTO categories c USING (VALUES (3, 1)) s (id, parent_id) ON c.id = s.id WHEN MATCHED AND s.parent_id IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET parent_id = s.parent_id
SELECT * FROM categories ORDER BY 1
-- Two rows can share a deferrable key.
CREATE TABLE lines (buyer_id bigint, position int, product text, PRIMARY KEY (buyer_id, position) DEFERRABLE INITIALLY DEFERRED) WITH (shard_key = 'buyer_id')
INSERT INTO lines SELECT b, n, 'product ' || n FROM generate_series(1, 9) b, generate_series(1, 2) n
MERGE INTO lines l USING (VALUES (1, 2), (2, NULL)) s (position, new_position) ON l.buyer_id < 5 AND l.position = s.position WHEN MATCHED AND s.new_position IS NOT NULL THEN UPDATE SET position = s.new_position WHEN MATCHED THEN DELETE
MERGE INTO lines l USING (VALUES (1, 'down'), (2, 'last')) s (position, action) ON l.buyer_id = 5 AND l.position = s.position WHEN MATCHED AND s.action = 'down' THEN UPDATE SET position = l.position + 1 WHEN MATCHED THEN UPDATE SET position = l.position + 10
CREATE SEQUENCE positions START 50
BEGIN
UPDATE lines SET position = 1 WHERE buyer_id IN (6, 7)
MERGE INTO lines l USING (VALUES ('product 1')) s (product) ON l.buyer_id = 6 AND l.product = s.product WHEN MATCHED THEN DELETE
UPDATE lines SET position = nextval('positions') WHERE buyer_id = 7 AND product = 'product 1'
COMMIT
SELECT * FROM lines ORDER BY 1, 2
-- AFTER triggers follow all clauses.
CREATE TABLE items (buyer_id bigint, id int, amount int, PRIMARY KEY (buyer_id, id)) WITH (shard_key = 'buyer_id')
CREATE TABLE audit (buyer_id bigint, total bigint) WITH (shard_key = 'buyer_id')
INSERT INTO items SELECT b, n, n FROM generate_series(1, 9) b, generate_series(1, 3) n
CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (OLD.buyer_id, OLD.amount); RETURN NULL; END $$
CREATE TRIGGER log_change AFTER UPDATE OR DELETE ON items FOR EACH ROW EXECUTE FUNCTION log_change()
MERGE INTO items i USING (VALUES (1), (4)) s (id) ON i.buyer_id = 1 AND i.id = s.id WHEN MATCHED THEN UPDATE SET amount = 0 WHEN NOT MATCHED THEN INSERT VALUES (1, s.id, 7)
CREATE OR REPLACE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit SELECT OLD.buyer_id, sum(amount) FROM items WHERE buyer_id = OLD.buyer_id; RETURN NULL; END $$
MERGE INTO items i USING (VALUES (1), (2)) s (id) ON i.id = s.id WHEN MATCHED AND s.id = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = 100
REFUSED MERGE INTO items i USING (VALUES (3), (5)) s (id) ON i.buyer_id = 1 AND i.id = s.id WHEN MATCHED THEN UPDATE SET amount = 0 WHEN NOT MATCHED THEN INSERT VALUES (1, s.id, 7)
SELECT * FROM audit ORDER BY 1, 2
-- A trigger that only recomputes a value gives the same result in any order.
CREATE TABLE carts (buyer_id bigint PRIMARY KEY, total bigint) WITH (shard_key = 'buyer_id')
CREATE TABLE cart_lines (buyer_id bigint REFERENCES carts ON DELETE CASCADE, id int, amount int, PRIMARY KEY (buyer_id, id)) WITH (shard_key = 'buyer_id')
INSERT INTO carts VALUES (1, 0), (2, 0)
CREATE FUNCTION update_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE script_merge_clauses.carts SET total = (SELECT sum(amount) FROM script_merge_clauses.cart_lines WHERE buyer_id = NEW.buyer_id) WHERE buyer_id = NEW.buyer_id; RETURN NULL; END $$
CREATE TRIGGER update_total AFTER INSERT OR UPDATE ON cart_lines FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION update_total()
INSERT INTO cart_lines VALUES (1, 1, 1)
REFUSED MERGE INTO cart_lines l USING (VALUES (1), (2)) s (id) ON l.buyer_id = 1 AND l.id = s.id WHEN MATCHED THEN UPDATE SET amount = 5 WHEN NOT MATCHED THEN INSERT VALUES (1, s.id, 6)
CREATE OR REPLACE TRIGGER update_total AFTER INSERT OR UPDATE ON cart_lines FOR EACH ROW EXECUTE FUNCTION update_total()
MERGE INTO cart_lines l USING (VALUES (1), (2)) s (id) ON l.buyer_id = 1 AND l.id = s.id WHEN MATCHED THEN UPDATE SET amount = 5 WHEN NOT MATCHED THEN INSERT VALUES (1, s.id, 6)
CREATE OR REPLACE FUNCTION update_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE script_merge_clauses.carts SET total = total + (SELECT sum(amount) FROM script_merge_clauses.cart_lines WHERE buyer_id = NEW.buyer_id) WHERE buyer_id = NEW.buyer_id; RETURN NULL; END $$
REFUSED MERGE INTO cart_lines l USING (VALUES (1), (3)) s (id) ON l.buyer_id = 1 AND l.id = s.id WHEN MATCHED THEN UPDATE SET amount = 7 WHEN NOT MATCHED THEN INSERT VALUES (1, s.id, 6)
SELECT * FROM carts ORDER BY 1
-- A WITH query is evaluated once, and does not hide the target.
WITH b AS (SELECT nextval('positions') AS total) MERGE INTO lines l USING generate_series(8, 14) s (id) ON l.buyer_id = s.id WHEN MATCHED THEN UPDATE SET product = (SELECT total FROM b) WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1, (SELECT total FROM b))
WITH lines AS (SELECT 99 AS buyer_id UNION SELECT 9) MERGE INTO lines l USING lines s ON l.buyer_id = s.buyer_id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.buyer_id, 1)
SELECT * FROM lines ORDER BY 1, 2
