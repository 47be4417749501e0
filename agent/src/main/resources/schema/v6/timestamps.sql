-- No commit or proposal of this shard has a higher timestamp. See TimestampCeiling.
CREATE SEQUENCE kiloshard.timestamp_ceiling;
SELECT setval('kiloshard.timestamp_ceiling', 1);

-- The commit timestamp of each of transaction_ids. NULL in the rows of earlier versions.
ALTER TABLE kiloshard.decisions ADD timestamps bigint[];

DROP FUNCTION IF EXISTS kiloshard.mark_commit(), kiloshard.record_decision(uuid[], integer[], bigint[]);
