CREATE TABLE users (tenant_id int, id int, PRIMARY KEY (tenant_id, id)) WITH (shard_key = 'tenant_id')
CREATE TABLE posts (tenant_id int, id int, author_id int, FOREIGN KEY (tenant_id, author_id) REFERENCES users ON DELETE SET NULL (author_id)) WITH (shard_key = 'tenant_id')
CREATE INDEX ON posts (author_id, id)
INSERT INTO users SELECT n % 6, n FROM generate_series(1, 18) n
INSERT INTO posts SELECT n % 6, n, n % 18 + 6 * (n % 18 = 0)::int FROM generate_series(1, 54) n
SELECT id FROM posts WHERE author_id = 3 ORDER BY id LIMIT 5
DELETE FROM users WHERE id % 2 = 1
SELECT id FROM posts WHERE author_id = 3 ORDER BY id LIMIT 5
SELECT * FROM posts ORDER BY id
REFUSED ALTER TABLE posts ADD FOREIGN KEY (tenant_id, author_id) REFERENCES users ON DELETE SET NULL
REFUSED ALTER TABLE posts ADD FOREIGN KEY (tenant_id, author_id) REFERENCES users ON DELETE SET NULL (tenant_id)
REFUSED ALTER TABLE posts ADD FOREIGN KEY (tenant_id, author_id) REFERENCES users ON DELETE SET NULL (author_id) ON UPDATE SET NULL
