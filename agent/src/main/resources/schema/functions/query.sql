-- Functions that the proxy's rewrites of client statements call. They need no privilege.

-- Wraps each assignment to a shard key, a routing ID or the primary key of a reference table.
-- compares_text is for types whose equal values can differ, such as citext and numeric.
CREATE OR REPLACE FUNCTION kiloshard.keep_key(old_value anycompatible, new_value anycompatible, column_name text,
                                              compares_text boolean = false)
RETURNS anycompatible LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  IF new_value IS DISTINCT FROM old_value
     OR compares_text AND new_value::text COLLATE "C" <> old_value::text THEN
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
    EXECUTE format('CREATE OR REPLACE FUNCTION kiloshard.%I(anyelement) RETURNS anyelement
                    LANGUAGE sql IMMUTABLE PARALLEL SAFE AS ''SELECT $1''', function_name);
  END LOOP;
END
$$;

-- Removes the lookups of the client's time, which the proxy's CheckTime adds, from a printed CHECK.
CREATE OR REPLACE FUNCTION kiloshard.restore_time_calls(definition text) RETURNS text
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
DECLARE
  lookup CONSTANT text = 'COALESCE\(+NULLIF\([\w".]+\(''kiloshard\.\w+_time''[^,]*, true\), [^,]*, ';
BEGIN
  -- The first argument that age received.
  definition = regexp_replace(definition, '\(+' || lookup || 'CURRENT_DATE, NULL[^,]*, ', '(', 'g');
  RETURN regexp_replace(definition, lookup || '([\w".]+(\(\d*\))?)\)', '\1', 'g');
END
$$;

CREATE OR REPLACE FUNCTION kiloshard.pg_get_constraintdef(constraint_oid oid, pretty boolean = false) RETURNS text
STABLE PARALLEL SAFE
RETURN kiloshard.restore_time_calls(pg_catalog.pg_get_constraintdef(constraint_oid, pretty));

CREATE OR REPLACE FUNCTION kiloshard.pg_get_expr(expression pg_node_tree, relation oid, pretty boolean = false)
RETURNS text STABLE PARALLEL SAFE
RETURN kiloshard.restore_time_calls(pg_catalog.pg_get_expr(expression, relation, pretty));

CREATE OR REPLACE FUNCTION kiloshard.pg_check_constraints() RETURNS SETOF information_schema.check_constraints
LANGUAGE sql STABLE AS $$
  SELECT constraint_catalog, constraint_schema, constraint_name, kiloshard.restore_time_calls(check_clause)
    FROM information_schema.check_constraints
$$;

-- Reads a parameter, preferring the values that the proxy holds for the session.
CREATE OR REPLACE FUNCTION kiloshard.current_setting(proxy_values jsonb, name text, missing_ok boolean = false)
RETURNS text STABLE STRICT PARALLEL SAFE
RETURN coalesce(proxy_values ->> lower(name), pg_catalog.current_setting(name, missing_ok));

-- Identifies a relation on every shard. A TOAST relation's own name contains its table's OID.
CREATE OR REPLACE FUNCTION kiloshard.identify_relation(relation regclass) RETURNS text
STABLE STRICT SET search_path = pg_catalog
RETURN coalesce(substring(relation::text FROM '^pg_toast\.pg_toast_(\d+)')::oid::regclass
                  || regexp_replace(relation::text, '^\D+\d+', ' toast'),
                relation::text);

-- This shard's sizes. The proxy sums them, and passes the result to the functions below.
CREATE OR REPLACE FUNCTION kiloshard.measure_sizes() RETURNS jsonb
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

CREATE OR REPLACE FUNCTION kiloshard.find_sum(sizes jsonb, measure text, relation regclass) RETURNS bigint
STABLE RETURN (sizes -> 'sums' ->> (measure || ' ' || kiloshard.identify_relation(relation)))::bigint;

-- System relations and other databases keep this shard's size.
CREATE OR REPLACE FUNCTION kiloshard.pg_relation_size(sizes jsonb, relation regclass, fork text = 'main')
RETURNS bigint
RETURN coalesce(kiloshard.find_sum(sizes, fork, relation), pg_relation_size(relation, fork));

CREATE OR REPLACE FUNCTION kiloshard.pg_table_size(sizes jsonb, relation regclass) RETURNS bigint
RETURN coalesce(kiloshard.find_sum(sizes, 'table', relation), pg_table_size(relation));

CREATE OR REPLACE FUNCTION kiloshard.pg_indexes_size(sizes jsonb, relation regclass) RETURNS bigint
RETURN coalesce(kiloshard.find_sum(sizes, 'indexes', relation), pg_indexes_size(relation));

CREATE OR REPLACE FUNCTION kiloshard.pg_total_relation_size(sizes jsonb, relation regclass) RETURNS bigint
RETURN kiloshard.pg_table_size(sizes, relation) + kiloshard.pg_indexes_size(sizes, relation);

CREATE OR REPLACE FUNCTION kiloshard.pg_database_size(sizes jsonb, database_name name) RETURNS bigint
RETURN CASE WHEN database_name = current_database() THEN (sizes -> 'sums' ->> 'database')::bigint
            ELSE pg_database_size(database_name) END;

CREATE OR REPLACE FUNCTION kiloshard.pg_database_size(sizes jsonb, database_oid oid) RETURNS bigint
RETURN (SELECT kiloshard.pg_database_size(sizes, datname) FROM pg_database WHERE oid = database_oid);

-- This shard's row estimates, counters and times in microseconds, in the same form as its sizes.
CREATE OR REPLACE FUNCTION kiloshard.measure_statistics() RETURNS jsonb
RETURN (
  SELECT jsonb_build_object('sums', coalesce(jsonb_object_agg(key || ' ' || name, number::bigint), '{}'))
    FROM (SELECT relid, to_jsonb(s) FROM pg_stat_all_tables s
          UNION ALL SELECT relid, to_jsonb(s) FROM pg_statio_all_tables s
          UNION ALL SELECT indexrelid, to_jsonb(s) FROM pg_stat_all_indexes s
          UNION ALL SELECT indexrelid, to_jsonb(s) FROM pg_statio_all_indexes s
          UNION ALL SELECT oid, jsonb_build_object('reltuples', nullif(reltuples, -1)::bigint,
                                                   'relpages', relpages, 'relallvisible', relallvisible,
                                                   'relallfrozen', to_jsonb(c) -> 'relallfrozen')
                      FROM pg_class c WHERE relkind <> 'S') r(relation, counters),
         kiloshard.identify_relation(relation) name, jsonb_each(counters),
         LATERAL (SELECT CASE WHEN jsonb_typeof(value) = 'number' THEN value::numeric
                              WHEN starts_with(key, 'last_')
                              THEN extract(epoch FROM (value #>> '{}')::timestamptz) * 1e6 END) n(number)
   WHERE relation >= 16384 AND number IS NOT NULL);

-- Returns the rows of pg_class or of the statistics view whose row type is that of template.
CREATE OR REPLACE FUNCTION kiloshard.pg_stat_sums(template anyelement, sums jsonb) RETURNS SETOF anyelement
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF pg_typeof(template)::text !~ '^pg_(stat|class$)' THEN
    RAISE wrong_object_type USING MESSAGE = 'template must have the type of a statistics view';
  END IF;
  RETURN QUERY EXECUTE format($query$
    SELECT summed.* FROM %s s, to_jsonb(s) fields, jsonb_populate_record(s, (
      SELECT jsonb_object_agg(key, CASE
               WHEN starts_with(key, 'last_')
               THEN to_jsonb(timestamptz 'epoch' + total::bigint * interval '1 microsecond')
               WHEN key ~ '^rel(pages|all)' THEN least(total, '2147483647')
               ELSE total END)
        FROM kiloshard.identify_relation(
               coalesce(fields ->> 'indexrelid', fields ->> 'relid', fields ->> 'oid')::oid) name,
             jsonb_object_keys(fields) key, jsonb_extract_path($1, 'sums', key || ' ' || name) total
       WHERE total IS NOT NULL)) summed $query$, pg_typeof(template)) USING sums;
END
$$;

CREATE OR REPLACE FUNCTION kiloshard.reltuples(sums jsonb, relation oid) RETURNS real STABLE STRICT
RETURN coalesce(kiloshard.find_sum(sums, 'reltuples', relation),
                (SELECT reltuples FROM pg_class WHERE oid = relation));

-- The same for each page count that this version's pg_class has.
DO $$
DECLARE
  column_name text;
BEGIN
  FOR column_name IN SELECT attname FROM pg_attribute
                      WHERE attrelid = 'pg_class'::regclass AND attname ~ '^rel(pages|all)'
  LOOP
    EXECUTE format('CREATE OR REPLACE FUNCTION kiloshard.%1$I(sums jsonb, relation oid) RETURNS integer STABLE STRICT
                    RETURN least(coalesce(kiloshard.find_sum(sums, %1$L, relation),
                                          (SELECT %1$I FROM pg_class WHERE oid = relation)), 2147483647)',
                   column_name);
  END LOOP;
END
$$;

-- Tests whether a type is, or is built from, a built-in type whose name matches name_pattern.
CREATE OR REPLACE FUNCTION kiloshard.contains_type(root regtype, name_pattern text) RETURNS boolean STABLE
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

-- Parses a statement, which never runs. Returns the type of the first date or time with invalid text,
-- an empty string if there is no error, and null for any other error.
CREATE OR REPLACE FUNCTION kiloshard.find_invalid_time(statement text, parameter_types regtype[]) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  -- Unique, because a cancellation can leave the prepared statement behind.
  name text = gen_random_uuid();
BEGIN
  EXECUTE format('PREPARE %I (%s) AS %s', name,
                 array_to_string(parameter_types || 'text'::regtype, ', '), statement);
  EXECUTE format('DEALLOCATE %I', name);
  RETURN '';
EXCEPTION
  WHEN invalid_datetime_format THEN
    -- Translated messages keep the type's name.
    RETURN coalesce(substring(SQLERRM COLLATE "C" FROM '(?:date|interval|time(?:stamp)?(?: with time zone)?)(?![a-z])'), 'unknown');
  WHEN data_exception OR integrity_constraint_violation OR invalid_schema_name
       OR syntax_error_or_access_rule_violation THEN
    RETURN NULL;
END
$$;

CREATE OR REPLACE FUNCTION kiloshard.has_invalid_time(statement text, parameter_types regtype[]) RETURNS boolean
RETURN kiloshard.find_invalid_time(statement, parameter_types) <> '';

-- The even elements of `pieces` are texts inside the literals of a statement, and the odd ones are the rest.
-- Returns the even ones in a form that no setting affects, with null for those that are no date, time or interval.
-- Each candidate costs one parse of the statement. All are null if that exceeds max_characters.
CREATE OR REPLACE FUNCTION kiloshard.convert_time_literals(pieces text[], parameter_types regtype[], max_characters bigint)
RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  converted text[] = array_fill(NULL::text, ARRAY[cardinality(pieces) / 2]);
  candidate_indexes integer[] = ARRAY(
    SELECT number FROM unnest(pieces) WITH ORDINALITY p(piece, number)
     WHERE CASE WHEN number % 2 = 1 THEN false
                WHEN piece COLLATE "C" ~ '^[\s@]*-' THEN true
                ELSE kiloshard.find_invalid_time(format('SELECT %L::timestamptz', piece), '{}') = ''
                     OR kiloshard.find_invalid_time(format('SELECT %L::timetz', piece), '{}') = '' END);
  piece_index integer;
  value text COLLATE "C";
  type_name text;
BEGIN
  IF cardinality(candidate_indexes)::bigint * length(array_to_string(pieces, '')) > max_characters THEN
    RETURN converted;
  END IF;
  FOREACH piece_index IN ARRAY candidate_indexes LOOP
    value = pieces[piece_index];
    type_name = kiloshard.find_invalid_time(
      array_to_string(pieces[:piece_index - 1] || 'kiloshard'::text || pieces[piece_index + 1:], ''), parameter_types);
    IF type_name = 'interval' THEN
      -- Only the style sql_standard applies a leading sign to the other fields, if none has its own.
      -- The value is not printed again, because the interval's modifier decides what its fields mean.
      IF value ~ '^[\s@]*-' AND value !~ '\d.*[\sa-zA-Z,][-+]' THEN
        converted[piece_index / 2] = regexp_replace(
          value, '(?<=\d.*[\sa-zA-Z,])(?=\.?\d)',
          CASE current_setting('intervalstyle') WHEN 'sql_standard' THEN '-0' ELSE '+0' END, 'g');
      END IF;
    ELSIF type_name NOT IN ('', 'unknown') THEN
      -- JSON has the ISO format under every DateStyle.
      EXECUTE format('SELECT to_json(%L::%s) #>> %L', value, type_name, '{}') INTO value;
      converted[piece_index / 2] = value;
    END IF;
  END LOOP;
  RETURN converted;
END
$$;

-- Wraps a computed value that is cast to type_name.
CREATE OR REPLACE FUNCTION kiloshard.check_time_text(value text, type_name text) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS $$
BEGIN
  IF value COLLATE "C" ~* '(^|[^a-z])(now|today|tomorrow|yesterday)($|[^a-z])' THEN
    IF kiloshard.contains_type(type_name::regtype, '^(date|time)') THEN
      RAISE feature_not_supported USING
        MESSAGE = format('converting computed text such as ''now'' or ''today'' to type %s is not '
                         'supported, because each shard has its own clock', type_name::regtype),
        HINT = 'Use now() or CURRENT_DATE, for example in a CASE expression.';
    END IF;
  END IF;
  RETURN value;
END
$$;

CREATE OR REPLACE FUNCTION kiloshard.check_time_text(value text[], type_name text) RETURNS text[]
STABLE PARALLEL SAFE
RETURN CASE WHEN kiloshard.check_time_text(value::text, type_name) IS NOT NULL THEN value END;

CREATE OR REPLACE FUNCTION kiloshard.check_time_text(value varchar[], type_name text) RETURNS text[]
STABLE PARALLEL SAFE RETURN kiloshard.check_time_text(value::text[], type_name);

CREATE OR REPLACE FUNCTION kiloshard.check_time_text(value anyelement, type_name text) RETURNS anyelement
LANGUAGE sql IMMUTABLE PARALLEL SAFE AS 'SELECT $1';

-- Wraps an object, or an array of objects, whose fields become those of row_type or of a column
-- definition list. definitions holds alternating column names and type names, which may be empty.
CREATE OR REPLACE FUNCTION kiloshard.check_time_fields(document anyelement, row_type regtype, definitions text[])
RETURNS anyelement LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF document::text ~* 'now|today|tomorrow|yesterday' THEN
    PERFORM kiloshard.check_time_text(fields ->> name, nullif(type_name, ''))
       FROM jsonb_path_query(to_jsonb(document), '$[*]') fields,
            (SELECT attname::text, atttypid::regtype::text
               FROM pg_attribute JOIN pg_type t ON attrelid = typrelid WHERE t.oid = row_type
             UNION ALL SELECT * FROM jsonb_each_text(jsonb_object(definitions))) c(name, type_name);
  END IF;
  RETURN document;
END
$$;

CREATE OR REPLACE FUNCTION kiloshard.age(today date, value timestamptz) RETURNS interval
STABLE PARALLEL SAFE RETURN pg_catalog.age(today::timestamptz, value);

CREATE OR REPLACE FUNCTION kiloshard.age(today date, value timestamp) RETURNS interval
IMMUTABLE PARALLEL SAFE RETURN pg_catalog.age(today::timestamp, value);

CREATE OR REPLACE FUNCTION kiloshard.age(today date, value xid) RETURNS integer
STABLE RETURN pg_catalog.age(value);

-- Converts value to the type of template as an assignment does. A cast would truncate a long string.
CREATE OR REPLACE FUNCTION kiloshard.assign_value(template anyelement, value anycompatible) RETURNS anyelement
LANGUAGE plpgsql STABLE PARALLEL SAFE AS 'BEGIN RETURN value; END';

-- Tests whether an assignment converts source_type to target_type. Pseudo-types are left to the caller's cast.
CREATE OR REPLACE FUNCTION kiloshard.has_assignment_cast(source_type oid, target_type oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN CASE WHEN s.oid = t.oid OR 'p' IN (s.typtype, t.typtype) THEN true
              WHEN s.typtype = 'd' THEN kiloshard.has_assignment_cast(s.typbasetype, t.oid)
              WHEN t.typtype = 'd' THEN kiloshard.has_assignment_cast(s.oid, t.typbasetype)
              WHEN castcontext IS NOT NULL THEN castcontext <> 'e'
              WHEN s.typcategory = 'A' AND t.typcategory = 'A' THEN kiloshard.has_assignment_cast(s.typelem, t.typelem)
              ELSE t.typcategory = 'S' END
    FROM pg_type s CROSS JOIN pg_type t LEFT JOIN pg_cast ON (castsource, casttarget) = (s.oid, t.oid)
   WHERE s.oid = source_type AND t.oid = target_type;
END
$$;

-- Wraps an argument of EXECUTE, and fails if only an explicit cast converts it to target_type.
CREATE OR REPLACE FUNCTION kiloshard.check_assignable(value anyelement, target_type regtype) RETURNS anyelement
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT kiloshard.has_assignment_cast(pg_typeof(value), target_type) THEN
    RAISE datatype_mismatch USING
      MESSAGE = format('parameter of type %s cannot be coerced to the expected type %s',
                       pg_typeof(value), target_type),
      HINT = 'Cast the argument.';
  END IF;
  RETURN value;
END
$$;

-- Tests whether the current role may read all of a view, and all of its expansion.
CREATE OR REPLACE FUNCTION kiloshard.can_expand_view(view_name text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('EXPLAIN SELECT * FROM %s', view_name::regclass);
  EXECUTE 'EXPLAIN ' || pg_get_viewdef(view_name::regclass);
  RETURN true;
EXCEPTION WHEN insufficient_privilege THEN
  RETURN false;
END
$$;

-- Converts a parameter's value from the form of SHOW to that of pg_settings.
CREATE OR REPLACE FUNCTION kiloshard.remove_unit(value text, unit text) RETURNS text STABLE
RETURN CASE WHEN value IS NULL OR unit IS NULL OR value !~ '[a-zB]$' THEN value
            WHEN unit LIKE '%B'
            THEN (pg_size_bytes(value) / pg_size_bytes(regexp_replace(unit, '^(?=\D)', '1')))::text
            ELSE trim_scale(extract(epoch FROM value::interval)
                            / extract(epoch FROM (1 || unit)::interval))::text END;

-- Returns pg_settings with the values that the proxy holds for the session.
CREATE OR REPLACE FUNCTION kiloshard.pg_settings(session jsonb) RETURNS SETOF pg_catalog.pg_settings
LANGUAGE sql STABLE AS $$
  SELECT merged.*
    FROM pg_catalog.pg_settings s
    LEFT JOIN jsonb_to_recordset(session -> 'settings') p(name text, value text, reset_value text)
      ON p.name = lower(s.name),
         jsonb_populate_record(s, jsonb_strip_nulls(jsonb_build_object(
           'setting', kiloshard.remove_unit(value, unit),
           'reset_val', kiloshard.remove_unit(reset_value, unit),
           'source', CASE WHEN value <> reset_value THEN 'session'
                          WHEN kiloshard.remove_unit(reset_value, unit) <> boot_val THEN 'client'
                          WHEN value = reset_value THEN 'default'
                          -- Agents store some built-in defaults in the database.
                          WHEN s.source = 'database' AND s.setting = boot_val THEN 'default' END))) merged
$$;

-- A session-level lock belongs to another backend, so the session would wait for itself.
CREATE OR REPLACE FUNCTION kiloshard.check_advisory_key(key text, held_keys jsonb) RETURNS void
  LANGUAGE plpgsql AS $$
BEGIN
  IF jsonb_exists(held_keys, key) THEN
    RAISE feature_not_supported USING
      MESSAGE = format('holding advisory lock (%s) at both session and transaction level is not supported', key),
      HINT = 'Take the lock at one level only.';
  END IF;
END
$$;

-- Each transaction-level advisory lock function, with that check for the session's locks.
DO $$
DECLARE
  definition text;
BEGIN
  FOR definition IN
    SELECT format($function$
             CREATE OR REPLACE FUNCTION kiloshard.%1$I(session jsonb, %2$s) RETURNS %3$s LANGUAGE plpgsql STRICT AS $body$
             BEGIN
               PERFORM kiloshard.check_advisory_key(concat_ws(',', %4$s), session -> 'advisory_lock_keys');
               %5$s pg_catalog.%1$I(%4$s);
             END $body$ $function$,
             proname, pg_get_function_arguments(oid), prorettype::regtype,
             CASE pronargs WHEN 1 THEN '$2' ELSE '$2, $3' END,
             CASE prorettype WHEN 'void'::regtype THEN 'PERFORM' ELSE 'RETURN' END)
      FROM pg_proc
     WHERE proname ~ '^pg_(try_)?advisory_xact_lock' AND pronamespace = 'pg_catalog'::regnamespace
  LOOP
    EXECUTE definition;
  END LOOP;
END
$$;
