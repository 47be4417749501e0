-- Bucket ownership, and the moves into this shard.

CREATE OR REPLACE FUNCTION kiloshard.read_ownership_state() RETURNS json
LANGUAGE sql STABLE SECURITY DEFINER
RETURN (SELECT json_build_object('has_foreign_rows', has_foreign_rows, 'revision', revision)
          FROM kiloshard.ownership);

-- See SchemaHistory. The first comparison avoids parsing the document.
CREATE OR REPLACE FUNCTION kiloshard.has_layout_version(layout_version bigint) RETURNS boolean
LANGUAGE sql STABLE
RETURN (SELECT version = layout_version
               OR (document::json #>> '{history,layout_version}')::bigint IS NOT DISTINCT FROM layout_version
          FROM kiloshard.catalog);

-- Ends each transaction that imports rows, so that an abandoned attempt cannot commit. Nor can one
-- of an older layout version, whose table names may now refer to tables with other shard keys.
CREATE OR REPLACE FUNCTION kiloshard.record_import_batch(import_attempt uuid, catalog_version bigint)
RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE kiloshard.imports SET batch_count = batch_count + 1 WHERE attempt = import_attempt;
  IF NOT FOUND THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'the import was abandoned';
  END IF;
  IF NOT kiloshard.has_layout_version(catalog_version) THEN
    RAISE serialization_failure USING MESSAGE = 'the schema changed during the move';
  END IF;
END
$$;

REVOKE EXECUTE ON FUNCTION kiloshard.record_import_batch FROM PUBLIC;
GRANT EXECUTE ON FUNCTION kiloshard.record_import_batch TO kiloshard_mover;

-- Lets moves use the tables whose owner has revoked its own privileges.
CREATE OR REPLACE FUNCTION kiloshard.grant_row_access() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  relation regclass;
BEGIN
  FOR relation IN
    SELECT DISTINCT oid FROM pg_class, unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE']) privilege
     WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relnamespace <> 'kiloshard'::regnamespace
       AND NOT has_table_privilege('kiloshard_mover', oid, privilege)
  LOOP
    -- Excludes schema changes, which fail on a concurrently updated row of a system catalog.
    PERFORM FROM kiloshard.catalog FOR UPDATE;
    EXECUTE format('GRANT SELECT, INSERT, UPDATE, DELETE ON %s TO kiloshard_mover', relation);
  END LOOP;
END
$$;
REVOKE EXECUTE ON FUNCTION kiloshard.grant_row_access FROM PUBLIC;
GRANT EXECUTE ON FUNCTION kiloshard.grant_row_access TO kiloshard_mover;
