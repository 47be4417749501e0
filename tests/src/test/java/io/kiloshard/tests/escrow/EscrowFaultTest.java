package io.kiloshard.tests.escrow;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Sells a few scarce products while their shard's nodes fail and their buckets move. */
class EscrowFaultTest {
  private static final int CLIENT_COUNT = 12;
  private static final int PRODUCT_COUNT = 4;
  private static final int INITIAL_STOCK = 20;

  private final AtomicInteger lastToken = new AtomicInteger();
  private final Set<Integer> acknowledgedTokens = ConcurrentHashMap.newKeySet();
  private final Set<Integer> unknownTokens = ConcurrentHashMap.newKeySet();
  private volatile boolean isStopped;

  @Test
  void stockIsConservedThroughCrashesFailoverAndMoves() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder()
                .withShards(2)
                .withAgents(2)
                .withProxies(2)
                .withStandbys(1)
                .start();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<String> buckets = createTables(cluster);
      var clients = new ArrayList<Future<?>>();
      for (int seed = 0; seed < CLIENT_COUNT; seed++) {
        var random = new Random(seed);
        clients.add(executor.submit(() -> runClient(cluster, random)));
      }
      try {
        waitForSales("the start");
        for (String bucket : buckets) {
          cluster.runCommand("bucket", "move", bucket, "--to", "shard-0");
        }
        cluster.runCommand("bucket", "move", buckets.getFirst(), "--to", "shard-1");
        waitForSales("the moves");
        for (String node :
            List.of("proxy-0", cluster.getConfig().getNode("shard-0").agent(), "shard-1")) {
          cluster.killNode(node);
          waitForSales("killing " + node);
          cluster.waitUntilReady();
        }
        cluster.runCommand("shard", "switchover", "shard-0");
        waitForSales("a switchover");
      } finally {
        isStopped = true;
      }
      for (Future<?> client : clients) {
        client.get();
      }
      checkFinalState(cluster);
    }
  }

  private static List<String> createTables(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE stock (id int PRIMARY KEY, n int) WITH (shard_key = 'id')",
          "ALTER TABLE stock ALTER n SET (escrow = true)",
          "CREATE TABLE sales (token int, id int, amount int) WITH (shard_key = 'token')",
          "INSERT INTO stock SELECT generate_series(1, %d), %d"
              .formatted(PRODUCT_COUNT, INITIAL_STOCK));
      return queryRows(connection, "SELECT kiloshard.get_bucket(id) FROM stock").stream()
          .map(List::getFirst)
          .toList();
    }
  }

  private void runClient(TestCluster cluster, Random random) {
    while (!isStopped) {
      try (Connection connection = cluster.openConnection(random.nextInt(2))) {
        connection.setAutoCommit(false);
        while (!isStopped) {
          sellCart(connection, random);
        }
      } catch (SQLException _) {
        // checkFinalState holds the cluster to the outcome that each error reports.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
      }
    }
  }

  private void sellCart(Connection connection, Random random) throws SQLException {
    int token = lastToken.incrementAndGet();
    int saleCount = 0;
    for (int id = 1; id <= PRODUCT_COUNT; id++) {
      int amount = random.nextInt(5) == 0 ? -3 : 1;
      if (random.nextBoolean()
          && executeUpdate(
                  connection,
                  "UPDATE stock SET n = n - ? WHERE id = ? AND n >= ?",
                  amount,
                  id,
                  amount)
              == 1) {
        saleCount +=
            executeUpdate(connection, "INSERT INTO sales VALUES (?, ?, ?)", token, id, amount);
      }
    }
    try {
      connection.commit();
    } catch (SQLException e) {
      if (e.getSQLState().startsWith("08")) {
        unknownTokens.add(token);
      }
      throw e;
    }
    if (saleCount > 0) {
      acknowledgedTokens.add(token);
    }
  }

  private void waitForSales(String event) {
    int expectedCount = acknowledgedTokens.size() + 100;
    waitUntil("sales continue after " + event, () -> acknowledgedTokens.size() >= expectedCount);
  }

  private void checkFinalState(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      for (int id = 1; id <= PRODUCT_COUNT; id++) {
        assertThat(queryLong(connection, "SELECT n FROM stock WHERE id = ? FOR UPDATE", id))
            .isNotNegative()
            .isEqualTo(
                INITIAL_STOCK
                    - queryLong(connection, "SELECT sum(amount) FROM sales WHERE id = ?", id));
      }
      Set<Integer> certainTokens =
          queryRows(connection, "SELECT token FROM sales").stream()
              .map(row -> Integer.valueOf(row.getFirst()))
              .filter(token -> !unknownTokens.contains(token))
              .collect(Collectors.toSet());
      assertThat(certainTokens.equals(acknowledgedTokens))
          .as("the sales are exactly the acknowledged ones")
          .isTrue();
    }
  }
}
