-- Version 2 identified internal calls by a token, which a client's settings could disclose.
DROP FUNCTION IF EXISTS kiloshard.check_token(text), kiloshard.record_decision(text, uuid),
  kiloshard.lock_catalog(text), kiloshard.store_catalog(text, bigint, text),
  kiloshard.append_ddl_log(text, bigint, text), kiloshard.read_ddl_log(text),
  kiloshard.create_missing_role(text, text), kiloshard.set_replication_role(text, text),
  kiloshard.suspend_constraints(text);

-- Dropping the column would wait for a prepared schema change.
UPDATE kiloshard.shard SET token_hash = NULL;

-- A logical message marks the end of a bucket move. The argument lists depend on the server version.
DO $$
DECLARE
  signature regprocedure;
BEGIN
  FOR signature IN SELECT oid FROM pg_proc
                    WHERE proname = 'pg_logical_emit_message' AND pronamespace = 'pg_catalog'::regnamespace
  LOOP
    EXECUTE format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', signature);
  END LOOP;
END
$$;
