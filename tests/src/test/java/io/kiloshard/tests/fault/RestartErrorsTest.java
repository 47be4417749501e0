package io.kiloshard.tests.fault;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Setting;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TimeBounds;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What transactions get while a shard restarts or fails over. Only shard-1 has a standby. */
@Tag(TimeBounds.TAG)
class RestartErrorsTest {
  private static final String BEGIN_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
  private static final String COUNT_ROWS = "SELECT count(*) FROM items";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    // A snapshot leaves a silent shard out after 1.15 s, which the failover must outlast.
    cluster =
        TestCluster.builder()
            .withShards(2)
            .withProxies(1)
            .withSetting(Setting.PROXY_EVENT_LOOPS, 4)
            .withSetting(Setting.FAILOVER_TIMEOUT_MILLIS, 2000)
            .start();
    cluster.runCommand("shard", "add-standby", "shard-1");
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE items (id int PRIMARY KEY, value int) WITH (shard_key = 'id')",
          "INSERT INTO items SELECT generate_series(1, 20), 0");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void waitForShards() throws SQLException {
    waitUntil(
        "no shard is degraded",
        () -> !cluster.getStatus().findValuesAsText("degraded").contains("true"));
    try (Connection connection = cluster.openConnection()) {
      waitUntil("both shards serve", () -> queryLong(connection, COUNT_ROWS) == 20);
    }
  }

  @Test
  void snapshotWaitsForARestartingShardButNotForAStoppedOne() throws Exception {
    try (Connection connection = cluster.openConnection()) {
      executeSql(connection, BEGIN_SNAPSHOT, COUNT_ROWS, "COMMIT");
      cluster.stopNode("shard-0");
      var begin = CompletableFuture.supplyAsync(() -> tryExecuteSql(connection, BEGIN_SNAPSHOT));
      Thread.sleep(200);
      cluster.startNode("shard-0");

      assertThat(begin.join()).isEqualTo("success");
      assertThat(queryLong(connection, COUNT_ROWS)).isEqualTo(20);
      executeSql(connection, "COMMIT");

      cluster.stopNode("shard-0");
      try {
        executeSql(connection, BEGIN_SNAPSHOT, "COMMIT");
        // The connections are spread over the proxy's event loops.
        for (int index = 0; index < 8; index++) {
          try (Connection other = cluster.openConnection()) {
            long startNanos = System.nanoTime();
            executeSql(other, BEGIN_SNAPSHOT, "COMMIT");
            assertThat(System.nanoTime() - startNanos).isLessThan(TimeUnit.SECONDS.toNanos(1));
          }
        }
      } finally {
        cluster.startNode("shard-0");
      }
    }
  }

  @Test
  void snapshotWaitsForTheFailoverOfASilentHost() throws Exception {
    List<String> pausedNames = List.of("shard-1", cluster.getConfig().getNode("shard-1").agent());
    try (Connection connection = cluster.openConnection()) {
      executeSql(connection, BEGIN_SNAPSHOT, COUNT_ROWS, "COMMIT");
      pausedNames.forEach(cluster::pauseNode);
      try {
        executeSql(connection, BEGIN_SNAPSHOT);

        assertThat(queryLong(connection, COUNT_ROWS)).isEqualTo(20);
      } finally {
        pausedNames.forEach(cluster::resumeNode);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/crash-fails-transactions.md",
      withExceptions = SQLException.class)
  void openTransactionOutlivesTheCrashOfItsShard() throws Exception {
    try (Connection connection = cluster.openConnection()) {
      executeSql(connection, "BEGIN", "UPDATE items SET value = value + 1");

      cluster.killNode("shard-0");

      executeSql(connection, "COMMIT");
    }
  }
}
