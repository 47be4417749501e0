-- The tables of a catalog whose document is a delta. See CatalogDelta.
CREATE TABLE kiloshard.catalog_tables (
  name       jsonb PRIMARY KEY,
  version    bigint NOT NULL,
  -- NULL for a dropped table.
  definition jsonb
);

CREATE INDEX ON kiloshard.catalog_tables (version);
GRANT SELECT ON kiloshard.catalog_tables TO kiloshard_mover;
