package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that is paused inside a COPY does not keep its locks on the target. */
class PausedSourceTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void targetReleasesTheLocksOfAStalledCopy(boolean suspendsChecks) throws Exception {
    try (TestCluster cluster =
            TestCluster.builder()
                .withShards(2)
                .withAgents(2)
                .withProxies(1)
                .withStandbys(1)
                .start();
        Connection connection = cluster.openConnection();
        Connection target = cluster.openShardConnection("shard-1");
        Connection catalogLocker = cluster.openShardConnection("shard-1")) {
      Sql.executeSql(
          connection,
          "CREATE TABLE items (id int PRIMARY KEY)",
          "INSERT INTO items SELECT generate_series(1, 100)");
      if (suspendsChecks) {
        Sql.executeSql(connection, "ALTER TABLE items ADD CHECK (id < 0) NOT VALID");
        Sql.executeSql(catalogLocker, "BEGIN", "SELECT FROM kiloshard.catalog FOR UPDATE");
      } else {
        Sql.executeSql(target, "BEGIN", "LOCK items");
      }
      var move =
          CompletableFuture.runAsync(
              () -> cluster.runCommand("bucket", "move", "0", "--to", "shard-1"));
      if (suspendsChecks) {
        waitForBackend(target, "%suspend_constraints%", "Lock");
        Sql.executeSql(target, "BEGIN", "LOCK items");
        Sql.executeSql(catalogLocker, "ROLLBACK");
      }
      waitForBackend(target, "COPY %", "Lock");
      cluster.pauseNode("agent-0");
      try {
        Sql.executeSql(target, "ROLLBACK");
        waitForBackend(target, "COPY %", "Client");

        Sql.executeSql(
            target,
            "BEGIN",
            "SET LOCAL lock_timeout = '20s'",
            "SELECT FROM kiloshard.catalog FOR UPDATE",
            "LOCK items",
            "ROLLBACK");
        Polling.waitUntil(
            "DDL succeeds after the source's failover",
            () ->
                Sql.executeUpdate(connection, "ALTER TABLE items ADD IF NOT EXISTS note text")
                    == 0);
      } finally {
        cluster.resumeNode("agent-0");
      }
      move.join();
      assertThat(Sql.queryLong(target, "SELECT sum(id) FROM items WHERE note IS NULL"))
          .isEqualTo(5050);
    }
  }

  private static void waitForBackend(Connection target, String queryPattern, String waitType) {
    Polling.waitUntil(
        queryPattern + " has the wait event type " + waitType,
        () -> {
          Sql.executeSql(target, "SELECT pg_stat_clear_snapshot()");
          return Sql.queryLong(
                  target,
                  "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE ? AND wait_event_type = ?",
                  queryPattern,
                  waitType)
              > 0;
        });
  }
}
