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

-- Serializes schema changes, and returns the newest catalog.
CREATE OR REPLACE FUNCTION kiloshard.lock_catalog() RETURNS text
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  SELECT kiloshard.upgrade_catalog(document) FROM kiloshard.catalog FOR UPDATE;
$$;

CREATE OR REPLACE FUNCTION kiloshard.store_catalog(new_version bigint, new_document text)
RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM kiloshard.check_internal_call();
  UPDATE kiloshard.catalog SET version = new_version, document = new_document;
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
