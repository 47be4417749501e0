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
