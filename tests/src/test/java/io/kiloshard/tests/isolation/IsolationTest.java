package io.kiloshard.tests.isolation;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.isolation.Bank.formatUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.TestCluster;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Promise P7 on a running cluster. */
class IsolationTest {
  private static final String BEGIN_REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ";
  private static final String SELECT_TOTAL = "SELECT sum(balance) FROM accounts";

  private final TestCluster cluster = TestCluster.getShared();
  private final Bank bank = new Bank(cluster);

  IsolationTest() throws SQLException {}

  /** The second condition does not route, so its query is a scatter. */
  @ParameterizedTest
  @ValueSource(strings = {"id", "id + 0"})
  void fetchSkipsNoRowOfATransactionThatHasReleasedAnotherRow(String key) throws Exception {
    String lockFirst = formatUpdate("savings", bank.getKey(0), 0);
    String lockSecond =
        "SELECT id FROM accounts WHERE %s = %d FOR UPDATE".formatted(key, bank.getKey(1));
    try (Connection holder = bank.openConnection(0)) {
      for (int index = 0; index < 20; index++) {
        executeSql(holder, "BEGIN", lockFirst, lockSecond);
        var isDeclared = new CompletableFuture<Boolean>();
        Future<?> waiter =
            bank.startTask(
                1,
                connection -> {
                  try {
                    executeSql(
                        connection,
                        "BEGIN",
                        "DECLARE jobs CURSOR FOR " + lockSecond + " SKIP LOCKED");
                  } finally {
                    isDeclared.complete(true);
                  }
                  try (Statement statement = connection.createStatement()) {
                    statement.execute(lockFirst + "; MOVE jobs");
                    statement.getMoreResults();
                    assertThat(statement.getUpdateCount()).isOne();
                  }
                  executeSql(connection, "ROLLBACK");
                });
        isDeclared.get();
        executeSql(holder, "COMMIT");
        waiter.get();
      }
    }
  }

