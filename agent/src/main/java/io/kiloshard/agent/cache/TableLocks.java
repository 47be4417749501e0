package io.kiloshard.agent.cache;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks PostgreSQL which tables cannot be read, since a statement's text does not name them all. */
final class TableLocks {
  private static final String QUERY =
      """
      SELECT ARRAY[nspname, relname]::text[]
        FROM pg_catalog.pg_locks
        JOIN pg_catalog.pg_class ON pg_class.oid = relation
        JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace
       WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock' AND granted AND relkind IN ('r', 'p')
      """;

  private TableLocks() {}

  /**
   * Returns the committed names of the tables that any session has locked exclusively. Completes on
   * the event loop, and restarts the runtime instead of failing.
   */
  static CompletableFuture<List<TableName>> listLockedTables(ShardRuntime runtime) {
    var tables = new CompletableFuture<List<TableName>>();
    runtime.startThread(
        "table-locks",
        () -> {
          var names = new ArrayList<TableName>();
          try {
            runtime.withConnection(connection -> addLockedTables(connection, names));
          } catch (SQLException | SqlException e) {
            runtime.restart("cannot read pg_locks: " + e.getMessage());
          }
          runtime.getEventLoop().execute(() -> tables.complete(names));
        });
    return tables;
  }

  private static List<TableName> addLockedTables(Connection connection, List<TableName> names)
      throws SQLException {
    for (java.sql.Array array : Queries.queryColumn(connection, java.sql.Array.class, QUERY)) {
      var parts = (String[]) array.getArray();
      names.add(new TableName(parts[0], parts[1]));
    }
    return names;
  }
}
