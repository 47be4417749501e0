-- A row means that its transactions have committed. It is also a witness of their other shards, whose
-- commit counters it has. Only recovery searches the table, and rows last a minute, so it has no index.
ALTER TABLE kiloshard.decisions
  DROP CONSTRAINT decisions_pkey,
  ALTER transaction_id TYPE uuid[] USING ARRAY[transaction_id],
  ADD mark            bigint NOT NULL DEFAULT 0,
  ADD shard_ids       integer[],
  ADD commit_counters bigint[],
  REPLICA IDENTITY FULL;

ALTER TABLE kiloshard.decisions RENAME transaction_id TO transaction_ids;

-- The highest counters of the deleted decision rows.
CREATE TABLE kiloshard.partner_commits (
  shard_id       integer PRIMARY KEY,
  commit_counter bigint NOT NULL
);
