-- The placement of the user's tables, from the stored catalog.

-- options recreates the placement in CREATE TABLE ... WITH, in the form of pg_class.reloptions.
-- pg_dump forbids access to views, so this is a function.
CREATE OR REPLACE FUNCTION kiloshard.list_tables()
RETURNS TABLE (table_schema text, table_name text, placement text, shard_key text, parent text,
               routing_id text, global_id_columns text[], global_unique_keys text[], options text[],
               escrow_columns text[], global_indexes text[])
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
SELECT name ->> 'schema' AS table_schema, name ->> 'name' AS table_name, lower(kind) AS placement,
       shard_key, parent_name AS parent, routing_id,
       ARRAY(SELECT c.name FROM jsonb_to_recordset(columns) c(name text, generation text)
              WHERE shard_key IS NOT NULL AND starts_with(generation, 'IDENTITY')) AS global_id_columns,
       ARRAY(SELECT k.name FROM jsonb_to_recordset(t.global_unique_keys) k(name text)) AS global_unique_keys,
       ARRAY(SELECT option
               FROM unnest(ARRAY['shard_key=' || shard_key, 'parent=' || parent_name,
                                 CASE WHEN kind = 'REFERENCE' THEN 'reference=true' END,
                                 CASE WHEN traits @> '"KEEPS_IDS"' THEN 'keep_ids=true' END]) option
              WHERE option IS NOT NULL AND (traits @> '"PARTITION"') IS NOT TRUE) AS options,
       ARRAY(SELECT e.name FROM jsonb_to_recordset(t.escrow_columns) e(name text)) AS escrow_columns,
       ARRAY(SELECT i.name FROM jsonb_to_recordset(t.global_indexes) i(name text)) AS global_indexes
  FROM kiloshard.list_catalog_tables() entry,
       jsonb_to_record(entry)
         t(name jsonb, kind text, shard_key text, routing_id text, parent jsonb, columns jsonb,
           global_unique_keys jsonb, global_indexes jsonb, traits jsonb, escrow_columns jsonb),
       textcat(quote_ident(parent ->> 'schema') || '.', quote_ident(parent ->> 'name')) parent_name
 WHERE name ->> 'schema' <> 'kiloshard_claims' AND NOT starts_with(name ->> 'name', 'kiloshard_index_');
$$;

-- Replacing the view would wait for a prepared transaction that has read it.
DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM kiloshard.shard WHERE format_version >= 3) THEN
    CREATE OR REPLACE VIEW kiloshard.tables AS SELECT * FROM kiloshard.list_tables();
    GRANT SELECT ON kiloshard.tables TO PUBLIC;
  END IF;
END
$$;

CREATE OR REPLACE FUNCTION kiloshard.shows_placement() RETURNS boolean STABLE
RETURN current_setting('kiloshard.show_placement', true) IS DISTINCT FROM 'off';

-- Maps the OID of each placed table to its options.
CREATE OR REPLACE FUNCTION kiloshard.map_table_options() RETURNS jsonb STABLE
RETURN (SELECT jsonb_object_agg(c.oid, options::text)
          FROM kiloshard.list_tables()
          JOIN pg_namespace n ON nspname = table_schema
          JOIN pg_class c ON relname = table_name AND relnamespace = n.oid
         WHERE options <> '{}' AND kiloshard.shows_placement());

-- The same for each escrow column, under the key 'OID.NUMBER'.
CREATE OR REPLACE FUNCTION kiloshard.map_column_options() RETURNS jsonb STABLE
RETURN (SELECT jsonb_object_agg(c.oid || '.' || attnum, '{escrow=true}'::text)
          FROM kiloshard.list_tables()
          JOIN pg_namespace n ON nspname = table_schema
          JOIN pg_class c ON relname = table_name AND relnamespace = n.oid
          JOIN pg_attribute ON attrelid = c.oid AND attname = ANY (escrow_columns)
         WHERE kiloshard.shows_placement());

-- Adds a column's entry of map_column_options to its options.
CREATE OR REPLACE FUNCTION kiloshard.attoptions(stored text[], relation oid, number smallint, options_by_key jsonb)
RETURNS text[] STABLE
RETURN stored || (options_by_key ->> (relation || '.' || number))::text[];

