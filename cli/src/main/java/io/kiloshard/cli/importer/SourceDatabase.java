package io.kiloshard.cli.importer;

import static java.util.stream.Collectors.joining;

import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.replication.TransferSettings;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The imported database, and the objects that an import creates in it. */
record SourceDatabase(Endpoint endpoint) {
  /** Names the publication, and the schema and triggers that reject writes after a cutover. */
  static final String OBJECT_NAME = "kiloshard_import";

  /** Slots belong to the server, so the name has the database's OID. */
  static final String SLOT_NAME_SQL =
      "(SELECT pg_catalog.concat('%s_', oid) FROM pg_catalog.pg_database WHERE datname = current_database())::name"
          .formatted(OBJECT_NAME);

  /** Below the default deadlock timeout, so that the application's transaction never fails. */
  static final int LOCK_TIMEOUT_MILLIS = 500;

  private static final int MAX_LOCK_TRY_COUNT = 40;
  private static final Set<String> LOCK_SQL_STATES = Set.of("57014", "40P01");

  /** The user may be a superuser, so only built-in objects are in the search path. */
  Connection openConnection() throws SQLException {
    return openConnection(/* readsRows= */ false);
  }

  /**
   * Has {@code public} in its search path, which the planner needs to inline a function of an
   * index. Each function and operator of its statements must be qualified, or match a built-in one
   * exactly.
   */
  Connection openRowConnection() throws SQLException {
    return openConnection(/* readsRows= */ true);
  }

