package io.kiloshard.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TimeBounds;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag(TimeBounds.TAG)
class CrossShardDeadlockTest {
  private volatile long cycleStartNanos;
  private final TestCluster cluster = TestCluster.getShared();

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void abortsExactlyOneTransactionOfCycle(int shardCount) throws SQLException {
    String table = "deadlock_" + shardCount;
    List<Integer> keys =
        cluster
            .getStatus()
            .get("shards")
            .valueStream()
            .limit(shardCount)
            .map(CrossShardDeadlockTest::findKey)
            .toList();
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE " + table + " (id int PRIMARY KEY, value int) WITH (shard_key = 'id')");
      for (int key : keys) {
        Sql.executeUpdate(connection, "INSERT INTO " + table + " VALUES (?, 0)", key);
      }
      var allLocked = new Phaser(shardCount);
      List<CompletableFuture<String>> outcomes =
          IntStream.range(0, shardCount)
              .mapToObj(
                  index ->
                      CompletableFuture.supplyAsync(
                          () ->
                              updateTwoRows(
                                  table,
                                  keys.get(index),
                                  keys.get((index + 1) % shardCount),
                                  allLocked),
                          Thread::startVirtualThread))
              .toList();

      assertThat(outcomes.stream().map(CompletableFuture::join))
          .containsOnly("committed", "40P01")
          .containsOnlyOnce("40P01");
      assertThat(Sql.queryLong(connection, "SELECT sum(value) FROM " + table))
          .isEqualTo(2L * (shardCount - 1));
    }
  }

  private String updateTwoRows(String table, int firstKey, int secondKey, Phaser allLocked) {
    String update = "UPDATE " + table + " SET value = value + 1 WHERE id = ?";
    try (Connection connection = cluster.openConnection(firstKey % 2)) {
      connection.setAutoCommit(false);
      Sql.executeUpdate(connection, update, firstKey);
      allLocked.arriveAndAwaitAdvance();
      cycleStartNanos = System.nanoTime();
      Sql.executeUpdate(connection, update, secondKey);
      connection.commit();
      return "committed";
    } catch (SQLException e) {
      allLocked.forceTermination();
      TimeBounds.checkBound("deadlock", System.nanoTime() - cycleStartNanos, Duration.ofSeconds(2));
      return e.getSQLState();
    }
  }

  private static int findKey(JsonNode shard) {
    int bucket = shard.at("/buckets/0").asInt();
    return IntStream.iterate(0, key -> key + 1)
        .filter(key -> Buckets.hashInteger(key) == bucket)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void alterTableDoesNotDeadlockWithCrossShardTransactions() throws Exception {
    var isStopped = new AtomicBoolean();
    try (Connection connection = cluster.openConnection();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Sql.executeSql(connection, "CREATE TABLE deadlock_entries (id int) WITH (shard_key = 'id')");
      Callable<Integer> client =
          () -> {
            int rowCount = 0;
            try (Connection writer = cluster.openConnection()) {
              writer.setAutoCommit(false);
              for (; !isStopped.get(); writer.commit()) {
                for (int index = 0; index < 3; index++) {
                  rowCount +=
                      Sql.executeUpdate(
                          writer,
                          "INSERT INTO deadlock_entries (id) VALUES (?)",
                          ThreadLocalRandom.current().nextInt());
                }
              }
            }
            return rowCount;
          };
      List<Future<Integer>> rowCounts =
          Stream.generate(() -> executor.submit(client)).limit(8).toList();
      try {
        Polling.waitUntil(
            "the clients write",
            () -> Sql.queryLong(connection, "SELECT count(*) FROM deadlock_entries") > 100);
        for (int index = 0; index < 5; index++) {
          Sql.executeSql(connection, "ALTER TABLE deadlock_entries ADD note" + index + " text");
        }
      } finally {
        isStopped.set(true);
      }
      for (Future<Integer> rowCount : rowCounts) {
        assertThat(rowCount.get()).isPositive();
      }
    }
  }
}