-- Global IDs ignore their column's sequence, so a new position would have no effect. A restored
-- dump or an import, which turn check_function_bodies off, set it for the sequence's other callers.
CREATE OR REPLACE FUNCTION kiloshard.setval(sequence_name regclass, value bigint, is_used boolean = true)
RETURNS bigint LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_unchanged boolean;
BEGIN
  PERFORM FROM pg_depend
     JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
     JOIN pg_class c ON c.oid = refobjid
     JOIN pg_namespace n ON n.oid = relnamespace
     JOIN kiloshard.list_tables() ON (table_schema, table_name) = (nspname::text, relname::text)
    WHERE classid = 'pg_class'::regclass AND objid = sequence_name
      AND refclassid = 'pg_class'::regclass AND attname = ANY (global_id_columns);
  IF FOUND AND current_setting('check_function_bodies')::boolean THEN
    EXECUTE format('SELECT (last_value, is_called) = ($1, $2) FROM %s', sequence_name)
       INTO is_unchanged USING value, is_used;
    IF NOT is_unchanged THEN
      RAISE feature_not_supported USING
        MESSAGE = format('setval of sequence %s is not supported, because its column gets global IDs',
                         sequence_name),
        HINT = 'Global IDs need no setval. For numbers from a sequence, declare the column as '
               'integer or with a sequence option such as START WITH.';
    END IF;
  END IF;
  RETURN setval(sequence_name, value, is_used);
END
$$;

-- Adds a table's entry of map_table_options to its storage parameters.
CREATE OR REPLACE FUNCTION kiloshard.reloptions(stored text[], relation oid, options_by_oid jsonb)
RETURNS text[] STABLE
RETURN stored || (options_by_oid ->> relation::text)::text[];

