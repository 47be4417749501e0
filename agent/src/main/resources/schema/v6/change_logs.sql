-- The published changes that some replication slot has not confirmed. See docs/change-stream.md.

-- The shard's own log, and those that removed shards have handed over.
CREATE TABLE kiloshard.change_logs (
  log_id          integer PRIMARY KEY,
  -- The chunks up to this key are missing.
  start_timestamp bigint NOT NULL,
  start_number    integer NOT NULL,
  start_reason    text NOT NULL,
  -- The other columns are the checkpoint of the shard's own log.
  slot_name       text,
  accepted_epoch  bigint,
  watermark       bigint,
  resume_lsn      bigint,
  context         text
);

CREATE TABLE kiloshard.change_chunks (
  log_id         integer,
  last_timestamp bigint,
  number         integer,
  data           bytea NOT NULL,
  PRIMARY KEY (log_id, last_timestamp, number)
);
ALTER TABLE kiloshard.change_chunks ALTER data SET STORAGE EXTERNAL;
