package io.kiloshard.tests.isolation;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.cli.node.Signals;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A statement that waits for a row runs once, and on the rows that matched when it began. */
class WaitingWriteTest {
  private final TestCluster cluster = TestCluster.getShared();
  private Bank bank;
  private Connection holder;

  @BeforeEach
  void createTables() throws SQLException {
    bank = new Bank(cluster);
    holder = bank.openConnection(0);
  }

  @AfterEach
  void dropTables() throws SQLException {
    try (Connection connection = holder) {
      executeSql(connection, "ROLLBACK", "DROP SCHEMA " + connection.getSchema() + " CASCADE");
    }
  }

  /** The upsert draws a value before it waits. */
  @Test
  void queuedWriteRunsOnce() throws Exception {
    executeSql(
        holder,
        "CREATE TABLE counters (id int PRIMARY KEY, value int, number serial)",
        "INSERT INTO counters VALUES (1, 0, 0)");
    executeSql(holder, "BEGIN", "SELECT FROM counters FOR UPDATE");
    Bank.Task write =
        connection ->
            executeSql(
                connection,
                "BEGIN",
                "INSERT INTO counters (id, value) VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET value = 1",
                "COMMIT");
    Future<?> head = startWaiter(write);
    Future<?> queued = bank.startTask(0, write);
    // Longer than the agent needs to probe the queued statement.
    Thread.sleep(1000);
    executeSql(holder, "COMMIT");
    head.get();
    queued.get();

    assertThat(queryLong(holder, "SELECT nextval('counters_number_seq')")).isEqualTo(3);
  }

