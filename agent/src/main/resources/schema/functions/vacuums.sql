-- PostgreSQL never cancels an anti-wraparound autovacuum for a lock request, and all writes to the
-- table queue behind that request. See journal/wraparound.md.

-- An autovacuum starts again by itself. It may be cancelled until its table has used half of the
-- failsafe age, so that frequent schema changes cannot postpone it up to a wraparound.
CREATE OR REPLACE FUNCTION kiloshard.list_vacuums()
RETURNS TABLE (pid integer, relation regclass, is_cancellable boolean, description text)
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT v.pid, v.relid::regclass,
         a.backend_type = 'autovacuum worker'
           AND (a.query NOT LIKE '%(to prevent wraparound)'
                OR age(c.relfrozenxid) < current_setting('vacuum_failsafe_age')::bigint / 2
                   AND mxid_age(c.relminmxid) < current_setting('vacuum_multixact_failsafe_age')::bigint / 2),
         format('%s of %s, which has scanned %s of %s pages; the table''s transaction ID age is %s',
                CASE a.backend_type WHEN 'autovacuum worker' THEN 'an anti-wraparound autovacuum' ELSE 'a VACUUM' END,
                v.relid::regclass, v.heap_blks_scanned, v.heap_blks_total, age(c.relfrozenxid))
    FROM pg_stat_progress_vacuum v JOIN pg_stat_activity a USING (pid) JOIN pg_class c ON c.oid = v.relid
   WHERE v.datname = current_database()
$$;

CREATE OR REPLACE FUNCTION kiloshard.format_blocker(shard_id integer, blocker text) RETURNS text
RETURN format('%s (shard ID %s) runs %s', coalesce(nullif(current_setting('cluster_name'), ''), 'The server'),
              shard_id, blocker);

REVOKE EXECUTE ON FUNCTION kiloshard.list_vacuums, kiloshard.format_blocker FROM PUBLIC;

-- Cancels the vacuums of the tables, or waits for them up to lock_timeout. It requests no lock, so
-- writes continue.
CREATE OR REPLACE FUNCTION kiloshard.wait_for_vacuums(shard_id integer, table_names text[], includes_partitions boolean)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  deadline timestamptz = clock_timestamp() + nullif(current_setting('lock_timeout')::interval, '0');
  tables regclass[] = ARRAY(SELECT to_regclass(name) FROM unnest(table_names) name);
  vacuum record;
BEGIN
  PERFORM kiloshard.check_internal_call();
  LOOP
    PERFORM pg_stat_clear_snapshot();
    SELECT * INTO vacuum FROM kiloshard.list_vacuums() v
     WHERE (v.relation = ANY (tables)
            OR includes_partitions AND tables && ARRAY(SELECT pg_partition_ancestors(v.relation)))
       -- PostgreSQL's deadlock detector must see a wait for a vacuum that waits for this transaction.
       AND pg_backend_pid() <> ALL (pg_blocking_pids(v.pid))
     ORDER BY v.is_cancellable LIMIT 1;
    EXIT WHEN NOT FOUND;
    IF vacuum.is_cancellable THEN
      PERFORM pg_cancel_backend(vacuum.pid);
    END IF;
    IF clock_timestamp() > deadline THEN
      RAISE lock_not_available USING MESSAGE = 'canceling statement due to lock timeout',
        DETAIL = kiloshard.format_blocker(shard_id, vacuum.description) || '.',
        HINT = 'Repeat the statement later, or with a longer lock_timeout. This wait blocks no query.';
    END IF;
    PERFORM pg_sleep(0.02);
  END LOOP;
END
$$;

-- Describes the oldest transaction or vacuum that has a lock on one of the tables, or returns null.
CREATE OR REPLACE FUNCTION kiloshard.describe_lock_holder(shard_id integer, table_names text[])
RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  SELECT kiloshard.format_blocker(shard_id, coalesce(
           v.description,
           CASE WHEN l.pid IS NULL THEN format('a prepared transaction that has a lock on %s', l.relation::regclass)
                ELSE format('a transaction of %s (pid %s) that has a lock on %s and began %s s ago', a.usename, l.pid,
                            l.relation::regclass, round(extract(epoch FROM clock_timestamp() - a.xact_start))) END))
    FROM pg_locks l LEFT JOIN pg_stat_activity a USING (pid) LEFT JOIN kiloshard.list_vacuums() v USING (pid)
   WHERE l.granted AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
     AND ARRAY(SELECT to_regclass(name) FROM unnest(table_names) name)
         && (l.relation::regclass || ARRAY(SELECT pg_partition_ancestors(l.relation)))
   ORDER BY a.xact_start LIMIT 1
$$;
