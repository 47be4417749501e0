-- Access to the catalog and the DDL log, and the text and buckets that all shards compute alike.

-- Serializes schema changes, and returns the newest catalog.
CREATE OR REPLACE FUNCTION kiloshard.lock_catalog() RETURNS text
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  SELECT document FROM kiloshard.catalog FOR UPDATE;
$$;

CREATE OR REPLACE FUNCTION kiloshard.store_catalog(new_version bigint, new_document text)
RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  UPDATE kiloshard.catalog SET version = new_version, document = new_document;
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
