-- Not 0 while commits wait for a restore point. See functions/restore_points.sql.
-- It is logged, because an unlogged sequence can be unreadable on a promoted standby.
CREATE SEQUENCE kiloshard.commit_pause MINVALUE 0;

-- These writes depend on another shard's commit, and have no commit mark of their own.
CREATE FUNCTION kiloshard.pause_write() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM kiloshard.wait_for_restore_point();
  RETURN NULL;
END
$$;

CREATE TRIGGER pause_write BEFORE UPDATE ON kiloshard.ownership
EXECUTE FUNCTION kiloshard.pause_write();

CREATE TRIGGER pause_write BEFORE DELETE ON kiloshard.decisions
EXECUTE FUNCTION kiloshard.pause_write();
