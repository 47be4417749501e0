package io.kiloshard.tests.isolation;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Fixed interleavings of sessions have the outcomes that they have in one PostgreSQL. */
class InterleavingTest {
  private final TestCluster cluster = TestCluster.getShared();
  private Bank bank;
  private int firstKey;
  private int secondKey;
  private Connection holder;
  private Connection rival;
  private Connection other;

  @BeforeEach
  void createTables() throws SQLException {
    bank = new Bank(cluster);
    firstKey = bank.getKey(0);
    secondKey = bank.getKey(1);
    holder = bank.openConnection(0);
    rival = bank.openConnection(1);
    other = bank.openConnection(1);
    executeSql(
        holder,
        "CREATE TABLE users (id int, email varchar(30) UNIQUE, nickname text, UNIQUE (id, nickname)) WITH (shard_key = 'id')");
  }

  @AfterEach
  void dropTables() throws SQLException {
    holder.close();
    rival.close();
    try (Connection connection = other) {
      executeSql(connection, "DROP SCHEMA " + connection.getSchema() + " CASCADE");
    }
  }

  @Test
  void repeatableReadReusesAKeyThatItFreedInASavepoint() throws SQLException {
    executeSql(holder, formatInsert(firstKey, "a"));

    String script =
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT nested; UPDATE users SET email = 'old' WHERE id = %d; %s"
            .formatted(firstKey, formatInsert(secondKey, "a"));
    // An older write transaction of the shard, such as an ANALYZE, can fail an attempt.
    Polling.waitUntil(
        "an attempt commits",
        Duration.ofSeconds(20),
        () -> {
          String outcome = tryExecuteSql(holder, script);
          executeSql(holder, "COMMIT");
          return outcome.equals("success");
        });

    assertThat(queryLong(rival, "SELECT id FROM users WHERE email = 'a'")).isEqualTo(secondKey);
  }

  @Test
  @ExpectedToFail("journal/bug-later-commit-seen-alone.md")
  void readSeesNoLaterCommitWithoutTheEarlierOne() throws Exception {
    String query =
        "SELECT sum(balance * CASE id WHEN %d THEN 1 ELSE -1 END) FROM accounts"
            .formatted(firstKey);
    assertThat(queryLong(rival, query)).isZero();
    // The read takes one shard's snapshot, and waits for the table's lock on the other.
    try (Connection shard = cluster.openShardConnection("shard-1")) {
      String table = holder.getSchema() + ".accounts";
      executeSql(shard, "BEGIN", "LOCK " + table);
      var read = new FutureTask<>(() -> queryLong(rival, query));
      Thread.startVirtualThread(read);
      Polling.waitUntil("the read waits", cluster::hasLockWaiter);
      Thread.sleep(500);
      executeSql(holder, Bank.formatUpdate("accounts", firstKey, 1));
      executeSql(shard, Bank.formatUpdate(table, secondKey, 1), "COMMIT");

      assertThat(read.get()).isNotNegative();
    }
  }

  @Test
  @ExpectedToFail("journal/bug-write-changes-later-rows.md")
  void waitingDeleteKeepsALaterRow() throws Exception {
    executeSql(
        holder,
        "CREATE TABLE orders (id int PRIMARY KEY, merchant_id int, note text) WITH (shard_key = 'id')",
        "INSERT INTO orders VALUES (%d, 7)".formatted(firstKey),
        "BEGIN",
        "UPDATE orders SET note = 'locked' WHERE id = " + firstKey);
    executeSql(rival, "DELETE FROM orders WHERE merchant_id = 8");
    Future<String> deletion =
        startWaitingStatement(rival, "DELETE FROM orders WHERE merchant_id = 7");
    executeSql(other, "INSERT INTO orders VALUES (%d, 7)".formatted(secondKey));
    executeSql(holder, "COMMIT");

    assertThat(deletion.get()).isEqualTo("success");
    assertThat(queryLong(other, "SELECT count(*) FROM orders")).isOne();
  }

  @Test
  @ExpectedToFail("journal/bug-later-insert-wins.md")
  void waitingInsertKeepsItsKey() throws Exception {
    executeSql(holder, "BEGIN", formatInsert(firstKey, "holder"));
    Future<String> earlier = startWaitingStatement(rival, formatInsert(firstKey, "a"));
    executeSql(other, "SET statement_timeout = '2s'");
    tryExecuteSql(other, formatInsert(secondKey, "a"));
    executeSql(other, "RESET statement_timeout");
    executeSql(holder, "ROLLBACK");

    assertThat(earlier.get()).isEqualTo("success");
  }

  @Test
  @ExpectedToFail("journal/bug-do-nothing-locks-existing-key.md")
  void skippedInsertLocksNoRow() throws SQLException {
    executeSql(holder, formatInsert(firstKey, "a"));
    executeSql(holder, "BEGIN", formatInsert(secondKey, "a") + " ON CONFLICT DO NOTHING");

    assertThat(queryRows(rival, "SELECT FROM users FOR UPDATE SKIP LOCKED")).hasSize(1);
  }

  @Test
  @ExpectedToFail("journal/bug-deadlocks-without-cycle.md")
  void repeatedKeyDoesNotDeadlockWithItsRival() throws Exception {
    String clause = " ON CONFLICT DO NOTHING";
    executeSql(holder, "BEGIN", formatInsert(firstKey, "a"));
    Future<String> waiter = startWaitingStatement(rival, formatInsert(secondKey, "a") + clause);

    assertBothSucceed(formatInsert(firstKey, "a") + clause, waiter);
  }

  @Test
  @ExpectedToFail("journal/bug-deadlocks-without-cycle.md")
  void schemaChangeWaitsForAnOpenTransaction() throws Exception {
    for (String ddl :
        List.of("CREATE INDEX ON savings (visits)", "TRUNCATE savings", "DROP TABLE savings")) {
      executeSql(holder, "BEGIN", Bank.formatUpdate("savings", secondKey, 1));
      Future<String> waiter = startWaitingStatement(rival, ddl);
      Thread.sleep(500);

      assertBothSucceed(Bank.formatUpdate("savings", firstKey, 1), waiter);
    }
  }

  private void assertBothSucceed(String holderSql, Future<String> waiter) throws Exception {
    String outcome = tryExecuteSql(holder, holderSql);
    tryExecuteSql(holder, "COMMIT");
    assertThat(List.of(outcome, waiter.get())).containsOnly("success");
  }

  private static String formatInsert(int id, String email) {
    return "INSERT INTO users (id, email, nickname) VALUES (%d, '%s', 'n')".formatted(id, email);
  }

  private Future<String> startWaitingStatement(Connection connection, String sql) {
    var outcome = CompletableFuture.supplyAsync(() -> tryExecuteSql(connection, sql));
    Polling.waitUntil("the statement waits", cluster::hasLockWaiter);
    return outcome;
  }
}
