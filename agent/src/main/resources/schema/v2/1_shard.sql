-- The identity, the agent epochs and the commit decisions of a shard.

CREATE SCHEMA kiloshard;
GRANT USAGE ON SCHEMA kiloshard TO PUBLIC;

-- The default "$user" entry would resolve to this schema for the user kiloshard.
ALTER DATABASE kiloshard SET search_path = public;

-- Backends are shared between clients, so a client may neither keep tables in one nor signal one.
REVOKE TEMPORARY ON DATABASE kiloshard FROM PUBLIC;
REVOKE EXECUTE ON FUNCTION pg_cancel_backend(integer), pg_terminate_backend(integer, bigint)
  FROM PUBLIC;

-- These would run SQL or change settings that no proxy has checked, also from a column default.
REVOKE UPDATE ON pg_settings FROM PUBLIC;
REVOKE EXECUTE ON FUNCTION query_to_xml, query_to_xmlschema, query_to_xml_and_xmlschema,
  ts_stat(text), ts_stat(text, text), ts_rewrite(tsquery, text) FROM PUBLIC;

-- One role for each access level. Migration users act as kiloshard, which owns all user objects.
CREATE ROLE kiloshard_read_only;
CREATE ROLE kiloshard_application IN ROLE kiloshard_read_only;
CREATE ROLE kiloshard IN ROLE kiloshard_application;
GRANT CREATE ON DATABASE kiloshard TO kiloshard;
GRANT CREATE ON SCHEMA public TO kiloshard;
ALTER DEFAULT PRIVILEGES FOR ROLE kiloshard GRANT USAGE ON SCHEMAS TO kiloshard_read_only;
ALTER DEFAULT PRIVILEGES FOR ROLE kiloshard GRANT SELECT ON TABLES TO kiloshard_read_only;
ALTER DEFAULT PRIVILEGES FOR ROLE kiloshard GRANT SELECT ON SEQUENCES TO kiloshard_read_only;
ALTER DEFAULT PRIVILEGES FOR ROLE kiloshard
  GRANT INSERT, UPDATE, DELETE ON TABLES TO kiloshard_application;
ALTER DEFAULT PRIVILEGES FOR ROLE kiloshard GRANT USAGE ON SEQUENCES TO kiloshard_application;

CREATE TABLE kiloshard.shard (
  singleton      boolean PRIMARY KEY DEFAULT true CHECK (singleton),
  format_version integer NOT NULL,
  identity       text NOT NULL,
  token_hash     bytea,
  -- Set when a commit counter has proved that this disk lacks acknowledged commits.
  stale          boolean NOT NULL DEFAULT false,
  -- Commit counters of lower epochs are ignored, because an operator has accepted their loss.
  accepted_epoch bigint NOT NULL DEFAULT 0,
  -- Set before the first lease on cached pages. Each later epoch waits for those leases to expire.
  has_page_leases boolean NOT NULL DEFAULT false
);

-- One row for each time that an agent began to serve the shard.
CREATE TABLE kiloshard.epochs (
  epoch             bigint PRIMARY KEY,
  -- The position of commit_marks, set once all backends of earlier epochs have exited.
  start_mark        bigint,
  server_started_at timestamptz NOT NULL DEFAULT pg_postmaster_start_time()
);

-- PostgreSQL logs a sequence 32 values ahead. Taking 33 at once makes each mark write its own WAL
-- record, and keeps the position after a crash below the end of the first lost mark.
CREATE SEQUENCE kiloshard.commit_marks CACHE 33;
SELECT setval('kiloshard.commit_marks', 1);

-- A row means that the cross-shard transaction has committed.
CREATE TABLE kiloshard.decisions (
  transaction_id uuid PRIMARY KEY
);