  /** Other commits on the same buckets reject the first attempts. */
  @ParameterizedTest
  @ValueSource(strings = {"merchant_id = 7", "merchant_id >= 7"})
  void waitingDeleteBesideCommitsKeepsLaterRows(String condition) throws Exception {
    createOrders();
    bank.runBeside(
        connection -> {
          executeSql(connection, "BEGIN");
          for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
            executeSql(
                connection,
                "UPDATE orders SET merchant_id = 0 WHERE line = 0 AND id = "
                    + bank.getKey(shardIndex));
          }
          executeSql(connection, "COMMIT");
        },
        3,
        _ -> {
          executeSql(
              holder,
              "BEGIN",
              "SELECT FROM orders WHERE line = 1 AND id = %d FOR UPDATE".formatted(bank.getKey(0)));
          Future<?> deletion =
              startWaiter(
                  connection ->
                      assertThat(executeUpdate(connection, "DELETE FROM orders WHERE " + condition))
                          .isEqualTo(2));
          waitForLongWaiters(1);
          executeSql(holder, formatInsert(2, 7), "COMMIT");
          deletion.get();
          executeSql(holder, "UPDATE orders SET line = 1 WHERE line = 2");
        });
  }

  @ParameterizedTest
  @CsvSource({"merchant_id = 7, 2", "merchant_id >= 7, 2", "merchant_id = 7 AND id = %d, 1"})
  void secondWaiterKeepsLaterRows(String condition, int expectedCount) throws Exception {
    createOrders();
    executeSql(holder, "BEGIN", "SELECT FROM orders FOR UPDATE");
    String sql = "UPDATE orders SET merchant_id = 7 WHERE " + condition.formatted(bank.getKey(0));
    Bank.Task write =
        connection -> assertThat(executeUpdate(connection, sql)).isEqualTo(expectedCount);
    Future<?> head = startWaiter(write);
    waitForLongWaiters(expectedCount);
    Future<?> second = bank.startTask(0, write);
    waitForLongWaiters(2 * expectedCount);
    executeSql(holder, formatInsert(2, 7), "COMMIT");

    assertThat(List.of(head, second)).allSatisfy(Future::get);
  }

  /** The holder inserts a row that sorts first, and takes the first candidate away. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      id       | merchant_id = 0 | 1
      id, line | merchant_id = 0 | 1
      id, line | line = 5        | 0
      """)
  void limitedLockReturnsNoLaterRow(String key, String change, int expectedShardIndex)
      throws Exception {
    executeSql(
        holder,
        "CREATE TABLE orders (id int, line int, merchant_id int, rank int, PRIMARY KEY (%s)) WITH (shard_key = 'id')"
            .formatted(key),
        "INSERT INTO orders VALUES (%d, 1, 7, 1), (%d, 1, 7, 2)"
            .formatted(bank.getKey(0), bank.getKey(1)),
        "BEGIN",
        "UPDATE orders SET %s WHERE rank = 1".formatted(change));
    Future<?> query =
        startWaiter(
            connection ->
                assertThat(
                        queryRows(
                            connection,
                            "SELECT id FROM orders WHERE merchant_id = 7 ORDER BY rank LIMIT 1 FOR UPDATE"))
                    .containsExactly(List.of(Integer.toString(bank.getKey(expectedShardIndex)))));
    executeSql(
        holder, "INSERT INTO orders VALUES (%d, 1, 7, 0)".formatted(bank.getKey(2)), "COMMIT");

    query.get();
  }

  /** The holder deletes the first candidate, and gives the others new keys or the free one. */
  @ParameterizedTest
  @ValueSource(strings = {"line + 10", "line - 1"})
  void limitedLockFindsRenumberedRows(String newLine) throws Exception {
    createOrders();
    executeSql(
        holder,
        "DELETE FROM orders WHERE line = 0 OR id = " + bank.getKey(1),
        "INSERT INTO orders VALUES (%d, 2, 8), (%d, 2, 9)"
            .formatted(bank.getKey(0), bank.getKey(1)),
        "BEGIN",
        "DELETE FROM orders WHERE line = 1",
        "UPDATE orders SET line = " + newLine);
    Future<?> query =
        startWaiter(
            connection ->
                assertThat(
                        queryRows(
                            connection,
                            "SELECT merchant_id FROM orders ORDER BY merchant_id LIMIT 1 FOR UPDATE"))
                    .containsExactly(List.of("8")));
    executeSql(holder, "COMMIT");

    query.get();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/write-changes-later-rows.md",
      withExceptions = AssertionError.class)
  void limitedLockReturnsNoLaterRowOfTheSameShardKey() throws Exception {
    createOrders();
    executeSql(holder, formatInsert(2, 7), "BEGIN", "DELETE FROM orders WHERE line = 1");
    var line = new AtomicLong();
    Future<?> query =
        startWaiter(
            connection ->
                line.set(
                    queryLong(
                        connection,
                        "SELECT line FROM orders WHERE merchant_id = 7 ORDER BY line LIMIT 1 FOR UPDATE")));
    executeSql(holder, formatInsert(-1, 7), "COMMIT");
    query.get();

    assertThat(line).hasValue(2);
  }

  /**
   * The statement has no new transaction ID and waits for no row, which would show its snapshot.
   */
  @Test
  void slowWriteRunsOnceBesideCommits() throws Exception {
    createOrders();
    bank.runBeside(
        connection -> {
          executeSql(
              connection,
              "BEGIN",
              "INSERT INTO orders SELECT %d + n, 5 FROM generate_series(0, 1) n ON CONFLICT DO NOTHING"
                  .formatted(ThreadLocalRandom.current().nextInt(1000, 1_000_000_000)),
              "COMMIT");
          Thread.sleep(20);
        },
        1,
        _ -> {
          Future<?> write =
              bank.startTask(
                  0,
                  connection ->
                      executeSql(
                          connection,
                          "SET statement_timeout = '25s'",
                          "BEGIN",
                          "UPDATE savings SET visits = 1",
                          "UPDATE orders SET merchant_id = 8 WHERE CASE WHEN line = 1 THEN pg_sleep(6) IS NULL END",
                          "COMMIT"));
          // An attempt that is rejected at its snapshot ends within the first 3 s.
          var executions = new HashSet<List<String>>();
          Polling.waitUntil(
              "the statement has ended",
              () -> {
                executions.addAll(
                    cluster.queryShards(
                        "SELECT pid, query_start FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%orders%' AND now() - query_start > '3 s'"));
                return write.isDone();
              });
          write.get();

          assertThat(executions)
              .as("the executions on the two shards with a row")
              .hasSizeBetween(1, 2);
        });
  }

  @Test
  void queuedWriteByUniqueKeyActsAsOneLaterStatement() throws Exception {
    // The queued statement has held no lock, so to SQL clients its snapshot may follow the commit.
    assertThat(runQueuedUpdateOfAReinsertedRow()).isIn(0L, 1L);
  }

  /** A statement that PostgreSQL shows waiting for a row has its snapshot. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/write-changes-later-rows.md",
      withExceptions = LaterRowException.class)
  void queuedWriteByUniqueKeyKeepsAReinsertedRow() throws Exception {
    if (runQueuedUpdateOfAReinsertedRow() != 0) {
      throw new LaterRowException();
    }
  }

  /** Returns the row count of the statement that waits behind another. */
  private long runQueuedUpdateOfAReinsertedRow() throws Exception {
    String update = Bank.formatUpdate("savings", bank.getKey(0), 1);
    executeSql(holder, "BEGIN", "DELETE FROM savings WHERE id = " + bank.getKey(0));
    Future<?> head =
        startWaiter(connection -> assertThat(executeUpdate(connection, update)).isZero());
    var rowCount = new AtomicLong();
    Future<?> queued =
        bank.startTask(0, connection -> rowCount.set(executeUpdate(connection, update)));
    waitForQueuedStatement(0);
    executeSql(holder, "INSERT INTO savings VALUES (%d, 0)".formatted(bank.getKey(0)), "COMMIT");
    head.get();
    queued.get();

    assertThat(queryLong(holder, "SELECT sum(balance) FROM savings")).isEqualTo(rowCount.get());
    return rowCount.get();
  }

  /** The first commit rejects the statement, and its next attempt meets the second reservation. */
  @Test
  void writeOfWholeEscrowTableHoldsNoCommitThatItWaitsFor() throws Exception {
    executeSql(holder, "ALTER TABLE accounts ALTER balance SET (escrow = true)");
    // The inserts reach every shard.
    String insert = "INSERT INTO accounts SELECT n, 0 FROM generate_series(%d, %1$d + 99) n";
    executeSql(
        holder, "BEGIN", Bank.formatUpdate("accounts", bank.getKey(0), 1), insert.formatted(1000));
    Future<?> write =
        bank.startTask(
            1,
            connection ->
                executeSql(connection, "UPDATE accounts SET visits = 1 WHERE visits < 0"));
    // The next attempt's cut may last twice as long as this one.
    waitForQueuedStatement(2500);
    try (Connection second = bank.openConnection(0)) {
      executeSql(
          second,
          "BEGIN",
          Bank.formatUpdate("accounts", bank.getKey(1), 1),
          insert.formatted(2000));
      executeSql(holder, "COMMIT");
      waitForQueuedStatement(100);

      assertThat(
              CompletableFuture.supplyAsync(
                  () -> tryExecuteSql(second, "COMMIT"), Thread::startVirtualThread))
          .succeedsWithin(Duration.ofSeconds(3))
          .isEqualTo("success");
    }
    write.get();
  }

  /** The keys have their claims on several shards. */
  @Test
  void insertsOfADeletedGlobalKeyDoNotDeadlock() throws Exception {
    executeSql(holder, "CREATE TABLE codes (id int, code int UNIQUE) WITH (shard_key = 'id')");
    for (int code = 0; code < 4; code++) {
      String insert = "INSERT INTO codes VALUES (%d, %d)".formatted(bank.getKey(0), code);
      executeSql(holder, "TRUNCATE codes", insert);
      executeSql(holder, "BEGIN", "DELETE FROM codes");
      Future<?> skipping =
          startWaiter(
              connection ->
                  executeSql(
                      connection,
                      "BEGIN",
                      "UPDATE accounts SET visits = 1",
                      insert + " ON CONFLICT DO NOTHING",
                      "COMMIT"));
      Future<?> claiming =
          bank.startTask(
              0,
              connection ->
                  assertThat(
                          tryExecuteSql(
                              connection,
                              "BEGIN; UPDATE savings SET visits = 1; " + insert + "; COMMIT"))
                      .isIn("success", "23505"));
      Polling.waitUntil(
          "both inserts wait",
          () -> cluster.queryShards("SELECT pid FROM pg_locks WHERE NOT granted").size() >= 2);
      executeSql(holder, "COMMIT");

      skipping.get();
      claiming.get();
    }
  }

  @Test
  void victimOfDeadlockInSortedLockKeepsItsSavepoint() throws Exception {
    String query =
        "SELECT FROM savings WHERE id IN (%d, %d) ORDER BY id FOR UPDATE"
            .formatted(bank.getKey(0), bank.getKey(1));
    var outcomes = new ConcurrentLinkedQueue<String>();
    var barrier = new CyclicBarrier(2);
    List<Future<?>> clients =
        IntStream.range(0, 2)
            .<Future<?>>mapToObj(
                index ->
                    bank.startTask(
                        index,
                        connection -> {
                          executeSql(
                              connection,
                              "BEGIN",
                              Bank.formatUpdate("accounts", bank.getKey(index), 1),
                              "SAVEPOINT nested",
                              Bank.formatUpdate("savings", bank.getKey(index), 1));
                          barrier.await();
                          outcomes.add(tryExecuteSql(connection, query));
                          executeSql(connection, "ROLLBACK TO nested", "COMMIT");
                        }))
            .toList();

    assertThat(clients).allSatisfy(Future::get);
    assertThat(outcomes).containsExactlyInAnyOrder("40P01", "success");
    assertThat(queryLong(holder, "SELECT sum(balance) FROM accounts")).isEqualTo(2);
  }

  /** The timeouts span the detector's rounds, so some end a wait after its last sample. */
  @Test
  void victimWhoseWaitHasEndedKeepsItsSavepoint() throws Exception {
    int pairCount = 12;
    executeSql(
        holder,
        "CREATE TABLE slots (id int, pair int, PRIMARY KEY (id, pair)) WITH (shard_key = 'id')",
        "INSERT INTO slots SELECT id, pair FROM unnest(ARRAY[%d, %d]) id, generate_series(0, %d) pair"
            .formatted(bank.getKey(0), bank.getKey(1), pairCount - 1));
    String lock = "SELECT FROM slots WHERE id = %d AND pair = %d FOR UPDATE";
    var barrier = new CyclicBarrier(2 * pairCount);
    List<Future<?>> clients =
        IntStream.range(0, 2 * pairCount)
            .<Future<?>>mapToObj(
                index ->
                    bank.startTask(
                        index,
                        connection -> {
                          int pair = index / 2;
                          executeSql(
                              connection,
                              "BEGIN",
                              lock.formatted(bank.getKey(index % 2), pair),
                              "SET lock_timeout = " + (300 + 50 * pair),
                              "SAVEPOINT nested");
                          barrier.await(90, TimeUnit.SECONDS);
                          assertThat(
                                  tryExecuteSql(
                                      connection, lock.formatted(bank.getKey(1 - index % 2), pair)))
                              .isIn("40P01", "55P03");
                          barrier.await(90, TimeUnit.SECONDS);
                          Thread.sleep(500);
                          executeSql(connection, "ROLLBACK TO nested", "COMMIT");
                        }))
            .toList();

    assertThat(clients).allSatisfy(Future::get);
  }

  private void waitForQueuedStatement(long ageMillis) {
    Polling.waitUntil(
        "a statement has waited in an agent for " + ageMillis + " ms",
        () ->
            cluster.getStatus().findParents("blocked_by").stream()
                .anyMatch(
                    entry ->
                        entry.get("state").asText().equals("waiting for a row")
                            && entry.get("age_millis").asLong() > ageMillis));
  }

  @Test
  void limitedLockOfSeveralRowsFindsAReusedKey() throws Exception {
    executeSql(
        holder,
        "CREATE TABLE jobs (id int, line int, priority int, PRIMARY KEY (id, line)) WITH (shard_key = 'id')",
        "INSERT INTO jobs VALUES (%1$d, 1, 1), (%2$d, 1, 2), (%1$d, 2, 3), (%2$d, 2, 4)"
            .formatted(bank.getKey(0), bank.getKey(1)),
        "BEGIN",
        "DELETE FROM jobs WHERE priority = 1",
        "UPDATE jobs SET line = 1 WHERE priority = 3");
    var rows = new AtomicReference<List<List<String>>>();
    Future<?> query =
        startWaiter(
            connection ->
                rows.set(
                    queryRows(
                        connection,
                        "SELECT priority FROM jobs ORDER BY priority LIMIT 2 FOR UPDATE")));
    executeSql(holder, "COMMIT");
    query.get();

    assertThat(rows.get()).containsExactly(List.of("2"), List.of("3"));
  }

  /** The rival holds the key's claim while it waits for the row. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      READ COMMITTED  | UPDATE users SET email = 'a' WHERE id = 1                  | (2, 'a') ON CONFLICT (email) DO UPDATE SET visits = 2 | success
      REPEATABLE READ | UPDATE users SET email = 'a' WHERE id = 1                  | (2, 'a') ON CONFLICT (email) DO UPDATE SET visits = 2 | success
      READ COMMITTED  | UPDATE users SET email = email                             | (1, 'a')                                              | 23505
      READ COMMITTED  | UPDATE users SET email = 'b'; UPDATE users SET email = 'a' | (2, 'a') ON CONFLICT (email) DO UPDATE SET visits = 2 | success
      READ COMMITTED  | DELETE FROM users WHERE id = 1                             | (2, 'a') ON CONFLICT (email) DO UPDATE SET visits = 2 | success
      """)
  void assignmentOfAnUnchangedGlobalKeyPassesAWaitingUpsert(
      String isolation, String holderSql, String rivalValues, String expectedOutcome)
      throws Exception {
    createUsers("PRIMARY KEY");
    executeSql(
        holder, "BEGIN ISOLATION LEVEL " + isolation, "UPDATE users SET visits = 1 WHERE id = 1");
    var rivalOutcome = new AtomicReference<String>();
    Future<?> rival =
        startWaiter(
            connection ->
                rivalOutcome.set(
                    tryExecuteSql(
                        connection, "INSERT INTO users (id, email) VALUES " + rivalValues)));
    String holderOutcome = tryExecuteSql(holder, holderSql);
    executeSql(holder, "COMMIT");
    rival.get();

    assertThat(List.of(holderOutcome, rivalOutcome.get()))
        .containsExactly("success", expectedOutcome);
    assertThat(queryRows(holder, "SELECT email FROM users")).containsExactly(List.of("a"));
    assertThat(queryRows(holder, "SELECT FROM users WHERE email = 'a'")).hasSize(1);
  }

  /** The rival's row lock follows the former holder of the key, and so misses the new one. */
  @Test
  void globalKeyThatChangesItsRowBesideAWaitingInsertStaysUnique() throws Exception {
    createUsers("");
    executeSql(
        holder,
        "TRUNCATE users",
        "INSERT INTO users VALUES (%1$d, 'a', 0), (%1$d, 'b', 7)".formatted(bank.getKey(0)));
    String update =
        "UPDATE users SET email = '%s' WHERE id = " + bank.getKey(0) + " AND visits = %d";
    executeSql(holder, "BEGIN", update.formatted("c", 0));
    Future<?> rival =
        startWaiter(
            connection ->
                tryExecuteSql(
                    connection, "INSERT INTO users VALUES (%d, 'a')".formatted(bank.getKey(1))));
    tryExecuteSql(holder, update.formatted("a", 7));
    executeSql(holder, "COMMIT");
    rival.get();

    assertThat(queryLong(holder, "SELECT count(*) FROM users WHERE email || '' = 'a'")).isOne();
  }

  @Test
  void upsertOfAnUpdatedRowPassesAWaitingUpsert() throws Exception {
    checkUpsertBesideWaitingUpsert("%s");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/unchanged-key-deadlocks.md",
      withExceptions = DeadlockException.class)
  void upsertOfAnUpdatedRowPassesAnUpsertInATransaction() throws Exception {
    checkUpsertBesideWaitingUpsert("BEGIN; %s; COMMIT");
  }

  private void checkUpsertBesideWaitingUpsert(String rivalTemplate) throws Exception {
    createUsers("PRIMARY KEY");
    String upsert =
        "INSERT INTO users VALUES (1, 'a') ON CONFLICT (email) DO UPDATE SET visits = 2";
    executeSql(holder, "BEGIN", "UPDATE users SET visits = 1 WHERE id = 1");
    var rivalOutcome = new AtomicReference<String>();
    Future<?> rival =
        startWaiter(
            connection ->
                rivalOutcome.set(tryExecuteSql(connection, rivalTemplate.formatted(upsert))));
    String holderOutcome = tryExecuteSql(holder, upsert);
    executeSql(holder, "COMMIT");
    rival.get();

    assertNoDeadlock(List.of(holderOutcome, rivalOutcome.get()));
  }

  private static void assertNoDeadlock(List<String> outcomes) {
    if (outcomes.contains("40P01") && outcomes.contains("success")) {
      throw new DeadlockException();
    }
    assertThat(outcomes).containsOnly("success");
  }

  /** The query locks by shard, and under REPEATABLE READ cannot run again. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/deadlocks-without-cycle.md",
      withExceptions = DeadlockException.class)
  void sortedQueryLocksInKeyOrderUnderRepeatableRead() throws Exception {
    String lock = "SELECT FROM savings WHERE id = %d FOR UPDATE";
    executeSql(holder, "BEGIN", lock.formatted(bank.getKey(1)));
    var rivalOutcome = new AtomicReference<String>();
    Future<?> rival =
        startWaiter(
            connection ->
                rivalOutcome.set(
                    tryExecuteSql(
                        connection,
                        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM savings ORDER BY id <> %d FOR UPDATE"
                            .formatted(bank.getKey(1)))));

    String holderOutcome = tryExecuteSql(holder, lock.formatted(bank.getKey(0)));
    executeSql(holder, "COMMIT");
    rival.get();

    assertNoDeadlock(List.of(holderOutcome, rivalOutcome.get()));
  }

  /** Separates the expected failure from any other. */
  private static final class DeadlockException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * The statement has locked the first shard's rows while it waits for the second shard's. Its
   * transaction is the older one.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE savings SET visits = savings.visits + 1 FROM accounts WHERE accounts.id = savings.id",
        "UPDATE savings SET visits = visits + 1"
      })
  void writeOfSeveralShardsRunsAgainAfterADeadlock(String sql) throws Exception {
    try (Connection writer = bank.openConnection(1);
        Connection observer = bank.openConnection(0)) {
      executeSql(writer, "BEGIN", "UPDATE accounts SET visits = 1");
      executeSql(holder, "BEGIN", Bank.formatUpdate("savings", bank.getKey(1), 1));
      var outcome =
          CompletableFuture.supplyAsync(
              () -> tryExecuteSql(writer, sql + "; COMMIT"), Thread::startVirtualThread);
      Polling.waitUntil("the statement waits", cluster::hasLockWaiter);
      Polling.waitUntil(
          "the statement has locked the first shard's rows",
          () -> isLocked(observer, "savings", bank.getKey(0)));

      executeSql(holder, Bank.formatUpdate("savings", bank.getKey(0), 1), "COMMIT");

      assertThat(outcome.get()).isEqualTo("success");
    }
    assertThat(queryRows(holder, "SELECT DISTINCT visits FROM savings"))
        .containsExactly(List.of("1"));
  }

  private static boolean isLocked(Connection connection, String table, int key) {
    return tryExecuteSql(
            connection, "SELECT FROM %s WHERE id = %d FOR UPDATE NOWAIT".formatted(table, key))
        .equals("55P03");
  }

  /** The transaction's only write is on another shard than its lock, and its backend is paused. */
  @ParameterizedTest
  @ValueSource(strings = {"SELECT pg_advisory_xact_lock(918281)", "LOCK accounts"})
  void lockOfAReadOnlyTransactionLastsUntilItsCommit(String lock) throws Exception {
    int homeIndex = findHomeShardIndex();
    int writtenIndex = homeIndex == 0 ? 1 : 0;
    executeSql(holder, "BEGIN", Bank.formatUpdate("savings", bank.getKey(writtenIndex), 1));
    List<Long> pids =
        cluster
            .queryShards(
                "SELECT pid FROM pg_locks WHERE relation = '%s.savings'::regclass AND mode = 'RowExclusiveLock'"
                    .formatted(holder.getSchema()))
            .stream()
            .map(row -> Long.parseLong(row.getFirst()))
            .toList();
    executeSql(holder, "SET TRANSACTION READ ONLY", lock);
    String lockQuery =
        "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 918281 OR relation = '%s.accounts'::regclass"
            .formatted(holder.getSchema());
    List<List<String>> lockCounts = cluster.queryShards(lockQuery);

    Signals.sendSignal("STOP", pids);
    var commit =
        CompletableFuture.supplyAsync(
            () -> tryExecuteSql(holder, "COMMIT"), Thread::startVirtualThread);
    try {
      Thread.sleep(500);
      assertThat(cluster.queryShards(lockQuery)).isEqualTo(lockCounts).contains(List.of("1"));
    } finally {
      Signals.sendSignal("CONT", pids);
      assertThat(commit.get()).isEqualTo("success");
    }
    assertThat(cluster.queryShards(lockQuery)).containsOnly(List.of("0"));
  }

  private int findHomeShardIndex() {
    return cluster
        .getStatus()
        .get("shards")
        .valueStream()
        .map(shard -> shard.get("buckets").valueStream().anyMatch(bucket -> bucket.asInt() == 0))
        .toList()
        .indexOf(true);
  }

  /** Another worker takes the first attempt's jobs when a commit rejects its last step. */
  @Test
  void repeatedJobClaimWaitsForNoOtherWorker() throws Exception {
    executeSql(
        holder,
        "CREATE TABLE jobs (id int PRIMARY KEY, priority int, worker int) WITH (shard_key = 'id')",
        "INSERT INTO jobs VALUES (%d, 1), (%d, 2), (%d, 3)"
            .formatted(bank.getKey(0), bank.getKey(1), bank.getKey(2)));
    String claim =
        """
        WITH claimed AS (UPDATE jobs SET worker = 1 WHERE id IN (
          SELECT id FROM jobs ORDER BY priority LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING id)
        UPDATE accounts SET visits = (SELECT count(*) FROM claimed)""";
    try (Connection worker = bank.openConnection(1);
        Connection rival = bank.openConnection(0)) {
      // Planning would wait for the table lock.
      executeSql(worker, "PREPARE claim AS " + claim, "BEGIN", "EXECUTE claim", "ROLLBACK");
      executeSql(holder, "BEGIN", "LOCK accounts IN SHARE MODE");
      var outcome =
          CompletableFuture.supplyAsync(
              () -> tryExecuteSql(worker, "EXECUTE claim"), Thread::startVirtualThread);
      Polling.waitUntil("the last step waits", cluster::hasLockWaiter);
      var rivalLock =
          CompletableFuture.supplyAsync(
              () ->
                  tryExecuteSql(
                      rival,
                      "BEGIN; SELECT FROM jobs WHERE id = %d FOR UPDATE".formatted(bank.getKey(0))),
              Thread::startVirtualThread);
      Polling.waitUntil(
          "the other worker waits",
          () ->
              !cluster
                  .queryShards(
                      "SELECT pid FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted")
                  .isEmpty());
      executeSql(
          holder,
          "INSERT INTO jobs SELECT n, 9 FROM generate_series(1000, 1099) n",
          "INSERT INTO accounts SELECT n, 0 FROM generate_series(1000, 1099) n",
          "COMMIT");

      try {
        assertThat(outcome).succeedsWithin(Duration.ofSeconds(20)).isEqualTo("success");
        assertThat(rivalLock.get()).isEqualTo("success");
        assertThat(queryRows(holder, "SELECT priority FROM jobs WHERE worker = 1 ORDER BY 1"))
            .containsExactly(List.of("2"), List.of("3"));
      } finally {
        executeSql(rival, "ROLLBACK");
      }
    }
  }

  /** The holder removes the first candidate, and moves the second to the end of either order. */
  @ParameterizedTest
  @ValueSource(strings = {"ORDER BY priority", ""})
  void limitedLockLocksNoSpareCandidate(String order) throws Exception {
    executeSql(
        holder,
        "CREATE TABLE jobs (id int, line int, priority int, PRIMARY KEY (id, line)) WITH (shard_key = 'id')",
        "INSERT INTO jobs SELECT %d, n, n FROM generate_series(1, 30) n".formatted(bank.getKey(0)),
        "BEGIN",
        "DELETE FROM jobs WHERE line = 1",
        "UPDATE jobs SET priority = 99 WHERE line = 2");
    var freeCount = new AtomicLong();
    Future<?> query =
        startWaiter(
            connection -> {
              executeSql(connection, "BEGIN", "SELECT FROM jobs " + order + " LIMIT 3 FOR UPDATE");
              try (Connection other = bank.openConnection(0)) {
                freeCount.set(queryRows(other, "SELECT FROM jobs FOR UPDATE SKIP LOCKED").size());
              }
            });
    executeSql(holder, "COMMIT");
    query.get();

    assertThat(freeCount).hasValue(26);
  }

  /**
   * The holder deletes the first candidate, and inserts two rows, one of them with its shard key.
   * The first snapshot gives priority 3, and a later one priority 0.
   */
  @Test
  void limitedLockMixesNoSnapshots() throws Exception {
    executeSql(
        holder,
        "CREATE TABLE jobs (id int, line int, priority int, PRIMARY KEY (id, line)) WITH (shard_key = 'id')",
        "INSERT INTO jobs VALUES (%d, 1, 2), (%d, 1, 3)".formatted(bank.getKey(0), bank.getKey(1)),
        "BEGIN",
        "DELETE FROM jobs WHERE priority = 2",
        "INSERT INTO jobs VALUES (%d, 2, 1), (%d, 1, 0)".formatted(bank.getKey(0), bank.getKey(2)));
    Future<?> query =
        startWaiter(
            connection ->
                assertThat(
                        queryLong(
                            connection,
                            "SELECT priority FROM jobs ORDER BY priority LIMIT 1 FOR UPDATE"))
                    .isIn(0L, 3L));
    executeSql(holder, "COMMIT");
    query.get();
  }

  /**
   * The holder replaces all rows, and adds a first one. The first snapshot gives no row, and a
   * later one priority 0. A reservation makes the first lock wait in the agent, without a snapshot.
   */
  @ParameterizedTest
  @CsvSource({"id, false", "'id, line', false", "id, true"})
  void limitedLockReturnsNoReplacementBehindANewRow(String key, boolean hasEscrow)
      throws Exception {
    String insert = "INSERT INTO jobs VALUES (%d, %d)";
    executeSql(
        holder,
        "CREATE TABLE jobs (id int, priority int, line int DEFAULT 1, stock int DEFAULT 9, PRIMARY KEY (%s)) WITH (shard_key = 'id')"
            .formatted(key),
        "ALTER TABLE jobs ALTER stock SET (escrow = %b)".formatted(hasEscrow),
        insert.formatted(bank.getKey(0), 1),
        insert.formatted(bank.getKey(1), 2),
        "BEGIN",
        "UPDATE jobs SET stock = stock - 1 WHERE id = " + bank.getKey(0));
    var rows = new AtomicReference<List<List<String>>>();
    Future<?> query =
        bank.startTask(
            1,
            connection ->
                rows.set(
                    queryRows(
                        connection,
                        "SELECT priority FROM jobs ORDER BY priority LIMIT 1 FOR UPDATE")));
    if (hasEscrow) {
      waitForQueuedStatement(0);
      executeSql(holder, "DELETE FROM jobs", insert.formatted(bank.getKey(0), 1));
    } else {
      Polling.waitUntil("the statement waits", cluster::hasLockWaiter);
      executeSql(holder, "DELETE FROM jobs");
    }
    executeSql(
        holder, insert.formatted(bank.getKey(1), 2), insert.formatted(bank.getKey(2), 0), "COMMIT");
    query.get();

    assertThat(rows.get()).isIn(List.of(), List.of(List.of("0")));
  }

  /** The first and the last row share a shard, and the second lies between them on another. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT priority FROM jobs ORDER BY priority FOR UPDATE",
        "SELECT priority, * FROM jobs j WHERE line > 0 ORDER BY -j.priority DESC, id FOR SHARE OF j",
        "SELECT priority FROM jobs JOIN savings USING (id) ORDER BY 1 FOR UPDATE"
      })
  void sortedLockKeepsTheOrderOfItsSnapshot(String lock) throws Exception {
    executeSql(
        holder,
        "CREATE TABLE jobs (id bigint, line int, priority int) WITH (shard_key = 'id')",
        "INSERT INTO jobs VALUES (%1$d, 1, 1), (%2$d, 1, 2), (%1$d, 2, 3)"
            .formatted(bank.getKey(0), bank.getKey(1)),
        "BEGIN",
        "UPDATE jobs SET priority = 9 WHERE priority = 1");
    var rows = new AtomicReference<List<List<String>>>();
    Future<?> query = startWaiter(connection -> rows.set(queryRows(connection, lock)));
    executeSql(holder, "COMMIT");
    query.get();

    assertThat(rows.get()).map(List::getFirst).containsExactly("9", "2", "3");
  }

  /** The effects of a write to a partitioned table name no single table to check for commits. */
  @Test
  void limitedLockOfAPartitionedTableReturnsNoReplacement() throws Exception {
    executeSql(
        holder,
        "CREATE TABLE jobs (id int PRIMARY KEY, priority int, ready bool) PARTITION BY HASH (id) WITH (shard_key = 'id')",
        "CREATE TABLE jobs_all PARTITION OF jobs FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
        "INSERT INTO jobs VALUES (1, 1, true), (2, 2, true), (100, 3, true)",
        "BEGIN",
        "UPDATE jobs SET ready = false WHERE id = 1",
        "DELETE FROM jobs WHERE id = 2",
        "INSERT INTO jobs VALUES (2, 99, true)");
    var rows = new AtomicReference<List<List<String>>>();
    Future<?> update =
        startWaiter(
            connection ->
                rows.set(
                    queryRows(
                        connection,
                        """
                        UPDATE jobs SET ready = false
                         WHERE id = (SELECT id FROM jobs WHERE ready ORDER BY priority LIMIT 1 FOR UPDATE)
                        RETURNING id""")));
    executeSql(holder, "COMMIT");
    update.get();

    assertThat(rows.get()).containsExactly(List.of("100"));
  }

  /** The second row is locked beside the first, so the replaced third row completes the result. */
  @Test
  void limitedLockReturnsNoReplacementThatSortsLater() throws Exception {
    executeSql(
        holder,
        "CREATE TABLE jobs (id int PRIMARY KEY, priority int) WITH (shard_key = 'id')",
        "INSERT INTO jobs SELECT n, n FROM generate_series(1, 4) n",
        "BEGIN",
        "DELETE FROM jobs WHERE id IN (1, 3)");
    var priorities = new AtomicReference<List<String>>();
    Future<?> query =
        startWaiter(
            connection ->
                priorities.set(
                    queryRows(
                            connection,
                            "SELECT priority FROM jobs ORDER BY priority LIMIT 2 FOR UPDATE")
                        .stream()
                        .map(List::getFirst)
                        .toList()));
    executeSql(holder, "INSERT INTO jobs VALUES (3, 9)", "COMMIT");
    query.get();

    assertThat(priorities.get()).containsExactly("2", "4");
  }

  /**
   * Blocker n deletes job n, replaces job 0, and gives job n + 1 the first priority. So job 0 comes
   * first in no snapshot. FOR KEY SHARE blocks the query, but not the previous blocker's UPDATE.
   */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/limited-lock-returns-replaced-row.md",
      withExceptions = LaterRowException.class)
  void limitedLockReturnsNoReplacementAfterRepeatedWaits() throws Exception {
    // Three suffice, unless validation also rejects an attempt.
    int blockerCount = 8;
    executeSql(
        holder,
        "CREATE TABLE jobs (id int PRIMARY KEY, priority int DEFAULT 3) WITH (shard_key = 'id')",
        "INSERT INTO jobs SELECT generate_series(1, 200)");
    // The jobs are on one shard, so each blocker has one transaction ID.
    List<String> ids =
        cluster
            .queryShards(
                "SELECT id FROM %1$s.jobs WHERE EXISTS (SELECT FROM %1$s.jobs WHERE id = 1)"
                    .formatted(holder.getSchema()))
            .stream()
            .map(List::getFirst)
            .toList();
    String update = "UPDATE jobs SET priority = %d WHERE id = %s";
    executeSql(holder, update.formatted(2, ids.get(0)), update.formatted(1, ids.get(1)));
    var priority = new AtomicLong();
    var blockers = new ArrayList<Connection>();
    try {
      for (String id : ids.subList(1, blockerCount + 1)) {
        blockers.add(bank.openConnection(0));
        executeSql(
            blockers.getLast(),
            "BEGIN",
            "SELECT FROM jobs WHERE id = %s FOR KEY SHARE".formatted(id));
      }
      Future<?> query =
          bank.startTask(
              1,
              connection ->
                  priority.set(
                      queryLong(
                          connection,
                          "SELECT priority FROM jobs ORDER BY priority LIMIT 1 FOR UPDATE")));
      var awaitedTransactionIds = new HashSet<List<String>>();
      for (int number = 1; number <= blockerCount; number++) {
        Polling.waitUntil(
            "the query ends or waits for blocker " + number,
            () ->
                query.isDone()
                    || awaitedTransactionIds.addAll(
                        cluster.queryShards(
                            "SELECT transactionid FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted")));
        executeSql(
            blockers.get(number - 1),
            "DELETE FROM jobs WHERE id IN (%s, %s)".formatted(ids.get(0), ids.get(number)),
            "INSERT INTO jobs VALUES (%s, 2)".formatted(ids.get(0)),
            update.formatted(1, ids.get(number + 1)),
            "COMMIT");
      }
      query.get();
    } finally {
      for (Connection blocker : blockers) {
        blocker.close();
      }
    }

    if (priority.get() == 2) {
      throw new LaterRowException();
    }
  }

  /** A worker that holds the first row needs the second one next, so the two would deadlock. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/limited-lock-queue-deadlocks.md",
      withExceptions = DeadlockException.class)
  void limitedLockHoldsNoSecondRowWhileItWaitsForTheFirst() throws Exception {
    executeSql(
        holder,
        "CREATE TABLE jobs (id int PRIMARY KEY, priority int) WITH (shard_key = 'id')",
        "INSERT INTO jobs VALUES (%d, 1), (%d, 2)".formatted(bank.getKey(1), bank.getKey(0)),
        "BEGIN",
        "SELECT FROM jobs WHERE id = %d FOR UPDATE".formatted(bank.getKey(1)));
    Future<?> deletion =
        startWaiter(
            connection ->
                executeSql(
                    connection,
                    "DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY priority LIMIT 2 FOR UPDATE)"));
    boolean isSecondRowLocked = isLocked(holder, "jobs", bank.getKey(0));
    executeSql(holder, "ROLLBACK");
    deletion.get();

    if (isSecondRowLocked) {
      throw new DeadlockException();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/schema-change-discards-savepoint.md",
      withExceptions = AssertionError.class)
  void referenceInsertAfterAWriteSucceedsAfterASchemaChange() throws Exception {
    checkInsertBehindSchemaChange("reference = true");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/schema-change-discards-savepoint.md",
      withExceptions = AssertionError.class)
  void shardedInsertAfterAWriteSucceedsAfterASchemaChange() throws Exception {
    checkInsertBehindSchemaChange("shard_key = 'id'");
  }

  private void checkInsertBehindSchemaChange(String placement) throws Exception {
    executeSql(holder, "CREATE TABLE codes (id int PRIMARY KEY) WITH (%s)".formatted(placement));
    try (Connection writer = bank.openConnection(0)) {
      // With a cached plan, the INSERT waits in its execution instead of its planning.
      String insert = "INSERT INTO codes (id) VALUES (1)";
      executeSql(writer, insert, "DELETE FROM codes", "BEGIN", "UPDATE savings SET visits = 1");
      executeSql(holder, "BEGIN", "ALTER TABLE codes ADD label text DEFAULT 'a'");
      var outcome =
          CompletableFuture.supplyAsync(
              () -> tryExecuteSql(writer, insert), Thread::startVirtualThread);
      String waiterQuery =
          "SELECT FROM pg_locks WHERE relation = '%s.codes'::regclass AND NOT granted"
              .formatted(holder.getSchema());
      Polling.waitUntil("the INSERT waits", () -> !cluster.queryShards(waiterQuery).isEmpty());
      executeSql(holder, "COMMIT");

      assertThat(outcome.get()).isNotEqualTo("40001");
    }
  }

  /** The holder moves the first row to the end. A key that can change leads to a later snapshot. */
  @ParameterizedTest
  @CsvSource({"id, 2", "'id, line', 3"})
  void limitedLockAppliesItsOffsetInTheOrderOfItsSnapshot(String key, int expectedPriority)
      throws Exception {
    executeSql(
        holder,
        "CREATE TABLE jobs (id int, priority int, line int DEFAULT 1, PRIMARY KEY (%s)) WITH (shard_key = 'id')"
            .formatted(key),
        "INSERT INTO jobs VALUES (%d, 1), (%d, 2), (%d, 3)"
            .formatted(bank.getKey(0), bank.getKey(1), bank.getKey(2)),
        "BEGIN",
        "UPDATE jobs SET priority = 9 WHERE priority = 1");
    Future<?> query =
        startWaiter(
            connection ->
                assertThat(
                        queryLong(
                            connection,
                            "SELECT priority FROM jobs ORDER BY priority LIMIT 1 OFFSET 1 FOR UPDATE"))
                    .isEqualTo(expectedPriority));
    executeSql(holder, "COMMIT");
    query.get();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      DELETE FROM jobs WHERE line = 1; UPDATE jobs SET line = 9 WHERE line = 3 | LIMIT 3          | 2 3 4
      DELETE FROM jobs WHERE line = 1; UPDATE jobs SET line = 1 WHERE line = 3 | LIMIT 2 OFFSET 1 | 3 4
      UPDATE jobs SET priority = 9 WHERE line = 1                              | LIMIT 2 OFFSET 1 | 3 4
      UPDATE jobs SET line = -line; UPDATE jobs SET line = 6 + line            | LIMIT 5          | 1 2 3 4 5
      """)
  void limitedLockSortsRowsWhoseKeysChange(String writes, String range, String expectedPriorities)
      throws Exception {
    executeSql(
        holder,
        "CREATE TABLE jobs (id int, line int, priority int, PRIMARY KEY (id, line)) WITH (shard_key = 'id')",
        "INSERT INTO jobs SELECT %d, n, n FROM generate_series(1, 5) n".formatted(bank.getKey(0)),
        "BEGIN",
        writes);
    Future<?> query =
        startWaiter(
            connection ->
                assertThat(
                        queryRows(
                            connection,
                            "SELECT priority FROM jobs ORDER BY priority " + range + " FOR UPDATE"))
                    .map(List::getFirst)
                    .containsExactly(expectedPriorities.split(" ")));
    executeSql(holder, "COMMIT");
    query.get();
  }

  /** The row of priority 2 matches throughout. */
  @Test
  void limitedLockSkipsNoRenumberedRowForALaterMatch() throws Exception {
    executeSql(
        holder,
        "CREATE TABLE jobs (id int, line int, priority int, PRIMARY KEY (id, line)) WITH (shard_key = 'id')",
        "INSERT INTO jobs VALUES (%1$d, 1, 0), (%1$d, 2, 2), (%2$d, 1, 3)"
            .formatted(bank.getKey(0), bank.getKey(1)),
        "BEGIN",
        "UPDATE jobs SET priority = 1 WHERE priority = 0",
        "UPDATE jobs SET line = 5 WHERE priority = 2");
    var rows = new AtomicReference<List<List<String>>>();
    Future<?> query =
        startWaiter(
            connection ->
                rows.set(
                    queryRows(
                        connection,
                        "SELECT priority FROM jobs WHERE priority > 0 ORDER BY priority LIMIT 2 FOR UPDATE")));
    executeSql(holder, "COMMIT");
    query.get();

    assertThat(rows.get()).hasSize(2).contains(List.of("2"));
  }

  private void createUsers(String idConstraint) throws SQLException {
    executeSql(
        holder,
        "CREATE TABLE users (id int %s, email text UNIQUE, visits int) WITH (shard_key = 'id')"
            .formatted(idConstraint),
        "INSERT INTO users VALUES (1, 'a', 0)");
  }

  /** Line 0 matches no statement, and line 1 matches all. */
  private void createOrders() throws SQLException {
    executeSql(
        holder,
        "CREATE TABLE orders (id int, line int, merchant_id int, PRIMARY KEY (id, line)) WITH (shard_key = 'id')",
        formatInsert(0, 0),
        formatInsert(1, 7));
  }

  private String formatInsert(int line, int merchantId) {
    return "INSERT INTO orders VALUES (%d, %3$d, %4$d), (%2$d, %3$d, %4$d)"
        .formatted(bank.getKey(0), bank.getKey(1), line, merchantId);
  }

  private Future<?> startWaiter(Bank.Task task) {
    Future<?> outcome = bank.startTask(1, task);
    Polling.waitUntil("the statement waits", cluster::hasLockWaiter);
    return outcome;
  }

  /** An attempt that validation rejects ends sooner. */
  private void waitForLongWaiters(int count) {
    Polling.waitUntil(
        count + " statements have waited for 500 ms",
        () ->
            cluster
                    .queryShards(
                        "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '%orders%' AND now() - query_start > '500 ms'")
                    .size()
                >= count);
  }
}