-- A table's comment, followed by its options. PlacementComment is the inverse.
CREATE OR REPLACE FUNCTION kiloshard.describe_table(relation oid) RETURNS text STABLE
RETURN nullif(concat_ws(E'\n', obj_description(relation, 'pg_class'), (
  SELECT 'kiloshard: (' || string_agg(format('%s=''%s''', option_name, replace(option_value, '''', '''''')), ', ') || ')'
    FROM pg_options_to_table((kiloshard.map_table_options() ->> relation::text)::text[]))), '');

-- Adds the option global to an index's definition, before any WHERE clause.
CREATE OR REPLACE FUNCTION kiloshard.add_global_option(definition text, index_oid oid, is_pretty boolean)
RETURNS text STABLE STRICT
RETURN coalesce((
  SELECT CASE WHEN i.reloptions IS NULL THEN head || ' WITH (' ELSE left(head, -1) || ', ' END
         || 'global=''true'')' || predicate
    FROM pg_index
    JOIN pg_class i ON i.oid = indexrelid
    JOIN pg_namespace n ON n.oid = i.relnamespace
    JOIN kiloshard.list_tables() ON table_schema = nspname AND i.relname = ANY (global_indexes),
         coalesce(' WHERE ' || pg_get_expr(indpred, indrelid, is_pretty), '') predicate,
         left(definition, length(definition) - length(predicate)) head
   WHERE indexrelid = index_oid AND kiloshard.shows_placement()), definition);

CREATE OR REPLACE FUNCTION kiloshard.pg_get_indexdef(index_oid oid) RETURNS text STABLE STRICT
RETURN kiloshard.add_global_option(pg_catalog.pg_get_indexdef(index_oid), index_oid, false);

CREATE OR REPLACE FUNCTION kiloshard.pg_get_indexdef(index_oid oid, column_number integer, is_pretty boolean)
RETURNS text STABLE STRICT
RETURN CASE WHEN column_number = 0
            THEN kiloshard.add_global_option(pg_catalog.pg_get_indexdef(index_oid, 0, is_pretty), index_oid, is_pretty)
            ELSE pg_catalog.pg_get_indexdef(index_oid, column_number, is_pretty) END;

-- Extends pg_dump's query of pg_depend, so that a parallel restore creates a global index after the primary key that it needs.
CREATE OR REPLACE FUNCTION kiloshard.pg_list_index_dependencies()
RETURNS TABLE (classid oid, objid oid, refclassid oid, refobjid oid, deptype "char")
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT i.tableoid, i.oid, c.tableoid, c.oid, 'n'::"char"
    FROM pg_index
    JOIN pg_class i ON i.oid = indexrelid
    JOIN pg_namespace n ON n.oid = i.relnamespace
    JOIN kiloshard.list_tables() ON table_schema = nspname AND i.relname = ANY (global_indexes)
    JOIN pg_constraint c ON coalesce(pg_partition_root(conrelid), conrelid) = indrelid AND contype = 'p' AND conindid <> indexrelid
   WHERE kiloshard.shows_placement()
$$;

-- Every privilege of the roles that a new object has by default, for pg_dump to revoke before it
-- grants the real ones. No real entry has this grantor, so none is taken for an initial one.
CREATE OR REPLACE FUNCTION kiloshard.add_default_grantees(object_type "char") RETURNS aclitem[] STABLE
RETURN acldefault(object_type, to_regrole('kiloshard')) || ARRAY(
  SELECT regexp_replace((acldefault(object_type, to_regrole('kiloshard')))[1]::text,
                        '^kiloshard=(.*)/.*', grantee || '=\1/kiloshard_mover')::aclitem
    FROM unnest(ARRAY['kiloshard_read_only', 'kiloshard_application']) grantee);

-- Shows the privileges on system objects as initial ones. pg_dump would otherwise export the
-- shard's own REVOKE statements, which a restore has no permission to run.
CREATE OR REPLACE FUNCTION kiloshard.pg_list_initial_privileges() RETURNS SETOF pg_init_privs
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH system_object(oid, class_oid, acl) AS (
    SELECT oid, tableoid, proacl FROM pg_proc WHERE oid < 16384 AND proacl IS NOT NULL
     UNION ALL
    SELECT oid, tableoid, relacl FROM pg_class WHERE oid = 'pg_settings'::regclass
     UNION ALL
    SELECT oid, tableoid, nspacl FROM pg_namespace WHERE oid < 16384 AND nspname = 'public')
  SELECT oid, class_oid, 0, 'i'::"char", acl FROM system_object
   UNION ALL
  SELECT oid, tableoid, 0, 'i', kiloshard.add_default_grantees(object_type::"char")
    FROM (SELECT oid, tableoid, CASE relkind WHEN 'S' THEN 's' ELSE 'r' END FROM pg_class
           WHERE relowner = 'kiloshard'::regrole AND relkind IN ('r', 'p', 'v', 'S') AND relname !~ '^kiloshard_index_'
             AND relnamespace <> 'kiloshard_claims'::regnamespace
           UNION ALL
          SELECT oid, tableoid, 'n' FROM pg_namespace
           WHERE nspowner = 'kiloshard'::regrole AND oid >= 16384 AND nspname <> 'kiloshard_claims') o(oid, tableoid, object_type)
   WHERE kiloshard.shows_placement() AND (oid, tableoid) NOT IN (SELECT objoid, classoid FROM pg_init_privs)
   UNION ALL
  SELECT * FROM pg_init_privs WHERE (objoid, classoid) NOT IN (SELECT oid, class_oid FROM system_object)
$$;

-- Answers pg_dump's query of pg_default_acl, so that it also revokes the built-in default privileges.
CREATE OR REPLACE FUNCTION kiloshard.pg_list_default_privileges()
RETURNS TABLE (oid oid, tableoid oid, defaclrole oid, defaclnamespace oid, defaclobjtype "char",
               defaclacl aclitem[], acldefault aclitem[])
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT coalesce(a.oid, 0), coalesce(a.tableoid, 0), defaclrole, defaclnamespace, defaclobjtype,
         coalesce(defaclacl, acldefault(object_type, defaclrole)),
         CASE WHEN is_built_in THEN kiloshard.add_default_grantees(object_type)
              WHEN defaclnamespace = 0 THEN acldefault(object_type, defaclrole) ELSE '{}' END
    FROM pg_default_acl a
    FULL JOIN (SELECT 'kiloshard'::regrole::oid, 0::oid, unnest('{r,S,n}'::"char"[]), true WHERE kiloshard.shows_placement())
              b(defaclrole, defaclnamespace, defaclobjtype, is_built_in) USING (defaclrole, defaclnamespace, defaclobjtype),
         LATERAL (SELECT CASE defaclobjtype WHEN 'S' THEN 's' ELSE defaclobjtype END) t(object_type)
   WHERE defaclnamespace <> 'kiloshard_claims'::regnamespace
$$;

-- A restored bigint column gets global IDs if its sequence has no option. For one that uses its
-- sequence, the dump therefore has a maximum just below the default.
CREATE OR REPLACE FUNCTION kiloshard.pg_get_exported_maximum(sequence_oid oid, maximum bigint) RETURNS bigint STABLE
RETURN maximum - EXISTS (
  SELECT FROM pg_sequence
    JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = seqrelid AND refclassid = classid
    JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
    JOIN pg_class c ON c.oid = refobjid
    JOIN pg_namespace n ON n.oid = relnamespace
    JOIN kiloshard.list_tables() ON (table_schema, table_name) = (nspname::text, relname::text)
   WHERE seqrelid = sequence_oid AND kiloshard.shows_placement()
     AND (seqstart, seqincrement, seqmin, seqmax, seqcycle) = (1, 1, 1, 9223372036854775807, false)
     AND shard_key IS NOT NULL AND attname <> ALL (global_id_columns))::integer;
