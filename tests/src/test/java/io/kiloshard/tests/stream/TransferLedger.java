package io.kiloshard.tests.stream;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Clients that keep transferring between few accounts. The balances always sum to zero, and each
 * change of a row raises its version by one, so a split, repeated, missing or reordered transaction
 * shows in the stream.
 */
final class TransferLedger implements AutoCloseable {
  static final int ACCOUNT_COUNT = 60;
  static final String SCHEMA =
      """
      CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, version int NOT NULL) %s;
      CREATE TABLE rates (id int PRIMARY KEY, balance int NOT NULL, version int NOT NULL) %s
      """;
  static final String STATE_SQL =
      "SELECT id, balance, version FROM accounts UNION ALL SELECT id, balance, version FROM rates ORDER BY 1";

  private static final int CLIENT_COUNT = 4;

  private final TestCluster cluster;
  private final List<Thread> clients = new ArrayList<>();
  private final AtomicLong commitCount = new AtomicLong();
  private volatile boolean isStopped;

  /** Creates the tables, with version 0 in each row, and the publication {@code ledger}. */
  TransferLedger(TestCluster cluster) throws SQLException {
    this.cluster = cluster;
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          SCHEMA.formatted("WITH (shard_key = 'id')", "WITH (reference = true)"),
          "INSERT INTO accounts SELECT n, 0, 0 FROM generate_series(1, " + ACCOUNT_COUNT + ") n",
          "INSERT INTO rates VALUES (0, 0, 0)",
          "CREATE PUBLICATION ledger FOR TABLE accounts, rates");
    }
  }

  void startClients() {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      var random = new Random(index);
      clients.add(Thread.ofPlatform().start(() -> runClient(random)));
    }
  }

  void waitForCommits() {
    long targetCount = commitCount.get() + 100;
    waitUntil("clients commit", () -> commitCount.get() >= targetCount);
  }

  private void runClient(Random random) {
    while (!isStopped) {
      try (Connection connection =
          cluster.openConnection(random.nextInt(cluster.getUrls().size()))) {
        while (!isStopped) {
          runTransaction(connection, random);
          commitCount.incrementAndGet();
          LockSupport.parkNanos(5_000_000);
        }
      } catch (SQLException e) {
        // Faults end transactions and connections. The stream is compared with the tables.
        LockSupport.parkNanos(50_000_000);
      }
    }
  }

  private static void runTransaction(Connection connection, Random random) throws SQLException {
    String update = "UPDATE accounts SET balance = balance + ?, version = version + 1 WHERE id = ?";
    int first = random.nextInt(1, ACCOUNT_COUNT);
    int kind = random.nextInt(10);
    if (kind == 0) {
      executeSql(connection, "UPDATE rates SET version = version + 1");
    } else if (kind < 4) {
      executeUpdate(connection, update, 0, first);
    } else {
      executeSql(connection, "BEGIN");
      executeUpdate(connection, update, -kind, first);
      executeUpdate(connection, update, kind, random.nextInt(first + 1, ACCOUNT_COUNT + 1));
      executeSql(connection, "COMMIT");
    }
  }

  @Override
  public void close() throws InterruptedException {
    isStopped = true;
    for (Thread client : clients) {
      client.join();
    }
  }
}
