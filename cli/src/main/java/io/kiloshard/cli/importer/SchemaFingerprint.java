package io.kiloshard.cli.importer;

import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * A digest of the source's catalog rows. Unlike pg_dump it takes no table lock, and it also changes
 * when a table is replaced or rewritten with the same definition.
 */
record SchemaFingerprint(String digest) {
  private static final String QUERY =
      """
      WITH schemas AS (
        SELECT oid, nspname FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', '%1$s')
      ), relations AS (
        SELECT c.oid, concat_ws(' ', nspname, relname, relacl, relpartbound, relreplident, relrowsecurity) AS definition
          FROM pg_class c JOIN schemas s ON s.oid = relnamespace
         WHERE relkind IN ('r', 'p', 'v', 'S') AND nspname || '.' || relname <> ALL (?::text[])
      )
      SELECT md5(concat(string_agg(part, ',' ORDER BY part))) FROM (
        SELECT oid || definition FROM relations
        UNION ALL SELECT concat_ws(' ', attrelid, attnum, a.xmin) FROM pg_attribute a JOIN relations r ON r.oid = attrelid
        UNION ALL SELECT concat_ws(' ', d.oid, d.xmin) FROM pg_attrdef d JOIN relations r ON r.oid = adrelid
        UNION ALL SELECT concat_ws(' ', c.oid, conname) FROM pg_constraint c JOIN relations r ON r.oid = conrelid
        UNION ALL SELECT concat_ws(' ', indrelid, indkey) FROM pg_index JOIN relations r ON r.oid = indrelid WHERE indisvalid
        UNION ALL SELECT concat_ws(' ', w.oid, w.xmin) FROM pg_rewrite w JOIN relations r ON r.oid = ev_class
        UNION ALL SELECT concat_ws(' ', t.oid, t.xmin) FROM pg_trigger t JOIN relations r ON r.oid = tgrelid WHERE tgname !~ '^%1$s'
        UNION ALL SELECT concat_ws(' ', p.oid, p.xmin) FROM pg_proc p JOIN schemas s ON s.oid = pronamespace
        UNION ALL SELECT concat_ws(' ', seqrelid, q.xmin) FROM pg_sequence q JOIN relations r ON r.oid = seqrelid
        UNION ALL SELECT concat_ws(' ', t.oid, t.xmin) FROM pg_type t JOIN schemas s ON s.oid = typnamespace WHERE typtype IN ('d', 'e', 'r')
        UNION ALL SELECT concat_ws(' ', c.oid, conname) FROM pg_constraint c JOIN schemas s ON s.oid = connamespace WHERE contypid <> 0
        UNION ALL SELECT concat_ws(' ', attrelid, attnum, a.xmin) FROM pg_attribute a
                    JOIN pg_class c ON c.oid = attrelid AND relkind = 'c' JOIN schemas s ON s.oid = relnamespace
        UNION ALL SELECT concat_ws(' ', oid, enumlabel) FROM pg_enum
      ) parts (part)
      """
          .formatted(SourceDatabase.OBJECT_NAME);

  static SchemaFingerprint queryFingerprint(Connection source, PlacementFile placement)
      throws SQLException {
    String[] skippedNames =
        placement.skip().stream()
            .map(PlacementFile::parseName)
            .map(name -> name.schema() + "." + name.name())
            .toArray(String[]::new);
    return new SchemaFingerprint(
        Queries.queryValue(source, String.class, QUERY, (Object) skippedNames));
  }
}
