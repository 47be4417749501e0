-- The placement of the user's tables, from the stored catalog.

-- options recreates the placement in CREATE TABLE ... WITH, in the form of pg_class.reloptions.
CREATE OR REPLACE VIEW kiloshard.tables AS
SELECT name ->> 'schema' AS table_schema, name ->> 'name' AS table_name, lower(kind) AS placement,
       shard_key, parent_name AS parent, routing_id,
       ARRAY(SELECT c.name FROM jsonb_to_recordset(columns) c(name text, generation text)
              WHERE shard_key IS NOT NULL AND starts_with(generation, 'IDENTITY')) AS global_id_columns,
       ARRAY(SELECT k.name FROM jsonb_to_recordset(global_unique_keys) k(name text)) AS global_unique_keys,
       ARRAY(SELECT option
               FROM unnest(ARRAY['shard_key=' || shard_key, 'parent=' || parent_name,
                                 CASE WHEN kind = 'REFERENCE' THEN 'reference=true' END,
                                 CASE WHEN traits @> '"KEEPS_IDS"' THEN 'keep_ids=true' END]) option
              WHERE option IS NOT NULL AND (traits @> '"PARTITION"') IS NOT TRUE) AS options,
       ARRAY(SELECT e.name FROM jsonb_to_recordset(escrow_columns) e(name text)) AS escrow_columns
  FROM kiloshard.catalog,
       jsonb_to_recordset(document::jsonb -> 'tables')
         t(name jsonb, kind text, shard_key text, routing_id text, parent jsonb, columns jsonb,
           global_unique_keys jsonb, traits jsonb, escrow_columns jsonb),
       textcat(quote_ident(parent ->> 'schema') || '.', quote_ident(parent ->> 'name')) parent_name
 WHERE name ->> 'schema' <> 'kiloshard_claims' AND NOT starts_with(name ->> 'name', 'kiloshard_index_');
GRANT SELECT ON kiloshard.tables TO PUBLIC;

-- Maps the OID of each placed table to its options.
CREATE OR REPLACE FUNCTION kiloshard.map_table_options() RETURNS jsonb STABLE
RETURN (SELECT jsonb_object_agg(c.oid, options::text)
          FROM kiloshard.tables
          JOIN pg_namespace n ON nspname = table_schema
          JOIN pg_class c ON relname = table_name AND relnamespace = n.oid
         WHERE options <> '{}');

-- The same for each escrow column, under the key 'OID.NUMBER'.
CREATE OR REPLACE FUNCTION kiloshard.map_column_options() RETURNS jsonb STABLE
RETURN (SELECT jsonb_object_agg(c.oid || '.' || attnum, '{escrow=true}'::text)
          FROM kiloshard.tables
          JOIN pg_namespace n ON nspname = table_schema
          JOIN pg_class c ON relname = table_name AND relnamespace = n.oid
          JOIN pg_attribute ON attrelid = c.oid AND attname = ANY (escrow_columns));

-- Adds a column's entry of map_column_options to its options.
CREATE OR REPLACE FUNCTION kiloshard.attoptions(stored text[], relation oid, number smallint, options_by_key jsonb)
RETURNS text[] STABLE
RETURN stored || (options_by_key ->> (relation || '.' || number))::text[];

-- Global IDs ignore their column's sequence, so a new position would have no effect. A restored
-- dump sets the position that the sequence already has.
CREATE OR REPLACE FUNCTION kiloshard.setval(sequence_name regclass, value bigint, is_used boolean = true)
RETURNS bigint LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_unchanged boolean;
BEGIN
  PERFORM FROM pg_depend
     JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
     JOIN pg_class c ON c.oid = refobjid
     JOIN pg_namespace n ON n.oid = relnamespace
     JOIN kiloshard.tables ON (table_schema, table_name) = (nspname::text, relname::text)
    WHERE classid = 'pg_class'::regclass AND objid = sequence_name
      AND refclassid = 'pg_class'::regclass AND attname = ANY (global_id_columns);
  IF FOUND THEN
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
