package io.kiloshard.tests.fault;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.MetadataRecords;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TimeBounds;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An old disk returns after the proxy, the agents and their saved commit counters were lost. */
class HostCrashTest {
  private static final List<String> AGENT_NAMES = List.of("agent-0", "agent-1");
  private static final String BALANCE = "SELECT balance FROM accounts WHERE account_id = ";

  /** An account of each shard, by shard ID. */
  private static final long[] ACCOUNT_IDS = new long[2];

  /** Whether the witness starts late, and whether an operator then ends the wait for it. */
  enum Lateness {
    NONE,
    AWAITED,
    SKIPPED
  }

  private static final class OldDiskServedException extends Exception {
    private static final long serialVersionUID = 1;
  }

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        TestCluster.builder().withRedundantControlNodes().withShards(2).withProxies(1).start();
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE accounts (account_id bigint PRIMARY KEY, balance bigint) WITH (shard_key = 'account_id')",
          "INSERT INTO accounts SELECT n, 100 FROM generate_series(1, 20) n");
    }
    for (int shardId = 0; shardId < 2; shardId++) {
      try (Connection shard = cluster.openShardConnection("shard-" + shardId)) {
        ACCOUNT_IDS[shardId] = queryLong(shard, "SELECT min(account_id) FROM accounts");
      }
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** The transfer writes shard 0 first, which makes it the decision shard. */
  @ParameterizedTest
  @CsvSource({"0, NONE", "1, NONE", "1, AWAITED", "0, SKIPPED"})
  void refusesDiskThatLacksItsPartOfATransfer(int oldShardId, Lateness lateness) throws Exception {
    boolean isWitnessLate = lateness != Lateness.NONE;
    String oldNode = "shard-" + oldShardId;
    String witnessNode = "shard-" + (1 - oldShardId);
    Path oldCopy = OldDisks.copyDisk(cluster, oldNode, ".old");
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "BEGIN",
          "UPDATE accounts SET balance = balance - 10 WHERE account_id = " + ACCOUNT_IDS[0],
          "UPDATE accounts SET balance = balance + 10 WHERE account_id = " + ACCOUNT_IDS[1],
          "COMMIT");
      assertThat(queryLong(connection, "SELECT sum(balance) FROM accounts")).isEqualTo(2000);
    }
    eraseOtherWitnesses();
    Path currentCopy = OldDisks.copyDisk(cluster, oldNode, ".current");
    OldDisks.restoreDisk(cluster, oldNode, oldCopy);
    Polling.waitUntil(oldNode + " is ready", () -> cluster.isReady(oldNode));
    if (isWitnessLate) {
      cluster.stopNode(witnessNode);
    }
    startAgentsAndProxy();
    if (isWitnessLate) {
      String agentName = cluster.getConfig().getNode(oldNode).agent();
      Polling.waitUntil(
          "the agent has waited for 5 s",
          () -> cluster.readLog(agentName).contains(oldNode + " waits for " + witnessNode));
      assertThat(cluster.runCommand("status")).contains(oldNode + " waits for " + witnessNode);
      assertThat(cluster.isReady(agentName)).isFalse();
      if (lateness == Lateness.SKIPPED) {
        cluster.runCommand("node", "skip-witnesses");
        Polling.waitUntil(
            "the old disk serves without a witness", () -> cluster.isReady(agentName));
      }
      cluster.startNode(witnessNode);
    }

    Polling.waitUntil("the witness serves", () -> tryReadBalance(1 - oldShardId));
    try (Connection connection = cluster.openConnection();
        Connection shard = cluster.openShardConnection(oldNode)) {
      assertSqlState(SqlState.UNAVAILABLE, connection, BALANCE + ACCOUNT_IDS[oldShardId]);
      assertThat(queryString(shard, "SELECT stale FROM kiloshard.shard")).isEqualTo("t");
    }
    if (oldShardId == 1 && !isWitnessLate) {
      assertRestartKeepsOtherShardServing(oldNode);
    }

    OldDisks.restoreDisk(cluster, oldNode, currentCopy);
    if (lateness == Lateness.SKIPPED) {
      // The current disk lacks the epoch in which the old one has served.
      Polling.waitUntil(
          "the loss of that epoch is accepted",
          () ->
              cluster
                  .tryCommand("node", "accept-data-loss", oldNode)
                  .errorOutput()
                  .contains("Accepted"));
    }
    cluster.waitUntilReady();
    try (Connection connection = cluster.openConnection()) {
      assertThat(queryLong(connection, "SELECT sum(balance) FROM accounts")).isEqualTo(2000);
    }
  }

  @Test
  @Tag(TimeBounds.TAG)
  void refusesSnapshotOfAWholeHostThatWasIdle() throws Exception {
    // The agent makes one more mark within 2 s of the last write, and saves it within 1 s.
    Thread.sleep(3500);
    Path oldCopy = OldDisks.copyDisk(cluster, "shard-0", ".old");
    Thread.sleep(2000);
    String agentName = cluster.getConfig().getNode("shard-0").agent();
    ProcessHandle agent = ProcessHandle.of(cluster.getPid(agentName)).orElseThrow();
    LocalCluster.open(cluster.getConfigFile())
        .markStopped(List.of(cluster.getConfig().getNode(agentName)));
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection, "UPDATE accounts SET balance = balance WHERE account_id = " + ACCOUNT_IDS[0]);
      agent.destroyForcibly();
    }
    agent.onExit().get();
    cluster.crashNode("proxy-0");
    DurableFiles.deleteTree(cluster.getConfig().getNodeDirectory(agentName));
    OldDisks.restoreDisk(cluster, "shard-0", oldCopy);
    startAgentsAndProxy();

    assertThat(acceptLossIfRefused()).isTrue();
  }

  @Test
  void runningAgentReplacesItsLostCounterRecord() throws Exception {
    String path = "commit-counters/" + cluster.getConfig().getNode("shard-0").agent();
    try (Connection connection = cluster.openConnection();
        MetadataStore store = MetadataStore.connect(cluster.getConfig())) {
      Polling.waitUntil(
          "the record exists", () -> store.readRecord(path, Object.class).isPresent());
      MetadataRecords.deleteRecord(cluster.getConfig(), path);

      executeSql(
          connection, "UPDATE accounts SET balance = balance WHERE account_id = " + ACCOUNT_IDS[0]);

      Polling.waitUntil(
          "the record exists again", () -> store.readRecord(path, Object.class).isPresent());
    }
  }

  /** The snapshot precedes the commit by less than 2 s, so ZooKeeper may not have been told. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-disk-serves.md",
      withExceptions = OldDiskServedException.class)
  void refusesSnapshotOfAWholeHost() throws Exception {
    Path oldCopy = OldDisks.copyDisk(cluster, "shard-0", ".old");
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection, "UPDATE accounts SET balance = -1 WHERE account_id = " + ACCOUNT_IDS[0]);
    }
    eraseOtherWitnesses();
    OldDisks.restoreDisk(cluster, "shard-0", oldCopy);
    startAgentsAndProxy();

    boolean isRefused = acceptLossIfRefused();
    try (Connection connection = cluster.openConnection()) {
      if (!isRefused && queryLong(connection, BALANCE + ACCOUNT_IDS[0]) != -1) {
        throw new OldDiskServedException();
      }
    }
  }

  /** Returns whether the disk of shard-0 was refused, once the cluster serves again. */
  private static boolean acceptLossIfRefused() throws SQLException {
    String agentName = cluster.getConfig().getNode("shard-0").agent();
    Polling.waitUntil(
        "the disk is served or refused", () -> cluster.isReady(agentName) || isStale("shard-0"));
    boolean isRefused = isStale("shard-0");
    if (isRefused) {
      cluster.runCommand("node", "accept-data-loss", "shard-0");
    }
    cluster.waitUntilReady();
    return isRefused;
  }

  private static boolean isStale(String nodeName) throws SQLException {
    try (Connection shard = cluster.openShardConnection(nodeName)) {
      return queryString(shard, "SELECT stale FROM kiloshard.shard").equals("t");
    }
  }

  private static void assertRestartKeepsOtherShardServing(String oldNode) {
    cluster.runCommand("down");
    CommandResult result = cluster.tryCommand("up");
    assertThat(result.exitCode()).isOne();
    assertThat(result.errorOutput())
        .contains("the cluster runs", oldNode + " lacks acknowledged commits");
    assertThat(tryReadBalance(0)).isTrue();
  }

  private static boolean tryReadBalance(int shardId) {
    try (Connection connection = cluster.openConnection()) {
      return queryLong(connection, BALANCE + ACCOUNT_IDS[shardId]) != 100;
    } catch (SQLException e) {
      return false;
    }
  }

  /** Deletes the saved counters, as if the crash had come within a second of the transfer. */
  private static void eraseOtherWitnesses() throws IOException {
    cluster.crashNode("proxy-0");
    try (MetadataStore store = MetadataStore.connect(cluster.getConfig())) {
      Polling.waitUntil("ZooKeeper is connected", store::isConnected);
      for (String name : AGENT_NAMES) {
        cluster.crashNode(name);
        DurableFiles.deleteTree(cluster.getConfig().getNodeDirectory(name));
        store.updateRecord(
            "commit-counters/" + name,
            Object.class,
            _ -> Map.of("format_version", 1, "counters", Map.of()));
      }
    }
  }

  private static void startAgentsAndProxy() throws IOException {
    for (String name : AGENT_NAMES) {
      cluster.startNode(name);
    }
    cluster.startNode("proxy-0");
  }
}
