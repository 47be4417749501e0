-- Commit marks, timestamps, commit decisions and agent epochs.

-- The rare cases of take_mark. Returns whether the transaction can advance a sequence.
CREATE OR REPLACE FUNCTION kiloshard.prepare_mark() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM kiloshard.wait_for_restore_point();
  IF current_setting('transaction_read_only') = 'off' THEN
    RETURN true;
  END IF;
  -- PostgreSQL flushes a commit only if its transaction has written WAL.
  PERFORM pg_logical_emit_message(true, 'kiloshard.commit', '');
  RETURN false;
END
$$;

-- Precedes every commit. It is one expression, which the planner inlines, because PL/pgSQL sets up
-- each of its expressions again in every transaction. See journal/commit-cpu.md.
DO $$
BEGIN
  EXECUTE format($function$
    CREATE OR REPLACE FUNCTION kiloshard.take_mark() RETURNS bigint
    RETURN CASE WHEN coalesce(pg_sequence_last_value('kiloshard.commit_pause'), 0) = 0
                     AND current_setting('transaction_read_only') = 'off'
                  OR kiloshard.prepare_mark()
                THEN greatest(%s) ELSE 0 END
    $function$, (SELECT string_agg('nextval(''kiloshard.commit_marks'')', ', ') FROM generate_series(1, 33)));
END
$$;

-- Logs a timestamp, in the format of docs/architecture.md, and takes a mark.
CREATE OR REPLACE FUNCTION kiloshard.log_and_mark(message text) RETURNS bigint
RETURN CASE WHEN pg_logical_emit_message(true, 'kiloshard.timestamp', message) IS NOT NULL
            THEN kiloshard.take_mark() END;

REVOKE EXECUTE ON FUNCTION kiloshard.prepare_mark, kiloshard.take_mark, kiloshard.log_and_mark FROM PUBLIC;

-- Does so on a client's backend. All names are qualified, because a SET clause would slow each call.
CREATE OR REPLACE FUNCTION kiloshard.record_commit(message text) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  IF NOT kiloshard.is_internal_call() THEN
    PERFORM kiloshard.check_internal_call();
  END IF;
  RETURN kiloshard.log_and_mark(message);
END
$$;

-- Every new connection calls this, so that a replaced agent or a restarted server is noticed.
CREATE OR REPLACE FUNCTION kiloshard.is_current_epoch(candidate bigint) RETURNS boolean
LANGUAGE sql STABLE SECURITY DEFINER
RETURN (SELECT epoch = candidate AND server_started_at = pg_postmaster_start_time()
          FROM kiloshard.epochs ORDER BY epoch DESC LIMIT 1);

-- As record_commit, in the transaction of a decision shard.
CREATE OR REPLACE FUNCTION kiloshard.record_decision(
  message text, transaction_ids uuid[], timestamps bigint[], shard_ids integer[], commit_counters bigint[],
  OUT new_mark bigint)
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  IF NOT kiloshard.is_internal_call() THEN
    PERFORM kiloshard.check_internal_call();
  END IF;
  INSERT INTO kiloshard.decisions
  VALUES (transaction_ids, kiloshard.log_and_mark(message), shard_ids, commit_counters, timestamps)
  RETURNING mark INTO new_mark;
END
$$;

-- Makes the commit flush, which PostgreSQL does only if the transaction has written WAL.
CREATE OR REPLACE FUNCTION kiloshard.write_wal() RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  SELECT pg_logical_emit_message(true, 'kiloshard.sequence', '');
$$;

CREATE OR REPLACE FUNCTION kiloshard.mark_commit() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  IF NOT kiloshard.is_internal_call() THEN PERFORM kiloshard.check_internal_call(); END IF;
  RETURN kiloshard.take_mark();
END
$$;
