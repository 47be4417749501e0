package io.kiloshard.tests.isolation;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TimeBounds;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    executeSql(other, "BEGIN", "UPDATE savings SET visits = 1");
    executeSql(holder, formatInsert(firstKey, "a"));

    String script =
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT nested; UPDATE users SET email = 'old' WHERE id = %d; %s"
            .formatted(firstKey, formatInsert(secondKey, "a"));
    // An older write transaction that commits during an attempt, such as an ANALYZE, fails it.
    Polling.waitUntil(
        "an attempt commits",
        Duration.ofSeconds(20),
        () -> {
          String outcome = tryExecuteSql(holder, script);
          executeSql(holder, "COMMIT");
          return outcome.equals("success");
        });
    executeSql(other, "ROLLBACK");

    assertThat(queryLong(rival, "SELECT id FROM users WHERE email = 'a'")).isEqualTo(secondKey);
  }

  /**
   * Each statement returns the first key's balance in {@code firstTable} minus the second
   * account's.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          accounts | SELECT sum(a.balance * CASE id WHEN %1$d THEN 1 ELSE -1 END) FROM accounts a JOIN savings USING (id)
          savings  | SELECT (SELECT balance FROM savings WHERE id = %1$d) - (SELECT a.balance FROM accounts a JOIN savings USING (id) WHERE id = %2$d)
          accounts | SELECT (SELECT balance FROM accounts WHERE id = %1$d) - (SELECT a.balance FROM accounts a JOIN savings USING (id) WHERE id = %2$d)
          accounts | WITH changed AS (UPDATE savings s SET visits = a.balance FROM accounts a WHERE a.id = s.id RETURNING s.id, s.visits) SELECT sum(visits * CASE id WHEN %1$d THEN 1 ELSE -1 END) FROM changed
          """)
  void statementSeesNoLaterCommitWithoutTheEarlierOne(String firstTable, String template)
      throws Exception {
    String query = template.formatted(firstKey, secondKey);
    // A recent cross-shard commit or move makes the statement run again, which hides the
    // difference.
    for (int round = 0; round < 2; round++) {
      Thread.sleep(500);
      // The statement takes one shard's snapshot, and waits for a table's lock on the other.
      try (Connection shard = cluster.openShardConnection("shard-1")) {
        executeSql(shard, "BEGIN", "LOCK " + holder.getSchema() + ".savings");
        var read = new FutureTask<>(() -> queryLong(rival, query));
        Thread.startVirtualThread(read);
        Polling.waitUntil("the statement waits", cluster::hasLockWaiter);
        Thread.sleep(200);
        executeSql(holder, Bank.formatUpdate(firstTable, firstKey, 1));
        executeSql(holder, Bank.formatUpdate("accounts", secondKey, 1));
        executeSql(shard, "COMMIT");

        assertThat(read.get()).isZero();
      }
    }
  }

  @Test
  void slowStatementAfterAWriteSeesNoLaterCommitWithoutTheEarlierOne() throws Exception {
    checkSlowStatementAfter(Bank.formatUpdate("accounts", firstKey, 0));
  }

  @Test
  void slowReadOfAWrittenTableSeesNoLaterCommitWithoutTheEarlierOne() throws Exception {
    checkSlowStatementAfter("DELETE FROM savings WHERE balance < 0 AND id = " + firstKey);
  }

  /** Each attempt takes one shard's snapshot, and waits for a table's lock on the other. */
  @Test
  void repeatedWriteBehindATableLockSeesCommitsInOrder() throws Exception {
    executeSql(
        rival,
        "PREPARE copy_balances AS UPDATE savings s SET visits = a.balance FROM accounts a WHERE a.id = s.id",
        "EXECUTE copy_balances");
    checkStatementBehindTwoLocks(
        "accounts",
        () -> {
          executeSql(rival, "EXECUTE copy_balances");
          return queryLong(
              rival,
              "SELECT max(visits) - min(visits) FROM savings WHERE id IN (%d, %d)"
                  .formatted(firstKey, secondKey));
        });
  }

  /** A query of over 5 s outlasts any cut that holds commits. */
  @Test
  void slowQueryAfterAWriteOfAnotherTableEndsBesideTransfers() throws Exception {
    executeSql(holder, "SET statement_timeout = '25s'", "BEGIN", "UPDATE savings SET visits = 1");
    bank.runBeside(
        bank::transferBetweenAccounts,
        1,
        _ ->
            assertThat(
                    queryLong(
                        holder,
                        "SELECT sum(balance) FROM accounts WHERE id > (SELECT -count(pg_sleep(5.2)) FROM accounts WHERE id = %d)"
                            .formatted(firstKey)))
                .isZero());
  }

  private void checkSlowStatementAfter(String write) throws Exception {
    String query =
        "SELECT (SELECT balance FROM savings WHERE id = %d) - (SELECT a.balance FROM accounts a JOIN savings USING (id) WHERE id = %d)"
            .formatted(firstKey, secondKey);
    queryLong(rival, query);
    executeSql(rival, "BEGIN", write);
    checkStatementBehindTwoLocks("savings", () -> queryLong(rival, query));
  }

  /**
   * Two locks stop the first attempt on the second shard, and then the second attempt. During each,
   * the first key's balance in {@code firstTable} rises, and then the second account's.
   */
  private void checkStatementBehindTwoLocks(String firstTable, Callable<Long> difference)
      throws Exception {
    String lock = "BEGIN; LOCK " + holder.getSchema() + ".savings";
    Thread.sleep(1000);
    try (Connection first = cluster.openShardConnection("shard-1");
        Connection second = cluster.openShardConnection("shard-1")) {
      executeSql(first, lock);
      var read = new FutureTask<>(difference);
      Thread.startVirtualThread(read);
      Polling.waitUntil("the first attempt waits", cluster::hasLockWaiter);
      Thread.sleep(300);
      var secondLock = new FutureTask<>(() -> tryExecuteSql(second, lock));
      Thread.startVirtualThread(secondLock);
      Polling.waitUntil(
          "the second lock waits",
          () ->
              queryLong(
                      first,
                      "SELECT count(*) FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock'")
                  > 0);
      for (Connection shard : List.of(first, second)) {
        executeSql(
            holder,
            Bank.formatUpdate(firstTable, firstKey, 1),
            Bank.formatUpdate("accounts", secondKey, 1));
        executeSql(shard, "COMMIT");
        if (shard.equals(first)) {
          secondLock.get();
          Polling.waitUntil("the second attempt waits", cluster::hasLockWaiter);
        }
      }

      assertThat(read.get()).isZero();
    }
  }

  /** The first step lasts longer than a cut can hold commits. */
  @Test
  void writeAfterASlowReadEndsBesideSteadyInserts() throws Exception {
    updateAfterASlowRead("savings", 60);
  }

  @Test
  @Tag(TimeBounds.TAG)
  void writeAfterASlowReadOfItsOwnTableEndsBesideSteadyInserts() throws Exception {
    updateAfterASlowRead("accounts", 14);
  }

  /** A cut for the statement would hold the inserts for 5 s. */
  @Test
  @Tag(TimeBounds.TAG)
  void insertsDoNotWaitForAWriteAfterASlowRead() throws Exception {
    var lastKey = new AtomicInteger(100_000);
    executeSql(holder, "SET statement_timeout = '11s'");
    bank.runBeside(
        connection -> {
          long startNanos = System.nanoTime();
          executeSql(
              connection, "INSERT INTO accounts VALUES (" + lastKey.incrementAndGet() + ", 0)");
          assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
              .isLessThan(Duration.ofMillis(4500));
          Thread.sleep(10);
        },
        1,
        _ ->
            assertThat(
                    tryExecuteSql(
                        holder,
                        "UPDATE accounts SET visits = (SELECT count(pg_sleep(5.5)) FROM accounts WHERE id = %d) WHERE id < 100000"
                            .formatted(firstKey)))
                .isIn("success", "57014"));
  }

  private void updateAfterASlowRead(String readTable, int timeoutSeconds) throws Exception {
    var lastKey = new AtomicInteger(100_000);
    executeSql(holder, "SET statement_timeout = '" + timeoutSeconds + "s'");
    bank.runBeside(
        connection -> {
          executeSql(
              connection, "INSERT INTO accounts VALUES (" + lastKey.incrementAndGet() + ", 0)");
          Thread.sleep(10);
        },
        1,
        _ ->
            assertThat(
                    executeUpdate(
                        holder,
                        "UPDATE accounts SET visits = (SELECT count(pg_sleep(5.5)) FROM %s WHERE id = %d) WHERE id < 100000"
                            .formatted(readTable, firstKey)))
                .isPositive());
  }

  /** The last two conditions run on all shards. The counts are those of one PostgreSQL. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      id       | 1 | UPDATE orders SET line = line | merchant_id = 7  | 1
      id       | 9 | UPDATE orders SET line = line | merchant_id = 7  | 9
      id       | 9 | DELETE FROM orders            | merchant_id = 7  | 0
      id, line | 1 | DELETE FROM orders            | merchant_id = 7  | 0
      id, line | 9 | UPDATE orders SET line = 2    | merchant_id = 7  | 9
      id       | 9 | UPDATE orders SET line = line | merchant_id >= 7 | 9
      id       | 9 | DELETE FROM orders            | merchant_id >= 7 | 0
      """)
  void waitingDeleteSeesNoLaterSnapshot(
      String key, int rowCount, String holderSql, String condition, int expectedCount)
      throws Exception {
    executeSql(
        holder,
        "CREATE TABLE orders (id int, line int DEFAULT 1, merchant_id int, PRIMARY KEY (%s)) WITH (shard_key = 'id')"
            .formatted(key),
        "INSERT INTO orders (id, merchant_id) SELECT generate_series(1, %d), 7".formatted(rowCount),
        "BEGIN",
        holderSql);

    var deletion =
        new FutureTask<>(() -> executeUpdate(rival, "DELETE FROM orders WHERE " + condition));
    Thread.startVirtualThread(deletion);
    Polling.waitUntil("the statement waits", cluster::hasLockWaiter);
    Thread.sleep(1000);
    executeSql(other, "INSERT INTO orders (id, merchant_id) VALUES (100, 7)");
    executeSql(holder, "COMMIT");

    assertThat(deletion.get()).isEqualTo(expectedCount);
    assertThat(queryLong(other, "SELECT count(*) FROM orders")).isOne();
  }

  @ParameterizedTest
  @CsvSource({"varchar(40), a", "int2, 7", "uuid, 00000000-0000-0000-0000-000000000007"})
  void waitingInsertKeepsItsKey(String type, String key) throws Exception {
    String insert = "INSERT INTO codes VALUES (%d, '" + key + "')";
    executeSql(
        holder,
        "CREATE TABLE codes (id int, code %s UNIQUE) WITH (shard_key = 'id')".formatted(type),
        "CREATE UNIQUE INDEX ON codes (id)",
        "BEGIN",
        "INSERT INTO codes VALUES (%d, NULL)".formatted(firstKey));
    Future<String> earlier = startWaitingStatement(rival, insert.formatted(firstKey));
    executeSql(other, "SET lock_timeout = '300ms'");
    String laterOutcome = tryExecuteSql(other, insert.formatted(secondKey));
    executeSql(other, "RESET lock_timeout");
    executeSql(holder, "ROLLBACK");

    assertThat(List.of(earlier.get(), laterOutcome)).containsExactly("success", "55P03");
    assertThat(tryExecuteSql(other, insert.formatted(secondKey))).isEqualTo("23505");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skippedInsertLocksNoRow(boolean conflictsOnLocalKey) throws SQLException {
    String skippedInsert =
        conflictsOnLocalKey
            ? formatInsert(firstKey, "a") + " ON CONFLICT (id, nickname) DO NOTHING"
            : formatInsert(secondKey, "a") + " ON CONFLICT DO NOTHING";
    executeSql(holder, formatInsert(firstKey, "a"));
    executeSql(holder, "BEGIN", skippedInsert);

    executeSql(rival, "BEGIN");
    assertThat(queryRows(rival, "SELECT FROM users FOR UPDATE SKIP LOCKED")).hasSize(1);
    executeSql(other, "BEGIN", "SET LOCAL lock_timeout = '5s'", "SAVEPOINT nested");
    assertThat(executeUpdate(other, skippedInsert)).isZero();
    executeSql(other, "COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      DELETE FROM users              | ""      | COMMIT   | true  | 2
      DELETE FROM users              | ""      | ROLLBACK | false | 1
      UPDATE users SET email = 'old' | ""      | COMMIT   | false | 2
      UPDATE users SET email = 'old' | (email) | COMMIT   | true  | 2
      """)
  void skippedInsertWaitsForTheWriterOfItsKey(
      String write, String target, String ending, boolean isInBlock, int expectedCount)
      throws Exception {
    executeSql(holder, formatInsert(firstKey, "a"));
    executeSql(holder, "BEGIN", write);
    rival.setAutoCommit(!isInBlock);
    Future<String> insert =
        startWaitingStatement(
            rival,
            "INSERT INTO users VALUES (%d, 'a', 'n'), (%1$d, 'b', 'm') ON CONFLICT %s DO NOTHING"
                .formatted(secondKey, target));
    executeSql(holder, ending);
    assertThat(insert.get()).isEqualTo("success");
    rival.setAutoCommit(true);

    assertThat(queryLong(other, "SELECT count(*) FROM users WHERE id = " + secondKey))
        .isEqualTo(expectedCount);
    assertThat(queryLong(other, "SELECT id FROM users WHERE email = 'a'"))
        .isEqualTo(expectedCount == 2 ? secondKey : firstKey);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DO NOTHING", "(email) DO UPDATE SET nickname = 'm'"})
  void repeatedKeyDoesNotDeadlockWithItsRival(String action) throws Exception {
    executeSql(holder, "BEGIN", formatInsert(firstKey, "a"));
    Future<String> waiter =
        startWaitingStatement(rival, formatInsert(secondKey, "a") + " ON CONFLICT DO NOTHING");

    String insert = formatInsert(secondKey, "a") + " ON CONFLICT " + action;
    assertBothSucceed(insert + ";" + insert, waiter);
    assertThat(queryRows(other, "SELECT id FROM users")).containsExactly(List.of("" + firstKey));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON savings (visits)",
        "TRUNCATE savings",
        "DROP TABLE savings",
        "ALTER TABLE savings ADD note text",
        "LOCK savings"
      })
  void tableLockWaitsForAYoungerTransaction(String sql) throws Exception {
    executeSql(rival, "BEGIN", Bank.formatUpdate("accounts", firstKey, 1));
    checkTableLockWaits(sql);
    executeSql(rival, "COMMIT");

    assertThat(queryLong(other, "SELECT count(DISTINCT balance) FROM accounts")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"LOCK accounts IN ROW SHARE MODE", "SELECT FROM accounts", "RESET lock_timeout"})
  void tableLockUnderRepeatableReadWaitsForAnOpenTransaction(String firstSql) throws Exception {
    executeSql(rival, "BEGIN ISOLATION LEVEL REPEATABLE READ", firstSql);
    checkTableLockWaits("LOCK savings IN EXCLUSIVE MODE");

    // LOCK takes no snapshot.
    assertThat(queryLong(rival, "SELECT sum(balance) FROM savings"))
        .isEqualTo(firstSql.startsWith("SELECT") ? 0 : 2);
  }

  /** The transactions overlap, and last longer than a first drain and the detection of a cycle. */
  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void schemaChangePassesSteadyLongTransactions(String template) throws Exception {
    var startCount = new AtomicInteger();
    bank.runBeside(
        connection -> {
          int index = startCount.getAndIncrement();
          Thread.sleep(index < 4 ? 400L * index : 0);
          executeSql(connection, "BEGIN", "INSERT INTO users (id) VALUES (%d)".formatted(firstKey));
          Thread.sleep(1600);
          executeSql(
              connection, "INSERT INTO users (id) VALUES (%d)".formatted(secondKey), "COMMIT");
        },
        1,
        connection ->
            executeSql(connection, template.formatted("ALTER TABLE users ADD note text")));
  }

  @Test
  void autocommitSchemaChangeWaitsForAnOpenTransaction() throws Exception {
    checkTableLockWaits("TRUNCATE savings");

    assertThat(queryLong(other, "SELECT count(*) FROM savings")).isZero();
  }

  private void checkTableLockWaits(String sql) throws Exception {
    executeSql(holder, "BEGIN", Bank.formatUpdate("savings", secondKey, 1));
    Future<String> waiter = startWaitingStatement(rival, sql);
    Thread.sleep(200);

    assertBothSucceed(Bank.formatUpdate("savings", firstKey, 1), waiter);
  }

  @Test
  void referenceWriteOutlastsUnrelatedSchemaChanges() throws Exception {
    executeSql(
        holder,
        "CREATE TABLE rates (id int PRIMARY KEY, rate int) WITH (reference = true)",
        "INSERT INTO rates SELECT generate_series(0, 99), 0");
    bank.runBeside(
        connection ->
            executeSql(
                connection,
                "BEGIN",
                "UPDATE rates SET rate = rate + 1 WHERE id = "
                    + ThreadLocalRandom.current().nextInt(100),
                "COMMIT"),
        15,
        connection -> executeSql(connection, "COMMENT ON TABLE savings IS 'changed'"));
  }

  @Test
  void copiesIntoAReferenceTableLockOnlyTheirRows() throws Exception {
    executeSql(holder, "CREATE TABLE rates (id int PRIMARY KEY) WITH (reference = true)");
    executeSql(holder, "BEGIN", "INSERT INTO rates VALUES (1)");
    executeSql(rival, "BEGIN", "SET LOCAL lock_timeout = '5s'", "INSERT INTO rates VALUES (2)");
    Sql.copyText(rival, "COPY rates FROM STDIN", "3\n");
    Sql.copyText(holder, "COPY rates FROM STDIN", "4\n");
    Future<String> duplicate = startWaitingStatement(other, "INSERT INTO rates VALUES (3)");
    executeSql(holder, "COMMIT");
    executeSql(rival, "COMMIT");

    assertThat(duplicate.get()).isEqualTo("23505");
    assertThat(cluster.queryShards("SELECT count(*) FROM %s.rates".formatted(holder.getSchema())))
        .containsOnly(List.of("4"));
  }

  @Test
  void schemaChangeFailsInARealDeadlock() throws Exception {
    executeSql(rival, "BEGIN", Bank.formatUpdate("accounts", firstKey, 1));
    executeSql(holder, "BEGIN", Bank.formatUpdate("savings", secondKey, 1));
    Future<String> waiter =
        startWaitingStatement(holder, Bank.formatUpdate("accounts", firstKey, 1));

    assertThat(List.of(tryExecuteSql(rival, "TRUNCATE savings"), waiter.get()))
        .containsExactly("40P01", "success");
  }

  /** The statement waits for its first lock, and so must hold none of its later ones. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT FROM savings WHERE id IN (%d, %d) ORDER BY id FOR UPDATE
      SELECT FROM savings ORDER BY id FOR UPDATE
      INSERT INTO savings VALUES (%d, 0), (%d, 0) ON CONFLICT (id) DO UPDATE SET visits = 1
      LOCK savings IN EXCLUSIVE MODE
      """)
  void orderedStatementLocksOneShardAtATime(String template) throws Exception {
    executeSql(holder, "BEGIN", "SELECT FROM savings WHERE id = %d FOR UPDATE".formatted(firstKey));
    executeSql(rival, "BEGIN");
    Future<String> waiter = startWaitingStatement(rival, template.formatted(firstKey, secondKey));
    Thread.sleep(200);
    executeSql(holder, "SET LOCAL lock_timeout = '100ms'");

    assertBothSucceed("SELECT FROM savings WHERE id = %d FOR UPDATE".formatted(secondKey), waiter);
  }

  @Test
  void upsertsOfTheSameGlobalKeysDoNotDeadlock() throws Exception {
    String upsert =
        IntStream.range(0, 12)
            .mapToObj(id -> "(%d, '%1$d')".formatted(id))
            .collect(
                Collectors.joining(
                    ", ",
                    "INSERT INTO users VALUES ",
                    " ON CONFLICT (email) DO UPDATE SET nickname = 'n'"));
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int round = 0; round < 10; round++) {
        List<Future<String>> outcomes =
            Stream.of(holder, rival, other)
                .map(connection -> executor.submit(() -> tryExecuteSql(connection, upsert)))
                .toList();
        for (Future<String> outcome : outcomes) {
          assertThat(outcome.get()).isEqualTo("success");
        }
      }
    }
  }

  @Test
  void typeChangeWaitsForTheWriterOfAClaim() throws Exception {
    executeSql(holder, "BEGIN", "SAVEPOINT nested", formatInsert(firstKey, "b"));
    Future<String> waiter =
        startWaitingStatement(rival, "ALTER TABLE users ALTER email TYPE varchar(31)");

    assertBothSucceed(
        "INSERT INTO users (id, email) SELECT n, n FROM generate_series(2000, 2020) n", waiter);
  }

  @Test
  void queuedDeleteKeepsALaterRow() throws Exception {
    executeSql(holder, "UPDATE savings SET visits = 7 WHERE id = " + firstKey);
    executeSql(holder, "BEGIN", Bank.formatUpdate("savings", firstKey, 0));
    Future<String> head = startWaitingStatement(other, Bank.formatUpdate("savings", firstKey, 0));
    Future<String> deletion =
        CompletableFuture.supplyAsync(
            () -> tryExecuteSql(rival, "DELETE FROM savings WHERE visits = 7"));
    Thread.sleep(2000);
    try (Connection inserter = bank.openConnection(0)) {
      executeSql(inserter, "UPDATE savings SET visits = 7 WHERE id = " + secondKey);
    }
    executeSql(holder, "COMMIT");

    assertThat(List.of(head.get(), deletion.get())).containsOnly("success");
    assertThat(queryLong(other, "SELECT count(*) FROM savings WHERE visits = 7")).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO users (id, email) SELECT id, 'a' FROM savings ON CONFLICT DO NOTHING",
        "INSERT INTO users (id, email) SELECT n, CASE n WHEN 8001 THEN 'a' END FROM generate_series(1, 8001) n ON CONFLICT DO NOTHING",
        "WITH visit AS (UPDATE savings SET visits = 1) INSERT INTO users (id, email) VALUES (7, 'a') ON CONFLICT DO NOTHING"
      })
  void skippedInsertOfAQueryLocksNoRow(String sql) throws SQLException {
    executeSql(holder, formatInsert(firstKey, "a"));
    executeSql(holder, "BEGIN", sql);

    assertThat(queryRows(rival, "SELECT FROM users FOR UPDATE SKIP LOCKED")).hasSize(1);
  }

  @Test
  void sortedQueryLocksInKeyOrder() throws Exception {
    executeSql(holder, "BEGIN", Bank.formatUpdate("savings", secondKey, 1));
    executeSql(rival, "BEGIN");
    Future<String> waiter =
        startWaitingStatement(
            rival, "SELECT FROM savings ORDER BY id <> %d FOR UPDATE".formatted(secondKey));

    assertBothSucceed(Bank.formatUpdate("savings", firstKey, 1), waiter);
  }

  @Test
  void deferredTriggerMayInsertAChildBeforeItsParent() throws SQLException {
    executeSql(
        holder,
        "CREATE TABLE parents (id int PRIMARY KEY) WITH (shard_key = 'id')",
        "CREATE TABLE children (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED) WITH (shard_key = 'id')",
        """
        CREATE FUNCTION insert_rows() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO children (id) VALUES (NEW.id); INSERT INTO parents (id) VALUES (NEW.id); RETURN NULL; END'""",
        "CREATE CONSTRAINT TRIGGER insert_rows AFTER UPDATE ON savings DEFERRABLE INITIALLY DEFERRED"
            + " FOR EACH ROW EXECUTE FUNCTION insert_rows()",
        "BEGIN",
        Bank.formatUpdate("accounts", firstKey, 1),
        Bank.formatUpdate("savings", secondKey, 1));

    assertThat(tryExecuteSql(holder, "COMMIT")).isEqualTo("success");
  }

  @Test
  void deferredCheckPrecedesALaterTriggerOnSeveralShards() throws SQLException {
    checkOrderOfDeferredCheck("PRIMARY KEY");
  }

  @Test
  void deferredCheckPrecedesALaterTriggerThatQueuesChecks() throws SQLException {
    checkOrderOfDeferredCheck("PRIMARY KEY REFERENCES accounts INITIALLY DEFERRED");
  }

  /** Only the second trigger's write queues a check. */
  @Test
  void deferredTriggersKeepTheirOrderOnSeveralShards() throws SQLException {
    executeSql(
        holder,
        "CREATE TABLE totals (id int, amount int) WITH (shard_key = 'id')",
        "CREATE TABLE invoices (id int REFERENCES accounts INITIALLY DEFERRED, amount int) WITH (shard_key = 'id')",
        "CREATE FUNCTION insert_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO totals (id, amount) VALUES (NEW.id, 10); RETURN NULL; END'",
        """
        CREATE FUNCTION insert_invoice() RETURNS trigger LANGUAGE plpgsql AS
          'DECLARE total int; BEGIN SELECT amount INTO total FROM totals WHERE id = NEW.id;
           INSERT INTO invoices (id, amount) VALUES (NEW.id, total); RETURN NULL; END'""",
        "CREATE CONSTRAINT TRIGGER step_1 AFTER UPDATE ON savings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION insert_total()",
        "CREATE CONSTRAINT TRIGGER step_2 AFTER UPDATE ON savings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION insert_invoice()",
        "BEGIN",
        Bank.formatUpdate("savings", firstKey, 1),
        Bank.formatUpdate("savings", secondKey, 1),
        "COMMIT");

    assertThat(queryRows(holder, "SELECT amount FROM invoices"))
        .containsExactly(List.of("10"), List.of("10"));
  }

  /** The first trigger queues a third, which must read the total of the second. */
  @Test
  void deferredTriggerThatAnotherQueuesRunsLastOnSeveralShards() throws SQLException {
    String function =
        "CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE total int; BEGIN %s; RETURN NULL; END'";
    String trigger =
        "CREATE CONSTRAINT TRIGGER %1$s AFTER %2$s INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION %1$s()";
    executeSql(
        holder,
        "CREATE TABLE invoices (id int) WITH (shard_key = 'id')",
        "CREATE TABLE totals (id int, amount int) WITH (shard_key = 'id')",
        "CREATE TABLE receipts (id int, amount int) WITH (shard_key = 'id')",
        function.formatted("step_1", "INSERT INTO invoices (id) VALUES (NEW.id)"),
        function.formatted("step_2", "INSERT INTO totals (id, amount) VALUES (NEW.id, 10)"),
        function.formatted(
            "step_3",
            "SELECT amount INTO total FROM totals WHERE id = NEW.id; INSERT INTO receipts (id, amount) VALUES (NEW.id, total)"),
        trigger.formatted("step_1", "UPDATE ON savings"),
        trigger.formatted("step_2", "UPDATE ON savings"),
        trigger.formatted("step_3", "INSERT ON invoices"),
        "BEGIN",
        Bank.formatUpdate("savings", firstKey, 1),
        Bank.formatUpdate("savings", secondKey, 1),
        "COMMIT");

    assertThat(queryLong(holder, "SELECT count(*) FROM receipts WHERE amount = 10")).isEqualTo(2);
  }

  private void checkOrderOfDeferredCheck(String parentConstraints) throws SQLException {
    executeSql(
        holder,
        "CREATE TABLE parents (id int %s) WITH (shard_key = 'id')".formatted(parentConstraints),
        "CREATE TABLE children (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED) WITH (shard_key = 'id')",
        "CREATE FUNCTION insert_parent() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO parents (id) VALUES (NEW.id); RETURN NULL; END'",
        "CREATE CONSTRAINT TRIGGER insert_parent AFTER UPDATE ON savings DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION insert_parent()",
        "BEGIN",
        Bank.formatUpdate("accounts", firstKey, 1),
        "INSERT INTO children VALUES (%d)".formatted(secondKey),
        Bank.formatUpdate("savings", secondKey, 1));

    assertThat(tryExecuteSql(holder, "COMMIT")).isEqualTo("23503");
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
