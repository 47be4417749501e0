package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Stored rows that would fail a constraint today reach a new shard unchanged. */
class CopiedRowChecksTest {
  private static final String CONSTRAINTS_QUERY =
      """
      SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint
       WHERE connamespace = 'public'::regnamespace ORDER BY conname
      """;

  /** The domain accepts the rows only in this session, and the coupons expire at once. */
  private static final String[] SCHEMA = {
    "SET app.minimum = 0",
    "CREATE DOMAIN score AS int NOT NULL CHECK (VALUE > coalesce(nullif(pg_catalog.current_setting('app.minimum', true), '')::int, 1000))",
    "CREATE TABLE levels (id score PRIMARY KEY) WITH (reference = true)",
    "CREATE TABLE players (id int PRIMARY KEY, best score, history score[], name text) WITH (shard_key = 'id')",
    "CREATE TABLE coupons (id int, expires timestamptz CHECK (expires > now())) WITH (shard_key = 'id')",
    "INSERT INTO levels VALUES (1), (2)",
    "INSERT INTO players SELECT n, n, ARRAY[n] FROM generate_series(1, 200) n",
    "UPDATE players p SET best = (SELECT best FROM players WHERE id = p.id AND id > 20)"
  };

  @Test
  void shardJoinsWithRowsThatViolateConstraints() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().withShards(1).withAgents(1).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(connection, SCHEMA);
      Sql.executeSql(
          connection,
          "INSERT INTO coupons SELECT generate_series(1, 50), 'infinity'",
          "UPDATE coupons SET expires = clock_timestamp() + interval '1 microsecond'");
      boolean hasUnvalidatedNotNull = connection.getMetaData().getDatabaseMajorVersion() >= 18;
      if (hasUnvalidatedNotNull) {
        Sql.executeSql(connection, "ALTER TABLE players ADD NOT NULL name NOT VALID");
      }
      List<List<String>> expectedConstraints = cluster.queryShards(CONSTRAINTS_QUERY);

      cluster.runCommand("moves", "throttle", "1");
      var addition = CompletableFuture.runAsync(() -> cluster.runCommand("shard", "add"));
      Polling.waitUntil("the target has copied rows", () -> hasCopiedRows(cluster));
      try (Connection target = cluster.openShardConnection("shard-1")) {
        // A reader's table lock must not block the import.
        Sql.executeSql(target, "BEGIN", "TABLE players");
        Sql.executeSql(
            connection,
            "UPDATE players SET name = 'changed' WHERE id <= 100",
            "INSERT INTO players SELECT n, n, ARRAY[n], 'new' FROM generate_series(201, 250) n",
            "UPDATE coupons SET expires = clock_timestamp() + interval '1 microsecond'");
        String rowsQuery = "SELECT * FROM players LEFT JOIN coupons USING (id) ORDER BY id";
        List<List<String>> expectedRows = Sql.queryRows(connection, rowsQuery);
        cluster.runCommand("moves", "throttle", "0");
        addition.join();
        Sql.executeSql(target, "COMMIT");

        assertThat(Sql.queryRows(connection, rowsQuery)).hasSize(250).isEqualTo(expectedRows);
        assertThat(Sql.queryLong(target, "SELECT count(*) FROM levels")).isEqualTo(2);
        assertThat(Sql.queryRows(target, CONSTRAINTS_QUERY)).isEqualTo(expectedConstraints);
        Sql.assertSqlState("23514", target, "INSERT INTO coupons VALUES (1, '2000-01-01')");
        Sql.assertSqlState("23514", target, "INSERT INTO levels VALUES (3)");
        if (hasUnvalidatedNotNull) {
          Sql.assertSqlState("23502", target, "INSERT INTO players VALUES (0)");
        }
      }
      assertThat(
              Sql.executeUpdate(
                  connection, "UPDATE coupons SET expires = now() + interval '1 microsecond'"))
          .as("rows that both shards check against the client's time")
          .isEqualTo(50);
      Sql.assertSqlState("42501", connection, "SELECT kiloshard.suspend_checks()");
      Sql.assertSqlState("42501", connection, "SELECT kiloshard.set_replication_role('replica')");
      Sql.assertSqlState("42501", connection, "SELECT kiloshard.suspend_constraints()");
    }
  }

  private static boolean hasCopiedRows(TestCluster cluster) {
    return cluster.getStatus().findValues("copied_row_count").stream()
        .anyMatch(count -> count.asLong() > 0);
  }
}
