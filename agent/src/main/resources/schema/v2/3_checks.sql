-- The constraints that the current transaction has suspended. See functions/checks.sql.

CREATE TABLE kiloshard.suspended_checks (
  catalog    regclass,
  object_oid oid,
  expression pg_node_tree,
  PRIMARY KEY (catalog, object_oid),
  -- The type pg_node_tree has no input function, so this constraint supplies the substitute.
  CONSTRAINT always_true CHECK (true)
);

CREATE FUNCTION kiloshard.restore_check() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM kiloshard.replace_check(NEW.catalog, NEW.object_oid, NEW.expression, true);
  DELETE FROM kiloshard.suspended_checks WHERE (catalog, object_oid) = (NEW.catalog, NEW.object_oid);
  RETURN NULL;
END
$$;

-- No transaction can commit or prepare with a suspended constraint.
CREATE CONSTRAINT TRIGGER restore_check AFTER INSERT ON kiloshard.suspended_checks
DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION kiloshard.restore_check();
ALTER TABLE kiloshard.suspended_checks ENABLE ALWAYS TRIGGER restore_check;
