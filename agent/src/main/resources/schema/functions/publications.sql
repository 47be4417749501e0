-- Publications and replication slots, as clients of the change stream see them.

-- Runs the text that PublicationStatement has generated. FOR ALL TABLES needs a superuser, and
-- table names need the client's search path.
CREATE OR REPLACE FUNCTION kiloshard.change_publication(script text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  PERFORM kiloshard.check_internal_call();
  EXECUTE script;
END
$$;
REVOKE EXECUTE ON FUNCTION kiloshard.change_publication FROM PUBLIC;
GRANT EXECUTE ON FUNCTION kiloshard.change_publication TO kiloshard;

CREATE OR REPLACE FUNCTION kiloshard.get_publication_buckets(publication oid) RETURNS text STABLE
RETURN substring(obj_description(publication, 'pg_publication') FROM '^kiloshard: \(buckets=''([0-9,-]+)''\)$');

-- The tables that clients can publish, with their entries in the catalog.
CREATE OR REPLACE FUNCTION kiloshard.list_publishable_tables() RETURNS TABLE (relid oid, entry jsonb)
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT c.oid, entry
    FROM kiloshard.list_catalog_tables() entry
    JOIN pg_namespace n ON nspname = (entry #>> '{name,schema}')::name
    JOIN pg_class c ON c.relname = (entry #>> '{name,name}')::name AND c.relnamespace = n.oid
   WHERE nspname !~ '^kiloshard_(claims$|temporary_)' AND c.relname !~ '^kiloshard_index_'
     -- See MaterializedViews, which replaces a long name by a UUID from its MD5 hash.
     AND NOT EXISTS (SELECT FROM pg_class v
                      WHERE v.relnamespace = n.oid AND v.relname ~ '^kiloshard_(query|empty)_'
                        AND (substr(v.relname, 17) = c.relname OR right(v.relname, 12) = right(md5(c.relname), 12)))
$$;

-- A StreamSchema.
CREATE OR REPLACE FUNCTION kiloshard.describe_publications() RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH publishable AS MATERIALIZED (
    SELECT * FROM kiloshard.list_publishable_tables()
     WHERE EXISTS (SELECT FROM pg_publication WHERE pubname !~ '^kiloshard_(moves$|placement_)')),
  route AS (
    SELECT leaf.relid, jsonb_build_object(
             'name', pubname,
             'operations', concat(CASE WHEN pubinsert THEN 'I' END, CASE WHEN pubupdate THEN 'U' END,
                                  CASE WHEN pubdelete THEN 'D' END, CASE WHEN pubtruncate THEN 'T' END),
             'buckets', coalesce(kiloshard.get_publication_buckets(p.oid), '0-1023'),
             'target', target.entry -> 'name',
             'partition_count', count(*) OVER (PARTITION BY p.oid, target.relid)) AS publication
      FROM pg_publication p
     CROSS JOIN LATERAL (SELECT DISTINCT relid FROM pg_get_publication_tables(pubname::text)) listed
      JOIN publishable target USING (relid)
     CROSS JOIN LATERAL (SELECT relid::oid FROM pg_partition_tree(target.relid) WHERE isleaf
                          UNION SELECT oid FROM pg_class WHERE oid = target.relid AND relkind = 'r') leaf
     WHERE pubname !~ '^kiloshard_(moves$|placement_)')
  SELECT jsonb_build_object(
    'shard_ids', (SELECT document::json -> 'shard_ids' FROM kiloshard.catalog),
    'tables', coalesce(jsonb_agg(jsonb_build_object(
      'oid', relid::integer,
      'name', entry -> 'name',
      'kind', entry -> 'kind',
      'key_column', coalesce(routing_id, entry ->> 'shard_key'),
      'key_type_oid', coalesce((SELECT (c ->> 'type_oid')::integer FROM jsonb_array_elements(entry -> 'columns') c
                                 WHERE c -> 'name' = entry -> 'shard_key' AND entry ->> 'kind' = 'SHARDED'
                                   AND routing_id IS NULL), 0),
      'global_key_columns', ARRAY(SELECT attname FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                                   WHERE conrelid = relid AND contype = 'p'
                                     AND entry -> 'global_unique_keys' @> jsonb_build_array(jsonb_build_object('name', conname))
                                   ORDER BY attnum),
      'generated_columns', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = relid AND attgenerated <> ''),
      'publications', publications)), '[]'))::text
    FROM (SELECT relid, jsonb_agg(publication ORDER BY publication ->> 'name') AS publications FROM route GROUP BY relid) routes
    JOIN publishable USING (relid)
    -- A DELETE has only the primary key, which has the shard key unless it has the routing ID.
    LEFT JOIN LATERAL (SELECT attname::text AS routing_id
                         FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                        WHERE conrelid = relid AND contype = 'p' AND attname = entry ->> 'routing_id') primary_key ON true
$$;

-- Follows each change of the catalog.
CREATE OR REPLACE FUNCTION kiloshard.log_publications() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  publication name;
BEGIN
  -- PostgreSQL 18 rejects UPDATE and DELETE while a replica identity has an unpublished column.
  FOR publication IN
    SELECT pubname FROM pg_publication p
     WHERE to_jsonb(p) ->> 'pubgencols' = 'n'
       AND EXISTS (SELECT FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
                    WHERE relreplident = 'f' AND attgenerated = 's')
  LOOP
    EXECUTE format('ALTER PUBLICATION %I SET (publish_generated_columns = stored)', publication);
  END LOOP;
  PERFORM pg_logical_emit_message(true, 'kiloshard.publications', kiloshard.describe_publications());
END
$$;
REVOKE EXECUTE ON FUNCTION kiloshard.describe_publications, kiloshard.log_publications FROM PUBLIC;

-- As the built-in function, without internal tables and generated columns. qual selects the
-- publication's buckets, so that a subscriber's initial copy has only their rows.
CREATE OR REPLACE FUNCTION kiloshard.pg_get_publication_tables(VARIADIC names text[])
RETURNS TABLE (pubid oid, relid oid, attrs int2vector, qual text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT p.oid, relid,
         CASE WHEN current_setting('server_version_num')::integer >= 160000 THEN
           (SELECT string_agg(attnum::text, ' ' ORDER BY attnum) FROM pg_attribute
             WHERE attrelid = relid AND attnum > 0 AND NOT attisdropped AND attgenerated = '')::int2vector END,
         (SELECT '(' || string_agg(format('%s BETWEEN %s AND %s',
                   CASE entry ->> 'kind' WHEN 'SHARDED' THEN format('kiloshard.get_bucket(%I)', entry ->> 'shard_key')
                                         WHEN 'CHILD' THEN format('(%I & 1023)', entry ->> 'shard_key') ELSE '0' END,
                   split_part(range, '-', 1), split_part(range, '-', -1)), ' OR ') || ')'
            FROM string_to_table(kiloshard.get_publication_buckets(p.oid), ',') range)
    FROM pg_publication p
   CROSS JOIN LATERAL (SELECT DISTINCT relid FROM pg_catalog.pg_get_publication_tables(pubname::text)) listed
    JOIN kiloshard.list_publishable_tables() USING (relid)
   WHERE pubname = ANY (names)
$$;

CREATE OR REPLACE FUNCTION kiloshard.pg_get_expr(qual text, relation oid) RETURNS text IMMUTABLE RETURN qual;

-- pg_replication_slots, from the proxy's description of the slots.
CREATE OR REPLACE FUNCTION kiloshard.pg_list_replication_slots(stream jsonb)
RETURNS TABLE (slot_name name, plugin name, slot_type text, datoid oid, database name, temporary boolean,
               active boolean, active_pid integer, xmin xid, catalog_xmin xid, restart_lsn pg_lsn,
               confirmed_flush_lsn pg_lsn, wal_status text, safe_wal_size bigint, two_phase boolean,
               conflicting boolean, invalidation_reason text, failover boolean, synced boolean, lag interval)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT name, 'pgoutput'::name, 'logical', d.oid, datname, is_temporary, process_id IS NOT NULL, process_id,
         NULL::xid, NULL::xid, CASE WHEN loss_reason IS NULL THEN start_lsn END, confirmed_lsn,
         CASE WHEN loss_reason IS NULL THEN 'reserved' ELSE 'lost' END, NULL::bigint, false, false, loss_reason,
         false, false, lag_micros * interval '1 microsecond'
    FROM jsonb_to_recordset(stream -> 'slots')
           s(name name, is_temporary boolean, process_id integer, start_lsn pg_lsn, confirmed_lsn pg_lsn,
             loss_reason text, lag_micros bigint), pg_database d
   WHERE datname = current_database()
$$;

CREATE OR REPLACE FUNCTION kiloshard.pg_current_wal_lsn(stream jsonb) RETURNS pg_lsn STABLE
RETURN (stream ->> 'current_lsn')::pg_lsn;
