package io.kiloshard.tests.isolation;

import static io.kiloshard.tests.harness.Sql.executeSql;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A schema with accounts on every shard, and clients that keep their total at 0. */
final class Bank {
  private static final int KEYS_PER_SHARD = 3;
  private static final int WRITER_COUNT = 4;
  private static final AtomicInteger SCHEMA_COUNT = new AtomicInteger();

  /** Work on one connection. */
  interface Task {
    void run(Connection connection) throws Exception;
  }

  private final TestCluster cluster;
  private final String schema = "bank_" + SCHEMA_COUNT.incrementAndGet();
  private final List<List<Integer>> keysByShard;

  Bank(TestCluster cluster) throws SQLException {
    this.cluster = cluster;
    keysByShard = cluster.getStatus().get("shards").valueStream().map(Bank::findKeys).toList();
    try (Connection connection = openConnection(0)) {
      executeSql(connection, "CREATE SCHEMA " + schema);
      for (String table : List.of("accounts", "savings")) {
        executeSql(
            connection,
            "CREATE TABLE "
                + table
                + " (id int PRIMARY KEY, balance int NOT NULL, visits int NOT NULL DEFAULT 0) WITH (shard_key = 'id')",
            "INSERT INTO "
                + table
                + " VALUES "
                + keysByShard.stream()
                    .flatMap(List::stream)
                    .map(key -> "(" + key + ", 0)")
                    .collect(Collectors.joining(",")));
      }
    }
  }

  int getKey(int shardIndex) {
    return keysByShard.get(shardIndex).getFirst();
  }

  int drawKey() {
    var random = ThreadLocalRandom.current();
    return keysByShard.get(random.nextInt(keysByShard.size())).get(random.nextInt(KEYS_PER_SHARD));
  }

  Connection openConnection(int proxyIndex) throws SQLException {
    var properties = new Properties();
    properties.setProperty("currentSchema", schema);
    return cluster.openConnection(proxyIndex % cluster.getUrls().size(), properties);
  }

  /** Locks in key order, so that transfers do not deadlock. */
  void transferBetweenAccounts(Connection connection) throws SQLException {
    int first = drawKey();
    int second = drawKey();
    executeSql(
        connection,
        "BEGIN",
        formatUpdate("accounts", Math.min(first, second), -1),
        formatUpdate("accounts", Math.max(first, second), 1),
        "COMMIT");
  }

  static String formatUpdate(String table, int key, int amount) {
    return "UPDATE %s SET balance = balance + %d WHERE id = %d".formatted(table, amount, key);
  }

  /**
   * Repeats {@code writer} on several connections until {@code reader} has run {@code readCount}
   * times.
   */
  void runBeside(Task writer, int readCount, Task reader) throws Exception {
    var isDone = new AtomicBoolean();
    var firstWrites = new Semaphore(0);
    List<Future<?>> writers =
        IntStream.range(0, WRITER_COUNT)
            .<Future<?>>mapToObj(
                index ->
                    startTask(
                        index,
                        connection -> {
                          try {
                            writer.run(connection);
                          } finally {
                            firstWrites.release();
                          }
                          while (!isDone.get()) {
                            writer.run(connection);
                          }
                        }))
            .toList();
    try (Connection connection = openConnection(0)) {
      firstWrites.acquire(WRITER_COUNT);
      for (int index = 0; index < readCount; index++) {
        reader.run(connection);
      }
    } finally {
      isDone.set(true);
    }
    for (Future<?> task : writers) {
      task.get();
    }
  }

  Future<?> startTask(int proxyIndex, Task task) {
    var future =
        new FutureTask<>(
            () -> {
              try (Connection connection = openConnection(proxyIndex)) {
                task.run(connection);
              }
              return true;
            });
    Thread.startVirtualThread(future);
    return future;
  }

  private static List<Integer> findKeys(JsonNode shard) {
    Set<Integer> buckets =
        shard.get("buckets").valueStream().map(JsonNode::asInt).collect(Collectors.toSet());
    return IntStream.iterate(1, key -> key + 1)
        .filter(key -> buckets.contains(Buckets.hashInteger(key)))
        .limit(KEYS_PER_SHARD)
        .boxed()
        .toList();
  }
}
