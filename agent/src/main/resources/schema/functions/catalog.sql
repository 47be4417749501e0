-- Access to the catalog and the DDL log, and the text and buckets that all shards compute alike.

-- The foreign keys of a table, each as the JSON of a ForeignKey.
CREATE OR REPLACE FUNCTION kiloshard.list_foreign_keys(relation oid) RETURNS json[]
LANGUAGE sql STABLE
RETURN ARRAY(
  SELECT json_build_object(
           'name', f.conname,
           'target', json_build_object('schema', tn.nspname, 'name', t.relname),
           'columns', json_agg(a.attname ORDER BY k.position),
           'target_columns', json_agg(ta.attname ORDER BY k.position),
           'assigns_columns', bool_or(f.confupdtype IN ('n', 'd') OR f.confdeltype IN ('n', 'd')),
           'assigns_defaults', bool_or('d' IN (f.confupdtype, f.confdeltype)),
           'cascades_updates', bool_or(f.confupdtype = 'c'),
           'cascades_deletes', bool_or(f.confdeltype = 'c'))
    FROM pg_constraint f
   CROSS JOIN LATERAL unnest(f.conkey, f.confkey) WITH ORDINALITY k(source, target, position)
    JOIN pg_class t ON t.oid = f.confrelid
    JOIN pg_namespace tn ON tn.oid = t.relnamespace
    JOIN pg_attribute a ON a.attrelid = relation AND a.attnum = k.source
    JOIN pg_attribute ta ON ta.attrelid = t.oid AND ta.attnum = k.target
   WHERE f.conrelid = relation AND f.contype = 'f'
   GROUP BY f.conname, tn.nspname, t.relname);

-- Tests whether a column, type or function depends on the row type of a user's table.
CREATE OR REPLACE FUNCTION kiloshard.uses_row_types() RETURNS boolean
LANGUAGE sql STABLE
RETURN EXISTS (
  SELECT FROM pg_depend, LATERAL (
    SELECT FROM pg_type t JOIN pg_type r ON r.oid = ANY (ARRAY[t.oid, t.typelem]) JOIN pg_class c ON c.oid = r.typrelid
     WHERE t.oid = refobjid AND relkind IN ('r', 'p') AND relnamespace <> 'kiloshard'::regnamespace OFFSET 0) row_type
   WHERE refclassid = 'pg_type'::regclass AND refobjid >= 16384 AND deptype = 'n');

-- Tests whether each partition that stores rows of relation has a primary key.
CREATE OR REPLACE FUNCTION kiloshard.has_keyed_partitions(relation oid) RETURNS boolean
LANGUAGE sql STABLE
RETURN NOT EXISTS (SELECT FROM pg_partition_tree(relation)
                    WHERE isleaf AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = relid AND indisprimary));

