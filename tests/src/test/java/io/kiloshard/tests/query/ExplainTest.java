package io.kiloshard.tests.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/** Keeps plans and refusals in plans.txt, where each line that starts with "> " is a statement. */
class ExplainTest {
  private static final Path ACTUAL_FILE = Path.of("target", "plans.txt");

  @Test
  void plansAndRefusalsMatchGoldenFile() throws SQLException, IOException {
    String expected = DifferentialFixture.readResource("plans.txt");
    var actual = new StringJoiner("\n\n", "", "\n");
    try (Connection connection = TestCluster.getShared().openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE SCHEMA plans",
          "SET search_path = plans",
          DifferentialFixture.readResource("schema.sql"));
      expected
          .lines()
          .filter(line -> line.startsWith("> "))
          .forEach(
              line -> actual.add(line + "\n" + explainStatement(connection, line.substring(2))));
    }
    Files.writeString(ACTUAL_FILE, actual.toString());
    assertThat(actual.toString())
        .as("after review, replace plans.txt by %s", ACTUAL_FILE.toAbsolutePath())
        .isEqualTo(expected);
  }

  /** Omits what depends on PostgreSQL's version or on the buckets that other tests have moved. */
  private static String explainStatement(Connection connection, String sql) {
    try {
      return Sql.queryRows(connection, "EXPLAIN " + sql).stream()
          .map(row -> row.getFirst().replaceFirst(" shards=\\d+", ""))
          .takeWhile(line -> !line.contains("Shard Plan:"))
          .collect(joining("\n"));
    } catch (SQLException error) {
      return error.getSQLState() + " " + error.getMessage();
    }
  }
}
