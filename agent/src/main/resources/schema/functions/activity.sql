-- The cluster-wide statistics views and their functions. Each reads the proxy's ActivityDocument, which holds only
-- what the client may see.

CREATE OR REPLACE FUNCTION kiloshard.pg_backend_pid(activity jsonb) RETURNS integer STABLE
RETURN (activity -> 'backend_pid')::integer;

CREATE OR REPLACE FUNCTION kiloshard.pg_blocking_pids(activity jsonb, pid integer) RETURNS integer[] STABLE STRICT
RETURN ARRAY(SELECT jsonb_array_elements(activity #> ARRAY['blocking_pids', pid::text])::integer);

CREATE OR REPLACE FUNCTION kiloshard.convert_unix_micros(micros bigint) RETURNS timestamptz STABLE
RETURN timestamptz 'epoch' + nullif(micros, 0) * interval '1 microsecond';

-- SessionColumns describes the encoding.
CREATE OR REPLACE FUNCTION kiloshard.pg_list_sessions(activity jsonb)
RETURNS TABLE (datid oid, datname name, pid integer, leader_pid integer, usesysid oid, usename name,
               application_name text, client_addr inet, client_hostname text, client_port integer,
               backend_start timestamptz, xact_start timestamptz, query_start timestamptz, state_change timestamptz,
               wait_event_type text, wait_event text, state text, backend_xid xid, backend_xmin xid, query_id bigint,
               query text, backend_type text, proxy text, shards text[], wait_shard text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  s jsonb = activity -> 'sessions';
  texts jsonb = s -> 'texts';
BEGIN
  RETURN QUERY
  SELECT d.oid, d.datname, c.pid, NULL::integer, r.oid, (texts ->> c.usename)::name, texts ->> c.application,
         (texts ->> c.address)::inet, NULL, c.port, kiloshard.convert_unix_micros(c.backend_start),
         kiloshard.convert_unix_micros(c.xact_start), kiloshard.convert_unix_micros(c.query_start),
         kiloshard.convert_unix_micros(c.state_change), texts ->> c.wait_type, texts ->> c.wait_event,
         texts ->> c.state, NULL::xid, NULL::xid, c.query_id, texts ->> c.query, texts ->> c.backend_type,
         texts ->> c.proxy, (texts ->> c.shards)::text[], texts ->> c.wait_shard
    FROM unnest((s ->> 'pid')::int[], (s ->> 'usename')::int[], (s ->> 'application_name')::int[],
                (s ->> 'client_addr')::int[], (s ->> 'client_port')::int[], (s ->> 'backend_start')::int8[],
                (s ->> 'xact_start')::int8[], (s ->> 'query_start')::int8[], (s ->> 'state_change')::int8[],
                (s ->> 'wait_event_type')::int[], (s ->> 'wait_event')::int[], (s ->> 'state')::int[],
                (s ->> 'query_id')::int8[], (s ->> 'query')::int[], (s ->> 'backend_type')::int[],
                (s ->> 'proxy')::int[], (s ->> 'shards')::int[], (s ->> 'wait_shard')::int[])
           c(pid, usename, application, address, port, backend_start, xact_start, query_start, state_change, wait_type,
             wait_event, state, query_id, query, backend_type, proxy, shards, wait_shard)
    LEFT JOIN pg_roles r ON rolname = (texts ->> c.usename)::name,
         (SELECT oid, pg_database.datname FROM pg_database WHERE pg_database.datname = current_database()) d;
END
$$;

CREATE OR REPLACE FUNCTION kiloshard.pg_list_locks(activity jsonb)
RETURNS TABLE (locktype text, database oid, relation oid, page integer, tuple smallint, virtualxid text,
               transactionid xid, classid oid, objid oid, objsubid smallint, virtualtransaction text, pid integer,
               mode text, granted boolean, fastpath boolean, waitstart timestamptz, shard text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT locktype, CASE WHEN database = 0 THEN database WHEN database IS NOT NULL THEN d.oid END, c.oid, page, tuple,
         virtualxid, transactionid, classid, objid, objsubid, virtualtransaction, pid, mode, granted, fastpath,
         waitstart, shard
    FROM jsonb_to_recordset(activity -> 'locks')
           l(locktype text, database oid, schema_name name, relation_name name, page integer, tuple smallint,
             virtualxid text, transactionid xid, classid oid, objid oid, objsubid smallint, virtualtransaction text,
             pid integer, mode text, granted boolean, fastpath boolean, waitstart timestamptz, shard text)
    LEFT JOIN (pg_class c JOIN pg_namespace n ON n.oid = relnamespace)
      ON nspname = schema_name AND relname = relation_name, pg_database d
   WHERE datname = current_database()
$$;

-- A proxy does not know the buffers and the WAL of a statement, so those columns are NULL.
CREATE OR REPLACE FUNCTION kiloshard.pg_list_statements(activity jsonb)
RETURNS TABLE (userid oid, dbid oid, toplevel boolean, queryid bigint, query text, plans bigint,
               total_plan_time float8, min_plan_time float8, max_plan_time float8, mean_plan_time float8,
               stddev_plan_time float8, calls bigint, total_exec_time float8, min_exec_time float8,
               max_exec_time float8, mean_exec_time float8, stddev_exec_time float8, rows bigint,
               shared_blks_hit bigint, shared_blks_read bigint, shared_blks_dirtied bigint, shared_blks_written bigint,
               local_blks_hit bigint, local_blks_read bigint, local_blks_dirtied bigint, local_blks_written bigint,
               temp_blks_read bigint, temp_blks_written bigint, blk_read_time float8, blk_write_time float8,
               wal_records bigint, wal_fpi bigint, wal_bytes numeric, mean_shards float8, rows_from_shards bigint)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT r.oid, d.oid, true, query_id, query, 0, 0, 0, 0, 0, 0, call_count, total_millis, min_millis, max_millis,
         total_millis / call_count, sqrt(greatest(squared_millis / call_count - (total_millis / call_count) ^ 2, 0)),
         row_count, count, count, count, count, count, count, count, count, count, count, count, count, count, count,
         count, shard_count::float8 / call_count, shard_row_count
    FROM jsonb_to_recordset(activity -> 'statements')
           s("user" name, query_id bigint, query text, call_count bigint, total_millis float8, min_millis float8,
             max_millis float8, squared_millis float8, row_count bigint, shard_count bigint, shard_row_count bigint)
    LEFT JOIN pg_roles r ON rolname = "user", pg_database d, (SELECT NULL::bigint) unknown(count)
   WHERE datname = current_database()
$$;

-- The rows of the view whose type template has: sums of the shards' numbers, and the latest of their times.
CREATE OR REPLACE FUNCTION kiloshard.pg_sum_counters(template anyelement, activity jsonb) RETURNS SETOF anyelement
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT summed.*
    FROM (SELECT jsonb_object_agg(key, total) || jsonb_build_object('datid', coalesce(d.oid, 0))
            FROM (SELECT fields ->> 'datname' AS name, key,
                         coalesce(to_jsonb(sum(CASE jsonb_typeof(value) WHEN 'number' THEN value::numeric END)),
                                  to_jsonb(max(value #>> '{}'))) AS total
                    FROM jsonb_array_elements(activity -> 'counters') counters(fields), jsonb_each(fields)
                   WHERE fields ->> 'view' = pg_typeof(template)::text
                   GROUP BY 1, 2) totals
            LEFT JOIN pg_database d ON datname = name
           GROUP BY name, d.oid) grouped(fields),
         jsonb_populate_record(template, fields) summed
$$;

-- The proxy performs the action when it gets the notice, and checks the permission again.
CREATE OR REPLACE FUNCTION kiloshard.request_action(action text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE INFO USING ERRCODE = 'KSA01', MESSAGE = action;
END
$$;

CREATE OR REPLACE FUNCTION kiloshard.signal_session(activity jsonb, pid integer, action text) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_permitted boolean = activity #> ARRAY['signal_permissions', pid::text];
BEGIN
  IF NOT is_permitted THEN
    RAISE insufficient_privilege USING
      MESSAGE = format('permission denied to %s process %s', action, pid),
      DETAIL = 'Only the session''s user and users with access level migration may do that.';
  ELSIF is_permitted IS NULL THEN
    -- As for PostgreSQL's auxiliary processes, a shard's own process must not fail a statement that signals many.
    RAISE WARNING 'PID % is not a PostgreSQL backend process', pid;
    RETURN false;
  END IF;
  PERFORM kiloshard.request_action(action || ' ' || pid);
  RETURN true;
END
$$;

CREATE OR REPLACE FUNCTION kiloshard.pg_cancel_backend(activity jsonb, pid integer) RETURNS boolean STRICT
RETURN kiloshard.signal_session(activity, pid, 'cancel');

-- The statement ends after the connection has been closed, whatever the timeout.
CREATE OR REPLACE FUNCTION kiloshard.pg_terminate_backend(activity jsonb, pid integer, timeout bigint DEFAULT 0)
RETURNS boolean STRICT
RETURN kiloshard.signal_session(activity, pid, 'terminate');

CREATE OR REPLACE FUNCTION kiloshard.pg_stat_statements_reset(activity jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT (activity -> 'is_privileged')::boolean THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied for function pg_stat_statements_reset';
  END IF;
  PERFORM kiloshard.request_action('reset');
END
$$;

-- pg_stat_replication: the consumers of the change stream, from the proxy's description of the slots.
CREATE OR REPLACE FUNCTION kiloshard.pg_list_consumers(stream jsonb) RETURNS SETOF pg_catalog.pg_stat_replication
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT consumer.*
    FROM jsonb_array_elements(stream -> 'slots') slot, jsonb_extract_path_text(slot, 'confirmed_lsn') lsn,
         jsonb_populate_record(NULL::pg_stat_replication, jsonb_build_object(
           'pid', slot -> 'process_id', 'application_name', slot -> 'name', 'state', 'streaming', 'write_lsn', lsn,
           'flush_lsn', lsn, 'replay_lsn', lsn, 'replay_lag', (slot ->> 'lag_micros') || ' microseconds',
           'sync_priority', 0, 'sync_state', 'async')) consumer
   WHERE slot ->> 'process_id' IS NOT NULL
$$;
