package io.kiloshard.tests.move;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.proxy.transport.RetryState;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** Transactions that overlap a cutover, in a cluster whose home shard is not its first member. */
class OpenTransactionMoveTest {
  private static TestCluster cluster;

  /** Keys of distinct buckets of shard-1, which is the home shard. */
  private static int[] keys;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = TestCluster.builder().withShards(2).withAgents(1).withProxies(1).start();
    cluster.runCommand("bucket", "move", "0", "--to", "shard-1");
    var buckets = cluster.getStatus().get("shards").get(1).get("buckets");
    keys =
        buckets
            .valueStream()
            .mapToInt(bucket -> bucket.asInt())
            .filter(bucket -> bucket != Buckets.HOME_BUCKET)
            .limit(5)
            .map(
                bucket ->
                    IntStream.iterate(1, key -> key + 1)
                        .filter(key -> Buckets.hashInteger(key) == bucket)
                        .findFirst()
                        .orElseThrow())
            .toArray();
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE products (id int PRIMARY KEY, price int) WITH (reference = true)",
          "CREATE TABLE copied_first (id int PRIMARY KEY, balance int) WITH (shard_key = 'id')",
          """
          CREATE TABLE items (buyer int, product int REFERENCES products ON DELETE CASCADE,
            PRIMARY KEY (buyer, product)) WITH (shard_key = 'buyer')""",
          "INSERT INTO products VALUES (1, 0), (2, 0), (3, 0)",
          "INSERT INTO items VALUES (%d, 1), (%d, 2), (%d, 3)"
              .formatted(keys[0], keys[1], keys[3]));
      for (int key : keys) {
        executeSql(connection, "INSERT INTO copied_first VALUES (%d, 100)".formatted(key));
      }
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void readOnHomeShardSeesAcknowledgedReferenceWrite() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      for (int price = 1; price <= 50; price++) {
        executeSql(connection, "UPDATE products SET price = %d WHERE id = 1".formatted(price));
        assertThat(
                queryLong(
                    connection,
                    "SELECT price FROM items JOIN products ON id = product WHERE buyer = ?",
                    keys[0]))
            .isEqualTo(price);
      }
    }
  }

  @Test
  void cascadeThatIsOpenAtCutoverLeavesNoOrphan() throws Throwable {
    try (Connection connection = cluster.openConnection()) {
      moveDuringStatement(connection, keys[1], "DELETE FROM products WHERE id = 2");
      boolean isCommitted = tryExecuteSql(connection, "COMMIT").equals("success");
      assertThat(queryLong(connection, "SELECT count(*) FROM items WHERE product = 2"))
          .isEqualTo(queryLong(connection, "SELECT count(*) FROM products WHERE id = 2"))
          .isEqualTo(isCommitted ? 0 : 1);
    }
  }

  @Test
  void transactionThatCutoverAbortsDoesNotReadOnWithoutItsWrite() throws Throwable {
    try (Connection connection = cluster.openConnection()) {
      moveDuringStatement(
          connection, keys[2], "UPDATE copied_first SET balance = 70 WHERE id = " + keys[2]);
      // Other sessions follow the redirect, so that every event loop knows the new owner.
      for (int index = 0; index < 32; index++) {
        try (Connection reader = cluster.openConnection()) {
          assertThat(queryLong(reader, "SELECT balance FROM copied_first WHERE id = ?", keys[2]))
              .isEqualTo(100);
        }
      }
      assertSqlState("40001", connection, "SELECT balance FROM copied_first WHERE id = " + keys[2]);
    }
  }

  @Test
  void transactionThatCutoverAbortsDoesNotReadOnWithoutItsCascade() throws Throwable {
    String query = "SELECT count(*) FROM items WHERE buyer = " + keys[3];
    try (Connection connection = cluster.openConnection()) {
      moveDuringStatement(connection, keys[3], "DELETE FROM products WHERE id = 3");
      try (Connection reader = cluster.openConnection()) {
        assertThat(queryLong(reader, query)).isOne();
      }
      assertSqlState("40001", connection, query);
    }
  }

  @Test
  void writesFollowARedirectAfterWaitingLongerThanTheRetryTimeout() throws Throwable {
    String update = "UPDATE copied_first SET balance = balance + 1 WHERE id = ?";
    var commits = new ArrayList<Future<Boolean>>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection holder = cluster.openConnection()) {
      moveAfterAction(
          keys[4],
          () -> {
            holder.setAutoCommit(false);
            executeUpdate(holder, update, keys[4]);
            for (int index = 0; index < 40; index++) {
              Connection writer = cluster.openConnection();
              commits.add(executor.submit(() -> commitSlowly(writer, update, keys[4])));
            }
            Thread.sleep(Duration.ofNanos(RetryState.TIMEOUT_NANOS));
            holder.rollback();
          });
    }
    int commitCount = 0;
    for (Future<Boolean> commit : commits) {
      commitCount += commit.get() ? 1 : 0;
    }
    try (Connection reader = cluster.openConnection()) {
      assertThat(queryLong(reader, "SELECT balance FROM copied_first WHERE id = ?", keys[4]))
          .isEqualTo(100 + commitCount);
    }
  }

  /** Keeps the row locked for 100 ms. Returns false if a cutover has aborted the transaction. */
  private static boolean commitSlowly(Connection writer, String update, int key) throws Exception {
    try (writer) {
      writer.setAutoCommit(false);
      executeUpdate(writer, update, key);
      Thread.sleep(100);
      writer.commit();
      return true;
    } catch (SQLException error) {
      assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo("40001");
      return false;
    }
  }

  /** Runs {@code sql} in a new transaction before the target has any row, and ends the move. */
  private static void moveDuringStatement(Connection connection, int key, String sql)
      throws Throwable {
    moveAfterAction(key, () -> executeSql(connection, "BEGIN", sql));
  }

  /** Runs {@code action} before the target has any row, and ends the move. */
  private static void moveAfterAction(int key, Executable action) throws Throwable {
    try (Connection target = cluster.openShardConnection("shard-0")) {
      // The uncommitted duplicate blocks the copy, which takes the tables in the order of names.
      executeSql(target, "BEGIN", "INSERT INTO copied_first VALUES (%d, 0)".formatted(key));
      String bucket = Integer.toString(Buckets.hashInteger(key));
      var move =
          CompletableFuture.runAsync(
              () -> cluster.runCommand("bucket", "move", bucket, "--to", "shard-0"));
      // On the source, the creation of the slot can wait too, and would then wait for the action.
      Polling.waitUntil(
          "the copy waits",
          () -> queryLong(target, "SELECT count(*) FROM pg_locks WHERE NOT granted") > 0);
      action.execute();
      executeSql(target, "ROLLBACK");
      move.join();
    }
  }
}
