-- Functions that the proxy's rewrites of client statements call. They need no privilege.

-- Wraps each assignment to a shard key, a routing ID or the primary key of a reference table.
CREATE FUNCTION kiloshard.keep_key(old_value anycompatible, new_value anycompatible, column_name text)
RETURNS anycompatible LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  IF new_value IS DISTINCT FROM old_value THEN
    RAISE feature_not_supported USING
      MESSAGE = format('changing column "%s" is not supported, because it locates the row',
                       column_name),
      HINT = 'Delete the row and insert it with the new value, in one transaction.';
  END IF;
  RETURN old_value;
END
$$;

-- Identity functions that give a start time, a parameter, its original column name.
DO $$
DECLARE
  function_name text;
BEGIN
  FOREACH function_name IN ARRAY ARRAY['now', 'transaction_timestamp', 'current_timestamp',
                                       'localtimestamp', 'current_date', 'current_time', 'localtime',
                                       'statement_timestamp']
  LOOP
    EXECUTE format('CREATE FUNCTION kiloshard.%I(anyelement) RETURNS anyelement
                    LANGUAGE sql IMMUTABLE PARALLEL SAFE AS ''SELECT $1''', function_name);
  END LOOP;
END
$$;

-- Reads a parameter, preferring the values that the proxy holds for the session.
CREATE FUNCTION kiloshard.current_setting(proxy_values jsonb, name text, missing_ok boolean = false)
RETURNS text STABLE STRICT PARALLEL SAFE
RETURN coalesce(proxy_values ->> lower(name), pg_catalog.current_setting(name, missing_ok));

-- Identifies a relation on every shard. A TOAST relation's own name contains its table's OID.
CREATE FUNCTION kiloshard.identify_relation(relation regclass) RETURNS text
STABLE STRICT SET search_path = pg_catalog
RETURN coalesce(substring(relation::text FROM '^pg_toast\.pg_toast_(\d+)')::oid::regclass
                  || regexp_replace(relation::text, '^\D+\d+', ' toast'),
                relation::text);

-- This shard's sizes. The proxy sums them, and passes the result to the functions below.
CREATE FUNCTION kiloshard.measure_sizes() RETURNS jsonb
RETURN (
  SELECT jsonb_build_object('sums', jsonb_object_agg(key, byte_count))
    FROM (SELECT measure || ' ' || kiloshard.identify_relation(c.oid), byte_count
            FROM pg_class c,
                 LATERAL (SELECT fork, pg_relation_size(c.oid, fork)
                            FROM unnest(ARRAY['main', 'fsm', 'vm']) fork
                          UNION ALL VALUES ('table', pg_table_size(c.oid)),
                                           ('indexes', pg_indexes_size(c.oid))) m(measure, byte_count)
           WHERE c.oid >= 16384
          UNION ALL SELECT 'database', pg_database_size(current_database())) s(key, byte_count)
   WHERE byte_count IS NOT NULL);

CREATE FUNCTION kiloshard.find_sum(sizes jsonb, measure text, relation regclass) RETURNS bigint
STABLE RETURN (sizes -> 'sums' ->> (measure || ' ' || kiloshard.identify_relation(relation)))::bigint;

-- System relations and other databases keep this shard's size.
CREATE FUNCTION kiloshard.pg_relation_size(sizes jsonb, relation regclass, fork text = 'main')
RETURNS bigint
RETURN coalesce(kiloshard.find_sum(sizes, fork, relation), pg_relation_size(relation, fork));

CREATE FUNCTION kiloshard.pg_table_size(sizes jsonb, relation regclass) RETURNS bigint
RETURN coalesce(kiloshard.find_sum(sizes, 'table', relation), pg_table_size(relation));

CREATE FUNCTION kiloshard.pg_indexes_size(sizes jsonb, relation regclass) RETURNS bigint
RETURN coalesce(kiloshard.find_sum(sizes, 'indexes', relation), pg_indexes_size(relation));

CREATE FUNCTION kiloshard.pg_total_relation_size(sizes jsonb, relation regclass) RETURNS bigint
RETURN kiloshard.pg_table_size(sizes, relation) + kiloshard.pg_indexes_size(sizes, relation);

CREATE FUNCTION kiloshard.pg_database_size(sizes jsonb, database_name name) RETURNS bigint
RETURN CASE WHEN database_name = current_database() THEN (sizes -> 'sums' ->> 'database')::bigint
            ELSE pg_database_size(database_name) END;

CREATE FUNCTION kiloshard.pg_database_size(sizes jsonb, database_oid oid) RETURNS bigint
RETURN (SELECT kiloshard.pg_database_size(sizes, datname) FROM pg_database WHERE oid = database_oid);

-- This shard's row estimates and counters, in the same form as its sizes.
CREATE FUNCTION kiloshard.measure_statistics() RETURNS jsonb
RETURN (
  SELECT jsonb_build_object('sums', coalesce(jsonb_object_agg(key || ' ' || name, value::bigint), '{}'))
    FROM (SELECT relid, to_jsonb(s) FROM pg_stat_user_tables s
          UNION ALL SELECT relid, to_jsonb(s) FROM pg_statio_user_tables s
          UNION ALL SELECT indexrelid, to_jsonb(s) FROM pg_stat_user_indexes s
          UNION ALL SELECT indexrelid, to_jsonb(s) FROM pg_statio_user_indexes s
          UNION ALL SELECT oid, jsonb_build_object('reltuples', nullif(reltuples, -1)::bigint,
                                                   'relpages', relpages)
                      FROM pg_class WHERE oid >= 16384) r(relation, counters),
         kiloshard.identify_relation(relation) name, jsonb_each(counters)
   WHERE jsonb_typeof(value) = 'number');

-- Returns the rows of the statistics view whose row type is that of template.
CREATE FUNCTION kiloshard.pg_stat_sums(template anyelement, sums jsonb) RETURNS SETOF anyelement
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF pg_typeof(template)::text !~ '^pg_stat' THEN
    RAISE wrong_object_type USING MESSAGE = 'template must have the type of a statistics view';
  END IF;
  RETURN QUERY EXECUTE format($query$
    SELECT summed.* FROM %s s, to_jsonb(s) fields, jsonb_populate_record(s, (
      SELECT jsonb_strip_nulls(jsonb_object_agg(key, $1 -> 'sums' -> (key || ' ' || name)))
        FROM kiloshard.identify_relation(coalesce(fields ->> 'indexrelid', fields ->> 'relid')::oid) name,
             jsonb_object_keys(fields) key)) summed $query$, pg_typeof(template)) USING sums;
END
$$;

CREATE FUNCTION kiloshard.reltuples(sums jsonb, relation oid) RETURNS real STABLE STRICT
RETURN coalesce(kiloshard.find_sum(sums, 'reltuples', relation),
                (SELECT reltuples FROM pg_class WHERE oid = relation));

CREATE FUNCTION kiloshard.relpages(sums jsonb, relation oid) RETURNS integer STABLE STRICT
RETURN least(coalesce(kiloshard.find_sum(sums, 'relpages', relation),
                      (SELECT relpages FROM pg_class WHERE oid = relation)), 2147483647);

-- Tests whether a type is, or is built from, a built-in type whose name matches name_pattern.
CREATE FUNCTION kiloshard.contains_type(root regtype, name_pattern text) RETURNS boolean STABLE
RETURN (
  WITH RECURSIVE component(oid) AS (
    SELECT root::oid
     UNION
    SELECT part FROM component JOIN pg_type t USING (oid),
           LATERAL (VALUES (t.typbasetype), (t.typelem)
                    UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
                    UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) p(part))
  SELECT bool_or(typnamespace = 'pg_catalog'::regnamespace AND typname ~ name_pattern)
    FROM component JOIN pg_type USING (oid));

-- Tests whether parsing a statement fails on the text of a date or time. The statement never runs.
CREATE FUNCTION kiloshard.has_invalid_time(statement text, parameter_types regtype[]) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  -- Unique, because a cancellation can leave the prepared statement behind.
  name text = gen_random_uuid();
BEGIN
  EXECUTE format('PREPARE %I (%s) AS %s', name,
                 array_to_string(parameter_types || 'text'::regtype, ', '), statement);
  EXECUTE format('DEALLOCATE %I', name);
  RETURN false;
EXCEPTION
  WHEN invalid_datetime_format THEN
    RETURN true;
  WHEN data_exception OR integrity_constraint_violation OR invalid_schema_name
       OR syntax_error_or_access_rule_violation THEN
    RETURN NULL;
END
$$;
