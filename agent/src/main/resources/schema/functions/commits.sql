-- Commit marks, commit decisions and agent epochs.

-- Precedes every commit. All names are qualified, because a SET clause would slow each call.
CREATE OR REPLACE FUNCTION kiloshard.mark_commit() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  mark bigint := 0;
BEGIN
  IF NOT kiloshard.is_internal_call() THEN
    PERFORM kiloshard.check_internal_call();
  END IF;
  IF pg_catalog.pg_sequence_last_value('kiloshard.commit_pause') OPERATOR(pg_catalog.<>) 0 THEN
    PERFORM kiloshard.wait_for_restore_point();
  END IF;
  IF pg_catalog.current_setting('transaction_read_only')::boolean THEN
    -- nextval would fail. PostgreSQL flushes a commit only if its transaction has written WAL.
    PERFORM pg_catalog.pg_logical_emit_message(true, 'kiloshard.commit', '');
  ELSE
    FOR call_count IN 1..33 LOOP
      mark := pg_catalog.nextval('kiloshard.commit_marks');
    END LOOP;
  END IF;
  RETURN mark;
END
$$;

-- Every new connection calls this, so that a replaced agent or a restarted server is noticed.
CREATE OR REPLACE FUNCTION kiloshard.is_current_epoch(candidate bigint) RETURNS boolean
LANGUAGE sql STABLE SECURITY DEFINER
RETURN (SELECT epoch = candidate AND server_started_at = pg_postmaster_start_time()
          FROM kiloshard.epochs ORDER BY epoch DESC LIMIT 1);

-- Makes a mark, which also checks the caller, and records that the transaction has committed. Before
-- COMMIT PREPARED it runs in an asynchronous transaction of its own, which that command then flushes.
CREATE OR REPLACE FUNCTION kiloshard.record_decision(
  transaction_id uuid, shard_ids integer[], commit_counters bigint[], is_asynchronous boolean)
RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  mark bigint := kiloshard.mark_commit();
  setting text;
BEGIN
  IF is_asynchronous THEN
    setting := pg_catalog.set_config('synchronous_commit', 'off', true);
  END IF;
  INSERT INTO kiloshard.decisions VALUES (transaction_id, mark, shard_ids, commit_counters);
  RETURN mark;
END
$$;

-- Makes the commit flush, which PostgreSQL does only if the transaction has written WAL.
CREATE OR REPLACE FUNCTION kiloshard.write_wal() RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  SELECT pg_logical_emit_message(true, 'kiloshard.sequence', '');
$$;
