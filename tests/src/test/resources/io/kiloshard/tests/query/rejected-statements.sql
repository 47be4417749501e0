CREATE TABLE events (buyer_id bigint, day int) PARTITION BY RANGE (day) WITH (shard_key = 'buyer_id')
CREATE TABLE all_events PARTITION OF events DEFAULT
CREATE INDEX events_day ON events (day)
DROP INDEX CONCURRENTLY events_day
PREPARE echo(int[], bigint, text) AS SELECT $1, $2, $3
EXECUTE echo(ARRAY['1'], 1, 'a')
EXECUTE echo(ARRAY[1], B'1'::bit, 'a')
EXECUTE echo(ARRAY[1.5], 1.5, ARRAY[1])
RESET work_mem
RESET shared_buffers
COPY all_events FROM STDIN (FREEZE) <<< 1\t1\n
COPY all_events FROM STDIN (FREEZE false) <<< 1\t1\n
BEGIN
TRUNCATE all_events
COPY all_events FROM STDIN (FREEZE) <<< 2\t2\n
COMMIT
SELECT * FROM events
