-- The unpublished indexes of CREATE INDEX CONCURRENTLY. See IndexBuildSweeper.
CREATE TABLE kiloshard.index_builds (index_name text PRIMARY KEY, renewed_at timestamptz NOT NULL);
