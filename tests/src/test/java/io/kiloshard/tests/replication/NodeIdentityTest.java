package io.kiloshard.tests.replication;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.cli.node.Signals;
import io.kiloshard.controller.replication.ReplicationState;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.rpc.RpcServer;
import io.kiloshard.core.rpc.VersionRange;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.tests.harness.TestCluster;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Neither a node's name nor its WAL position is taken as proof of its data. */
class NodeIdentityTest {
  private static final String FIRST = "shard-0";
  private static final String SECOND = "shard-0-standby-0";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withStandbys(1)
            .withProxies(1)
            .start();
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE counter (value bigint)",
          "INSERT INTO counter VALUES (0)",
          "CREATE TABLE spread (id bigint PRIMARY KEY, value bigint) WITH (shard_key = 'id')",
          "INSERT INTO spread SELECT n, 0 FROM generate_series(1, 20) n");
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

  private static void setOtherPrimary(String nodeName) {
    waitUntil(
        "the other shard has a promotable standby",
        () -> !cluster.getStatus().at("/shards/1/degraded").asBoolean());
    if (!cluster.getStatus().at("/shards/1/primary").asText().equals(nodeName)) {
      cluster.runCommand("shard", "switchover", "shard-1", "--to", nodeName);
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
  void survivesTheLossOfEachNodeWhileNoControllerRuns() throws Exception {
    crashNodes(Role.CONTROLLER);
    try {
      cluster.crashNode(SECOND);
      long expected = incrementCounter();
      cluster.startNode(SECOND);
      try (MetadataStore store = MetadataStore.connect(cluster.getConfig())) {
        waitUntil(
            "the standby is promotable",
            () ->
                ReplicationState.readState(store, 0)
                    .filter(state -> state.value().promotable().containsKey(SECOND))
                    .isPresent());
      }
      cluster.crashNode(FIRST);
      assertThat(readCounter()).isEqualTo(expected);
      incrementCounter();
    } finally {
      cluster.startNode(FIRST);
      cluster.startNode(SECOND);
      startNodes(Role.CONTROLLER);
    }
  }

  @Test
  void closesTheSessionOfAnAdvisoryLockBeforeANewPrimaryGrantsIt() throws Exception {
    // The paused agent also serves the other shard, so the proxy keeps its connection.
    List<String> pausedNames = List.of(FIRST, cluster.getConfig().getNode(FIRST).agent());
    setOtherPrimary("shard-1-standby-0");
    cluster.crashNode("shard-1");
    try (Connection holder = cluster.openConnection();
        Connection rival = cluster.openConnection()) {
      executeSql(holder, "SELECT pg_advisory_lock(1)");
      pausedNames.forEach(cluster::pauseNode);
      try {
        // Until then, the rival's request would wait in the paused agent too.
        Thread.sleep(1200);
        waitUntil(
            "the rival has the lock",
            () -> queryString(rival, "SELECT pg_try_advisory_lock(1)").equals("t"));
        assertThatThrownBy(() -> holder.unwrap(PGConnection.class).getNotifications(1))
            .hasMessageContaining("lost an advisory lock");
      } finally {
        pausedNames.forEach(cluster::resumeNode);
      }
    } finally {
      cluster.startNode("shard-1");
    }
    cluster.waitUntilReady();
  }

  @Test
  void closesTheSessionOfAnAdvisoryLockWhoseCheckStaysUnanswered() throws Exception {
    try (Connection holder = cluster.openConnection();
        Connection primary = cluster.openShardConnection(FIRST)) {
      executeSql(holder, "SELECT pg_advisory_lock(2)");
      // The agent keeps sending heartbeats, so no timeout of the connection ends the check.
      List<Long> pids =
          List.of(
              queryLong(
                  primary, "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND objid = 2"));
      Signals.sendSignal("STOP", pids);
      try {
        assertThatThrownBy(() -> holder.unwrap(PGConnection.class).getNotifications(8000))
            .hasMessageContaining("lost an advisory lock");
      } finally {
        Signals.sendSignal("CONT", pids);
      }
    }
  }

  /** The agent's directory and the other shard are each the only witness once. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesOldDiskOfADegradedShardAfterACrashOfAllProcesses(boolean keepsAgentDirectory)
      throws Exception {
    String agentName = cluster.getConfig().getNode(FIRST).agent();
    setOtherPrimary("shard-1");
    cluster.stopNode(SECOND);
    long expected = incrementCounter() + 1;
    cluster.pauseNode(FIRST);
    Path oldDisk = copyDisk(FIRST);
    cluster.resumeNode(FIRST);
    readCounter();
    try (Connection connection = cluster.openConnection()) {
      executeSql(connection, "BEGIN", "UPDATE counter SET value = " + expected);
      if (!keepsAgentDirectory) {
        executeSql(connection, "UPDATE spread SET value = value + 1");
      }
      executeSql(connection, "COMMIT");
    }
    crashNodes(Role.PROXY);
    crashNodes(Role.AGENT);
    for (String name : List.of(FIRST, "shard-1", "shard-1-standby-0")) {
      cluster.crashNode(name);
    }
    eraseDelayedCounters();
    if (!keepsAgentDirectory) {
      DurableFiles.deleteTree(getDirectory(agentName));
    }
    Path currentDisk = Files.move(getDirectory(FIRST), oldDisk.resolveSibling("current-disk"));
    replaceDisk(FIRST, oldDisk);
    int logOffset = cluster.readLog(agentName).length();

    try {
      cluster.startNode(FIRST);
      cluster.startNode(agentName);
      String expectedLine =
          keepsAgentDirectory
              ? FIRST + " lacks acknowledged commits"
              : FIRST + " waits for shard-1";
      Callable<String> readLog = () -> cluster.readLog(agentName).substring(logOffset);
      waitUntil(
          "the agent decides",
          () ->
              readLog.call().contains(expectedLine) || readLog.call().contains("Serving " + FIRST));
      assertThat(readLog.call()).doesNotContain("Serving " + FIRST);
    } finally {
      cluster.stopNode(FIRST);
      replaceDisk(FIRST, currentDisk);
      cluster.runCommand("up");
    }
    assertThat(readCounter()).isEqualTo(expected);
  }

  /** A second election of the old disk records neither its position nor its first term. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyOfARefusedDiskRejoinsTheCurrentDisk(boolean restartsOldDisk) throws Exception {
    cluster.stopNode(SECOND);
    incrementCounter();
    cluster.pauseNode(FIRST);
    Path oldDisk = copyDisk(FIRST);
    cluster.resumeNode(FIRST);
    long expected = incrementCounter();
    cluster.stopNode(FIRST);
    Path currentDisk = Files.move(getDirectory(FIRST), oldDisk.resolveSibling("current-disk"));
    replaceDisk(FIRST, oldDisk);
    try {
      cluster.startNode(FIRST);
      waitUntil("the old disk is refused", () -> isStale(FIRST));
      cluster.startNode(SECOND);
      waitUntil("the standby has followed the old disk", () -> isStale(SECOND));
      if (restartsOldDisk) {
        try (Connection primary = cluster.openShardConnection(FIRST)) {
          executeSql(primary, "SELECT pg_switch_wal()");
        }
        long term = getShardStatus().get("term").asLong();
        cluster.killNode(FIRST);
        waitUntil("the old disk is elected", () -> getShardStatus().get("term").asLong() > term);
      }
    } finally {
      cluster.stopNode(FIRST);
      replaceDisk(FIRST, currentDisk);
      cluster.startNode(FIRST);
    }

    assertThat(readCounter()).isEqualTo(expected);
    waitUntil("the standby is promotable", () -> !isDegraded());
    switchPrimary(SECOND);
    assertThat(readCounter()).isEqualTo(expected);
  }

  @Test
  void waitsForAllNodesAfterAForcedStartWithAnOldLog() throws Exception {
    cluster.stopNode(SECOND);
    waitUntil("the standby is released", NodeIdentityTest::isDegraded);
    cluster.crashNode("metadata-0");
    cluster.startNode(SECOND);
    waitUntil("the standby is promotable", () -> !isDegraded());
    cluster.crashNode(FIRST);
    long expected = incrementCounter();
    cluster.runCommand("down");
    DurableFiles.deleteTree(getDirectory("metadata-1"));

    for (String name : List.of("metadata-0", "metadata-1")) {
      cluster.startNode(name);
    }
    for (String name : List.of("metadata-0", "metadata-1")) {
      waitUntil(
          name + " is forced",
          () -> cluster.tryCommand("metadata", "force-start", name).exitCode() == 0);
    }
    try {
      cluster.startNode(FIRST);
      cluster.startNode("shard-1");
      cluster.startNode("shard-1-standby-0");
      waitUntil(FIRST + " is in recovery", () -> isInRecovery(FIRST));
      startNodes(Role.CONTROLLER);
      // The other shard shows that a controller has had the time for an election.
      waitUntil(
          "the other shard has a primary",
          () -> !isInRecovery("shard-1") || !isInRecovery("shard-1-standby-0"));
      Thread.sleep(1000);
      assertThat(isInRecovery(FIRST)).isTrue();
    } finally {
      cluster.runCommand("up");
    }
    assertThat(readCounter()).isEqualTo(expected);
  }

  @Test
  void restartStopsNoNodeIfTheControllersSpeakAnOlderRpcVersion() throws Exception {
    List<NodeConfig> controllers = cluster.getConfig().getNodes(Role.CONTROLLER);
    for (NodeConfig controller : controllers) {
      cluster.crashNode(controller.name());
    }
    String metadataName = cluster.getConfig().getNodes(Role.METADATA).getFirst().name();
    long expectedPid = cluster.getPid(metadataName);
    var security =
        new RpcSecurity(cluster.getConfig().secret(), null, null, new VersionRange(3, 3));
    EventLoopGroup group = Transport.createEventLoopGroup("old-controller", 1);
    try (var _ =
        RpcServer.start(
            group, controllers.getFirst().getRpcAddress(), security, new ControlMethods())) {
      assertThat(cluster.tryCommand("restart").errorOutput())
          .contains("the peer speaks RPC versions 3 to 3", "stop every node with 'kiloshard down'")
          .doesNotContain("no controller is available");
      assertThat(cluster.getPid(metadataName)).isEqualTo(expectedPid);
    } finally {
      Transport.stopEventLoopGroup(group);
      for (NodeConfig controller : controllers) {
        cluster.startNode(controller.name());
      }
      cluster.waitUntilReady();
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
    crashNodes(Role.METADATA);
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
    startNodes(Role.METADATA);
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
    crashNodes(Role.METADATA);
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
          startNodes(Role.METADATA);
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

  private static boolean isInRecovery(String nodeName) throws SQLException {
    try (Connection connection = cluster.openShardConnection(nodeName)) {
      return queryString(connection, "SELECT pg_is_in_recovery()").equals("t");
    }
  }

  private static boolean isStale(String nodeName) throws SQLException {
    try (Connection connection = cluster.openShardConnection(nodeName)) {
      return queryString(connection, "SELECT stale FROM kiloshard.shard").equals("t");
    }
  }

  /** Deletes the counters that are saved once a second, as if the crash had preceded that. */
  private static void eraseDelayedCounters() throws IOException {
    try (MetadataStore store = MetadataStore.connect(cluster.getConfig())) {
      waitUntil("ZooKeeper is connected", store::isConnected);
      for (NodeConfig agent : cluster.getConfig().getNodes(Role.AGENT)) {
        Files.deleteIfExists(getDirectory(agent.name()).resolve("commit-counters.json"));
        store.updateRecord(
            "commit-counters/" + agent.name(),
            Object.class,
            _ -> Map.of("format_version", 1, "counters", Map.of()));
      }
    }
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
