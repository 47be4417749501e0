package io.kiloshard.tests.replication;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.cli.node.Signals;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Neither a node's name nor its WAL position is taken as proof of its data. */
class NodeIdentityTest {
  private static final String FIRST = "shard-0";
  private static final String SECOND = "shard-0-standby-0";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = TestCluster.builder().withShards(2).withStandbys(1).withProxies(1).start();
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection, "CREATE TABLE counter (value bigint)", "INSERT INTO counter VALUES (0)");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void restoreRoles() {
    waitUntil("the shard has a promotable standby", () -> !isDegraded());
    if (!getPrimary().equals(FIRST)) {
      switchPrimary(FIRST);
    }
  }

  @Test
  void servesAfterTwoSwitchoversWithoutAWrite() throws Exception {
    long expected = incrementCounter();
    // The agent makes one more mark within 2 s of the last write.
    Thread.sleep(2500);

    switchPrimary(SECOND);
    switchPrimary(FIRST);

    assertThat(readCounter()).isEqualTo(expected);
    try (Connection primary = cluster.openShardConnection(FIRST)) {
      assertThat(
              queryRows(
                  primary,
                  "SELECT start_mark FROM kiloshard.epochs WHERE start_mark > 0 ORDER BY epoch"))
          .map(row -> Long.valueOf(row.getFirst()))
          .isSorted();
    }
  }

  @Test
  void switchoverFailsNoRepeatableReadTransaction() throws Exception {
    try (Connection connection = cluster.openConnection()) {
      // These transactions take a snapshot of both shards, and use shard 0 only later.
      executeSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
      assertThat(cluster.tryCommand("shard", "switchover", FIRST).errorOutput())
          .contains("open transactions");
      executeSql(connection, "SELECT value FROM counter", "COMMIT");

      var switchover = CompletableFuture.runAsync(() -> switchPrimary(SECOND));
      while (!switchover.isDone()) {
        executeSql(
            connection,
            "BEGIN ISOLATION LEVEL REPEATABLE READ",
            "SELECT 1",
            "SELECT value FROM counter",
            "COMMIT");
      }
      switchover.join();
    }
  }

  @Test
  @ExpectedToFail("journal/bug-lost-standby-without-controller.md")
  void commitsAfterTheLossOfAStandbyWhileNoControllerRuns() throws Exception {
    crashNodes(Role.CONTROLLER);
    cluster.crashNode(SECOND);
    try (Connection primary = cluster.openShardConnection(FIRST)) {
      primary.setNetworkTimeout(Runnable::run, 3000);
      executeSql(primary, "SELECT pg_logical_emit_message(true, 'test', '')");
    } finally {
      startNodes(Role.CONTROLLER);
      waitUntil("the standby is released", NodeIdentityTest::isDegraded);
      cluster.startNode(SECOND);
    }
  }

  @Test
  void switchoverWaitsForTheAgentOfItsTarget() throws Exception {
    String agentName = cluster.getConfig().getNode(SECOND).agent();
    cluster.crashNode(agentName);
    // The controller counts an agent as lost after 2.75 s.
    Thread.sleep(3500);

    var switchover = CompletableFuture.runAsync(() -> switchPrimary(SECOND));
    Thread.sleep(1000);
    cluster.startNode(agentName);

    switchover.join();
    cluster.waitUntilReady();
  }

  @Test
  void divergedOldDiskWithAHigherPositionLosesTheElection() throws Exception {
    crashNodes(Role.CONTROLLER);
    try (Connection primary = cluster.openShardConnection(FIRST)) {
      Signals.sendSignal(
          "STOP", List.of(queryLong(primary, "SELECT pid FROM pg_stat_replication")));
      executeSql(
          primary,
          "SELECT pg_logical_emit_message(false, 'padding', repeat('x', 30000000))",
          "SELECT pg_switch_wal()");
    }
    cluster.crashNode(FIRST);
    Path oldDisk = copyDisk(FIRST);
    startNodes(Role.CONTROLLER);
    waitUntil("the standby is elected", () -> getPrimary().equals(SECOND));
    cluster.startNode(FIRST);
    waitUntil("the old primary is repaired", () -> !isDegraded());
    long expected = incrementCounter();

    cluster.runCommand("down");
    replaceDisk(FIRST, oldDisk);
    cluster.runCommand("up");

    assertThat(readCounter()).isEqualTo(expected);
    assertThat(getPrimary()).isEqualTo(SECOND);
  }

  @Test
  void copyOfAStandbyAcknowledgesNoCommit() throws Exception {
    cluster.stopNode(SECOND);
    Path copy = copyDisk(SECOND);
    waitUntil("the standby is released", NodeIdentityTest::isDegraded);
    cluster.startNode(SECOND);
    waitUntil("the standby is promotable", () -> !isDegraded());
    crashNodes(Role.CONTROLLER);
    cluster.pauseNode(SECOND);

    try (PortBlock ports = PortBlock.reserve();
        Connection primary = cluster.openShardConnection(FIRST)) {
      executeSql(primary, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication");
      Process impostor =
          PostgresInstallation.findInstallation()
              .createProcess("postgres", copy, "-p", Integer.toString(ports.getPort(0)))
              .redirectErrorStream(true)
              .redirectOutput(Redirect.DISCARD)
              .start();
      try {
        String syncState;
        try {
          String streaming = " FROM pg_stat_replication WHERE state = 'streaming'";
          waitUntil(
              "the copy streams", () -> queryLong(primary, "SELECT count(*)" + streaming) > 0);
          syncState = queryString(primary, "SELECT sync_state" + streaming);
        } finally {
          cluster.resumeNode(SECOND);
          startNodes(Role.CONTROLLER);
        }
        assertThat(syncState).isEqualTo("async");

        long expected = incrementCounter();
        waitUntil("the standby has its slot again", () -> !isDegraded());
        cluster.killNode(FIRST);
        waitUntil("the standby is elected", () -> getPrimary().equals(SECOND));
        assertThat(readCounter()).isEqualTo(expected);
      } finally {
        Signals.signalProcessTree("KILL", impostor.pid());
        impostor.waitFor();
        DurableFiles.deleteTree(copy);
      }
    }
  }

  @Test
  void electsTheCurrentDiskAfterTheLossOfAllMetadata() throws Exception {
    cluster.stopNode(FIRST);
    long expected = incrementCounter();

    cluster.runCommand("down");
    for (NodeConfig member : cluster.getConfig().getNodes(Role.METADATA)) {
      DurableFiles.deleteTree(getDirectory(member.name()));
    }
    cluster.runCommand("up");

    assertThat(readCounter()).isEqualTo(expected);
  }

  @Test
  void leavesTheDiskOfAnotherShardUnchanged() throws Exception {
    cluster.stopNode(SECOND);
    Path ownDisk = copyDisk(SECOND);
    cluster.stopNode("shard-1-standby-0");
    replaceDisk(SECOND, copyDisk("shard-1-standby-0"));
    cluster.startNode("shard-1-standby-0");
    cluster.startNode(SECOND);

    try {
      waitUntil(
          "a controller refuses the disk",
          () ->
              (cluster.readLog("controller-0") + cluster.readLog("controller-1"))
                  .contains(SECOND + " has the disk of another shard"));
      assertThat(isDegraded()).isTrue();
      try (Connection standby = cluster.openShardConnection(SECOND)) {
        assertThat(queryString(standby, "SELECT identity FROM kiloshard.shard"))
            .isEqualTo(cluster.getConfig().createInitialRoutingTable().shards().get(1).identity());
      }
    } finally {
      cluster.stopNode(SECOND);
      replaceDisk(SECOND, ownDisk);
      cluster.startNode(SECOND);
    }
  }

  private static void switchPrimary(String nodeName) {
    cluster.runCommand("shard", "switchover", FIRST, "--to", nodeName);
    waitUntil(nodeName + " has a promotable standby", () -> !isDegraded());
  }

  private static long incrementCounter() throws SQLException {
    long value = readCounter() + 1;
    waitUntil(
        "the write is acknowledged",
        () -> {
          try (Connection connection = cluster.openConnection()) {
            executeSql(connection, "UPDATE counter SET value = " + value);
            return true;
          }
        });
    return value;
  }

  private static long readCounter() {
    var value = new long[1];
    waitUntil(
        "the shard serves",
        () -> {
          try (Connection connection = cluster.openConnection()) {
            value[0] = queryLong(connection, "SELECT value FROM counter");
            return true;
          }
        });
    return value[0];
  }

  private static void crashNodes(Role role) throws IOException {
    for (NodeConfig node : cluster.getConfig().getNodes(role)) {
      cluster.crashNode(node.name());
    }
  }

  private static void startNodes(Role role) throws IOException {
    for (NodeConfig node : cluster.getConfig().getNodes(role)) {
      cluster.startNode(node.name());
    }
  }

  private static Path copyDisk(String stoppedNodeName) throws IOException {
    Path copy = cluster.getDirectory().resolve(stoppedNodeName + ".copy");
    PostgresInstallation.runToCompletion(
        new ProcessBuilder("cp", "-a", getDirectory(stoppedNodeName).toString(), copy.toString()),
        "");
    return copy;
  }

  private static void replaceDisk(String stoppedNodeName, Path copy) throws IOException {
    DurableFiles.deleteTree(getDirectory(stoppedNodeName));
    Files.move(copy, getDirectory(stoppedNodeName));
  }

  private static Path getDirectory(String nodeName) {
    return cluster.getConfig().getNodeDirectory(nodeName);
  }

  private static String getPrimary() {
    return getShardStatus().get("primary").asText();
  }

  private static boolean isDegraded() {
    return getShardStatus().get("degraded").asBoolean();
  }

  private static JsonNode getShardStatus() {
    return cluster.getStatus().at("/shards/0");
  }
}
