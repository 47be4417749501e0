package io.kiloshard.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.TlsConfig;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCertificates;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TransferLoad;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollingRestartTest {
  private static final String NEW_PASSWORD = "rotated-password";

  @TempDir Path directory;

  @Test
  void rotatesPasswordAndCertificateWithoutFailingStatements() throws Exception {
    Path certificate = directory.resolve("host.crt");
    Path key = directory.resolve("host.key");
    TestCertificates.createCertificate(directory, "next");
    TestCertificates.createCertificate(directory, "host");
    Path authorities =
        Files.writeString(
            directory.resolve("ca.crt"),
            Files.readString(certificate) + Files.readString(directory.resolve("next.crt")));
    var tls =
        new TlsConfig(true, true, certificate.toString(), key.toString(), authorities.toString());
    try (TestCluster cluster =
        TestCluster.builder().withRedundantControlNodes().withShards(3).withTls(tls).start()) {
      // The shards of agent-0 have no standby, and that of agent-1 has one.
      cluster.runCommand("shard", "add-standby", "shard-1");
      String oldPassword = cluster.getUser().password();
      Map<String, Long> oldPids = readPids(cluster);
      var credentials = new Properties();
      credentials.setProperty("password", oldPassword);
      long stepCount;
      try (var load = TransferLoad.start(cluster, credentials)) {
        // A client reads the configuration file when it connects.
        load.waitForProgress();
        Files.move(directory.resolve("next.crt"), certificate, StandardCopyOption.REPLACE_EXISTING);
        Files.move(directory.resolve("next.key"), key, StandardCopyOption.REPLACE_EXISTING);
        // The clients read the file when they connect, so it is replaced atomically.
        Path nextConfig =
            Files.writeString(
                Files.createTempFile(cluster.getDirectory(), "next", ".yaml"),
                Files.readString(cluster.getConfigFile())
                    .replace(
                        oldPassword, NEW_PASSWORD + "\"\n  previous_password: \"" + oldPassword));
        Files.move(nextConfig, cluster.getConfigFile(), StandardCopyOption.ATOMIC_MOVE);
        load.waitForProgress();

        cluster.runCommand("restart");

        load.waitForProgress();
        // A draining proxy closes its idle connections, and then refuses new ones.
        assertThat(load.getErrors())
            .allSatisfy(
                error ->
                    assertThat(error.getSQLState())
                        .as("%s", error)
                        .isIn("57P01", "57P03", "08001", "08006"));
        stepCount = load.countSteps();
      }
      readPids(cluster)
          .forEach((name, pid) -> assertThat(pid).as(name).isNotEqualTo(oldPids.get(name)));
      assertThat(cluster.getStatus().at("/shards/1/primary").asText()).isEqualTo("shard-1");
      credentials.setProperty("password", NEW_PASSWORD);
      credentials.setProperty("sslmode", "verify-full");
      credentials.setProperty("sslrootcert", certificate.toString());
      try (Connection connection = cluster.openConnection(0, credentials)) {
        assertThat(TransferLoad.checkState(connection)).isGreaterThanOrEqualTo(stepCount);
      }
      for (NodeConfig node : cluster.getConfig().getNodes(Role.SHARD)) {
        assertThat(cluster.getConfig().getNodeDirectory(node.name()).resolve("server.crt"))
            .hasSameTextualContentAs(certificate);
      }
      credentials.setProperty("password", "neither-password");
      assertThatThrownBy(() -> cluster.openConnection(0, credentials).close())
          .hasMessageContaining("password authentication failed");
    }
  }

  @Test
  void keepsTheQuorumAndHoldsStatementsForASlowAgent() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder()
                .withRedundantControlNodes()
                .withShards(2)
                .withAgents(1)
                .withProxies(1)
                .start();
        var load = TransferLoad.start(cluster, new Properties())) {
      long metadataPid = cluster.getPid("metadata-0");
      cluster.stopNode("metadata-2");
      assertThat(cluster.tryCommand("restart").errorOutput()).contains("quorum", "metadata-2");
      assertThat(cluster.getPid("metadata-0")).isEqualTo(metadataPid);
      cluster.startNode("metadata-2");
      cluster.waitUntilReady();

      long agentPid = cluster.getPid("agent-0");
      var restart = CompletableFuture.runAsync(() -> cluster.runCommand("restart"));
      Polling.waitUntil(
          "the agent has a new process",
          Duration.ofMinutes(5),
          () -> cluster.getPid("agent-0") != agentPid);
      cluster.pauseNode("agent-0");
      // Longer than a statement waits for an unplanned outage.
      Thread.sleep(Duration.ofSeconds(11));
      cluster.resumeNode("agent-0");
      restart.join();

      load.waitForProgress();
      assertThat(load.getErrors())
          .extracting(SQLException::getSQLState)
          .isSubsetOf("57P01", "57P03", "08001", "08006");
    }
  }

  /** The home shard is restarted without a standby, and then by switchovers. */
  @Test
  void completesWhileSessionsHoldAndAwaitAnAdvisoryLock() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder()
                .withRedundantControlNodes()
                .withShards(1)
                .withAgents(1)
                .withProxies(1)
                .start();
        var load = TransferLoad.start(cluster, new Properties());
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var isStopped = new AtomicBoolean();
      try {
        for (int index = 0; index < 2; index++) {
          executor.execute(() -> holdAdvisoryLock(cluster, isStopped));
        }
        Polling.waitUntil("one session awaits the lock", () -> hasAdvisoryLockWaiter(cluster));
        cluster.runCommand("restart");

        cluster.runCommand("shard", "add-standby", "shard-0");
        Polling.waitUntil("one session awaits the lock", () -> hasAdvisoryLockWaiter(cluster));
        assertThat(cluster.tryCommand("shard", "switchover", "shard-0").errorOutput())
            .contains("session-level advisory lock");
        cluster.runCommand("restart");
      } finally {
        isStopped.set(true);
      }

      load.waitForProgress();
      assertThat(load.getErrors())
          .extracting(SQLException::getSQLState)
          .isSubsetOf("57P01", "57P03", "08001", "08006");
      long stepCount = load.countSteps();
      try (Connection connection = cluster.openConnection()) {
        assertThat(TransferLoad.checkState(connection)).isGreaterThanOrEqualTo(stepCount);
      }
    }
  }

  private static boolean hasAdvisoryLockWaiter(TestCluster cluster) throws SQLException {
    return !cluster
        .queryShards("SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
        .isEmpty();
  }

  /** Like an application's leader election, this takes the lock again after each disconnection. */
  private static void holdAdvisoryLock(TestCluster cluster, AtomicBoolean isStopped) {
    while (!isStopped.get()) {
      try (Connection connection = cluster.openConnection()) {
        Sql.executeSql(connection, "SELECT pg_advisory_lock(1)");
        while (!isStopped.get()) {
          Sql.executeSql(connection, "SELECT pg_sleep(0.05)");
        }
      } catch (SQLException lostLock) {
        LockSupport.parkNanos(50_000_000);
      }
    }
  }

  private static Map<String, Long> readPids(TestCluster cluster) {
    return cluster.getConfig().nodes().stream()
        .collect(Collectors.toMap(NodeConfig::name, node -> cluster.getPid(node.name())));
  }
}
