package io.kiloshard.tests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.assertj.core.api.SoftAssertions;

/**
 * Runs each line of a script on a cluster and on one PostgreSQL, and compares the outcomes. A line
 * that starts with REFUSED must fail with 0A000, and the text after {@code <<<} is COPY data.
 */
public final class StatementScripts {
  private static final String REFUSED = "REFUSED ";

  private static TestCluster cluster;

  private StatementScripts() {}

  /**
   * A function is checked against the equally named tables of other schemas too, so scripts do not
   * share the cluster in which other tests leave theirs.
   */
  private static synchronized TestCluster getCluster() {
    if (cluster == null) {
      cluster = TestCluster.builder().start();
    }
    return cluster;
  }

  /** Runs the resource {@code name}.sql in the package of {@code testClass}. */
  public static void assertSameOutcomes(Class<?> testClass, String name)
      throws SQLException, IOException {
    var softly = new SoftAssertions();
    try (var schema = new MirroredSchema(getCluster(), "script_" + name.replace('-', '_'));
        var input = requireNonNull(testClass.getResourceAsStream(name + ".sql"))) {
      for (String line : new String(input.readAllBytes(), UTF_8).lines().toList()) {
        if (line.startsWith(REFUSED)) {
          softly.check(
              () ->
                  Sql.assertSqlState(
                      "0A000", schema.getClusterConnection(), line.substring(REFUSED.length())));
        } else if (!line.startsWith("--")) {
          softly.check(
              () ->
                  schema.assertSameOutcome(
                      line,
                      connection ->
                          executeLine(
                              connection,
                              connection.equals(schema.getClusterConnection())
                                  ? line
                                  : removePlacement(line))));
        }
      }
    }
    softly.assertAll();
  }

  private static String removePlacement(String sql) {
    return sql.replaceAll("WITH \\((shard_key|reference|global)[^)]*\\)", "");
  }

  private static Object executeLine(Connection connection, String line)
      throws SQLException, IOException {
    String[] parts = line.split(" <<< ", 2);
    if (parts.length == 2) {
      return Sql.copyText(connection, parts[0], parts[1].translateEscapes());
    }
    try (var statement = connection.createStatement()) {
      return statement.execute(line)
          ? Sql.readRows(statement.getResultSet())
          : statement.getUpdateCount();
    }
  }
}