  private Connection openConnection(boolean readsRows) throws SQLException {
    Connection connection = endpoint.openConnection();
    try {
      if (readsRows) {
        TransferSettings.applySettings(connection);
      } else {
        TransferSettings.applySuperuserSettings(connection);
      }
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** Opens a connection that excludes other import commands until it closes. */
  Connection lockImport() throws SQLException {
    Connection connection = openConnection();
    Queries.execute(connection, "SELECT pg_advisory_lock(hashtext(?), 0)", OBJECT_NAME);
    return connection;
  }

  static boolean hasSlot(Connection source) throws SQLException {
    return Queries.queryValue(
        source,
        Boolean.class,
        "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = " + SLOT_NAME_SQL + ")");
  }

  /** Returns false if one of {@code tables} has been replaced by another of the same name. */
  static boolean isPublished(Connection source, List<SourceTable> tables) throws SQLException {
    return Queries.queryValue(
        source,
        Boolean.class,
        """
        SELECT ?::text[]::regclass[] <@ ARRAY(
          SELECT prrelid::regclass FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = ?)
        """,
        tables.stream().map(table -> table.name().toSql()).toArray(String[]::new),
        OBJECT_NAME);
  }

  /** Tests for a TRUNCATE since {@code snapshot}, which then reads {@code table} as empty. */
  static boolean hasNewFile(Connection snapshot, SourceTable table) throws SQLException {
    return Queries.queryValue(
        snapshot,
        Boolean.class,
        "SELECT relfilenode <> pg_catalog.pg_relation_filenode(oid::regclass) FROM pg_catalog.pg_class WHERE oid = ?::regclass::oid",
        table.name().toSql());
  }

  /** Commits the transaction of {@link #blockWrites}, with a mark for {@link #hasCutover}. */
  static void commitCutover(Connection blocker, String importId) throws SQLException {
    executeDdl(
        blocker,
        "COMMENT ON SCHEMA %s IS %s".formatted(OBJECT_NAME, SqlText.quoteLiteral(importId)));
    blocker.commit();
  }

  /** An import that commit 593509b0 began has no {@code importId}. */
  static boolean hasCutover(Connection source, @Nullable String importId) throws SQLException {
    return Queries.queryValue(
        source,
        Boolean.class,
        "SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = ?"
            + " AND concat(obj_description(oid, 'pg_namespace')) = ?)",
        OBJECT_NAME,
        Objects.requireNonNullElse(importId, ""));
  }

  /** Makes the source retain all later changes. It waits for the open write transactions. */
  static void startReplication(Connection source, List<SourceTable> tables) throws SQLException {
    stopReplication(source);
    // PostgreSQL 18 rejects UPDATE and DELETE while a replica identity has an unpublished column.
    boolean publishesGenerated = source.getMetaData().getDatabaseMajorVersion() >= 18;
    executeDdl(
        source,
        "CREATE PUBLICATION %s %s %s"
            .formatted(
                OBJECT_NAME,
                tables.isEmpty() ? "" : "FOR TABLE " + formatNames(tables),
                publishesGenerated ? "WITH (publish_generated_columns = stored)" : ""));
    Queries.execute(
        source, "SELECT pg_create_logical_replication_slot(" + SLOT_NAME_SQL + ", 'pgoutput')");
  }

  static void stopReplication(Connection source) throws SQLException {
    if (hasSlot(source)) {
      Queries.execute(source, "SELECT pg_drop_replication_slot(" + SLOT_NAME_SQL + ")");
    }
    executeDdl(source, "DROP PUBLICATION IF EXISTS " + OBJECT_NAME);
  }

  /**
   * Starts a transaction that has waited for the tables' writers and blocks new ones. If it
   * commits, they fail; if it ends otherwise, they continue.
   *
   * @return the {@link System#nanoTime} from which writes have waited
   */
  static long blockWrites(Connection source, List<SourceTable> tables)
      throws SQLException, InterruptedException {
    source.setAutoCommit(false);
    for (int tryNumber = 1; ; tryNumber++) {
      long startNanos = System.nanoTime();
      try {
        Queries.execute(source, "SET LOCAL statement_timeout = " + LOCK_TIMEOUT_MILLIS);
        if (!tables.isEmpty()) {
          Queries.execute(source, "LOCK " + formatNames(tables) + " IN EXCLUSIVE MODE");
        }
        executeDdl(source, "SET LOCAL statement_timeout = 0; " + formatRejectingTriggers(tables));
        return startNanos;
      } catch (SQLException e) {
        source.rollback();
        if (!LOCK_SQL_STATES.contains(String.valueOf(e.getSQLState()))) {
          throw e;
        }
        if (tryNumber == MAX_LOCK_TRY_COUNT) {
          throw new IllegalStateException(
              "write transactions on the source outlasted %d tries of %d ms to lock its tables"
                  .formatted(MAX_LOCK_TRY_COUNT, LOCK_TIMEOUT_MILLIS));
        }
        Thread.sleep(LOCK_TIMEOUT_MILLIS);
      }
    }
  }

  /** The source's event triggers can rely on its search path. {@code sql} qualifies its names. */
  private static void executeDdl(Connection source, String sql) throws SQLException {
    Queries.execute(
        source,
        "SET search_path = DEFAULT; %s; SET search_path = %s"
            .formatted(sql, ClusterConfig.SUPERUSER_SEARCH_PATH));
  }

  private static String formatRejectingTriggers(List<SourceTable> tables) {
    String body =
        "BEGIN RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved to Kiloshard',"
            + " HINT = 'DROP SCHEMA %s CASCADE makes it writable again.'; END"
                .formatted(OBJECT_NAME);
    return "CREATE SCHEMA IF NOT EXISTS %1$s; CREATE OR REPLACE FUNCTION %1$s.reject_write() RETURNS trigger LANGUAGE plpgsql AS %2$s"
            .formatted(OBJECT_NAME, SqlText.quoteLiteral(body))
        + tables.stream().map(SourceDatabase::formatRejectingTriggers).collect(joining());
  }

  /** A subscription writes in replica mode, and fires only row triggers. */
  private static String formatRejectingTriggers(SourceTable table) {
    String template =
        "; CREATE OR REPLACE TRIGGER %1$s BEFORE INSERT OR UPDATE OR DELETE %2$s ON %3$s %4$s"
            + " EXECUTE FUNCTION %5$s.reject_write(); ALTER TABLE %3$s ENABLE ALWAYS TRIGGER %1$s";
    String name = table.name().toSql();
    return template.formatted(OBJECT_NAME, "OR TRUNCATE", name, "", OBJECT_NAME)
        + (table.isPartitioned()
            ? ""
            : template.formatted(OBJECT_NAME + "_row", "", name, "FOR EACH ROW", OBJECT_NAME));
  }

  private static String formatNames(List<SourceTable> tables) {
    return tables.stream().map(SourceTable::formatReference).collect(joining(", "));
  }
}
