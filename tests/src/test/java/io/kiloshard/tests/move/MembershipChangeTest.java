package io.kiloshard.tests.move;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

class MembershipChangeTest {
  @Test
  void keepsPlansValidAndStillWritesTheNewReferenceCopy() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().withRedundantControlNodes().withShards(2).withProxies(2).start();
        // The controller changes the members through proxy 0, so proxy 1 is not told.
        Connection connection = cluster.openConnection(1)) {
      Sql.executeSql(
          connection,
          "CREATE TABLE events (id int) WITH (shard_key = 'id')",
          "CREATE TABLE regions (id int PRIMARY KEY) WITH (reference = true)");
      Sql.executeUpdate(connection, "INSERT INTO regions VALUES (?)", 1);
      // A COPY that has started cannot be planned again.
      CopyIn copy =
          connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY events FROM STDIN");

      cluster.runCommand("shard", "add", "--count=2");

      byte[] rows = "1\n2\n3\n4\n5\n6\n".getBytes(UTF_8);
      copy.writeToCopy(rows, 0, rows.length);
      assertThat(copy.endCopy()).isEqualTo(6);
      Sql.executeUpdate(connection, "INSERT INTO regions VALUES (?)", 2);
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM events")).isEqualTo(6);
      try (Connection addedShard = cluster.openShardConnection("shard-3")) {
        assertThat(Sql.queryLong(addedShard, "SELECT count(*) FROM public.regions")).isEqualTo(2);
        // The initial version, two tables, and one change for both shards.
        assertThat(Sql.queryLong(addedShard, "SELECT version FROM kiloshard.catalog")).isEqualTo(4);
      }
      assertCachedPagesSurviveAJoin(cluster, connection);
      assertConcurrentWritesReachAJoiningCopy(cluster, connection);
      assertDdlWaitsForTheCatalogLock(cluster, connection);
    }
  }

  /** The open transaction stands for a join that copies large reference tables. */
  private static void assertDdlWaitsForTheCatalogLock(TestCluster cluster, Connection connection)
      throws Exception {
    try (Connection other = cluster.openConnection();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Sql.executeSql(connection, "BEGIN", "CREATE TABLE first (id int)");
      var addition = executor.submit(() -> cluster.runCommand("shard", "add", "--no-rebalance"));
      var change = executor.submit(() -> Sql.executeUpdate(other, "CREATE TABLE second (id int)"));
      try {
        Polling.waitUntil(
            "both have waited for longer than the timeout of table locks",
            () ->
                cluster
                        .queryShards(
                            "SELECT FROM pg_locks WHERE waitstart < now() - interval '5.2 s'")
                        .size()
                    == 2);
      } finally {
        Sql.executeSql(connection, "COMMIT");
      }
      change.get();
      int commentCount = 0;
      do {
        Sql.executeSql(connection, "COMMENT ON TABLE second IS '" + ++commentCount + "'");
      } while (!addition.isDone());
      addition.get();
      assertThat(cluster.queryShards("SELECT obj_description('public.second'::regclass)"))
          .hasSize(7)
          .containsOnly(List.of(Integer.toString(commentCount)));
    }
  }

  private static void assertConcurrentWritesReachAJoiningCopy(
      TestCluster cluster, Connection connection) throws SQLException {
    var addition =
        CompletableFuture.runAsync(() -> cluster.runCommand("shard", "add", "--no-rebalance"));
    long rowCount = Sql.queryLong(connection, "SELECT count(*) FROM regions");
    while (!addition.isDone()) {
      try {
        rowCount += Sql.executeUpdate(connection, "INSERT INTO regions VALUES (?)", rowCount + 1);
      } catch (SQLException e) {
        assertThat(e.getSQLState()).isEqualTo("40001");
      }
    }
    addition.join();

    assertThat(cluster.queryShards("SELECT count(*) FROM public.regions"))
        .hasSize(6)
        .containsOnly(List.of(Long.toString(rowCount)));
  }

  private static void assertCachedPagesSurviveAJoin(TestCluster cluster, Connection connection)
      throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE orders (id int PRIMARY KEY, merchant int NOT NULL) WITH (shard_key = 'id')",
        "CREATE INDEX ON orders (merchant, id)",
        "INSERT INTO orders SELECT n, 1 FROM generate_series(1, 20) n");
    String page = "SELECT * FROM orders WHERE merchant = 1 ORDER BY id LIMIT 20";
    assertThat(Sql.countRowsFromShards(connection, page)).isEqualTo(20);

    cluster.runCommand("shard", "add", "--no-rebalance");

    assertThat(Sql.countRowsFromShards(connection, page)).isZero();
  }
}