-- Adds the foreign keys to a catalog of commit 635fd07, which has none. The next change of the
-- catalog stores the result. A migration cannot, because a prepared transaction may lock the row.
CREATE OR REPLACE FUNCTION kiloshard.upgrade_catalog(document text) RETURNS text
LANGUAGE sql STABLE
RETURN CASE WHEN document ~ '"foreign_keys": ?[[]' THEN document ELSE (
  SELECT jsonb_set(document::jsonb, '{tables}', coalesce(jsonb_agg(
           entry || jsonb_build_object('foreign_keys', kiloshard.list_foreign_keys(
             to_regclass(format('%I.%I', entry #>> '{name,schema}', entry #>> '{name,name}'))))
           ORDER BY position), '[]'))::text
    FROM jsonb_array_elements(document::jsonb -> 'tables') WITH ORDINALITY t(entry, position)) END;

-- Tests whether a document has only the tables that differ from the previous version.
CREATE OR REPLACE FUNCTION kiloshard.is_catalog_delta(document text) RETURNS boolean IMMUTABLE
RETURN starts_with(document, '{"base"');

-- The JSON of each Table in the catalog.
CREATE OR REPLACE FUNCTION kiloshard.list_catalog_tables() RETURNS SETOF jsonb
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT jsonb_array_elements(document::jsonb -> 'tables') FROM kiloshard.catalog WHERE NOT kiloshard.is_catalog_delta(document)
   UNION ALL
  SELECT definition FROM kiloshard.catalog, kiloshard.catalog_tables
   WHERE kiloshard.is_catalog_delta(document) AND definition IS NOT NULL
$$;

-- Returns a CatalogDelta from known_version, or the whole catalog. Dropped tables are recorded for
-- 1,000 versions, and not before the last whole document.
CREATE OR REPLACE FUNCTION kiloshard.read_catalog(known_version bigint) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  stored kiloshard.catalog;
BEGIN
  SELECT * INTO stored FROM kiloshard.catalog;
  IF NOT kiloshard.is_catalog_delta(stored.document) THEN
    RETURN kiloshard.upgrade_catalog(stored.document);
  ELSIF known_version BETWEEN greatest(stored.version - 1000, (SELECT min(version) FROM kiloshard.catalog_tables)) AND stored.version THEN
    RETURN stored.document::jsonb || (
      SELECT jsonb_build_object(
               'base', jsonb_build_object('version', known_version,
                                          'removed_tables', coalesce(jsonb_agg(name) FILTER (WHERE definition IS NULL), '[]')),
               'tables', coalesce(jsonb_agg(definition) FILTER (WHERE definition IS NOT NULL), '[]'))
        FROM kiloshard.catalog_tables WHERE version > known_version);
  END IF;
  RETURN stored.document::jsonb - 'base' || (
    SELECT jsonb_build_object('tables', coalesce(jsonb_agg(definition ORDER BY name ->> 'schema' COLLATE "C", name ->> 'name' COLLATE "C"), '[]'))
      FROM kiloshard.catalog_tables WHERE definition IS NOT NULL);
END
$$;

-- Serializes schema changes, and returns the newest catalog as read_catalog does, or NULL for NULL.
DROP FUNCTION IF EXISTS kiloshard.lock_catalog();
CREATE OR REPLACE FUNCTION kiloshard.lock_catalog(known_version bigint) RETURNS text
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  SELECT FROM kiloshard.catalog FOR UPDATE;
  SELECT kiloshard.read_catalog(known_version) WHERE known_version IS NOT NULL;
$$;

CREATE OR REPLACE FUNCTION kiloshard.store_catalog(new_version bigint, new_document text)
RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  stored kiloshard.catalog;
  delta jsonb;
BEGIN
  PERFORM kiloshard.check_internal_call();
  SELECT * INTO stored FROM kiloshard.catalog FOR UPDATE;
  UPDATE kiloshard.catalog SET version = new_version, document = new_document;
  IF kiloshard.is_catalog_delta(new_document) THEN
    delta = new_document::jsonb;
    IF (delta #>> '{base,version}')::bigint <> stored.version THEN
      RAISE serialization_failure USING MESSAGE = format('catalog version %s does not follow version %s', new_version, stored.version);
    END IF;
    IF NOT kiloshard.is_catalog_delta(stored.document) THEN
      DELETE FROM kiloshard.catalog_tables;
      INSERT INTO kiloshard.catalog_tables SELECT definition -> 'name', stored.version, definition
        FROM jsonb_array_elements(kiloshard.upgrade_catalog(stored.document)::jsonb -> 'tables') definition;
    END IF;
    INSERT INTO kiloshard.catalog_tables
      SELECT definition -> 'name', new_version, definition FROM jsonb_array_elements(delta -> 'tables') definition
       UNION ALL
      SELECT name, new_version, NULL FROM jsonb_array_elements(delta #> '{base,removed_tables}') name
      ON CONFLICT (name) DO UPDATE SET version = excluded.version, definition = excluded.definition;
    DELETE FROM kiloshard.catalog_tables WHERE version BETWEEN new_version - 1010 AND new_version - 1001 AND definition IS NULL;
  END IF;
  PERFORM kiloshard.log_publications();
END
$$;

CREATE OR REPLACE FUNCTION kiloshard.append_ddl_log(new_version bigint, new_entry text)
RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  INSERT INTO kiloshard.ddl_log VALUES (new_version, new_entry);
$$;

CREATE OR REPLACE FUNCTION kiloshard.read_ddl_log(after_version bigint) RETURNS SETOF text
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  SELECT entry FROM kiloshard.ddl_log WHERE version > after_version ORDER BY version;
$$;

CREATE OR REPLACE FUNCTION kiloshard.read_ddl_log_version() RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  SELECT coalesce(max(version), 0) FROM kiloshard.ddl_log;
$$;

-- Lets a new shard replay a GRANT to a former user. The role cannot log in.
CREATE OR REPLACE FUNCTION kiloshard.create_missing_role(role_name text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM kiloshard.check_internal_call();
  IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = role_name) THEN
    EXECUTE format('CREATE ROLE %I IN ROLE kiloshard_read_only', role_name);
  END IF;
END
$$;

-- Prints a default so that it has the same meaning under the settings of any session.
CREATE OR REPLACE FUNCTION kiloshard.format_expression(expression pg_node_tree, relation oid) RETURNS text
STABLE STRICT SET search_path = pg_catalog SET datestyle = ISO SET intervalstyle = postgres
SET extra_float_digits = 3 SET quote_all_identifiers = off
RETURN pg_get_expr(expression, relation);

-- The same for a view's query.
CREATE OR REPLACE FUNCTION kiloshard.format_view(relation oid) RETURNS text
STABLE STRICT SET search_path = pg_catalog SET datestyle = ISO SET intervalstyle = postgres
SET extra_float_digits = 3 SET quote_all_identifiers = off
RETURN rtrim(pg_get_viewdef(relation), ';');

-- A shard key's bucket. The planner inlines these.
CREATE OR REPLACE FUNCTION kiloshard.get_bucket(key bigint) RETURNS integer
IMMUTABLE PARALLEL SAFE RETURN hashint8extended(key, 0) & 1023;

CREATE OR REPLACE FUNCTION kiloshard.get_bucket(key text) RETURNS integer
IMMUTABLE PARALLEL SAFE RETURN hashtextextended(key COLLATE "C", 0) & 1023;

CREATE OR REPLACE FUNCTION kiloshard.get_bucket(key uuid) RETURNS integer
IMMUTABLE PARALLEL SAFE RETURN uuid_hash_extended(key, 0) & 1023;

-- Keeps the agent from dropping an index whose CREATE INDEX CONCURRENTLY is still running.
CREATE OR REPLACE FUNCTION kiloshard.renew_index_build(name text) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  INSERT INTO kiloshard.index_builds VALUES (name, clock_timestamp())
      ON CONFLICT (index_name) DO UPDATE SET renewed_at = excluded.renewed_at;
$$;
