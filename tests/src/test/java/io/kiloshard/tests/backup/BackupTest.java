package io.kiloshard.tests.backup;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Setting;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.EmptyCluster;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TransferLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The methods run in order, and each builds on the archive that the earlier ones have left. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BackupTest {
  private static final String SERVER_NUMBERS = "SELECT DISTINCT (step_id >> 19) & 7 FROM steps";

  @TempDir static Path archive;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withAgents(1)
            .withProxies(1)
            .withSetting(Setting.BACKUP_POINT_INTERVAL_MILLIS, 200)
            .start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void restoresPointOfLoadAndMovesBeforeMistakenDelete() throws Exception {
    long minStepCount;
    Instant pointTime;
    long maxStepCount;
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE codes (owner int, code int UNIQUE) WITH (shard_key = 'owner')",
          "INSERT INTO codes VALUES (0, 0)");
    }
    try (var load = TransferLoad.start(cluster, new Properties())) {
      cluster.runCommand("backup", "create", "--to", archive.toString());
      cluster.runCommand("shard", "add", "--no-rebalance");
      cluster.runCommand("moves", "throttle", "1");
      var rebalance = CompletableFuture.runAsync(() -> cluster.runCommand("rebalance"));
      Polling.waitUntil("a move runs", () -> !cluster.getStatus().get("moves").isEmpty());
      var isPointTaken = new AtomicBoolean();
      var inserts = new FutureTask<>(() -> insertUniqueCodes(isPointTaken));
      Thread.startVirtualThread(inserts);
      minStepCount = load.countSteps();
      pointTime = waitForPoint();
      maxStepCount = load.countSteps() + 4;
      isPointTaken.set(true);
      assertThat(inserts.get()).isPositive();
      cluster.runCommand("moves", "throttle", "0");
      rebalance.join();
      assertThat(load.getErrors()).isEmpty();
    }
    List<List<String>> originalNumbers;
    try (Connection connection = cluster.openConnection()) {
      originalNumbers = queryRows(connection, SERVER_NUMBERS);
      executeSql(connection, "DELETE FROM accounts");
    }
    waitForPoint();

    EmptyCluster empty = EmptyCluster.create();
    try (TestCluster restored = empty.cluster()) {
      String time = pointTime.atOffset(ZoneOffset.ofHours(2)).toString().replace('T', ' ');
      assertThat(restored.runCommand("backup", "restore", "--from=" + archive, "--time=" + time))
          .isEqualToIgnoringNewLines(pointTime.toString());
      restored.runCommand("up", "--port=" + empty.firstPort());
      restored.runCommand("moves", "throttle", "0");
      Polling.waitUntil(
          "the moves end", () -> restored.getStatus().at("/plan/targets_by_bucket").isEmpty());
      assertThat(restored.getStatus().get("shards"))
          .extracting(shard -> shard.get("buckets").size())
          .containsExactlyInAnyOrder(341, 341, 342);
      try (Connection connection = restored.openConnection()) {
        assertThat(checkResolvedState(restored)).isBetween(minStepCount, maxStepCount);
        for (List<String> row :
            queryRows(connection, "SELECT code FROM codes ORDER BY 1 DESC LIMIT 5")) {
          Sql.assertSqlState(
              "23505", connection, "INSERT INTO codes VALUES (-1, " + row.getFirst() + ")");
        }
        executeSql(connection, "INSERT INTO codes SELECT -1, max(code) + 1 FROM codes");
        executeSql(
            connection, "DELETE FROM steps", "INSERT INTO steps (step, client) VALUES (1, 1)");
        assertThat(queryRows(connection, SERVER_NUMBERS))
            .doesNotContainAnyElementsOf(originalNumbers);
      }
    }
  }

  @Test
  @Order(2)
  void reportsAbsentArchiveAndCatchesUp() throws Exception {
    Path movedArchive = archive.resolveSibling(archive.getFileName() + "-moved");
    Files.move(archive, movedArchive);
    try {
      Polling.waitUntil(
          "status names the archive",
          () -> cluster.getStatus().at("/backup/error").asText().contains(archive.toString()));
      assertThat(cluster.runCommand("status")).contains("archiving fails");
      Polling.waitUntil(
          "the metric is set",
          () -> cluster.readMetrics("controller-0").contains("backup_failing 1"));
    } finally {
      // A copy that was in progress can have created directories again.
      DurableFiles.deleteTree(archive);
      Files.move(movedArchive, archive);
    }
    waitForPoint();
    Polling.waitUntil(
        "the metric is reset",
        () -> cluster.readMetrics("controller-0").contains("backup_failing 0"));
  }

  @Test
  @Order(3)
  void restoresLastPointAfterFailoverAndPruning() throws Exception {
    long stepCount;
    try (var load = TransferLoad.start(cluster, new Properties())) {
      cluster.runCommand("shard", "add-standby", "shard-0");
      cluster.runCommand("backup", "create", "--to", archive.toString());
      cluster.killNode("controller-0");
      cluster.killNode("controller-1");
      cluster.waitUntilReady();
      cluster.runCommand("shard", "switchover", "shard-0");
      load.waitForProgress();
      stepCount = load.countSteps();
      waitForPoint();
    }
    cluster.runCommand("backup", "stop");
    Polling.waitUntil(
        "the slots are dropped",
        () ->
            cluster
                .queryShards(
                    "SELECT FROM pg_replication_slots WHERE slot_name = 'kiloshard_backup'")
                .isEmpty());
    cluster.runCommand("backup", "prune", "--from=" + archive, "--before=" + Instant.now());
    assertThat(listPoints()).hasSize(1);
    assertThat(findFiles("base-\\d+")).hasSize(3);
    cluster.runCommand("down");

    EmptyCluster empty = EmptyCluster.create();
    try (TestCluster restored = empty.cluster()) {
      restored.runCommand(
          "backup",
          "restore",
          "--from=" + archive,
          "--port=" + empty.firstPort(),
          "--reuse-id-numbers");
      restored.runCommand("up");
      assertThat(checkResolvedState(restored)).isGreaterThanOrEqualTo(stepCount);
      assertThat(restored.getStatus().at("/shards/0/promotable_standbys")).hasSize(1);
      assertThat(restored.tryCommand("backup", "create", "--to=" + archive).errorOutput())
          .contains("another cluster");
      assertThat(restored.tryCommand("backup", "restore", "--from=" + archive).errorOutput())
          .contains("is not empty");
    }
  }

  @ParameterizedTest
  @Order(4)
  @ValueSource(strings = {"[0-9A-F]{24}", "point-\\d+", "pg_filenode.map", "cluster.json"})
  void refusesDamagedOrMissingFileByName(String namePattern, @TempDir Path target)
      throws Exception {
    // The last shard has one timeline, so that all of its files are needed.
    Path file = findFiles(namePattern).getLast();
    byte[] original = Files.readAllBytes(file);
    byte[] damaged = original.clone();
    damaged[1] ^= 1;
    damaged[damaged.length - 1] ^= 1;
    try {
      for (byte[] content : List.of(damaged, Arrays.copyOf(original, 10))) {
        Files.write(file, content);
        assertRefused(file.getFileName().toString(), target);
      }
      Files.delete(file);
      assertRefused(
          namePattern.startsWith("point") ? "incomplete" : file.getFileName().toString(), target);
    } finally {
      Files.write(file, original);
    }
  }

  private static void assertRefused(String expectedMessage, Path target) {
    CommandResult result =
        CommandResult.executeCommand(
            "backup", "restore", "--from=" + archive, "--data-dir=" + target, "--reuse-id-numbers");
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errorOutput()).contains(expectedMessage);
    assertThat(target).isEmptyDirectory();
  }

  /** Each row commits after the claim of its code, and a restore point must keep that order. */
  private static int insertUniqueCodes(AtomicBoolean isStopped) throws SQLException {
    int code = 0;
    try (Connection connection = cluster.openConnection()) {
      do {
        code++;
        Sql.executeUpdate(connection, "INSERT INTO codes VALUES (?, ?)", code, code);
      } while (!isStopped.get());
    }
    return code;
  }

  private static long checkResolvedState(TestCluster restored) throws SQLException {
    Polling.waitUntil(
        "no transaction is prepared",
        () -> restored.queryShards("SELECT FROM pg_prepared_xacts").isEmpty());
    try (Connection connection = restored.openConnection()) {
      return TransferLoad.checkState(connection);
    }
  }

  /** Returns the time of a point that began after this call. */
  private static Instant waitForPoint() {
    int pointCount = listPoints().size();
    Polling.waitUntil("there are new points", () -> listPoints().size() >= pointCount + 2);
    return listPoints().getLast();
  }

  private static List<Instant> listPoints() {
    return cluster
        .runCommand("backup", "list", "--from=" + archive)
        .lines()
        .map(Instant::parse)
        .toList();
  }

  private static List<Path> findFiles(String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(archive)) {
      return paths
          .filter(path -> path.getFileName().toString().matches(namePattern))
          .sorted()
          .toList();
    }
  }
}
