-- The commit counters that other shards had when they took part in this shard's commits. Rows are
-- only inserted, so that commits do not wait for each other, and the agent deletes the outdated ones.
CREATE TABLE kiloshard.partner_commits (
  shard_id       integer NOT NULL,
  commit_counter bigint NOT NULL
);

ALTER TABLE kiloshard.partner_commits REPLICA IDENTITY FULL;
