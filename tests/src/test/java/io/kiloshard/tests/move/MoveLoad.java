package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes to one bucket at 2,000 writes a second, also across shards, and scans it by keyset. */
final class MoveLoad implements AutoCloseable {
  static final long HOT_KEY = 7;
  static final int HOT_BUCKET = Buckets.hashInteger(HOT_KEY);

  private static final int WRITER_COUNT = 8;
  private static final long WRITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(WRITER_COUNT) / 2000;
  private static final int STATIC_ROW_COUNT = 2000;
  private static final String INCREMENT =
      "UPDATE events SET total = total + ? WHERE owner = ? AND id = ?";

  private interface Step {
    void run(Connection connection) throws SQLException;
  }

  private final TestCluster cluster;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> workers = new ArrayList<>();
  private final AtomicLong lastId = new AtomicLong(STATIC_ROW_COUNT);
  private final AtomicLong expectedRowCount = new AtomicLong(STATIC_ROW_COUNT);
  private final AtomicLong expectedTotal = new AtomicLong();
  private final AtomicLong maxWriteNanos = new AtomicLong();
  private volatile boolean stopped;

  MoveLoad(TestCluster cluster) throws SQLException {
    this.cluster = cluster;
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "DROP TABLE IF EXISTS events",
          "CREATE TABLE events (owner bigint, id bigint, total bigint, PRIMARY KEY (id, owner)) WITH (shard_key = 'owner')",
          "INSERT INTO events VALUES "
              + IntStream.rangeClosed(1, STATIC_ROW_COUNT)
                  .mapToObj(id -> "(%d, %d, 0)".formatted(getOwner(id), id))
                  .collect(Collectors.joining(",")));
    }
  }

  /** Odd IDs are in the hot bucket, and even ones are spread over all shards. */
  private static long getOwner(long id) {
    return id % 2 == 1 ? HOT_KEY : id;
  }

  /**
   * Starts the writers. Only {@code useAllShards} adds transfers and scans that need every shard.
   */
  void start(boolean useAllShards) {
    for (int index = 0; index < WRITER_COUNT; index++) {
      var random = new Random(index);
      startWorker(
          connection -> {
            long startNanos = System.nanoTime();
            writeRow(connection, random, useAllShards);
            maxWriteNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
          });
    }
    if (useAllShards) {
      startWorker(MoveLoad::scanStaticRows);
    }
  }

  long getMaxWriteNanos() {
    return maxWriteNanos.get();
  }

  private void startWorker(Step step) {
    int proxyIndex = workers.size() % cluster.getUrls().size();
    workers.add(
        executor.submit(
            () -> {
              try (Connection connection = cluster.openConnection(proxyIndex)) {
                for (long dueNanos = System.nanoTime();
                    !stopped;
                    dueNanos += WRITE_INTERVAL_NANOS) {
                  LockSupport.parkNanos(dueNanos - System.nanoTime());
                  step.run(connection);
                }
              }
              return null;
            }));
  }

  private void writeRow(Connection connection, Random random, boolean allowTransfer)
      throws SQLException {
    long hotId = 1 + 2L * random.nextInt(100);
    int choice = random.nextInt(10);
    if (choice == 0 && allowTransfer) {
      connection.setAutoCommit(false);
      assertThat(Sql.executeUpdate(connection, INCREMENT, -5, HOT_KEY, hotId)).isOne();
      assertThat(Sql.executeUpdate(connection, INCREMENT, 5, hotId + 1, hotId + 1)).isOne();
      connection.setAutoCommit(true);
    } else if (choice < 6) {
      assertThat(Sql.executeUpdate(connection, INCREMENT, 1, HOT_KEY, hotId)).isOne();
      expectedTotal.incrementAndGet();
    } else {
      long id = lastId.incrementAndGet();
      Sql.executeUpdate(connection, "INSERT INTO events VALUES (?, ?, 0)", HOT_KEY, id);
      if (choice == 6) {
        assertThat(
                Sql.executeUpdate(
                    connection, "DELETE FROM events WHERE owner = ? AND id = ?", HOT_KEY, id))
            .isOne();
      } else {
        expectedRowCount.incrementAndGet();
      }
    }
  }

  private static void scanStaticRows(Connection connection) throws SQLException {
    for (int lastSeenId = 0; lastSeenId < STATIC_ROW_COUNT; lastSeenId += 100) {
      assertThat(
              Sql.queryRows(
                  connection,
                  "SELECT id FROM events WHERE id > ? ORDER BY id LIMIT 100",
                  lastSeenId))
          .isEqualTo(
              IntStream.rangeClosed(lastSeenId + 1, lastSeenId + 100)
                  .mapToObj(id -> List.of(Integer.toString(id)))
                  .toList());
    }
  }

  /** Fails if any statement failed, or if a write was lost or applied twice. */
  void stopAndVerify() throws Exception {
    stopped = true;
    for (Future<?> worker : workers) {
      worker.get();
    }
    assertThat(expectedTotal.get()).isPositive();
    try (Connection connection = cluster.openConnection()) {
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM events"))
          .isEqualTo(expectedRowCount.get());
      assertThat(Sql.queryLong(connection, "SELECT sum(total) FROM events"))
          .isEqualTo(expectedTotal.get());
    }
    Polling.waitUntil(
        "foreign rows are deleted",
        () -> sumOverShards("SELECT count(*) FROM events") == expectedRowCount.get());
    Polling.waitUntil(
        "slots are dropped", () -> sumOverShards("SELECT count(*) FROM pg_replication_slots") == 0);
  }

  private long sumOverShards(String sql) throws SQLException {
    return cluster.queryShards(sql).stream().mapToLong(row -> Long.parseLong(row.getFirst())).sum();
  }

  @Override
  public void close() {
    stopped = true;
    executor.close();
  }
}
