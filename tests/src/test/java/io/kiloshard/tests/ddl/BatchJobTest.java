package io.kiloshard.tests.ddl;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What temporary tables and materialized views do beyond one session. */
class BatchJobTest {
  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void createSchema() throws SQLException {
    cluster = TestCluster.builder().withShards(2).withProxies(2).start();
    connection = cluster.openConnection(0);
    executeSql(
        connection,
        "CREATE TABLE orders (buyer int PRIMARY KEY, merchant int, amount int) WITH (shard_key = 'buyer')",
        "INSERT INTO orders SELECT n, n % 10, 1 FROM generate_series(1, 200) n");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    connection.close();
    cluster.close();
  }

  @Test
  void temporaryTablesArePrivateAndEndWithTheirSession() throws Exception {
    try (Connection first = cluster.openConnection(0);
        Connection second = cluster.openConnection(0)) {
      executeSql(first, "CREATE TEMP TABLE staged AS SELECT 1 AS id", "CREATE TEMP SEQUENCE ids");
      executeSql(second, "CREATE TEMP TABLE staged AS SELECT 2 AS id");

      assertThat(queryLong(first, "TABLE staged")).isEqualTo(1);
      assertThat(queryLong(second, "TABLE staged")).isEqualTo(2);
      assertSqlState("42P01", connection, "TABLE staged");
      assertThat(cluster.runPostgresProgram("pg_dump", ""))
          .contains("orders")
          .doesNotContain("temporary");
      String schema =
          queryString(
              first,
              "SELECT relnamespace::regnamespace FROM pg_class WHERE oid = 'staged'::regclass");
      executeSql(second, "SET ROLE kiloshard_application");
      assertSqlState("42501", second, "TABLE " + schema + ".staged");
    }
    waitUntilNoTemporarySchema();
  }

  @Test
  void permanentRelationsCannotDependOnTemporaryOnes() throws Exception {
    executeSql(
        connection,
        "CREATE TABLE archive AS SELECT 1 AS id",
        "CREATE VIEW archived AS TABLE archive",
        "CREATE TABLE events (id int) PARTITION BY RANGE (id)");
    try (Connection job = cluster.openConnection(0)) {
      executeSql(
          job,
          "CREATE TEMP TABLE ranges (id int) PARTITION BY RANGE (id)",
          "CREATE TEMP TABLE low_range PARTITION OF ranges FOR VALUES FROM (-9) TO (0)",
          "CREATE TEMP TABLE staged (id int PRIMARY KEY)",
          "CREATE TEMP TABLE details (id int REFERENCES staged)");

      assertSqlState("42809", job, "ALTER TABLE ranges ATTACH PARTITION archive DEFAULT");
      assertSqlState("42809", job, "CREATE TABLE other_range PARTITION OF ranges DEFAULT");
      assertSqlState("42809", job, "ALTER TABLE events ATTACH PARTITION staged DEFAULT");
      assertSqlState("42P16", job, "CREATE TABLE notes (id int REFERENCES staged)");
      assertSqlState("0A000", job, "CREATE OR REPLACE VIEW archived AS TABLE staged");
      assertSqlState("0A000", job, "CREATE MATERIALIZED VIEW summary AS TABLE staged");
    }
    waitUntilNoTemporarySchema();
    assertThat(queryLong(connection, "TABLE archived")).isEqualTo(1);
  }

  @Test
  void missingSchemaDoesNotMakeATableTemporary() throws Exception {
    try (Connection job = cluster.openConnection(0)) {
      executeSql(job, "CREATE TEMP TABLE staged (id int)", "SET search_path = missing");

      assertSqlState("0A000", job, "CREATE TABLE results (id int)");
      assertSqlState("0A000", job, "SELECT 1 AS id INTO results");
      assertThat(queryLong(job, "SELECT count(*) FROM staged")).isZero();
    }
    waitUntilNoTemporarySchema();
  }

  @Test
  void restartedProxyDropsTheTablesOfItsSessions() throws Exception {
    try (Connection survivor = cluster.openConnection(0);
        Connection lost = cluster.openConnection(1)) {
      executeSql(survivor, "CREATE TEMP TABLE kept AS SELECT 1");
      executeSql(lost, "CREATE TEMP TABLE orphaned AS SELECT 1");

      cluster.killNode("proxy-1");

      waitUntil(
          "the temporary objects are dropped",
          () -> cluster.queryShards("SELECT FROM pg_class WHERE relname = 'orphaned'").isEmpty());
      assertThat(queryLong(survivor, "TABLE kept")).isEqualTo(1);
    }
    waitUntilNoTemporarySchema();
    cluster.waitUntilReady();
  }

