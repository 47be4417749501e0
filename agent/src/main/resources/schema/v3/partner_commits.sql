-- Each cross-shard commit inserts one row, which is also a witness of its partners: the commit counters
-- that they had then. Only recovery searches the table, and rows last a minute, so it has no index.
ALTER TABLE kiloshard.decisions
  DROP CONSTRAINT decisions_pkey,
  ADD mark            bigint NOT NULL DEFAULT 0,
  ADD shard_ids       integer[],
  ADD commit_counters bigint[],
  REPLICA IDENTITY FULL;

-- The highest counters of the deleted decision rows.
CREATE TABLE kiloshard.partner_commits (
  shard_id       integer PRIMARY KEY,
  commit_counter bigint NOT NULL
);
