package io.kiloshard.tests.lifecycle;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Setting;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.EmptyCluster;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/migration.md under checked order traffic. */
class AdoptionTest {
  private static final String READ_ONLY = "25006";

  /** A draining proxy closes its idle connections, and then refuses new ones. */
  private static final Set<String> CLOSED_CONNECTION = Set.of("57P01", "57P03", "08001", "08006");

  private final List<OrderClient> clients =
      IntStream.range(0, 3).mapToObj(OrderClient::new).toList();
  private final AtomicInteger stepCount = new AtomicInteger();
  private volatile Callable<Connection> database;

  @TempDir Path directory;

  @Test
  void importsGrowsRestoresAndRestartsWithEveryAnswerRight() throws Exception {
    Path archive = directory.resolve("archive");
    Instant timeBeforeDelete;
    try (TestCluster cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withAgents(1)
            .withProxies(1)
            .withSetting(Setting.BACKUP_POINT_INTERVAL_MILLIS, 200)
            .start()) {
      importDatabase(cluster);
      runUnderTraffic(
          Set.of(),
          () -> {
            cluster.runCommand("shard", "add");
            cluster.runCommand("backup", "create", "--to=" + archive);
          });
      Instant lastWriteTime = Instant.now();
      Polling.waitUntil(
          "a restore point follows the last write",
          () -> listPoints(cluster, archive).stream().filter(lastWriteTime::isBefore).count() > 1);
      timeBeforeDelete = Instant.now();
      try (Connection connection = cluster.openConnection()) {
        assertThat(executeUpdate(connection, "DELETE FROM orders")).isPositive();
      }
      Instant deleteTime = Instant.now();
      Polling.waitUntil(
          "the DELETE is archived",
          () -> listPoints(cluster, archive).getLast().isAfter(deleteTime));
    }

    EmptyCluster empty = EmptyCluster.create();
    try (TestCluster restored = empty.cluster()) {
      restored.runCommand("backup", "restore", "--from=" + archive, "--time=" + timeBeforeDelete);
      restored.runCommand("up", "--port=" + empty.firstPort());
      database = restored::openConnection;
      assertAllOrders();
      runUnderTraffic(CLOSED_CONNECTION, () -> restored.runCommand("restart"));
    }
  }

  private void importDatabase(TestCluster cluster) throws Exception {
    Path placement =
        Files.writeString(
            directory.resolve("placement.yaml"),
            "tables:\n  accounts: {shard_key: id}\n  orders: {shard_key: buyer_id}\n");
    try (TestPostgres postgres = TestPostgres.start();
        Connection source = postgres.openConnection()) {
      executeSql(source, OrderClient.SCHEMA);
      database = postgres::openConnection;
      runUnderTraffic(
          Set.of(READ_ONLY),
          () -> {
            for (String step : List.of("check", "start", "cutover")) {
              cluster.runCommand(
                  "import", step, "--source=" + postgres.getUrl(), "--placement=" + placement);
            }
            database = cluster::openConnection;
          });
    }
  }

  /** The clients make progress before and after {@code operation}, and then stop. */
  private void runUnderTraffic(Set<String> allowedSqlStates, Runnable operation) throws Exception {
    var isStopped = new AtomicBoolean();
    Set<SQLException> errors = ConcurrentHashMap.newKeySet();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Void>> runs =
          clients.stream()
              .map(
                  client ->
                      CompletableFuture.runAsync(
                          () -> runClient(client, isStopped, errors), executor))
              .toList();
      try {
        waitForSteps(runs);
        operation.run();
        waitForSteps(runs);
      } finally {
        isStopped.set(true);
      }
      runs.forEach(CompletableFuture::join);
    }
    assertThat(errors)
        .filteredOn(error -> !allowedSqlStates.contains(error.getSQLState()))
        .isEmpty();
    assertAllOrders();
  }

  private void runClient(OrderClient client, AtomicBoolean isStopped, Set<SQLException> errors) {
    while (!isStopped.get()) {
      try (Connection connection = database.call()) {
        do {
          client.runStep(connection);
          stepCount.incrementAndGet();
          Thread.sleep(5);
        } while (!isStopped.get());
      } catch (SQLException e) {
        errors.add(e);
        LockSupport.parkNanos(50_000_000);
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private void waitForSteps(List<CompletableFuture<Void>> runs) {
    int targetCount = stepCount.get() + 100;
    Polling.waitUntil(
        "the clients make progress",
        () -> stepCount.get() >= targetCount || runs.stream().anyMatch(Future::isDone));
  }

  private void assertAllOrders() throws Exception {
    try (Connection connection = database.call()) {
      for (OrderClient client : clients) {
        client.assertAllOrders(connection);
      }
    }
  }

  private static List<Instant> listPoints(TestCluster cluster, Path archive) {
    return cluster
        .runCommand("backup", "list", "--from=" + archive)
        .lines()
        .map(Instant::parse)
        .toList();
  }
}
