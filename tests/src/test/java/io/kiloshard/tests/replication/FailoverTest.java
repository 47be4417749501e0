package io.kiloshard.tests.replication;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.local.LocalTopology;
import io.kiloshard.cli.node.Signals;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Replaces the primary of shard-0 in every way, under checked load. */
class FailoverTest extends FailoverFixture {
  @Test
  void failsOverFromDestroyedPrimaryAndSwitchesBackWithoutError() throws Exception {
    startCluster(1);
    cluster.crashNode(FIRST);
    DurableFiles.deleteTree(getDirectory(FIRST));
    load.verifyProgress("destroyed primary");
    waitForShard(SECOND, true);
    cluster.startNode(FIRST);
    waitForShard(SECOND, false);
    load.verifyProgress("rebuilt standby");

    load.errors.clear();
    cluster.runCommand("shard", "switchover", FIRST);
    waitForShard(FIRST, false);
    load.verifyProgress("switchover");
    assertThat(load.errors).isEmpty();
  }

  @Test
  void rebuildSucceedsWhileThePrimaryWritesMoreWalThanItRetains() throws Exception {
    cluster =
        TestCluster.builder()
            .withShards(1)
            .withStandbys(1)
            .withPostgresParameter("max_slot_wal_keep_size", "48MB")
            .withPostgresParameter("wal_keep_size", "0")
            .start();
    load = new CounterLoad(cluster);
    waitForShard(FIRST, false);
    cluster.crashNode(SECOND);
    waitForShard(FIRST, true);
    DurableFiles.deleteTree(getDirectory(SECOND));
    // The copy of this sparse file lasts until the test has found its WAL sender.
    try (var file = new RandomAccessFile(getDirectory(FIRST).resolve("padding").toFile(), "rw")) {
      file.setLength(256 << 20);
    }
    long repairCount = countRepairs();
    cluster.startNode(SECOND);

    try (var primary = cluster.openShardConnection(FIRST)) {
      String findSender = "SELECT pid FROM pg_stat_progress_basebackup WHERE backup_streamed > 0";
      Sql.executeSql(
          primary,
          "SET statement_timeout = '90s'",
          "DO $$ BEGIN WHILE NOT EXISTS (%s) LOOP PERFORM pg_stat_clear_snapshot(), pg_sleep(0.002); END LOOP; END $$"
              .formatted(findSender));
      List<Long> senderPids = List.of(Sql.queryLong(primary, findSender));
      Signals.sendSignal("STOP", senderPids);
      try {
        for (int segmentCount = 0; segmentCount < 30; segmentCount++) {
          writeWalSegment(primary);
        }
        assertThat(
                Sql.queryLong(
                    primary,
                    "SELECT sum(size) FROM pg_ls_waldir() WHERE name <= pg_walfile_name(pg_current_wal_lsn())"))
            .isLessThan(100L << 20);
      } finally {
        Signals.sendSignal("CONT", senderPids);
      }
      waitUntil("the copy has ended", () -> Files.exists(getDirectory(SECOND)));
      // This represents the replay, during which the standby neither streams nor answers.
      cluster.pauseNode(SECOND);
      for (int segmentCount = 0; segmentCount < 4; segmentCount++) {
        writeWalSegment(primary);
      }
      cluster.resumeNode(SECOND);
    }

    waitForShard(FIRST, false);
    assertThat(countRepairs()).isEqualTo(repairCount + 1);
    assertThat(cluster.readLog("_supervisor")).contains("has replayed");
    cluster.crashNode(FIRST);
    load.verifyProgress("failover to the rebuilt standby");
  }

  @Test
  void rebuildEndsIfThePrimaryRetainsOnlyTwoSegments() throws Exception {
    cluster =
        TestCluster.builder()
            .withShards(1)
            .withStandbys(1)
            .withPostgresParameter("max_slot_wal_keep_size", "8MB")
            .start();
    load = new CounterLoad(cluster);
    waitForShard(FIRST, false);
    cluster.crashNode(SECOND);
    waitForShard(FIRST, true);
    DurableFiles.deleteTree(getDirectory(SECOND));

    cluster.startNode(SECOND);

    waitForShard(FIRST, false);
  }

  private long countRepairs() throws IOException {
    return cluster
        .readLog("controller-0")
        .lines()
        .filter(line -> line.contains("with repair"))
        .count();
  }

