-- Bucket ownership, and the moves into this shard.

CREATE OR REPLACE FUNCTION kiloshard.read_ownership_state() RETURNS json
LANGUAGE sql STABLE SECURITY DEFINER
RETURN (SELECT json_build_object('has_foreign_rows', has_foreign_rows, 'revision', revision)
          FROM kiloshard.ownership);

-- The buckets that the shard may have rows of, as a JSON array.
CREATE OR REPLACE FUNCTION kiloshard.read_present_buckets() RETURNS json
LANGUAGE sql STABLE SECURITY DEFINER
RETURN (SELECT document::json -> 'present' FROM kiloshard.ownership);

-- See SchemaHistory. The first comparison avoids parsing the document.
CREATE OR REPLACE FUNCTION kiloshard.has_layout_version(layout_version bigint) RETURNS boolean
LANGUAGE sql STABLE
RETURN (SELECT version = layout_version
               OR (document::json #>> '{history,layout_version}')::bigint IS NOT DISTINCT FROM layout_version
          FROM kiloshard.catalog);

-- Ends each transaction that imports rows, so that an abandoned attempt cannot commit. Nor can one
-- of an older layout version, whose table names may now refer to tables with other shard keys.
CREATE OR REPLACE FUNCTION kiloshard.record_import_batch(import_attempt uuid, catalog_version bigint)
RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE kiloshard.imports SET batch_count = batch_count + 1 WHERE attempt = import_attempt;
  IF NOT FOUND THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'the import was abandoned';
  END IF;
  IF NOT kiloshard.has_layout_version(catalog_version) THEN
    RAISE serialization_failure USING MESSAGE = 'the schema changed during the move';
  END IF;
END
$$;

REVOKE EXECUTE ON FUNCTION kiloshard.record_import_batch FROM PUBLIC;
GRANT EXECUTE ON FUNCTION kiloshard.record_import_batch TO kiloshard_mover;

-- Lets moves use the tables whose owner has revoked its own privileges.
CREATE OR REPLACE FUNCTION kiloshard.grant_row_access() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  relation regclass;
BEGIN
  FOR relation IN
    SELECT DISTINCT oid FROM pg_class, unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE']) privilege
     WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relnamespace <> 'kiloshard'::regnamespace
       AND NOT has_table_privilege('kiloshard_mover', oid, privilege)
  LOOP
    -- Excludes schema changes, which fail on a concurrently updated row of a system catalog.
    PERFORM FROM kiloshard.catalog FOR UPDATE;
    EXECUTE format('GRANT SELECT, INSERT, UPDATE, DELETE ON %s TO kiloshard_mover', relation);
  END LOOP;
END
$$;
REVOKE EXECUTE ON FUNCTION kiloshard.grant_row_access FROM PUBLIC;
GRANT EXECUTE ON FUNCTION kiloshard.grant_row_access TO kiloshard_mover;

-- Returns the search path under which rows are copied into a table, or NULL if its indexes and
-- partition keys call no user's function. Such a function can rely on its application's search path,
-- which is unknown. Another callee would give wrong index entries, so a call is refused if schemas
-- define it differently and this path does not choose the caller's own.
CREATE OR REPLACE FUNCTION kiloshard.get_index_search_path(relation regclass) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  functions CONSTANT oid[] = ARRAY(
    SELECT refobjid FROM pg_depend
     WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_proc'::regclass
       AND objid = ANY (ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = relation
                               UNION ALL SELECT pg_partition_ancestors(relation))));
  schemas oid[];
  ambiguous record;
BEGIN
  IF cardinality(functions) = 0 THEN
    RETURN NULL;
  END IF;
  schemas = ARRAY(
    SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_(toast|temp).*|information_schema|kiloshard(_claims)?)$'
     ORDER BY nspname <> 'pg_catalog', oid <> (SELECT relnamespace FROM pg_class WHERE oid = relation),
              oid NOT IN (SELECT extnamespace FROM pg_extension), nspname <> 'public', nspname);
  WITH RECURSIVE calls(caller_oid, callee_oid, is_ambiguous) AS (
    SELECT 0::oid, unnest(functions), false
     UNION
    SELECT caller.oid, called.*
      FROM calls JOIN pg_proc caller ON caller.oid = callee_oid, LATERAL (
        SELECT refobjid, false FROM pg_depend
         WHERE (classid, objid, refclassid) = (caller.tableoid, caller.oid, caller.tableoid)
         UNION ALL
        SELECT callee.oid, names[1] IS NULL AND callee.pronamespace <> caller.pronamespace AND others.differ
          FROM regexp_matches(caller.prosrc, '(?:(\w+)"?\s*\.\s*"?)?(\w+)"?\s*\(', 'g') names
          JOIN pg_proc callee ON proname IN (names[2]::name, lower(names[2])::name) AND callee.oid >= 16384
          JOIN pg_namespace n ON n.oid = callee.pronamespace, LATERAL (
            SELECT bool_or(pg_get_function_sqlbody(o.oid) IS DISTINCT FROM pg_get_function_sqlbody(callee.oid)
                           OR o.prosrc <> callee.prosrc) AS differ,
                   min(array_position(schemas, o.pronamespace)) AS first_position
              FROM pg_proc o WHERE (o.proname, o.proargtypes) = (callee.proname, callee.proargtypes)) others
         WHERE coalesce(nspname IN (names[1], lower(names[1])), n.oid = schemas[first_position])) called
     WHERE NOT EXISTS (SELECT FROM unnest(caller.proconfig) setting WHERE starts_with(setting, 'search_path=')))
  SELECT caller_oid::regprocedure AS caller, proname INTO ambiguous
    FROM calls JOIN pg_proc ON oid = callee_oid WHERE is_ambiguous;
  IF FOUND THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'cannot index the rows of %s, because several schemas define function %I; run ALTER FUNCTION %s SET search_path = ...',
      relation, ambiguous.proname, ambiguous.caller);
  END IF;
  RETURN array_to_string(schemas::regnamespace[], ',');
END
$$;
