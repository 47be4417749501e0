package io.kiloshard.tests.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Clients of proxy-0 that each increment their own rows and read them back. Even clients have one
 * row; odd clients have several, and so commit across shards.
 */
final class CounterLoad implements AutoCloseable {
  private static final int CLIENT_COUNT = 8;
  private static final int ROWS_PER_TRANSACTION = 4;

  final Queue<String> errors = new ArrayBlockingQueue<>(100);

  private final Queue<String> violations = new ArrayBlockingQueue<>(100);
  private final AtomicLong longestGapNanos = new AtomicLong();
  private final List<Client> clients = new ArrayList<>();
  private final TestCluster cluster;
  private volatile boolean stopped;

  CounterLoad(TestCluster cluster) throws SQLException {
    this.cluster = cluster;
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE counters (id int PRIMARY KEY, value bigint) WITH (shard_key = 'id')");
      for (int id = 0; id < CLIENT_COUNT * ROWS_PER_TRANSACTION; id++) {
        Sql.executeUpdate(connection, "INSERT INTO counters VALUES (?, 0)", id);
      }
    }
    IntStream.range(0, CLIENT_COUNT).mapToObj(Client::new).forEach(clients::add);
    clients.forEach(client -> client.thread.start());
  }

  /** Waits until every client has written and checked again, and prints the longest write gap. */
  void verifyProgress(String phase) {
    for (Client client : clients) {
      long previousCount = client.checkCount;
      Polling.waitUntil("a write after " + phase, () -> client.checkCount > previousCount + 1);
    }
    assertThat(violations).isEmpty();
    System.out.printf(
        "%s: longest gap between writes %d ms%n",
        phase, TimeUnit.NANOSECONDS.toMillis(longestGapNanos.getAndSet(0)));
  }

  /** Asserts that {@code connection} sees every write acknowledged so far. */
  void verifyFreshness(Connection connection) throws SQLException {
    for (Client client : clients) {
      long acknowledged = client.lowerBound;
      assertThat(Sql.queryLong(connection, "SELECT min(value) FROM counters" + client.filter))
          .isGreaterThanOrEqualTo(acknowledged);
    }
  }

  @Override
  public void close() {
    stopped = true;
    clients.forEach(client -> client.thread.interrupt());
    assertThat(violations).isEmpty();
  }

  private final class Client {
    final String filter;
    final Thread thread = Thread.ofVirtual().unstarted(this::runUntilStopped);
    private final int rowCount;
    volatile long lowerBound;
    volatile long checkCount;
    private long upperBound;
    private long lastWriteNanos = System.nanoTime();

    Client(int index) {
      int firstId = index * ROWS_PER_TRANSACTION;
      rowCount = index % 2 == 0 ? 1 : ROWS_PER_TRANSACTION;
      filter =
          IntStream.range(firstId, firstId + rowCount)
              .mapToObj(Integer::toString)
              .collect(Collectors.joining(", ", " WHERE id IN (", ")"));
    }

    private void runUntilStopped() {
      while (!stopped) {
        try (Connection connection = cluster.openConnection()) {
          for (long count = checkCount + 1; !stopped; count++) {
            incrementRows(connection);
            checkRows(connection);
            checkCount = count;
          }
        } catch (SQLException e) {
          errors.offer(e.getSQLState() + " " + e.getMessage());
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
      }
    }

    private void incrementRows(Connection connection) throws SQLException {
      long acknowledged = lowerBound;
      upperBound++;
      try {
        Sql.executeUpdate(connection, "UPDATE counters SET value = value + 1" + filter);
      } catch (SQLException e) {
        upperBound -= e.getSQLState().startsWith("08") ? 0 : 1;
        throw e;
      }
      lowerBound = acknowledged + 1;
      long nowNanos = System.nanoTime();
      longestGapNanos.accumulateAndGet(nowNanos - lastWriteNanos, Math::max);
      lastWriteNanos = nowNanos;
    }

    /** The preceding write locked every row, so no earlier transaction is partly visible. */
    private void checkRows(Connection connection) throws SQLException {
      List<Long> values =
          Sql.queryRows(connection, "SELECT value FROM counters" + filter).stream()
              .map(row -> Long.valueOf(row.getFirst()))
              .toList();
      if (values.size() != rowCount
          || values.stream()
              .anyMatch(
                  value ->
                      !value.equals(values.getFirst())
                          || value < lowerBound
                          || value > upperBound)) {
        violations.offer("%s%s, expected %d..%d".formatted(values, filter, lowerBound, upperBound));
      } else {
        lowerBound = values.getFirst();
      }
    }
  }
}
