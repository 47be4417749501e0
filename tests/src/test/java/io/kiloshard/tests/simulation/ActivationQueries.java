package io.kiloshard.tests.simulation;

import com.google.common.reflect.Reflection;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Answers the JDBC queries with which an agent loads the state of a {@link SimulatedPostgres}. Any
 * other query fails the simulation, and needs a case here.
 */
final class ActivationQueries {
  private ActivationQueries() {}

  static Connection createConnection(SimulatedPostgres server) {
    return Reflection.newProxy(
        Connection.class,
        (_, method, arguments) ->
            method.getName().endsWith("Statement") ? createStatement(server, arguments) : null);
  }

  private static PreparedStatement createStatement(SimulatedPostgres server, Object[] prepared) {
    return Reflection.newProxy(
        PreparedStatement.class,
        (_, method, arguments) ->
            method.getName().equals("executeQuery")
                ? createResultSet(
                    runQuery(server, (String) (prepared != null ? prepared : arguments)[0]))
                : method.getName().equals("execute") ? false : null);
  }

  private static ResultSet createResultSet(List<? extends List<?>> rows) {
    var iterator = rows.iterator();
    var currentRow = new ArrayList<Object>();
    return Reflection.newProxy(
        ResultSet.class,
        (_, method, arguments) -> {
          if (method.getName().equals("getMetaData")) {
            return Reflection.newProxy(ResultSetMetaData.class, (_, _, _) -> currentRow.size());
          }
          if (!method.getName().equals("next")) {
            return arguments == null ? null : currentRow.get((int) arguments[0] - 1);
          }
          currentRow.clear();
          return iterator.hasNext() && currentRow.addAll(iterator.next());
        });
  }

  private static List<? extends List<?>> runQuery(SimulatedPostgres server, String sql) {
    if (sql.contains("FROM kiloshard.epochs")) {
      return server.startMarkByEpoch.entrySet().stream()
          .map(epoch -> List.of(epoch.getKey(), epoch.getValue()))
          .toList();
    }
    if (sql.startsWith("SELECT accepted_epoch")) {
      return List.of(List.of(0L));
    }
    if (sql.startsWith("SELECT has_page_leases")) {
      return List.of(List.of(false));
    }
    if (sql.contains("FROM kiloshard.timestamp_ceiling")) {
      return List.of(List.of(server.timestampCeiling));
    }
    if (sql.startsWith("SELECT gid FROM pg_prepared_xacts")) {
      return server.preparedByName.keySet().stream().map(List::of).toList();
    }
    if (sql.startsWith("SELECT DISTINCT n.nspname, c.relname")) {
      return Workload.TABLES.stream().map(table -> List.of(table.schema(), table.name())).toList();
    }
    // No function exists.
    if (sql.contains("pg_catalog.pg_proc")) {
      return List.of();
    }
    return List.of(answerSelfTest(sql));
  }

  /** The model accepts every layout of a snapshot file, so the agent's test of it passes. */
  private static List<String> answerSelfTest(String sql) {
    var snapshot = new MvccStore.Snapshot(3, 3, Set.of());
    if (sql.contains("pg_read_file(")) {
      return SnapshotFiles.formatExportRow(/* pid= */ 1, snapshot);
    }
    if (sql.contains("pg_current_snapshot()")) {
      return List.of(snapshot.toString(), "1", "t");
    }
    if (sql.contains("'max_prepared_transactions'")) {
      // So few IDs make late reads need the saved bases, and make some files overflow.
      return List.of("24");
    }
    if (sql.equals("SELECT pg_current_xact_id()")) {
      return List.of("3");
    }
    if (sql.contains("FROM kiloshard.snapshot_test")) {
      return List.of("{3,4}");
    }
    throw new UnsupportedOperationException("unknown query: " + sql);
  }
}
