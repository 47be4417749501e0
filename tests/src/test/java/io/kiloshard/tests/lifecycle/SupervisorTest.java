package io.kiloshard.tests.lifecycle;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.node.Signals;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class SupervisorTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(1)
            .withAgents(1)
            .withProxies(1)
            .start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void startsNoProcessWhosePidItCannotRecord() throws Exception {
    ProcessHandle supervisor = ProcessHandle.of(cluster.getPid("_supervisor")).orElseThrow();
    // Writing these files then fails, as on a full disk.
    List<Path> files =
        List.of(
            cluster.getDirectory().resolve(".run/id-server-0.pid.tmp"),
            cluster.getDirectory().resolve(".run/id-server-0.failures.tmp"));
    for (Path file : files) {
      Files.createDirectory(file);
    }

    cluster.killNode("id-server-0");
    waitUntil(
        "a start has failed",
        () -> cluster.readLog("_supervisor").contains("id-server-0 could not be started"));
    List<ProcessHandle> untracked =
        supervisor
            .children()
            .filter(child -> child.info().commandLine().orElse("").contains("id-server-0"))
            .toList();
    for (Path file : files) {
      Files.delete(file);
    }
    untracked.forEach(ProcessHandle::destroyForcibly);

    assertThat(untracked).isEmpty();
    cluster.waitUntilReady();
  }

  @Test
  void deletionStopsANodeThatAnotherCommandHasStartedMeanwhile() throws Exception {
    NodeConfig node = cluster.getConfig().getNode("controller-1");
    Path file = cluster.getDirectory().resolve("deletion.yaml");
    LocalCluster deleter = LocalCluster.open(Files.copy(cluster.getConfigFile(), file));
    // The deletion blocks on this pipe after it has stopped the node, which is still configured.
    Files.delete(file);
    PostgresInstallation.runToCompletion(new ProcessBuilder("mkfifo", file.toString()), "");
    var deletion =
        new FutureTask<>(
            () -> {
              deleter.deleteNodes(List.of(node));
              return true;
            });
    Thread.ofPlatform().start(deletion);

    try (OutputStream pipe = Files.newOutputStream(file)) {
      cluster.startNode(node.name());
      Files.copy(cluster.getConfigFile(), pipe);
    }
    deletion.get();

    assertThat(deleter.isRunning(node)).isFalse();
  }

  @Test
  void startCreatesNoDirectoryForANodeThatIsBeingRepaired() throws Exception {
    LocalCluster local = LocalCluster.open(cluster.getConfigFile());
    // The supervisor does not know this node, so only the command could create its directory.
    NodeConfig node = NodeConfig.createShard("shard-9", "127.0.0.1", 1, "agent-0", null);
    Files.createDirectory(cluster.getDirectory().resolve(".shard-9.repair"));

    local.startNodes(List.of(node));

    assertThat(cluster.getDirectory().resolve(node.name())).doesNotExist();
  }

  /** After a crash, and above all a reboot, another server can get the PID of the lost one. */
  @Test
  void startsAShardWhoseLockFilesHaveThePidOfAnotherServer() throws Exception {
    ClusterConfig config = cluster.getConfig();
    List<Path> lockFiles =
        List.of(
            config.getNodeDirectory("shard-0").resolve("postmaster.pid"),
            config
                .getSocketDirectory()
                .resolve(".s.PGSQL.%d.lock".formatted(config.getNode("shard-0").port())));
    try (TestPostgres other = TestPostgres.start()) {
      String otherPid =
          Files.readAllLines(other.getDirectory().resolve("postmaster.pid")).getFirst();
      cluster.crashNode("shard-0");
      for (Path file : lockFiles) {
        Files.writeString(file, Files.readString(file).replaceFirst("\\d+", otherPid));
      }

      cluster.runCommand("node", "start", "shard-0");

      cluster.waitUntilReady();
    }
  }

  @Test
  void restartsAShardAfterSigtermAlthoughItsAgentStaysConnected() throws Exception {
    long pid = cluster.getPid("shard-0");

    // Like the agent's pooled connections, this one never ends by itself.
    try (var _ = cluster.openShardConnection("shard-0")) {
      Signals.sendSignal("TERM", List.of(pid));
      waitUntil("the server has restarted", () -> cluster.getPid("shard-0") != pid);
    }

    cluster.waitUntilReady();
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(connection, "CREATE TABLE items (id int)");
    }
  }
}
