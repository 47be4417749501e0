package io.kiloshard.tests.fault;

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
      Path directory = cluster.getConfig().getNodeDirectory("shard-0");
      Path oldCopy = directory.resolveSibling("shard-0.old");
      cluster.pauseNode("shard-0");
      PostgresInstallation.runToCompletion(
          new ProcessBuilder("cp", "-a", directory.toString(), oldCopy.toString()), "");
      cluster.resumeNode("shard-0");

      cluster.runCommand("bucket", "move", "2", "--to", "shard-1");
      cluster.stopNode("shard-0");
      DurableFiles.deleteTree(directory);
      Files.move(oldCopy, directory);
      cluster.startNode("shard-0");

      String agentName = cluster.getConfig().getNode("shard-0").agent();
      Polling.waitUntil(
          "the agent refuses the disk",
          () -> cluster.readLog(agentName).contains("lacks acknowledged commits"));
      Sql.assertSqlState(SqlState.UNAVAILABLE, connection, "SELECT count(*) FROM items");
    }
  }
}
