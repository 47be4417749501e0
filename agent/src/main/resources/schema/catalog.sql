-- The distributed catalog, and the statements that rebuild the schema on a new shard.

CREATE TABLE kiloshard.catalog (
  version  bigint PRIMARY KEY,
  document text NOT NULL
);

CREATE TABLE kiloshard.ddl_log (
  version bigint PRIMARY KEY,
  entry   text NOT NULL
);

-- A negative version marks a shard whose data loss is accepted but not repaired. Only the repair,
-- which disables triggers with suspend_constraints, may replace that catalog.
CREATE FUNCTION kiloshard.reject_catalog_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'a shard has lost commits and is not repaired yet'
    USING ERRCODE = '53000', HINT = 'Complete "kiloshard node accept-data-loss".';
END
$$;

CREATE TRIGGER require_repair BEFORE UPDATE ON kiloshard.catalog
FOR EACH ROW WHEN (OLD.version < 0) EXECUTE FUNCTION kiloshard.reject_catalog_change();

-- Serializes schema changes, and returns the newest catalog.
CREATE FUNCTION kiloshard.lock_catalog(token text) RETURNS text
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_token(token);
  SELECT document FROM kiloshard.catalog FOR UPDATE;
$$;

CREATE FUNCTION kiloshard.store_catalog(token text, new_version bigint, new_document text)
RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_token(token);
  UPDATE kiloshard.catalog SET version = new_version, document = new_document;
$$;

CREATE FUNCTION kiloshard.append_ddl_log(token text, new_version bigint, new_entry text)
RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_token(token);
  INSERT INTO kiloshard.ddl_log VALUES (new_version, new_entry);
$$;

CREATE FUNCTION kiloshard.read_ddl_log(token text) RETURNS SETOF kiloshard.ddl_log
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_token(token);
  SELECT * FROM kiloshard.ddl_log ORDER BY version;
$$;

-- Lets a new shard replay a GRANT to a former user. The role cannot log in.
CREATE FUNCTION kiloshard.create_missing_role(token text, role_name text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM kiloshard.check_token(token);
  IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = role_name) THEN
    EXECUTE format('CREATE ROLE %I IN ROLE kiloshard_read_only', role_name);
  END IF;
END
$$;

-- Prints a default so that it has the same meaning under the settings of any session.
CREATE FUNCTION kiloshard.format_expression(expression pg_node_tree, relation oid) RETURNS text
STABLE STRICT SET search_path = pg_catalog SET datestyle = ISO SET intervalstyle = postgres
SET extra_float_digits = 3 SET quote_all_identifiers = off
RETURN pg_get_expr(expression, relation);

-- The same for a view's query.
CREATE FUNCTION kiloshard.format_view(relation oid) RETURNS text
STABLE STRICT SET search_path = pg_catalog SET datestyle = ISO SET intervalstyle = postgres
SET extra_float_digits = 3 SET quote_all_identifiers = off
RETURN rtrim(pg_get_viewdef(relation), ';');

-- A shard key's bucket. The planner inlines these.
CREATE FUNCTION kiloshard.get_bucket(key bigint) RETURNS integer
IMMUTABLE PARALLEL SAFE RETURN hashint8extended(key, 0) & 1023;

CREATE FUNCTION kiloshard.get_bucket(key text) RETURNS integer
IMMUTABLE PARALLEL SAFE RETURN hashtextextended(key COLLATE "C", 0) & 1023;

CREATE FUNCTION kiloshard.get_bucket(key uuid) RETURNS integer
IMMUTABLE PARALLEL SAFE RETURN uuid_hash_extended(key, 0) & 1023;
