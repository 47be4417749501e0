package io.kiloshard.tests.replication;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Replaces the primary of shard-0 in every way, under checked load. */
class FailoverTest {
  private static final String FIRST = "shard-0";
  private static final String SECOND = "shard-0-standby-0";

  private TestCluster cluster;
  private CounterLoad load;

  @AfterEach
  void stopCluster() {
    try (var _ = cluster) {
      if (load != null) {
        load.close();
      }
    }
  }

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
  void pagesThatWaitedForAFailoverDoNotQueryEveryShard() throws Exception {
    cluster =
        TestCluster.builder()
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
  void finishesRebalanceWhilePrimariesAreKilled() throws Exception {
    startCluster(1);
    for (int round = 0; round < 6; round++) {
      String[] arguments =
          round % 2 == 0
              ? new String[] {"shard", "add"}
              : new String[] {"shard", "remove", cluster.getStatus().at("/shards/2/name").asText()};
      var command = CompletableFuture.runAsync(() -> cluster.runCommand(arguments));
      waitUntil(
          "buckets move", () -> command.isDone() || !cluster.getStatus().get("moves").isEmpty());
      JsonNode shards = cluster.getStatus().get("shards");
      cluster.killNode(shards.get(round % 4 == 2 ? 2 : 0).get("primary").asText());
      command.join();
      load.verifyProgress("failover during moves");
      waitUntil(
          "no shard is degraded",
          () -> !cluster.getStatus().findValuesAsText("degraded").contains("true"));
    }
  }

  @Test
  void recoversFromCrashesDuringTransactionWithManySubtransactions() throws Exception {
    startCluster(1);
    try (var connection = cluster.openConnection()) {
      Sql.executeSql(connection, "CREATE TABLE items (id int PRIMARY KEY) WITH (shard_key = 'id')");
    }
    crashDuringSubtransactions(List.of(FIRST));
    waitForShard(SECOND, false);
    load.verifyProgress("crashed primary");

    try (var connection = cluster.openShardConnection(SECOND)) {
      Sql.executeSql(
          connection,
          "BEGIN; CREATE TABLE kiloshard.prepared_items ()",
          "SAVEPOINT item; INSERT INTO kiloshard.prepared_items DEFAULT VALUES;".repeat(100),
          "PREPARE TRANSACTION 'items'");
    }
    crashDuringSubtransactions(List.of(SECOND, FIRST));
    load.verifyProgress("crashed primary and standby");
    try (var connection = cluster.openShardConnection(getShardStatus().get("primary").asText())) {
      Sql.executeSql(connection, "COMMIT PREPARED 'items'");
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM kiloshard.prepared_items"))
          .isEqualTo(100);
    }
    waitUntil("the standby is promotable", () -> !getShardStatus().get("degraded").asBoolean());
    try (var connection = cluster.openConnection()) {
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM items")).isZero();
    }
    cluster.runCommand("shard", "switchover", FIRST);
    load.verifyProgress("switchover");
  }

  @Test
  void failsOverWhenBothControllersAreKilledWithThePrimary() throws Exception {
    startCluster(1);

    for (String primary : List.of(FIRST, SECOND, FIRST)) {
      List.of("controller-0", "controller-1", primary).forEach(cluster::killNode);
      load.verifyProgress("killed controllers and primary");
      waitUntil("the standby is promotable", () -> !getShardStatus().get("degraded").asBoolean());
    }
  }

  /** Restarts {@code nodeNames}, primary first, from a checkpoint with an overflowed snapshot. */
  private void crashDuringSubtransactions(List<String> nodeNames) throws Exception {
    try (var connection = cluster.openConnection()) {
      connection.setAutoCommit(false);
      for (int id = 0; id < 300; id++) {
        Sql.executeSql(
            connection, "SAVEPOINT item", "INSERT INTO items VALUES (" + id + ")", "RELEASE item");
      }
      for (String nodeName : nodeNames) {
        try (var shardConnection = cluster.openShardConnection(nodeName)) {
          Sql.executeSql(shardConnection, "CHECKPOINT");
        }
        load.verifyProgress("checkpoint");
      }
      nodeNames.forEach(cluster::pauseNode);
      nodeNames.forEach(cluster::killNode);
    }
  }

  private CommandResult removeStandbyWithConfig(String nodeName) {
    return CommandResult.executeCommand(
        "shard", "remove-standby", nodeName, "--config=" + cluster.getConfigFile());
  }

  private void startCluster(int standbyCount) throws Exception {
    cluster = TestCluster.builder().withShards(2).withStandbys(standbyCount).start();
    load = new CounterLoad(cluster);
    load.verifyProgress("start");
  }

  private void waitForShard(String primary, boolean degraded) {
    waitUntil(
        "the primary is " + primary + " and degraded is " + degraded,
        () -> {
          JsonNode shard = getShardStatus();
          return shard.get("primary").asText().equals(primary)
              && shard.get("degraded").asBoolean() == degraded;
        });
  }

  private JsonNode getShardStatus() {
    return cluster.getStatus().at("/shards/0");
  }

  private Path getDirectory(String nodeName) {
    return cluster.getConfig().getNodeDirectory(nodeName);
  }
}
