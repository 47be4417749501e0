package io.kiloshard.tests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A schema in a cluster and in a plain PostgreSQL, which both receive every committed change. */
public final class MirroredSchema implements AutoCloseable {
  /** Work whose result must be the same in both databases. */
  public interface Action {
    Object run(Connection connection) throws SQLException, IOException;
  }

  private final TestPostgres postgres = TestPostgres.start();
  private final Connection oracleConnection;
  private final Connection clusterConnection;
  private final String name;

  public MirroredSchema(TestCluster cluster, String name) throws SQLException {
    this.name = name;
    oracleConnection = postgres.openConnection();
    clusterConnection = cluster.openConnection();
    executeOnBoth("CREATE SCHEMA " + name, "SET search_path = " + name);
  }

  public Connection getClusterConnection() {
    return clusterConnection;
  }

  public Connection getOracleConnection() {
    return oracleConnection;
  }

  /**
   * Runs statements that must succeed. The plain server gets them without the placement options.
   */
  public void executeOnBoth(String... statements) throws SQLException {
    for (String sql : statements) {
      Sql.executeSql(clusterConnection, sql);
      Sql.executeSql(
          oracleConnection, sql.replaceAll("WITH \\((shard_key|reference|global).*\\)", ""));
    }
  }

  /** Asserts that {@code action} has equal results, or fails with the same SQLSTATE. */
  public void assertSameOutcome(String description, Action action) throws IOException {
    var outcomes = new ArrayList<Object>();
    var messages = new ArrayList<String>();
    for (Connection connection : List.of(clusterConnection, oracleConnection)) {
      try {
        outcomes.add(action.run(connection));
      } catch (SQLException error) {
        outcomes.add("SQLSTATE " + error.getSQLState());
        messages.add(error.getMessage());
      }
    }
    assertThat(outcomes.getFirst())
        .as("%s %s", description, messages)
        .isEqualTo(outcomes.getLast());
  }

  /** Asserts that a query succeeds with the same rows in the same order, and returns them. */
  public List<List<String>> assertSameRows(String sql, Object... parameters) throws SQLException {
    List<List<String>> expected = Sql.queryRows(oracleConnection, sql, parameters);
    assertThat(Sql.queryRows(clusterConnection, sql, parameters))
        .as("%s %s", sql, Arrays.asList(parameters))
        .isEqualTo(expected);
    return expected;
  }

  @Override
  public void close() throws SQLException {
    try (postgres;
        oracleConnection;
        clusterConnection) {
      Sql.executeSql(clusterConnection, "DROP SCHEMA " + name + " CASCADE");
    }
  }
}