  @Test
  void applicationUserCanOnlyRead() throws SQLException {
    executeSql(connection, "CREATE MATERIALIZED VIEW counts AS SELECT count(*) FROM orders");
    try (Connection application = cluster.openConnection(1)) {
      executeSql(application, "SET ROLE kiloshard_application");

      assertThat(queryLong(application, "TABLE counts")).isEqualTo(200);
      assertSqlState("42501", application, "REFRESH MATERIALIZED VIEW counts");
      assertSqlState("42501", application, "CREATE TEMP TABLE staged (id int)");
      assertSqlState("42501", application, "CREATE TABLE copies AS TABLE orders");
      assertSqlState(
          "42809",
          application,
          "MERGE INTO counts USING orders ON false WHEN NOT MATCHED THEN INSERT VALUES (1)");
    }
  }

  @Test
  void refreshBlocksOnlyAnotherRefresh() throws Exception {
    executeSql(
        connection,
        "CREATE MATERIALIZED VIEW refreshed WITH (shard_key = 'buyer') AS SELECT buyer FROM orders");
    try (Connection first = cluster.openConnection(0);
        Connection second = cluster.openConnection(1)) {
      executeSql(
          first,
          "BEGIN",
          "INSERT INTO orders VALUES (0, 0, 0)",
          "REFRESH MATERIALIZED VIEW refreshed");
      var waiting =
          CompletableFuture.supplyAsync(
              () -> Sql.tryExecuteSql(second, "REFRESH MATERIALIZED VIEW refreshed"));
      waitUntil("the second refresh waits", cluster::hasLockWaiter);

      assertThat(queryLong(connection, "SELECT count(*) FROM refreshed")).isEqualTo(200);
      executeSql(first, "COMMIT");
      assertThat(waiting.get()).isEqualTo(Sql.tryExecuteSql(first, "SELECT"));
      assertThat(queryLong(connection, "SELECT count(*) FROM refreshed")).isEqualTo(201);
    } finally {
      executeSql(connection, "DELETE FROM orders WHERE buyer = 0");
    }
  }

  @Test
  void dumpRestoresAMaterializedView() throws Exception {
    executeSql(
        connection,
        "CREATE SCHEMA reports",
        "CREATE TABLE reports.sales WITH (shard_key = 'buyer') AS TABLE orders",
        "CREATE MATERIALIZED VIEW reports.total AS SELECT sum(amount) FROM reports.sales",
        "DELETE FROM reports.sales WHERE buyer > 50");

    String dump = cluster.runPostgresProgram("pg_dump", "", "--clean", "--schema=reports");
    cluster.runPostgresProgram("psql", dump, "--no-psqlrc", "--set=ON_ERROR_STOP=1");

    assertThat(queryLong(connection, "TABLE reports.total")).isEqualTo(200);
    executeSql(connection, "REFRESH MATERIALIZED VIEW reports.total");
    assertThat(queryLong(connection, "TABLE reports.total")).isEqualTo(50);
  }

  @Test
  void newShardReplaysTablesFromQueries() throws SQLException {
    try (Connection job = cluster.openConnection(1)) {
      assertThat(
              executeUpdate(
                  job,
                  "CREATE TEMP TABLE selected WITH (shard_key = 'buyer') AS SELECT buyer, ? FROM orders WHERE buyer <= ?",
                  "label",
                  100))
          .isEqualTo(100);
      executeSql(
          job,
          "CREATE TABLE saved WITH (shard_key = 'buyer') AS TABLE selected",
          "CREATE MATERIALIZED VIEW sums WITH (shard_key = 'merchant') AS SELECT merchant, sum(amount) FROM orders GROUP BY 1");

      cluster.runCommand("shard", "add");

      executeSql(job, "REFRESH MATERIALIZED VIEW sums");
      assertThat(
              queryRows(
                  job,
                  "SELECT count(*), min(\"?column?\"), (SELECT sum(sum) FROM sums) FROM selected NATURAL JOIN saved"))
          .containsExactly(List.of("100", "label", "200"));
    }
  }

  private static void waitUntilNoTemporarySchema() throws Exception {
    waitUntil(
        "the temporary objects are dropped",
        () ->
            cluster
                .queryShards("SELECT FROM pg_namespace WHERE nspname ~ '^kiloshard_temporary'")
                .isEmpty());
  }
}
