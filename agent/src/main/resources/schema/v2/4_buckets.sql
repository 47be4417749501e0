-- Bucket ownership, and the state of the moves into this shard.

CREATE TABLE kiloshard.ownership (
  singleton        boolean PRIMARY KEY DEFAULT true CHECK (singleton),
  document         text NOT NULL,
  revision         bigint NOT NULL DEFAULT 0,
  -- Whether the shard may have rows of a bucket that it does not own.
  has_foreign_rows boolean NOT NULL DEFAULT false
);

CREATE TABLE kiloshard.imports (
  attempt     uuid PRIMARY KEY,
  batch_count bigint NOT NULL DEFAULT 0
);

CREATE PUBLICATION kiloshard_moves FOR ALL TABLES;

-- PostgreSQL 18 rejects UPDATE and DELETE while a replica identity has an unpublished column.
DO $$
BEGIN
  IF current_setting('server_version_num')::integer >= 180000 THEN
    EXECUTE 'ALTER PUBLICATION kiloshard_moves SET (publish_generated_columns = stored)';
  END IF;
END $$;
