package io.kiloshard.tests.move;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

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
            .limit(4)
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
  void cascadeThatIsOpenAtCutoverLeavesNoOrphan() throws Exception {
    try (Connection connection = cluster.openConnection()) {
      moveDuringStatement(connection, keys[1], "DELETE FROM products WHERE id = 2");
      boolean isCommitted = tryExecuteSql(connection, "COMMIT").equals("success");
      assertThat(queryLong(connection, "SELECT count(*) FROM items WHERE product = 2"))
          .isEqualTo(queryLong(connection, "SELECT count(*) FROM products WHERE id = 2"))
          .isEqualTo(isCommitted ? 0 : 1);
    }
  }

  @Test
  void transactionThatCutoverAbortsDoesNotReadOnWithoutItsWrite() throws Exception {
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
  void transactionThatCutoverAbortsDoesNotReadOnWithoutItsCascade() throws Exception {
    String query = "SELECT count(*) FROM items WHERE buyer = " + keys[3];
    try (Connection connection = cluster.openConnection()) {
      moveDuringStatement(connection, keys[3], "DELETE FROM products WHERE id = 3");
      try (Connection reader = cluster.openConnection()) {
        assertThat(queryLong(reader, query)).isOne();
      }
      assertSqlState("40001", connection, query);
    }
  }

  /** Runs {@code sql} in a new transaction before the target has any row, and ends the move. */
  private static void moveDuringStatement(Connection connection, int key, String sql)
      throws Exception {
    try (Connection target = cluster.openShardConnection("shard-0")) {
      // The uncommitted duplicate blocks the copy, which takes the tables in the order of names.
      executeSql(target, "BEGIN", "INSERT INTO copied_first VALUES (%d, 0)".formatted(key));
      String bucket = Integer.toString(Buckets.hashInteger(key));
      var move =
          CompletableFuture.runAsync(
              () -> cluster.runCommand("bucket", "move", bucket, "--to", "shard-0"));
      Polling.waitUntil("the copy waits", cluster::hasLockWaiter);
      executeSql(connection, "BEGIN", sql);
      executeSql(target, "ROLLBACK");
      move.join();
    }
  }
}
