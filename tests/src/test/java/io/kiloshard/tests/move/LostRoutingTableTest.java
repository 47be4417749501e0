package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.controller.backup.Archive;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LostRoutingTableTest {
  private static final class RemovedStandbyException extends Exception {
    private static final long serialVersionUID = 1;
  }

  @Test
  void commandsKeepAnAddedShardThatZooKeeperHasLost() throws IOException {
    try (TestCluster cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(1)
            .withAgents(1)
            .withProxies(1)
            .start()) {
      cluster.runCommand("shard", "add", "--no-rebalance");
      cluster.runCommand("bucket", "move", "7", "--to", "shard-1");
      deleteDisks(cluster, Role.METADATA, Role.CONTROLLER);
      cluster.runCommand("up");

      assertThat(cluster.tryCommand("shard", "remove", "shard-1").errorOutput())
          .contains("ZooKeeper has lost the shards with the IDs [1]");
      assertThat(cluster.getConfig().getNodeDirectory("shard-1")).isNotEmptyDirectory();
      assertThat(cluster.tryCommand("shard", "add").errorOutput())
          .contains("ZooKeeper has lost the shards with the IDs [1]");
    }
  }

  @Test
  void controllerRestoresTheTableAndTheBackupRequest(@TempDir Path archive) throws Exception {
    try (TestCluster cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withAgents(1)
            .withProxies(1)
            .start()) {
      try (Connection connection = cluster.openConnection()) {
        Sql.executeSql(
            connection,
            "CREATE TABLE items (id int PRIMARY KEY) WITH (shard_key = 'id')",
            "INSERT INTO items SELECT generate_series(1, 100)");
      }
      cluster.runCommand("shard", "add");
      cluster.runCommand("shard", "remove", "shard-0");
      cluster.runCommand("backup", "create", "--to=" + archive);
      deleteDisks(cluster, Role.METADATA);
      long lastPointMillis = Archive.open(archive).listPoints().last();
      cluster.runCommand("up");

      try (Connection connection = cluster.openConnection()) {
        assertThat(Sql.executeUpdate(connection, "DELETE FROM items")).isEqualTo(100);
        Sql.executeSql(connection, "DROP TABLE items");
      }
      Polling.waitUntil(
          "archiving continues",
          () -> cluster.getStatus().at("/backup/last_point_millis").asLong() > lastPointMillis);
    }
  }

  /** With {@code hasOldCopy}, the controllers' copy of the table precedes the standby. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsAnAddedStandbyThatZooKeeperHasLost(boolean hasOldCopy) throws Exception {
    String standbyName = "shard-0-standby-0";
    try (TestCluster cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(1)
            .withAgents(1)
            .withProxies(1)
            .start()) {
      Path tableFile =
          cluster.getConfig().getNodeDirectory("controller-0").resolve("routing-table.json");
      Polling.waitUntil("the table is saved", () -> Files.exists(tableFile));
      byte[] oldTable = Files.readAllBytes(tableFile);
      cluster.runCommand("shard", "add-standby", "shard-0");
      cluster.runCommand("shard", "switchover", "shard-0");
      cluster.stopNode("shard-0");
      try (Connection connection = cluster.openConnection()) {
        Sql.executeSql(connection, "CREATE TABLE notes (id int)", "INSERT INTO notes VALUES (1)");
      }
      deleteDisks(cluster, Role.METADATA, Role.CONTROLLER);
      if (hasOldCopy) {
        for (NodeConfig node : cluster.getConfig().getNodes(Role.CONTROLLER)) {
          Path directory =
              Files.createDirectories(cluster.getConfig().getNodeDirectory(node.name()));
          Files.write(directory.resolve(tableFile.getFileName()), oldTable);
        }
      }
      cluster.runCommand("up");

      assertThat(cluster.tryCommand("shard", "remove-standby", standbyName).errorOutput())
          .contains(standbyName + " is the primary");
      try (Connection connection = cluster.openConnection()) {
        assertThat(Sql.queryLong(connection, "SELECT id FROM notes")).isOne();
      }
    }
  }

  /** An agent can have promoted the standby after the controllers saved their copies. */
  @Test
  void keepsAStandbyThatTheConfigurationOfTheControllersLacks() throws Exception {
    try (TestCluster cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(1)
            .withAgents(1)
            .withProxies(1)
            .start()) {
      String oldConfig = Files.readString(cluster.getConfigFile());
      cluster.runCommand("shard", "add-standby", "shard-0");
      for (Path file : listTableFiles(cluster)) {
        Polling.waitUntil(
            "the copy has the standby",
            () -> Files.exists(file) && Files.readString(file).contains("shard-0-standby-0"));
      }
      deleteDisks(cluster, Role.METADATA);
      Files.writeString(cluster.getConfigFile(), oldConfig);

      assertThat(restoreRoutingTable(cluster).shards().getFirst().nodes()).hasSize(2);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/metadata-loss-restores-removed-standby.md",
      withExceptions = RemovedStandbyException.class)
  void outdatedCopyRestoresNoRemovedStandby() throws Exception {
    try (TestCluster cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(1)
            .withAgents(1)
            .withProxies(1)
            .withStandbys(2)
            .start()) {
      String oldTable = waitForTableCopy(cluster, "shard-0");
      try (Connection connection = cluster.openConnection()) {
        Sql.executeSql(connection, "CREATE TABLE notes (id int)", "INSERT INTO notes VALUES (1)");
      }
      cluster.runCommand("shard", "remove-standby", "shard-0-standby-0");
      replaceMetadata(cluster, oldTable);
      if (restoreRoutingTable(cluster).shards().getFirst().nodes().size() == 3) {
        throw new RemovedStandbyException();
      }
      cluster.runCommand("up");

      assertThat(cluster.getStatus().at("/shards/0/nodes")).hasSize(2);
      try (Connection connection = cluster.openConnection()) {
        assertThat(Sql.queryLong(connection, "SELECT id FROM notes")).isOne();
      }
    }
  }

  /** The last known primary stays in the table, since it can have the only copy of some writes. */
  @Test
  void removesAFormerPrimaryThatOnlyAnOutdatedCopyHas() throws Exception {
    String standbyName = "shard-0-standby-0";
    try (TestCluster cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(1)
            .withAgents(1)
            .withProxies(1)
            .withStandbys(1)
            .start()) {
      cluster.runCommand("shard", "switchover", "shard-0");
      String oldTable = waitForTableCopy(cluster, standbyName);
      Polling.waitUntil(
          "shard-0 is promotable", () -> !cluster.getStatus().at("/shards/0/degraded").asBoolean());
      cluster.runCommand("shard", "switchover", "shard-0");
      cluster.runCommand("shard", "remove-standby", standbyName);
      replaceMetadata(cluster, oldTable);
      // The shard waits for its former primary, so the command up would time out.
      for (NodeConfig node : cluster.getConfig().nodes()) {
        cluster.startNode(node.name());
      }
      Polling.waitUntil(
          "the forced promotion succeeds",
          () ->
              cluster
                      .tryCommand("shard", "switchover", "shard-0", "--to=shard-0", "--force")
                      .exitCode()
                  == 0);
      cluster.waitUntilReady();
      assertThat(cluster.getStatus().at("/shards/0/nodes")).hasSize(2);

      cluster.runCommand("shard", "remove-standby", standbyName);

      assertThat(cluster.getStatus().at("/shards/0/nodes")).hasSize(1);
    }
  }

  /** Starts only ZooKeeper and the controllers, and returns the table that the leader creates. */
  private static RoutingTable restoreRoutingTable(TestCluster cluster) throws IOException {
    for (Role role : List.of(Role.METADATA, Role.CONTROLLER)) {
      for (NodeConfig node : cluster.getConfig().getNodes(role)) {
        cluster.startNode(node.name());
      }
    }
    try (MetadataStore store = MetadataStore.connect(cluster.getConfig())) {
      Polling.waitUntil(
          "the routing table exists",
          () -> store.isConnected() && store.readRoutingTable().isPresent());
      return store.readRoutingTable().orElseThrow();
    }
  }

  private static String waitForTableCopy(TestCluster cluster, String primaryName)
      throws IOException {
    Path file = listTableFiles(cluster).getFirst();
    Polling.waitUntil(
        "the table is saved with the primary " + primaryName,
        () ->
            Files.exists(file)
                && Json.decode(Files.readAllBytes(file), RoutingTable.class)
                    .shards()
                    .getFirst()
                    .primary()
                    .equals(primaryName));
    return Files.readString(file);
  }

  /** Stops the cluster, deletes ZooKeeper's data and gives each controller {@code tableCopy}. */
  private static void replaceMetadata(TestCluster cluster, String tableCopy) throws IOException {
    deleteDisks(cluster, Role.METADATA);
    for (Path file : listTableFiles(cluster)) {
      Files.writeString(file, tableCopy);
    }
  }

  private static List<Path> listTableFiles(TestCluster cluster) {
    return cluster.getConfig().getNodes(Role.CONTROLLER).stream()
        .map(
            node -> cluster.getConfig().getNodeDirectory(node.name()).resolve("routing-table.json"))
        .toList();
  }

  private static void deleteDisks(TestCluster cluster, Role... roles) throws IOException {
    cluster.runCommand("down");
    for (NodeConfig node :
        Stream.of(roles).flatMap(role -> cluster.getConfig().getNodes(role).stream()).toList()) {
      DurableFiles.deleteTree(cluster.getConfig().getNodeDirectory(node.name()));
    }
  }
}