  @Test
  void acknowledgedCommitHoldsNoForeignKeyLock() throws SQLException {
    try (Connection connection = bank.openConnection(0)) {
      executeSql(
          connection,
          "CREATE TABLE entries (id int NOT NULL REFERENCES accounts) WITH (shard_key = 'id')");
      int key = bank.getKey(1);
      for (int index = 0; index < 50; index++) {
        executeSql(
            connection,
            "BEGIN",
            formatUpdate("savings", bank.getKey(0), 0),
            "INSERT INTO entries VALUES (" + key + ")",
            "COMMIT");
        assertThat(
                queryLong(
                    connection, "SELECT id FROM accounts WHERE id = " + key + " FOR UPDATE NOWAIT"))
            .isEqualTo(key);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_advisory_xact_lock(KEY)",
        "SELECT FROM savings WHERE id = KEY FOR UPDATE",
        "UPDATE savings SET visits = visits + 1 WHERE id = KEY"
      })
  void lockOnOneShardProtectsRowOnAnother(String lock) throws Exception {
    var incrementCount = new AtomicInteger();
    Bank.Task increment =
        connection -> {
          executeSql(connection, "BEGIN", lock.replace("KEY", Integer.toString(bank.getKey(0))));
          long balance = readBalance(connection, 1);
          executeUpdate(
              connection,
              "UPDATE accounts SET balance = ? WHERE id = ?",
              balance + 1,
              bank.getKey(1));
          executeSql(connection, "COMMIT");
          incrementCount.incrementAndGet();
        };
    bank.runBeside(increment, 30, increment);
    try (Connection connection = bank.openConnection(0)) {
      assertThat(readBalance(connection, 1)).isEqualTo(incrementCount.get());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SELECT_TOTAL,
        "SELECT balance FROM accounts",
        "SELECT balance FROM accounts WHERE id BETWEEN 1 AND 99",
        "SELECT balance FROM accounts ORDER BY balance, id LIMIT 100",
        "SELECT balance FROM accounts ORDER BY balance, id LIMIT 1000",
        "SELECT a.balance FROM accounts a JOIN savings s ON s.id + 0 = a.id + s.visits",
        "SELECT sum(balance) FROM accounts GROUP BY id % 2"
      })
  void statementSeesWholeTransfers(String query) throws Exception {
    bank.runBeside(
        bank::transferBetweenAccounts,
        60,
        connection -> assertThat(sumRows(connection, query)).isZero());
  }

  @Test
  void cursorAndCopySeeWholeTransfers() throws Exception {
    bank.runBeside(
        bank::transferBetweenAccounts,
        30,
        connection -> {
          connection.unwrap(PGConnection.class).setPrepareThreshold(0);
          executeSql(
              connection, "BEGIN", "DECLARE balances CURSOR FOR SELECT balance FROM accounts");
          assertThat(
                  sumRows(connection, "FETCH 5 balances")
                      + sumRows(connection, "FETCH ALL balances"))
              .isZero();
          executeSql(connection, "COMMIT");
          var text = new StringWriter();
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY accounts (balance) TO STDOUT", text);
          assertThat(text.toString().lines().mapToLong(Long::parseLong).sum()).isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepsOfOneStatementAgreeOnTransactionOfOneShard(boolean hasWritten) throws Exception {
    bank.runBeside(
        connection -> {
          int key = bank.drawKey();
          executeSql(
              connection,
              "BEGIN",
              formatUpdate("accounts", key, -1),
              formatUpdate("savings", key, 1),
              "COMMIT");
        },
        30,
        connection -> {
          executeSql(connection, "BEGIN");
          if (hasWritten) {
            executeSql(connection, "INSERT INTO accounts VALUES (-1, 7)");
          }
          assertThat(
                  queryLong(
                      connection,
                      "SELECT (" + SELECT_TOTAL + ") + (SELECT sum(balance) FROM savings)"))
              .isEqualTo(hasWritten ? 7 : 0);
          executeSql(connection, "ROLLBACK");
        });
  }

  @Test
  void transactionSeesWholeTransfersAndItsOwnWrites() throws Exception {
    bank.runBeside(
        bank::transferBetweenAccounts,
        40,
        connection -> {
          executeSql(connection, "BEGIN", "INSERT INTO accounts VALUES (-1, 7)");
          assertThat(queryLong(connection, SELECT_TOTAL)).isEqualTo(7);
          executeSql(connection, "ROLLBACK");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteRemovesBothRowsOfEachTransactionOrNeither(boolean isInTransaction) throws Exception {
    try (Connection connection = bank.openConnection(0)) {
      executeSql(connection, "CREATE TABLE entries (id int, amount int) WITH (shard_key = 'id')");
    }
    bank.runBeside(
        connection ->
            executeUpdate(
                connection,
                "INSERT INTO entries VALUES (?, -1), (?, 1)",
                bank.drawKey(),
                bank.drawKey()),
        30,
        connection -> {
          connection.setAutoCommit(!isInTransaction);
          assertThat(sumRows(connection, "DELETE FROM entries RETURNING amount")).isZero();
          connection.setAutoCommit(true);
        });
  }

  @Test
  void repeatedUpdateOfAllShardsAppliesOnce() throws Exception {
    bank.runBeside(
        connection ->
            executeSql(
                connection,
                "BEGIN",
                "INSERT INTO accounts VALUES (%d, 0), (%d, 0) ON CONFLICT DO NOTHING"
                    .formatted(-drawPositive(), -drawPositive()),
                "COMMIT"),
        20,
        connection ->
            executeSql(
                connection,
                "BEGIN",
                "UPDATE accounts SET visits = visits + 1 WHERE id > 0",
                "COMMIT"));
    try (Connection connection = bank.openConnection(0)) {
      assertThat(queryRows(connection, "SELECT DISTINCT visits FROM accounts WHERE id > 0"))
          .containsExactly(List.of("20"));
    }
  }

  @Test
  void repeatableReadKeepsOneSnapshotBesideTransfers() throws Exception {
    bank.runBeside(
        bank::transferBetweenAccounts,
        30,
        connection -> {
          executeSql(connection, BEGIN_REPEATABLE_READ);
          long first = readBalance(connection, 0);
          assertThat(first + queryLong(connection, SELECT_TOTAL + " WHERE id <> ?", bank.getKey(0)))
              .isZero();
          assertThat(readBalance(connection, 0)).isEqualTo(first);
          executeSql(connection, "COMMIT");
        });
  }

  @Test
  void repeatableReadSeesCommitsOfSingleShardsInTheirOrder() throws Exception {
    bank.runBeside(
        connection ->
            executeSql(
                connection,
                formatUpdate("accounts", bank.getKey(0), 1),
                formatUpdate("accounts", bank.getKey(1), 1)),
        40,
        connection -> {
          executeSql(connection, BEGIN_REPEATABLE_READ);
          assertThat(readBalance(connection, 0)).isGreaterThanOrEqualTo(readBalance(connection, 1));
          executeSql(connection, "COMMIT");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "SAVEPOINT first; SELECT 1",
        "LOCK savings IN EXCLUSIVE MODE; SELECT count(*) FROM savings",
        "SELECT 1; LOCK savings"
      })
  void repeatableReadTakesSnapshotAtFirstQuery(String start) throws SQLException {
    try (Connection reader = bank.openConnection(0);
        Connection writer = bank.openConnection(1)) {
      executeSql(reader, BEGIN_REPEATABLE_READ, start);
      executeSql(writer, formatUpdate("accounts", bank.getKey(1), 5));
      assertThat(queryLong(reader, SELECT_TOTAL)).isZero();
      executeSql(reader, formatUpdate("accounts", bank.getKey(0), 1));
      assertSqlState("40001", reader, formatUpdate("accounts", bank.getKey(1), 1));
    }
  }

  @Test
  void repeatableReadSeesCommitsBetweenLockAndFirstQuery() throws SQLException {
    try (Connection reader = bank.openConnection(0);
        Connection writer = bank.openConnection(1)) {
      executeSql(reader, BEGIN_REPEATABLE_READ, "LOCK savings IN SHARE MODE");
      executeSql(writer, formatUpdate("accounts", bank.getKey(1), 5));
      assertThat(queryLong(reader, SELECT_TOTAL)).isEqualTo(5);
      executeSql(reader, "ROLLBACK", BEGIN_REPEATABLE_READ);
      assertSqlState("0A000", reader, "LOCK savings");
    }
  }

  @Test
  void repeatableReadWritesSeveralShards() throws SQLException {
    try (Connection connection = bank.openConnection(0)) {
      executeSql(
          connection,
          BEGIN_REPEATABLE_READ,
          formatUpdate("accounts", bank.getKey(0), 2),
          formatUpdate("accounts", bank.getKey(1), 3),
          "COMMIT");
      assertThat(queryLong(connection, SELECT_TOTAL)).isEqualTo(5);
    }
  }

  @Test
  void repeatableReadThatUsuallyStaysOnOneShardCanUseOthers() throws SQLException {
    try (Connection connection = bank.openConnection(0)) {
      String first = "SELECT balance AS usually_local FROM accounts WHERE id = " + bank.getKey(0);
      for (int index = 0; index < 70; index++) {
        executeSql(connection, BEGIN_REPEATABLE_READ, first, "COMMIT");
      }
      executeSql(connection, BEGIN_REPEATABLE_READ, first);
      assertThat(queryLong(connection, SELECT_TOTAL)).isZero();
    }
  }

  @Test
  void repeatableReadFailsOnBucketThatMovedAfterItsSnapshot() throws SQLException {
    String bucket = Integer.toString(Buckets.hashInteger(bank.getKey(1)));
    try (Connection connection = bank.openConnection(0)) {
      executeSql(connection, BEGIN_REPEATABLE_READ, "SELECT 1");
      cluster.runCommand("bucket", "move", bucket, "--to", "shard-2");
      assertSqlState("40001", connection, "SELECT count(*) FROM accounts");
    } finally {
      cluster.runCommand("bucket", "move", bucket, "--to", "shard-1");
    }
  }

  @Test
  void detectsDeadlockThroughReadOutsideTransaction() throws Exception {
    String update = formatUpdate("accounts", bank.getKey(1), 1);
    assertOneDeadlockError(
        "BEGIN; " + update,
        "SELECT * FROM savings WHERE id = " + bank.getKey(0),
        "BEGIN; LOCK TABLE savings",
        update);
  }

  @Test
  void detectsDeadlockThroughSessionAdvisoryLock() throws Exception {
    String update = formatUpdate("accounts", bank.getKey(1), 1);
    String lock = "SELECT pg_advisory_lock(7001)";
    assertOneDeadlockError(lock, update, "BEGIN; " + update, lock);
  }

  private void assertOneDeadlockError(
      String firstLock, String firstWait, String secondLock, String secondWait) throws Exception {
    var allLocked = new CyclicBarrier(2);
    var outcomes = new ConcurrentLinkedQueue<String>();
    var tasks = new ArrayList<Future<?>>();
    for (List<String> steps :
        List.of(List.of(firstLock, firstWait), List.of(secondLock, secondWait))) {
      tasks.add(
          bank.startTask(
              tasks.size(),
              connection -> {
                executeSql(connection, steps.getFirst());
                allLocked.await();
                try {
                  executeSql(connection, steps.getLast());
                  outcomes.add("completed");
                } catch (SQLException e) {
                  outcomes.add(e.getSQLState());
                }
              }));
    }
    for (Future<?> task : tasks) {
      task.get();
    }
    assertThat(outcomes).containsExactlyInAnyOrder("completed", "40P01");
  }

  private long readBalance(Connection connection, int shardIndex) throws SQLException {
    return queryLong(
        connection, "SELECT balance FROM accounts WHERE id = ?", bank.getKey(shardIndex));
  }

  private static long sumRows(Connection connection, String query) throws SQLException {
    return queryRows(connection, query).stream()
        .mapToLong(row -> Long.parseLong(row.getFirst()))
        .sum();
  }

  private static int drawPositive() {
    return ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
  }
}
