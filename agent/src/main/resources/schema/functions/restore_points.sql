-- The controller pauses new commits on every shard, and then each shard creates its restore point and
-- resumes. A commit before one shard's point therefore began before all points, and so did everything
-- that it depends on. See journal/backups.md.

-- Polls, because a lock wait would be subject to a client's lock_timeout. A commit that has waited
-- 250 times ends the pause, which voids the restore point.
CREATE OR REPLACE FUNCTION kiloshard.wait_for_restore_point() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  FOR poll_count IN 1..250 LOOP
    IF coalesce(pg_sequence_last_value('kiloshard.commit_pause'), 0) = 0 THEN
      RETURN;
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
  PERFORM setval('kiloshard.commit_pause', 0);
EXCEPTION WHEN read_only_sql_transaction THEN
  RAISE serialization_failure USING MESSAGE = 'a restore point has delayed the commit';
END
$$;

-- Ends the pause that pause_id names. Returns null if it had already ended.
CREATE OR REPLACE FUNCTION kiloshard.create_restore_point(point_name text, pause_id bigint)
RETURNS pg_lsn LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  end_lsn pg_lsn = pg_create_restore_point(point_name);
  is_consistent boolean = pg_sequence_last_value('kiloshard.commit_pause') = pause_id;
BEGIN
  PERFORM setval('kiloshard.commit_pause', 0);
  -- The commit then flushes the point, and waits until the standbys have it.
  PERFORM pg_logical_emit_message(true, 'kiloshard.backup', '');
  RETURN CASE WHEN is_consistent THEN end_lsn END;
END
$$;

REVOKE EXECUTE ON FUNCTION kiloshard.wait_for_restore_point, kiloshard.create_restore_point FROM PUBLIC;
