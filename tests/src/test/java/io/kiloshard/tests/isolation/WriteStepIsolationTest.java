package io.kiloshard.tests.isolation;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A statement sees whole transactions in the steps that follow or contain its writes. */
class WriteStepIsolationTest {
  private static final int STATEMENT_COUNT = 20;

  private final Bank bank = new Bank(TestCluster.getShared());

  WriteStepIsolationTest() throws SQLException {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | WITH visit AS (UPDATE savings SET visits = visits + 1 WHERE id = KEY RETURNING id) SELECT sum(balance) FROM accounts
          1 | WITH visit AS (UPDATE savings SET visits = visits + 1 WHERE id = KEY RETURNING id) SELECT sum(balance) FROM accounts WHERE id <> (SELECT -id FROM visit)
          0 | WITH locked AS (SELECT id FROM savings WHERE id = KEY FOR UPDATE) SELECT sum(balance) FROM accounts, locked
          1 | WITH own AS (SELECT balance FROM accounts WHERE id = KEY), visit AS (UPDATE savings SET visits = visits + 1 WHERE id = KEY RETURNING id) SELECT sum(balance) + (SELECT balance FROM own) FROM accounts WHERE id <> (SELECT id FROM visit)
          1 | UPDATE savings SET visits = visits + 1, balance = (SELECT balance FROM accounts WHERE accounts.id = savings.id) + (SELECT sum(balance) FROM accounts WHERE id <> KEY) WHERE id = KEY RETURNING balance
          0 | SELECT accounts.balance + (SELECT sum(balance) FROM accounts WHERE id <> KEY) FROM savings JOIN accounts USING (id) WHERE id = KEY FOR UPDATE OF savings
          """)
  void statementSeesWholeTransfersAndWritesOnce(int visitCount, String template) throws Exception {
    String sql = template.replace("KEY", Integer.toString(bank.getKey(1)));
    bank.runBeside(
        bank::transferBetweenAccounts,
        STATEMENT_COUNT,
        connection -> {
          assertThat(queryLong(connection, sql)).isZero();
          executeSql(connection, "BEGIN");
          assertThat(queryLong(connection, sql)).isZero();
          executeSql(connection, "COMMIT");
        });
    try (Connection connection = bank.openConnection(0)) {
      assertThat(queryLong(connection, "SELECT sum(visits) FROM savings"))
          .isEqualTo(2L * STATEMENT_COUNT * visitCount);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "d AS (DELETE FROM posted_debits RETURNING 1), c AS (DELETE FROM posted_credits RETURNING 1)",
        "d AS (UPDATE posted_debits SET is_booked = true WHERE id = KEY RETURNING 1), c AS (SELECT 1 FROM posted_credits)",
        "c AS MATERIALIZED (SELECT id FROM posted_credits), d AS (UPDATE posted_debits SET is_booked = true WHERE id = KEY RETURNING 1)",
        "d AS (SELECT id FROM posted_debits FOR UPDATE), c AS (SELECT id FROM posted_credits FOR UPDATE)"
      })
  void writeStepsSeeBothInsertsOfTransaction(String entries) throws Exception {
    try (Connection connection = bank.openConnection(0)) {
      for (String table : List.of("posted_debits", "posted_credits")) {
        executeSql(
            connection,
            "CREATE TABLE " + table + " (id int, is_booked bool) WITH (shard_key = 'id')");
      }
    }
    String sql =
        "WITH %s SELECT (SELECT count(*) FROM d) - (SELECT count(*) FROM c)"
            .formatted(entries.replace("KEY", Integer.toString(bank.getKey(0))));
    bank.runBeside(
        connection ->
            executeSql(
                connection,
                "BEGIN",
                "INSERT INTO posted_debits VALUES (%d)".formatted(bank.getKey(0)),
                "INSERT INTO posted_credits VALUES (%d)".formatted(bank.getKey(1)),
                "COMMIT"),
        STATEMENT_COUNT,
        connection -> assertThat(queryLong(connection, sql)).isZero());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT id FROM entries WHERE id = %d FOR UPDATE         | DELETE FROM entries WHERE id = %d RETURNING 1
      SELECT id FROM entries WHERE id = %d FOR UPDATE         | SELECT id FROM entries WHERE id = %d FOR SHARE
      SELECT id FROM entries WHERE is_debit FOR UPDATE        | UPDATE entries SET is_debit = false WHERE NOT is_debit RETURNING 1
      SELECT id FROM entries WHERE is_debit FOR UPDATE        | SELECT id FROM entries WHERE NOT is_debit LIMIT 9 FOR UPDATE
      SELECT id FROM entries WHERE is_debit LIMIT 9 FOR SHARE | DELETE FROM entries WHERE NOT is_debit RETURNING 1
      """)
  void writeAfterLockOfSameTableSeesBothInsertsOrNone(String first, String second)
      throws Exception {
    try (Connection holder = bank.openConnection(1)) {
      executeSql(
          holder,
          "CREATE TABLE entries (id int, is_debit bool) WITH (shard_key = 'id')",
          "INSERT INTO entries VALUES (%d, true), (%d, false)"
              .formatted(bank.getKey(0), bank.getKey(1)),
          "BEGIN",
          "SELECT FROM entries WHERE is_debit FOR UPDATE");
      var difference = new AtomicLong();
      String sql =
          "WITH d AS (%s), c AS (%s) SELECT (SELECT count(*) FROM d) - (SELECT count(*) FROM c)"
              .formatted(first.formatted(bank.getKey(0)), second.formatted(bank.getKey(1)));
      Future<?> statement =
          bank.startTask(0, connection -> difference.set(queryLong(connection, sql)));
      Polling.waitUntil("the statement waits", TestCluster.getShared()::hasLockWaiter);
      executeSql(
          holder,
          "INSERT INTO entries VALUES (%d, true), (%d, false)"
              .formatted(bank.getKey(0), bank.getKey(1)),
          "COMMIT");
      statement.get();
      assertThat(difference).hasValue(0);
    }
  }

