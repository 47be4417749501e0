-- Bucket moves read and write users' rows as this role, because that evaluates users' expressions.
-- A shard that joined at version 3 can have a copy of the role from create_missing_role.
DO $$
BEGIN
  IF to_regrole('kiloshard_mover') IS NULL THEN
    CREATE ROLE kiloshard_mover;
  END IF;
END
$$;
ALTER ROLE kiloshard_mover LOGIN;
GRANT kiloshard TO kiloshard_mover;
GRANT SET ON PARAMETER session_replication_role TO kiloshard_mover;
GRANT SELECT ON kiloshard.catalog TO kiloshard_mover;
