package io.kiloshard.tests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

class OldDiskAfterMoveTest {
  /** A source that forgot its release would be a second owner for proxies with stale routing. */
  @Test
  void refusesDiskThatLacksOnlyTheRelease() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(connection, "CREATE TABLE items (item bigint) WITH (shard_key = 'item')");

      restoreDiskAfter(cluster, () -> cluster.runCommand("bucket", "move", "2", "--to", "shard-1"));

      Sql.assertSqlState(SqlState.UNAVAILABLE, connection, "SELECT count(*) FROM items");
    }
  }

  @Test
  void acceptedDiskAdoptsTheMovesThatItMissed() throws Exception {
    String countBucketRows = "SELECT count(*) FROM items WHERE kiloshard.get_bucket(item) = ";
    String insertRows = "INSERT INTO items SELECT generate_series(1, 10000)";
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection, "CREATE TABLE items (item bigint) WITH (shard_key = 'item')", insertRows);
      long lostRowCount = Sql.queryLong(connection, countBucketRows + 1023);
      assertThat(lostRowCount).isPositive();
      restoreDiskAfter(
          cluster,
          () -> {
            cluster.runCommand("bucket", "move", "2", "--to", "shard-1");
            cluster.runCommand("bucket", "move", "1023", "--to", "shard-0");
          });

      cluster.runCommand("node", "accept-data-loss", "shard-0");
      cluster.waitUntilReady();

      Sql.executeSql(connection, insertRows);
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM items"))
          .isEqualTo(20_000 - lostRowCount);
      try (Connection shard = cluster.openShardConnection("shard-0")) {
        Polling.waitUntil(
            "the rows of bucket 2 are deleted",
            () -> Sql.queryLong(shard, countBucketRows + 2) == 0);
      }
    }
  }

  /** Gives shard-0 the disk that it had before {@code moves}, and waits until that is refused. */
  private static void restoreDiskAfter(TestCluster cluster, Runnable moves) throws Exception {
    Path directory = cluster.getConfig().getNodeDirectory("shard-0");
    Path oldCopy = directory.resolveSibling("shard-0.old");
    cluster.pauseNode("shard-0");
    PostgresInstallation.runToCompletion(
        new ProcessBuilder("cp", "-a", directory.toString(), oldCopy.toString()), "");
    cluster.resumeNode("shard-0");

    moves.run();
    cluster.stopNode("shard-0");
    DurableFiles.deleteTree(directory);
    Files.move(oldCopy, directory);
    cluster.startNode("shard-0");

    String agentName = cluster.getConfig().getNode("shard-0").agent();
    Polling.waitUntil(
        "the agent refuses the disk",
        () -> cluster.readLog(agentName).contains("lacks acknowledged commits"));
  }
}