  /** Ends the current segment, and lets the server remove those that no slot retains. */
  private static void writeWalSegment(Connection primary) throws Exception {
    Sql.executeSql(primary, "SELECT pg_switch_wal()", "CHECKPOINT");
    Thread.sleep(100);
  }

  @Test
  void pagesThatWaitedForAFailoverDoNotQueryEveryShard() throws Exception {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(4)
            .withAgents(4)
            .withStandbys(1)
            .withSetting(Setting.SHARED_PAGE_CACHE_MIN_AGENTS, 2)
            .start();
    try (var connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE orders (id int PRIMARY KEY, merchant int) WITH (shard_key = 'id')",
          "CREATE INDEX ON orders (merchant, id)",
          "INSERT INTO orders SELECT n, n % 16 FROM generate_series(0, 999) n");
    }
    List<Callable<Long>> pageReads =
        LongStream.range(0, 16)
            .<Callable<Long>>mapToObj(
                merchant ->
                    () -> {
                      try (var connection = cluster.openConnection(0)) {
                        return Sql.queryLong(
                            connection,
                            "SELECT id FROM orders WHERE merchant = ? ORDER BY id LIMIT 1",
                            merchant);
                      }
                    })
            .toList();
    waitForShard(FIRST, false);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      executor.invokeAll(pageReads);
      String fallbackCount = readPageFallbackCount();

      List.of(cluster.getConfig().getNode(FIRST).agent(), FIRST).forEach(cluster::pauseNode);
      Thread.sleep(Duration.ofNanos(ChangeBatch.Lease.DURATION_NANOS));

