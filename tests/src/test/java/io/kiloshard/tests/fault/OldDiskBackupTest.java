package io.kiloshard.tests.fault;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Setting;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No restore point comes from a disk that may lack acknowledged commits. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OldDiskBackupTest {
  private static final class CurrentDiskRefusedException extends Exception {
    private static final long serialVersionUID = 1;
  }

  @TempDir static Path archive;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withAgents(2)
            .withProxies(1)
            .withSetting(Setting.BACKUP_POINT_INTERVAL_MILLIS, 200)
            .start();
    cluster.runCommand("backup", "create", "--to", archive.toString());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void takesNoPointWhileAShardWaitsForWitnesses() throws Exception {
    cluster.stopNode("agent-0");
    cluster.stopNode("agent-1");
    cluster.stopNode("shard-0");
    waitUntil("archiving fails", () -> getBackupError().contains("shard-0"));
    List<String> expectedPoints = listPoints();
    int logOffset = cluster.readLog("agent-0").length();
    try {
      cluster.startNode("shard-0");
      cluster.startNode("agent-0");
      waitUntil(
          "the agent has waited for 5 s",
          () -> cluster.readLog("agent-0").indexOf("shard-0 waits for shard-1", logOffset) >= 0);

      assertThat(getBackupError()).contains("shard-0", "is not serving");
      assertThat(listPoints()).isEqualTo(expectedPoints);
    } finally {
      cluster.startNode("agent-1");
      cluster.waitUntilReady();
    }
    waitForPoint();
  }

  @Test
  @Order(2)
  void takesNoPointUntilTheRepairHasSucceeded() throws Exception {
    createTable("items");
    OldDisks.restoreDiskAfter(cluster, "shard-1", () -> dropColumn("items"));
    waitUntil("archiving fails", () -> getBackupError().contains("shard-1"));
    List<String> expectedPoints = listPoints();
    try {
      assertRepairIsRefused("shard-1");

      waitUntil("status names the repair", () -> getBackupError().contains("accept-data-loss"));
      assertThat(listPoints()).isEqualTo(expectedPoints);
    } finally {
      cluster.runCommand("node", "accept-data-loss", "shard-1", "--accept-drop", "999999");
    }
    waitForPoint();
  }

  @Test
  @Order(3)
  @ExpectedToFail(
      value = "journal/bugs/restore-point-of-refused-disk.md",
      withExceptions = CurrentDiskRefusedException.class)
  void servesTheCurrentDiskAfterARefusedRepair() throws Exception {
    createTable("orders");
    Path oldCopy = OldDisks.copyDisk(cluster, "shard-0", ".old");
    dropColumn("orders");
    cluster.stopNode("shard-0");
    Path currentCopy = oldCopy.resolveSibling("shard-0.current");
    Path directory = cluster.getConfig().getNodeDirectory("shard-0");
    Files.move(directory, currentCopy);
    Files.move(oldCopy, directory);
    cluster.startNode("shard-0");
    OldDisks.waitUntilStale(cluster, "shard-0");
    assertRepairIsRefused("shard-0");
    int logOffset = cluster.readLog("agent-0").length();

    OldDisks.restoreDisk(cluster, "shard-0", currentCopy);

    waitUntil(
        "the disk is served or refused",
        () ->
            cluster.readLog("agent-0").indexOf("Serving shard-0", logOffset) >= 0
                || cluster.readLog("agent-0").indexOf("lacks acknowledged", logOffset) >= 0);
    try (Connection shard = cluster.openShardConnection("shard-0")) {
      if (queryString(shard, "SELECT stale FROM kiloshard.shard").equals("t")) {
        throw new CurrentDiskRefusedException();
      }
    }
  }

  private static void createTable(String name) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE " + name + " (id int PRIMARY KEY, price int) WITH (shard_key = 'id')",
          "INSERT INTO " + name + " SELECT n, n FROM generate_series(1, 50) n");
    }
  }

  private static void dropColumn(String tableName) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      executeSql(connection, "ALTER TABLE " + tableName + " DROP price");
    }
  }

  private static void assertRepairIsRefused(String nodeName) {
    assertThat(cluster.tryCommand("node", "accept-data-loss", nodeName).errorOutput())
        .contains("--accept-drop");
  }

  private static String getBackupError() {
    return cluster.getStatus().at("/backup/error").asText();
  }

  private static void waitForPoint() {
    int pointCount = listPoints().size();
    waitUntil("there are new points", () -> listPoints().size() >= pointCount + 2);
  }

  private static List<String> listPoints() {
    return cluster.runCommand("backup", "list", "--from=" + archive).lines().toList();
  }
}