  /** Once that table is dropped, its change refuses older snapshots of all tables. */
  @Test
  void readAfterLockIgnoresAnEarlierPlacementChange() throws Exception {
    try (Connection connection = bank.openConnection(0)) {
      executeSql(
          connection,
          "CREATE TABLE resharded (id int)",
          "ALTER TABLE resharded SET (shard_key = 'id')",
          "DROP TABLE resharded");
    }
    writeAfterLockOfSameTableSeesBothInsertsOrNone(
        "SELECT id FROM entries WHERE is_debit FOR UPDATE",
        "SELECT id FROM entries WHERE NOT is_debit LIMIT 9 FOR UPDATE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT", "BEGIN; SELECT pg_advisory_xact_lock(7)"})
  void readsAroundWriteOfBusyRowFinish(String preamble) throws Exception {
    String sql =
        """
        WITH taken AS (UPDATE savings SET visits = visits + 1
          WHERE id = %1$d AND EXISTS (SELECT FROM accounts WHERE id = %2$d) RETURNING id)
        SELECT count(*) FROM taken, accounts WHERE accounts.id = %3$d"""
            .formatted(bank.getKey(0), bank.getKey(1), bank.getKey(2));
    bank.runBeside(
        connection ->
            executeSql(
                connection,
                "BEGIN",
                Bank.formatUpdate("savings", bank.getKey(0), 1),
                Bank.formatUpdate("accounts", bank.getKey(2), -1),
                "COMMIT"),
        5,
        connection -> {
          executeSql(connection, "SET statement_timeout = '15s'", preamble);
          assertThat(queryLong(connection, sql)).isOne();
          executeSql(connection, "COMMIT");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT", "BEGIN; UPDATE accounts SET visits = 0 WHERE id = -1"})
  void writesAfterWriteOfAlwaysLockedRowFinish(String preamble) throws Exception {
    checkWritesBesideLockedRow(preamble, "true");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/write-step-sees-half-transaction.md",
      withExceptions = SQLException.class)
  void writesAfterVolatileWriteOfAlwaysLockedRowFinish() throws Exception {
    checkWritesBesideLockedRow("SELECT", "random() < 2");
  }

  private void checkWritesBesideLockedRow(String preamble, String condition) throws Exception {
    String sql =
        """
        WITH taken AS (UPDATE savings SET visits = visits + 1
                       WHERE id = %1$d AND EXISTS (SELECT FROM accounts WHERE id = %2$d) AND %4$s RETURNING id)
        UPDATE accounts SET visits = visits + (SELECT count(*) FROM taken) WHERE id = %3$d"""
            .formatted(bank.getKey(0), bank.getKey(1), bank.getKey(2), condition);
    bank.runBeside(
        connection -> {
          executeSql(
              connection,
              "BEGIN",
              Bank.formatUpdate("savings", bank.getKey(0), 1),
              Bank.formatUpdate("accounts", bank.getKey(2), -1));
          Thread.sleep(10);
          executeSql(connection, "COMMIT");
        },
        5,
        connection -> executeSql(connection, preamble, sql, "COMMIT"));

    try (Connection connection = bank.openConnection(0)) {
      assertThat(queryLong(connection, "SELECT sum(visits) FROM savings")).isEqualTo(5);
      assertThat(queryLong(connection, "SELECT sum(visits) FROM accounts")).isEqualTo(5);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/write-step-sees-half-transaction.md",
      withExceptions = LaterRowException.class)
  void writeAfterWaitingStepKeepsALaterRow() throws Exception {
    try (Connection holder = bank.openConnection(1)) {
      executeSql(holder, "BEGIN", Bank.formatUpdate("savings", bank.getKey(0), 1));
      Future<?> statement =
          bank.startTask(
              0,
              connection ->
                  executeSql(
                      connection,
                      "WITH visit AS (UPDATE savings SET visits = 1 RETURNING id) DELETE FROM accounts WHERE id > (SELECT min(-id) FROM visit) AND visits = 7"));
      Polling.waitUntil("the statement waits", TestCluster.getShared()::hasLockWaiter);
      // This lock proves that the statement has its snapshot, so no later start explains the
      // result.
      try (Connection observer = bank.openConnection(0)) {
        Polling.waitUntil(
            "the statement has locked a row of another shard",
            () ->
                Sql.tryExecuteSql(
                        observer,
                        "SELECT FROM savings WHERE id = %d FOR UPDATE NOWAIT"
                            .formatted(bank.getKey(1)))
                    .equals("55P03"));
      }
      executeSql(holder, "UPDATE accounts SET visits = 7 WHERE id = " + bank.getKey(1), "COMMIT");
      statement.get();

      if (queryLong(holder, "SELECT count(*) FROM accounts WHERE visits = 7") == 0) {
        throw new LaterRowException();
      }
    }
  }

  /**
   * Each writer inserts a row into savings, and then one into accounts, so no snapshot has more new
   * accounts. The first step takes 400 ms.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT                        | WITH changed AS (UPDATE accounts SET visits = (SELECT count(*) FROM savings WHERE SLOW) RETURNING visits) SELECT max(visits) - count(*) FROM changed
          SELECT                        | WITH first AS (UPDATE savings SET visits = 1 WHERE SLOW RETURNING 1), second AS (UPDATE accounts SET visits = (SELECT count(*) FROM first) RETURNING visits) SELECT max(visits) - count(*) FROM second
          UPDATE accounts SET visits = 1 | SELECT max(total) - count(*) FROM accounts, (SELECT count(*) AS total FROM savings WHERE SLOW) first
          """)
  void slowStatementSeesSteadyCommitsInOrder(String firstSql, String template) throws Exception {
    checkOrderOfSteadyCommits(firstSql, template, 0.4);
  }

  /** The statement must end, although no cut can hold the inserts for its first step. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/later-commit-seen-alone.md",
      withExceptions = AssertionError.class)
  void verySlowStatementSeesSteadyCommitsInOrder() throws Exception {
    checkOrderOfSteadyCommits(
        "SELECT",
        "WITH changed AS (UPDATE accounts SET visits = (SELECT count(*) FROM savings WHERE SLOW) RETURNING visits) SELECT max(visits) - count(*) FROM changed",
        5.1);
  }

  private void checkOrderOfSteadyCommits(String firstSql, String template, double delaySeconds)
      throws Exception {
    String sql =
        template.replace(
            "SLOW",
            "(id <> %d OR pg_sleep(%s) IS NOT NULL)".formatted(bank.getKey(0), delaySeconds));
    var lastKey = new AtomicLong(100_000);
    bank.runBeside(
        connection -> {
          long key = lastKey.incrementAndGet();
          executeSql(
              connection,
              "INSERT INTO savings VALUES (%d, 0)".formatted(key),
              "INSERT INTO accounts VALUES (%d, 0)".formatted(key));
          Thread.sleep(10);
        },
        1,
        connection -> {
          executeSql(connection, "BEGIN", firstSql);
          assertThat(queryLong(connection, sql)).isNotNegative();
          executeSql(connection, "COMMIT");
        });
  }

  @Test
  void writeAfterAVerySlowReadEndsWhileItsRowsChange() throws Exception {
    updateAfterAVerySlowRead(
        connection -> {
          executeSql(connection, Bank.formatUpdate("accounts", bank.drawKey(), 0));
          Thread.sleep(10);
        },
        60);
    try (Connection connection = bank.openConnection(0)) {
      assertThat(
              queryRows(connection, "SELECT min(visits), max(visits), sum(balance) FROM accounts"))
          .containsExactly(List.of("1", "1", "0"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/slow-read-before-write-never-ends.md",
      withExceptions = TimeoutException.class)
  void writeAfterAVerySlowReadEndsBesideInsertsThatItSelects() throws Exception {
    var lastKey = new AtomicLong(100_000);
    try {
      // This allows four attempts. All 12, which end with 40001, would take over a minute.
      updateAfterAVerySlowRead(
          connection -> {
            executeSql(
                connection,
                "INSERT INTO accounts VALUES (%d, 0)".formatted(lastKey.incrementAndGet()));
            Thread.sleep(10);
          },
          23);
    } catch (SQLException e) {
      assertThat(e.getSQLState()).isIn("57014", "40001");
      throw new TimeoutException(e.getMessage());
    }
  }

  /** The first step lasts longer than a cut can hold commits. */
  private void updateAfterAVerySlowRead(Bank.Task writer, int timeoutSeconds) throws Exception {
    bank.runBeside(
        writer,
        1,
        connection ->
            executeSql(
                connection,
                "SET statement_timeout = '" + timeoutSeconds + "s'",
                "UPDATE accounts SET visits = (SELECT count(pg_sleep(5.2)) FROM accounts WHERE id = %d)"
                    .formatted(bank.getKey(0))));
  }

  /** Each table is read by a step of its own, and the first step is slow. */
  @ParameterizedTest
  @ValueSource(strings = {"SELECT", "BEGIN; UPDATE savings SET visits = 1"})
  void queryOfManyTablesEndsBesideTransfers(String firstSql) throws Exception {
    var query =
        new StringBuilder(
            "SELECT (SELECT sum(balance) FROM accounts WHERE pg_sleep(0.01) IS NOT NULL)");
    try (Connection connection = bank.openConnection(0)) {
      for (int index = 0; index < 14; index++) {
        executeSql(
            connection, "CREATE TABLE part_%d (id int) WITH (shard_key = 'id')".formatted(index));
        query.append(" + (SELECT count(*) FROM part_%d)".formatted(index));
      }
    }
    bank.runBeside(
        bank::transferBetweenAccounts,
        1,
        connection -> {
          executeSql(connection, firstSql);
          assertThat(queryLong(connection, query.toString())).isZero();
        });
  }

  /** The lock query of a repeated DELETE needs the UPDATE privilege. */
  @Test
  void repeatedDeleteNeedsNoUpdatePrivilege() throws Exception {
    try (Connection connection = bank.openConnection(0)) {
      executeSql(connection, "REVOKE UPDATE ON savings FROM CURRENT_USER, kiloshard_application");
      Sql.assertSqlState("42501", connection, "SELECT FROM savings FOR UPDATE");
    }
    bank.runBeside(
        bank::transferBetweenAccounts,
        5,
        connection ->
            executeSql(
                connection,
                "WITH removed AS (DELETE FROM savings WHERE visits < 0) DELETE FROM accounts WHERE visits < 0"));
  }

  @Test
  void rejectedLockOfPartitionedTableRunsAgain() throws Exception {
    try (Connection connection = bank.openConnection(0)) {
      executeSql(
          connection,
          "CREATE TABLE wallets (id int, kind int, balance int) PARTITION BY LIST (kind) WITH (shard_key = 'id')",
          "CREATE TABLE other_wallets PARTITION OF wallets DEFAULT",
          "INSERT INTO wallets VALUES (%d, 0, 0), (%d, 0, 0)"
              .formatted(bank.getKey(0), bank.getKey(1)));
    }
    bank.runBeside(
        connection ->
            executeSql(
                connection,
                "BEGIN",
                Bank.formatUpdate("wallets", bank.getKey(0), -1),
                Bank.formatUpdate("wallets", bank.getKey(1), 1),
                "COMMIT"),
        2 * STATEMENT_COUNT,
        connection ->
            assertThat(queryRows(connection, "SELECT id FROM wallets FOR KEY SHARE")).hasSize(2));
  }

  @Test
  void transfersInOneStatementDoNotRejectEachOther() throws Exception {
    Bank.Task transfer =
        connection ->
            executeSql(
                connection,
                """
                WITH debit AS (UPDATE accounts SET balance = balance - 1 WHERE id = %d RETURNING id)
                UPDATE savings SET balance = balance + (SELECT count(*) FROM debit) WHERE id = %d"""
                    .formatted(bank.getKey(0), bank.getKey(1)));
    bank.runBeside(transfer, STATEMENT_COUNT, transfer);
    try (Connection connection = bank.openConnection(0)) {
      assertThat(queryLong(connection, "SELECT sum(balance) FROM savings"))
          .isEqualTo(-queryLong(connection, "SELECT sum(balance) FROM accounts"));
    }
  }
}