      assertThat(executor.invokeAll(pageReads))
          .map(Future::get)
          .isEqualTo(LongStream.range(0, 16).boxed().toList());
      assertThat(readPageFallbackCount()).isEqualTo(fallbackCount);
    }
  }

  private String readPageFallbackCount() throws Exception {
    return cluster
        .readMetrics("proxy-0")
        .lines()
        .filter(line -> line.startsWith("kiloshard_proxy_page_fallbacks_total"))
        .findAny()
        .orElseThrow();
  }

  @Test
  void removeStandbyLeavesNoNodeThatAnotherCommandCouldAdopt() throws Exception {
    startCluster(1);
    var removal = new FutureTask<>(() -> cluster.runCommand("shard", "remove-standby", SECOND));

    try (var _ = LocalCluster.open(cluster.getConfigFile()).lockTopology()) {
      Thread thread = Thread.ofPlatform().start(removal);
      waitUntil(
          "the command waits for the lock",
          () ->
              Stream.of(thread.getStackTrace())
                  .anyMatch(frame -> frame.getMethodName().equals("lockTopology")));
      assertThat(cluster.getStatus().at("/shards/0/nodes").toString()).contains(SECOND);
    }

    removal.get();
    assertThat(getDirectory(SECOND)).doesNotExist();
  }

  @Test
  void removesLastStandbyWithoutErrorAndAddsOneAgain() throws Exception {
    startCluster(1);

    assertThat(removeStandbyWithConfig(FIRST).errorOutput()).contains("is the primary");

    cluster.runCommand("shard", "remove-standby", SECOND);
    load.verifyProgress("removed standby");
    assertThat(load.errors).isEmpty();
    assertThat(getDirectory(SECOND)).doesNotExist();
    waitForShard(FIRST, false);
    try (var connection = cluster.openShardConnection(FIRST)) {
      waitUntil(
          "the slot is dropped",
          () -> Sql.queryLong(connection, "SELECT count(*) FROM pg_replication_slots") == 0);
    }

    cluster.killNode(FIRST);
    load.verifyProgress("restarted primary");
    cluster.runCommand("shard", "add-standby", FIRST);
    cluster.crashNode(FIRST);
    load.verifyProgress("lost primary");

    // With --config the file is unchanged, so the remaining node restarts in recovery.
    assertThat(removeStandbyWithConfig(FIRST).exitCode()).isZero();
    waitForShard(SECOND, false);
    cluster.killNode(SECOND);
    load.verifyProgress("restarted last node");
  }

  @Test
  void deposedPrimaryAnswersNoStaleReadToProxyWithStaleRouting() throws Exception {
    startCluster(1);
    try (var staleConnection = cluster.openConnection(1)) {
      load.verifyFreshness(staleConnection);
      List<String> isolated = List.of("proxy-1", cluster.getConfig().getNode(FIRST).agent(), FIRST);
      isolated.forEach(cluster::pauseNode);
      load.verifyProgress("paused primary and agent");

      // Without ZooKeeper, the resumed nodes cannot learn that they were deposed.
      List<String> members = List.of("metadata-0", "metadata-1", "metadata-2");
      members.forEach(cluster::pauseNode);
      isolated.reversed().forEach(cluster::resumeNode);
      load.verifyFreshness(staleConnection);
      members.forEach(cluster::resumeNode);
    }
    waitForShard(SECOND, false);
    load.verifyProgress("rewound primary");

    cluster.pauseNode(FIRST);
    load.verifyProgress("paused standby");
    assertThat(getShardStatus().get("degraded").asBoolean()).isTrue();
  }

  @Test
  void electsStandbyWhenPrimaryReturnsWithOldDiskAfterWholeClusterRestart() throws Exception {
    startCluster(1);
    Path backup = cluster.getDirectory().resolve("backup");
    cluster.runCommand("down");
    PostgresInstallation.runToCompletion(
        new ProcessBuilder("cp", "-a", getDirectory(FIRST).toString(), backup.toString()), "");
    cluster.runCommand("up");
    waitForShard(FIRST, false);
    load.verifyProgress("restarted cluster");

    cluster.runCommand("down");
    DurableFiles.deleteTree(getDirectory(FIRST));
    Files.move(backup, getDirectory(FIRST));
    cluster.runCommand("up");
    waitForShard(SECOND, false);
    load.verifyProgress("old disk");
  }

  @Test
  void promotesRestartedStandbyOnlyWhenForced() throws Exception {
    startCluster(0);
    cluster.runCommand("shard", "add-standby", FIRST);
    load.verifyProgress("added standby");
    assertThat(load.errors).isEmpty();

    cluster.pauseNode(FIRST);
    cluster.killNode(SECOND);
    cluster.crashNode(FIRST);
    waitUntil("the standby runs", () -> cluster.isReady(SECOND));
    Thread.sleep(4000);
    assertThat(getShardStatus().get("primary").asText()).isEqualTo(FIRST);

    cluster.runCommand("shard", "switchover", FIRST, "--to", SECOND, "--force");
    load.verifyProgress("forced promotion");
  }

  @Test
  void restartsPrimaryAndRepeatsTheCommandAfterAnInterruptedAddStandby() throws Exception {
    startCluster(0);
    LocalCluster local = LocalCluster.open(cluster.getConfigFile());
    LocalTopology topology = LocalTopology.from(local.getConfig());
    local.markStopped(List.of(topology.addStandby(FIRST, true)));
    ConfigFile.writeConfig(
        cluster.getConfigFile(), local.getConfig().withNodes(topology.getNodes()));
    LocalCluster.open(cluster.getConfigFile()).restartSupervisor();

    cluster.killNode(FIRST);
    load.verifyProgress("restarted primary");

    var command =
        CompletableFuture.supplyAsync(() -> cluster.runCommand("shard", "add-standby", FIRST));
    assertThat(command).succeedsWithin(Duration.ofSeconds(90));
    waitForShard(FIRST, false);
  }

  @Test
  void addStandbyReturnsIfItsNodeIsPromotedBetweenTwoPolls() throws Exception {
    startCluster(0);
    Process command =
        CommandResult.startProcess(
            "shard", "add-standby", FIRST, "--data-dir=" + cluster.getDirectory());
    try {
      assertThat(command.errorReader().lines().anyMatch(line -> line.startsWith("Copying")))
          .isTrue();
      Signals.sendSignal("STOP", List.of(command.pid()));
      waitUntil(
          "the standby is promotable",
          () -> !getShardStatus().get("promotable_standbys").isEmpty());
      cluster.crashNode(FIRST);
      waitForShard(SECOND, true);
      Signals.sendSignal("CONT", List.of(command.pid()));

      assertThat(command.waitFor(Duration.ofSeconds(30))).isTrue();
      assertThat(command.exitValue()).isZero();
    } finally {
      command.destroyForcibly();
    }
  }

  private CommandResult removeStandbyWithConfig(String nodeName) {
    return CommandResult.executeCommand(
        "shard", "remove-standby", nodeName, "--config=" + cluster.getConfigFile());
  }
}
