-- FREEZE needs a table that the current subtransaction has created or truncated.
CREATE TABLE orders (buyer_id bigint PRIMARY KEY) WITH (shard_key = 'buyer_id')
CREATE TABLE regions (id int PRIMARY KEY) WITH (reference = true)
COPY orders FROM STDIN (FREEZE) <<< 1\n
BEGIN
INSERT INTO orders VALUES (1)
COPY orders FROM STDIN (FREEZE) <<< 2\n
ROLLBACK
BEGIN
TRUNCATE regions
COPY orders FROM STDIN (FREEZE) <<< 2\n
ROLLBACK
BEGIN
TRUNCATE orders
SAVEPOINT loading
COPY orders FROM STDIN (FREEZE) <<< 2\n
ROLLBACK
BEGIN
SAVEPOINT loading
TRUNCATE orders, regions
COPY orders FROM STDIN (FREEZE) <<< 2\n3\n4\n
RELEASE loading
COPY regions FROM STDIN (FREEZE, FORMAT csv) <<< 5\n
CREATE TABLE events (id bigint, name text)
COPY events (name) FROM STDIN (FREEZE) <<< a\n
COPY orders FROM STDIN (FREEZE) <<< 6\n
COMMIT
SELECT (SELECT sum(buyer_id) FROM orders), (SELECT sum(id) FROM regions), (SELECT count(*) FROM events)
