-- Bucket ownership, and the state of the moves into this shard.

CREATE TABLE kiloshard.ownership (
  singleton        boolean PRIMARY KEY DEFAULT true CHECK (singleton),
  document         text NOT NULL,
  revision         bigint NOT NULL DEFAULT 0,
  -- Whether the shard may have rows of a bucket that it does not own.
  has_foreign_rows boolean NOT NULL DEFAULT false
);

CREATE FUNCTION kiloshard.read_ownership_state() RETURNS json
LANGUAGE sql STABLE SECURITY DEFINER
RETURN (SELECT json_build_object('has_foreign_rows', has_foreign_rows, 'revision', revision)
          FROM kiloshard.ownership);

CREATE TABLE kiloshard.imports (
  attempt     uuid PRIMARY KEY,
  batch_count bigint NOT NULL DEFAULT 0
);

-- Ends each transaction that imports rows, so that an abandoned attempt cannot commit. Nor can one
-- of an older catalog, whose table names may now refer to tables with other shard keys.
CREATE FUNCTION kiloshard.record_import_batch(import_attempt uuid, catalog_version bigint)
RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE kiloshard.imports SET batch_count = batch_count + 1 WHERE attempt = import_attempt;
  IF NOT FOUND THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'the import was abandoned';
  END IF;
  IF (SELECT version FROM kiloshard.catalog) <> catalog_version THEN
    RAISE serialization_failure USING MESSAGE = 'the schema changed during the move';
  END IF;
END
$$;

CREATE PUBLICATION kiloshard_moves FOR ALL TABLES;

-- PostgreSQL 18 rejects UPDATE and DELETE while a replica identity has an unpublished column.
DO $$
BEGIN
  IF current_setting('server_version_num')::integer >= 180000 THEN
    EXECUTE 'ALTER PUBLICATION kiloshard_moves SET (publish_generated_columns = stored)';
  END IF;
END $$;
