package io.kiloshard.sql.ddl;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement about the schema. Only what the shards must not see, or what their catalogs cannot
 * reveal afterwards, is parsed; PostgreSQL interprets the rest.
 */
public sealed interface DdlStatement {

  /**
   * Runs on every shard in one transaction and raises the catalog version.
   *
   * @param table the quoted name of the table that is created or altered
   * @param convertedColumns the columns of {@code table} that a USING clause rewrites
   * @param escrowOptions the value of the option {@code escrow} for each column that gets one
   */
  record SchemaChange(
      String sql,
      ChangeKind kind,
      @Nullable String table,
      @Nullable Placement placement,
      Set<String> convertedColumns,
      Map<String, Boolean> escrowOptions)
      implements DdlStatement {
    public SchemaChange(String sql, ChangeKind kind) {
      this(sql, kind, null, null, Set.of());
    }

    public SchemaChange(
        String sql,
        ChangeKind kind,
        @Nullable String table,
        @Nullable Placement placement,
        Set<String> convertedColumns) {
      this(sql, kind, table, placement, convertedColumns, Map.of());
    }

    /** Returns {@code sql} or, if that is a DO block, its statement. */
    public String extractStatement() {
      return DoBlockParser.extractStatement(sql);
    }
  }

  /** A schema change, because moves in progress must know of it. New shards need not run it. */
  record Truncate(SchemaChange change) implements DdlStatement {}

  /** {@code CREATE INDEX ... WITH (global = true)}, where {@code localIndex} lacks that option. */
  record GlobalIndex(
      DdlStatement localIndex, List<String> table, boolean ifNotExists, boolean isOnly)
      implements DdlStatement {}

  /** {@code REINDEX INDEX}, which also cleans a global index. */
  record Reindex(String sql, List<String> indexName) implements DdlStatement {}

  /** REINDEX of a {@code table}, of the tables of a {@code schema}, or of all if both are null. */
  record ReindexTables(String sql, @Nullable List<String> table, @Nullable String schema)
      implements DdlStatement {}

  /** {@code DROP INDEX CONCURRENTLY}, where {@code drop} lacks that keyword. */
  record ConcurrentDrop(SchemaChange drop, List<String> indexName) implements DdlStatement {}

  /** {@code DETACH PARTITION ... CONCURRENTLY}, where {@code detach} lacks that keyword. */
  record ConcurrentDetach(SchemaChange detach, List<String> table) implements DdlStatement {}

  /** {@code COMMENT ON TABLE} with placement options, which {@code comment} lacks. */
  record CommentWithPlacement(SchemaChange placement, SchemaChange comment)
      implements DdlStatement {}

  /** Takes table locks on every shard. */
  record Lock(String sql, boolean isAccessExclusive) implements DdlStatement {}

  /** Lets the transaction of {@code kiloshard import} write rows that violate a CHECK. */
  record SuspendChecks() implements DdlStatement {
    public static final String SQL = "ALTER TRANSACTION SUSPEND CHECKS";
  }

  /** Runs on every shard, outside a transaction. */
  record Maintenance(String sql, String command) implements DdlStatement {}

  /**
   * {@code CREATE INDEX CONCURRENTLY}.
   *
   * @param table the quoted table name
   * @param definition the text after the table name
   * @param columns the keys that are plain columns
   */
  record ConcurrentIndex(
      @Nullable String name,
      boolean unique,
      boolean ifNotExists,
      String table,
      String definition,
      List<String> columns)
      implements DdlStatement {}
}
