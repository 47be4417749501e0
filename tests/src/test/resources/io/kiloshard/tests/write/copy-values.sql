-- A default that equals the NULL marker stays a value.
CREATE TABLE labels (id int PRIMARY KEY, name text DEFAULT '', rank int DEFAULT 0, note text) WITH (reference = true)
COPY labels (id, note) FROM STDIN (NULL '') <<< 1\t\n2\t\\z\n3\t\\N\n4\ta\\tb\\\\z\n
COPY labels (id, note) FROM STDIN (NULL '0', DELIMITER 'N') <<< 5N0\n6N\n7Na\\Nb\n
COPY labels (id, note) FROM STDIN (NULL '') <<< 8\n
COPY labels (id, note) FROM STDIN (NULL '') <<< 8\ta\t\n
SELECT * FROM labels ORDER BY id
CREATE TABLE events (tenant text DEFAULT '', number serial, note text) WITH (shard_key = 'tenant')
COPY events (note) FROM STDIN (NULL '') <<< a\n\n
COPY events (note) FROM STDIN (NULL '3') <<< b\n3\n
SELECT * FROM events WHERE tenant = '' ORDER BY number
-- The fields of an interval type determine the unit of a bare number.
CREATE DOMAIN day_count AS interval day
CREATE TABLE offers (id int PRIMARY KEY, code text UNIQUE, term interval day, hold interval minute to second, terms interval year[], grace day_count, graces day_count[]) WITH (shard_key = 'id')
COPY offers FROM STDIN <<< 1\ta\t30\t1:30\t{2,NULL,-3}\t4\t{5}\n2\tb\t\\N\t-1:30\t\\N\t\\N\t\\N\n3\tc\t1 year 2\t5\t{{1},{2}}\t1\t{}\n
COPY offers (id, code, term) FROM STDIN (FORMAT csv) <<< 4,d,"x""y"\n
SET IntervalStyle = sql_standard
COPY offers (id, code, term, hold) FROM STDIN (FORMAT csv) <<< 5,e,-30,-1:30\n
RESET IntervalStyle
SELECT * FROM offers ORDER BY id
COPY offers (id, code) FROM STDIN (FORMAT csv, HEADER match) <<< id,code,extra\n6,f\n
