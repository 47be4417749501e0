package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.ReplicaIdentityErrors;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.replication.TablePages;
import io.kiloshard.replication.TransferSettings;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Deletes the rows of buckets that a shard has released or has failed to import. */
final class RowCleaner {
  private static final int PAGES_PER_STATEMENT = 256;

  /** Further moves of the same rebalance usually follow, and then share one scan. */
  private static final long DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this long, the error is reported and the deletion starts again. */
  private static final Duration MAX_LOCK_WAIT = Duration.ofMinutes(10);

  private final ShardRuntime runtime;
  private final OwnershipStore store;
  private final CopyScheduler scheduler;
  private volatile long earliestStartNanos = Environment.getNanos();
  private volatile boolean importWaiting;
  private volatile @Nullable String lastError;

  RowCleaner(ShardRuntime runtime, OwnershipStore store, CopyScheduler scheduler) {
    this.runtime = runtime;
    this.store = store;
    this.scheduler = scheduler;
  }

  void deferDeletion() {
    earliestStartNanos = Environment.getNanos() + DELAY_NANOS;
  }

  /** Skips the delay, because a bucket cannot return before its old rows are gone. */
  void expediteDeletion() {
    importWaiting = true;
  }

  /** Returns why the last deletion failed, if it did. */
  @Nullable String getLastError() {
    return lastError;
  }

  void deleteForeignRows() throws SQLException, InterruptedException {
    store.waitForForeignBuckets();
    BucketSet buckets = store.getOwnership().getDeletable();
    if (buckets.isEmpty() || !importWaiting && Environment.getNanos() - earliestStartNanos < 0) {
      return;
    }
    store.publishToGate();
    store.waitForAdmittedStatements();
    try (Connection connection = runtime.openMoverConnection()) {
      // An import can have written a table that the runtime has not loaded yet.
      Catalog catalog = ShardSchema.readCatalog(connection);
      // The repair can rename tables or change their placement before it replaces the catalog.
      if (catalog.needsRepair()) {
        deferDeletion();
        return;
      }
      TransferSettings.applyMoverSettings(connection);
      // The commit of the ownership record makes all of these durable.
      Queries.execute(
          connection, "SET session_replication_role = replica; SET synchronous_commit = off");
      for (Table table : BucketRows.listTables(catalog, buckets)) {
        try {
          deleteRows(
              connection,
              formatCatalogCondition(catalog, table),
              table,
              buckets,
              elapsedNanos -> {
                scheduler.sleepAfterDeletion(elapsedNanos);
                CopyScheduler.yieldToClients(runtime);
              });
        } catch (SQLException e) {
          BucketRows.ignoreDroppedTable(e);
        }
      }
      deleteRowsThatChangedPartition(connection, catalog, buckets);
      // After a schema change, the next run deletes the remaining rows.
      if (ShardSchema.readCatalog(connection).getRowHistory().baseVersion()
          != catalog.getRowHistory().baseVersion()) {
        return;
      }
    } catch (SQLException e) {
      lastError = "cannot delete the rows of moved buckets: " + formatError(e);
      throw e;
    }
    store.applyTransition(ownership -> ownership.recordDeletion(buckets));
    lastError = null;
    importWaiting = false;
  }

  private static String formatError(SQLException error) {
    ServerErrorMessage message =
        error instanceof PSQLException serverError ? serverError.getServerErrorMessage() : null;
    return message != null
            && ReplicaIdentityErrors.isVirtualColumnError(error.getSQLState(), message.getRoutine())
        ? message.getMessage() + ". " + ReplicaIdentityErrors.HINT
        : String.valueOf(error.getMessage());
  }

  /** A write to a reference table can move a row to a partition that has been cleaned. */
  private static void deleteRowsThatChangedPartition(
      Connection connection, Catalog catalog, BucketSet buckets) throws SQLException {
    for (Table table : catalog.tables()) {
      try {
        if (table.hasTrait(Table.Trait.PARTITIONED) && hasUpdatingForeignKey(connection, table)) {
          executeDelete(
              connection,
              "DELETE "
                  + BucketRows.formatSelection(table, buckets)
                  + " AND "
                  + formatCatalogCondition(catalog, table));
        }
      } catch (SQLException e) {
        BucketRows.ignoreDroppedTable(e);
      }
    }
  }

  private static void executeDelete(Connection connection, String sql) throws SQLException {
    LockRetry.runTransaction(
        MAX_LOCK_WAIT, () -> Queries.execute(connection, LockRetry.SET_TIMEOUT_SQL + ";" + sql));
  }

  /** Runs between two ranges of pages. */
  interface Throttle {
    void sleepAfterDeletion(long elapsedNanos) throws SQLException, InterruptedException;
  }

  /**
   * The condition is false once the name of {@code table} may refer to a table with another shard
   * key, whose matching rows the shard owns.
   */
  private static String formatCatalogCondition(Catalog catalog, Table table) {
    return """
        (SELECT version = %1$d OR (SELECT (history ->> 'base_version')::int8 = %2$d
                   AND coalesce((history -> 'reset_versions_by_table' ->> %3$s)::int8, 0) <= %1$d
                 FROM json_extract_path(document::json, 'history', 'rows') history)
         FROM kiloshard.catalog)
        """
        .formatted(
            catalog.version(),
            catalog.getRowHistory().baseVersion(),
            SqlText.quoteLiteral(table.name().toSql()));
  }

  /** Deletes nothing once {@code catalogCondition} is false. */
  static void deleteRows(
      Connection connection,
      String catalogCondition,
      Table table,
      BucketSet buckets,
      Throttle throttle)
      throws SQLException, InterruptedException {
    String deleteSql =
        "DELETE " + BucketRows.formatSelection(table, buckets) + " AND " + catalogCondition;
    long fileNode = TablePages.queryFileNode(connection, table.name());
    long pageCount = TablePages.countPages(connection, table.name());
    for (long end = PAGES_PER_STATEMENT; end < pageCount; end += PAGES_PER_STATEMENT) {
      long startNanos = Environment.getNanos();
      executeDelete(
          connection, deleteSql + TablePages.formatPageRange(end - PAGES_PER_STATEMENT, end));
      throttle.sleepAfterDeletion(Environment.getNanos() - startNanos);
    }
    long startPage =
        hasUpdatingForeignKey(connection, table) ? 0 : Math.max(0, pageCount - PAGES_PER_STATEMENT);
    executeDelete(connection, deleteSql + " AND ctid >= '(%d,0)'".formatted(startPage));
    // A table rewrite may have moved rows to pages that were already scanned.
    if (TablePages.queryFileNode(connection, table.name()) != fileNode) {
      deleteRows(connection, catalogCondition, table, buckets, throttle);
    }
  }

  /** A write to a reference table can then move rows of any bucket to a page already scanned. */
  private static boolean hasUpdatingForeignKey(Connection connection, Table table)
      throws SQLException {
    return Queries.queryValue(
        connection,
        Boolean.class,
        "SELECT EXISTS (SELECT FROM pg_constraint WHERE conrelid = ?::regclass AND "
            + BucketRows.UPDATING_FOREIGN_KEY_CONDITION
            + ")",
        table.name().toSql());
  }
}
