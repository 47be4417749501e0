package io.kiloshard.tests.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** What DDL leaves unaffected. The cluster is its own, because other DDL would interfere. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DdlImpactTest {
  private final TestCluster cluster =
      TestCluster.builder()
          .withShards(1)
          .withProxies(1)
          .withPostgresParameter("log_min_duration_statement", "0")
          .start();

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void statementIsPlannedAgainOnlyAfterAChangeOfItsTables() throws Exception {
    try (Connection connection = cluster.openConnection();
        Connection other = cluster.openConnection()) {
      Sql.executeSql(connection, "CREATE TABLE items (id int PRIMARY KEY) WITH (shard_key = 'id')");
      String query = "SELECT *, id AS marker FROM items WHERE id = ?";
      Sql.queryRows(connection, query, 1);

      Sql.executeSql(
          connection,
          "CREATE TABLE unrelated (id int, at timestamptz) WITH (shard_key = 'id')",
          "CREATE INDEX ON unrelated (at)",
          "ALTER TABLE unrelated ADD note text",
          "DROP TABLE unrelated");
      // A new plan would need a description, which waits for this lock.
      Sql.executeSql(other, "BEGIN", "LOCK items");
      Sql.executeSql(connection, "SET lock_timeout = '100ms'");
      try (var statement = connection.prepareStatement(query)) {
        statement.setInt(1, 1);
        assertThat(statement.getMetaData().getColumnCount()).isEqualTo(2);
      }
      Sql.executeSql(
          other,
          "ROLLBACK",
          "ALTER TABLE items ADD note text",
          "CREATE TABLE later ()",
          "INSERT INTO items VALUES (1, 'new')");

      assertThat(Sql.queryRows(connection, query, 1)).containsExactly(List.of("1", "new", "1"));
    }
  }

  @Test
  void addColumnKeepsOnlyThePlansThatCannotUseIt() throws Exception {
    try (Connection connection = cluster.openConnection();
        Connection other = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE parts (id int PRIMARY KEY) WITH (shard_key = 'id')",
          "INSERT INTO parts VALUES (1), (2)");
      List<String> keptStatements =
          List.of(
              "SELECT id FROM parts WHERE id = ?",
              "INSERT INTO parts (id) VALUES (?) RETURNING id",
              "DELETE FROM parts WHERE id = ? RETURNING id");
      for (String sql : keptStatements) {
        Sql.queryRows(connection, sql, 3);
      }
      String groupQuery = "SELECT id % 1 AS note FROM parts WHERE id > ? GROUP BY note";
      String castQuery = "SELECT * FROM json_populate_record(NULL::parts, '{}') WHERE 1 = ?";
      assertThat(Sql.queryRows(connection, groupQuery, 0)).hasSize(1);
      assertThat(Sql.queryRows(connection, castQuery, 1).getFirst()).hasSize(1);

      Sql.executeSql(other, "ALTER TABLE parts ADD note text", "BEGIN", "LOCK parts");
      Sql.executeSql(connection, "SET lock_timeout = '100ms'");
      for (String sql : keptStatements) {
        try (var statement = connection.prepareStatement(sql)) {
          statement.setInt(1, 3);
          assertThat(statement.getMetaData().getColumnCount()).isOne();
        }
      }
      Sql.executeSql(other, "ROLLBACK");

      assertThatThrownBy(() -> Sql.queryRows(connection, groupQuery, 0))
          .hasMessageContaining("GROUP BY");
      assertThat(Sql.queryRows(connection, castQuery, 1).getFirst()).hasSize(2);
    }
  }

  @Test
  void insertThatWaitsForDropColumnOmitsThatColumn() throws Exception {
    try (Connection connection = cluster.openConnection();
        Connection other = cluster.openConnection();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Sql.executeSql(
          other,
          "CREATE TABLE events (id int PRIMARY KEY, obsolete timestamptz DEFAULT now()) WITH (shard_key = 'id')",
          "BEGIN",
          "ALTER TABLE events DROP obsolete");
      Sql.executeSql(connection, "BEGIN");
      var rows =
          executor.submit(
              () -> Sql.queryRows(connection, "INSERT INTO events (id) VALUES (1) RETURNING id"));
      Polling.waitUntil("the INSERT waits", cluster::hasLockWaiter);

      Sql.executeSql(other, "COMMIT");

      assertThat(rows.get()).containsExactly(List.of("1"));
    }
  }

  @Test
  void sessionsShareOneQueryForTheirSearchPath() throws Exception {
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection, "CREATE TABLE paths ()", "SET search_path = app, public", "TABLE paths");
    }
    long queryCount = countSearchPathQueries();

    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection, "SET search_path = app, public", "SELECT 1 AS last_query FROM paths");
    }

    Polling.waitUntil(
        "the query is logged", () -> cluster.readLog("shard-0").contains("last_query"));
    assertThat(countSearchPathQueries()).isPositive().isEqualTo(queryCount);
  }

  private long countSearchPathQueries() throws IOException {
    return cluster
        .readLog("shard-0")
        .lines()
        .filter(line -> line.contains("unnest(pg_catalog.current_schemas"))
        .count();
  }
}
