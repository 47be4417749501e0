package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

class LostRoutingTableTest {
  @Test
  void commandsKeepAnAddedShardThatZooKeeperHasLost() throws IOException {
    try (TestCluster cluster =
        TestCluster.builder().withShards(1).withAgents(1).withProxies(1).start()) {
      cluster.runCommand("shard", "add", "--no-rebalance");
      cluster.runCommand("bucket", "move", "7", "--to", "shard-1");
      deleteMetadata(cluster);
      cluster.runCommand("up");

      assertThat(cluster.tryCommand("shard", "remove", "shard-1").errorOutput())
          .contains("ZooKeeper has lost the shards with the IDs [1]");
      assertThat(cluster.getConfig().getNodeDirectory("shard-1")).isNotEmptyDirectory();
      assertThat(cluster.tryCommand("shard", "add").errorOutput())
          .contains("ZooKeeper has lost the shards with the IDs [1]");
    }
  }

  @Test
  void electsAnAddedStandbyThatZooKeeperHasLost() throws Exception {
    String standbyName = "shard-0-standby-0";
    try (TestCluster cluster =
        TestCluster.builder().withShards(1).withAgents(1).withProxies(1).start()) {
      cluster.runCommand("shard", "add-standby", "shard-0");
      cluster.runCommand("shard", "switchover", "shard-0");
      cluster.stopNode("shard-0");
      try (Connection connection = cluster.openConnection()) {
        Sql.executeSql(connection, "CREATE TABLE notes (id int)", "INSERT INTO notes VALUES (1)");
      }
      deleteMetadata(cluster);
      cluster.runCommand("up");

      assertThat(cluster.tryCommand("shard", "remove-standby", standbyName).errorOutput())
          .contains(standbyName + " is the primary");
      try (Connection connection = cluster.openConnection()) {
        assertThat(Sql.queryLong(connection, "SELECT id FROM notes")).isOne();
      }
    }
  }

  private static void deleteMetadata(TestCluster cluster) throws IOException {
    cluster.runCommand("down");
    for (NodeConfig node : cluster.getConfig().getNodes(Role.METADATA)) {
      DurableFiles.deleteTree(cluster.getConfig().getNodeDirectory(node.name()));
    }
  }
}
