package io.kiloshard.tests.recovery;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class HotRowTest {
  /** More than a shard's backends. */
  private static final int WAITER_COUNT = 120;

  private static final String INCREMENT =
      "UPDATE hot_rows SET value = value + 1 WHERE id = 1 AND line = 1";

  private final TestCluster cluster = TestCluster.getShared();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Connection> connections = new ArrayList<>();
  private Connection holder;

  @BeforeAll
  static void createTable() throws SQLException {
    try (Connection connection = TestCluster.getShared().openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE hot_rows (id int, line int, value int, PRIMARY KEY (id, line)) WITH (shard_key = 'id')",
          "INSERT INTO hot_rows SELECT id, line, 0 FROM generate_series(1, 20) id, generate_series(1, 2) line");
    }
  }

  @BeforeEach
  void lockRow() throws SQLException {
    holder = openConnection();
    Sql.executeSql(holder, "UPDATE hot_rows SET value = 0", "BEGIN", INCREMENT);
  }

  @AfterEach
  void closeConnections() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
    executor.close();
  }

  @Test
  void waitersOfOneRowHoldNoBackendAndOutlastTheQueueTimeout() throws Exception {
    var waiters = new ArrayList<Future<?>>();
    for (int index = 0; index < WAITER_COUNT; index++) {
      waiters.add(index % 3 == 0 ? submitSql("BEGIN", INCREMENT, "COMMIT") : submitSql(INCREMENT));
    }
    waitUntil("a waiter is older than the queue timeout", () -> hasWaiterOlderThan(5500));

    assertThat(countLockWaits()).isOne();
    submitSql("BEGIN", "UPDATE hot_rows SET value = 1 WHERE id = 1 AND line = 2", "COMMIT").get();
    assertThat(waiters).noneMatch(Future::isDone);
    Sql.executeSql(holder, INCREMENT, "COMMIT");
    for (Future<?> waiter : waiters) {
      waiter.get();
    }
    assertThat(Sql.queryLong(holder, "SELECT sum(value) FROM hot_rows"))
        .isEqualTo(WAITER_COUNT + 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO hot_rows (value, line, id) VALUES (7, 1, 1) ON CONFLICT (id, line) DO UPDATE SET value = 0",
        "SELECT FROM hot_rows WHERE (id, line) = (1, 1) FOR NO KEY UPDATE"
      })
  void otherFormsOfWaitersQueueToo(String sql) throws Exception {
    List<Future<?>> waiters = List.of(submitSql(sql), submitSql("BEGIN", sql, "COMMIT"));

    waitUntil("a statement is queued", () -> hasWaiterOlderThan(0));

    assertThat(countLockWaits()).isOne();
    Sql.executeSql(holder, "COMMIT");
    for (Future<?> waiter : waiters) {
      waiter.get();
    }
  }

  /** The first ones wait in PostgreSQL: for their snapshots, or because they cannot be probed. */
  @ParameterizedTest
  @ValueSource(strings = {"line < 2", "line = 1 AND random() < 2"})
  void waitersWithTheSameConditionLeaveBackendsFree(String condition) throws Exception {
    var waiters = new ArrayList<Future<?>>();
    for (int index = 0; index < WAITER_COUNT; index++) {
      String sql = "UPDATE hot_rows SET value = value + 1 WHERE id = 1 AND " + condition;
      waiters.add(index % 2 == 0 ? submitSql("BEGIN", sql, "COMMIT") : submitSql(sql));
    }
    waitUntil("a statement is queued", () -> hasWaiterOlderThan(1000));

    assertThat(countLockWaits()).isBetween(1, 17);
    submitSql("BEGIN", "UPDATE hot_rows SET value = 1 WHERE id = 1 AND line = 2", "COMMIT").get();
    Sql.executeSql(holder, "COMMIT");
    for (Future<?> waiter : waiters) {
      waiter.get();
    }
    assertThat(Sql.queryLong(holder, "SELECT sum(value) FROM hot_rows"))
        .isEqualTo(WAITER_COUNT + 2);
  }

  @ParameterizedTest
  @CsvSource({"3, value + 1, value", "4, value * 2, -"})
  void statusNamesAHotRowAndItsEscrowCandidate(int id, String newValue, String expectedColumn)
      throws Exception {
    String sql =
        "UPDATE hot_rows SET value = %s WHERE id = %d AND line = 2".formatted(newValue, id);
    Sql.executeSql(holder, sql);
    var waiters = new ArrayList<Future<?>>();
    for (int index = 0; index < 20; index++) {
      waiters.add(submitSql("BEGIN", sql, "COMMIT"));
    }
    waitUntil("a statement is queued", () -> hasWaiterOlderThan(1000));
    Sql.executeSql(holder, "COMMIT");
    for (Future<?> waiter : waiters) {
      waiter.get();
    }

    assertThat(cluster.runCommand("status"))
        .containsPattern(
            "(?m)^\\(id, line\\)=\\(%d, 2\\) +public.hot_rows +shard-\\d+ +\\d+ +[\\d.]+ +%s$"
                .formatted(id, expectedColumn));
  }

  @Test
  void statementWhoseConditionExcludesTheRowDoesNotWait() throws Exception {
    Future<?> head = startHead();

    Connection connection = openConnection();
    Sql.executeSql(connection, "BEGIN");
    assertThat(Sql.executeUpdate(connection, INCREMENT + " AND value > 5")).isZero();
    assertThat(Sql.executeUpdate(openConnection(), INCREMENT + " AND value > 5")).isZero();
    Sql.assertSqlState(
        "55P03",
        openConnection(),
        "SELECT FROM hot_rows WHERE id = 1 AND line = 1 FOR UPDATE NOWAIT");
    assertThat(head).isNotDone();
  }

  @Test
  void queuedStatementObeysLockTimeoutAndCancellation() throws Exception {
    Future<?> head = startHead();
    Connection connection = openConnection();
    Sql.executeSql(connection, "BEGIN", "SET LOCAL lock_timeout = '20ms'");
    Sql.assertSqlState("55P03", connection, INCREMENT);
    Sql.executeSql(connection, "ROLLBACK");

    Future<Integer> cancelled = executor.submit(() -> Sql.executeUpdate(connection, INCREMENT));
    waitUntil("the statement is queued", () -> hasWaiterOlderThan(0));
    connection.unwrap(PGConnection.class).cancelQuery();

    assertSqlState("57014", cancelled);
    Sql.executeSql(holder, "COMMIT");
    head.get();
    assertThat(Sql.queryLong(holder, "SELECT sum(value) FROM hot_rows")).isEqualTo(2);
  }

  @Test
  void deadlockThroughQueueAbortsOnlyAMemberOfTheCycle() throws Exception {
    String lockOthers =
        "UPDATE hot_rows SET value = value + 1 WHERE line = 2 AND id = " + findRemoteId();
    Connection partner = openConnection();
    Sql.executeSql(partner, "BEGIN", lockOthers);
    // The head is younger than both members of the cycle.
    Future<?> head = startHead();

    Future<Integer> queued = executor.submit(() -> Sql.executeUpdate(partner, INCREMENT));
    assertThat(Sql.executeUpdate(holder, lockOthers)).isOne();

    assertSqlState("40P01", queued);
    Sql.executeSql(holder, "COMMIT");
    head.get();
  }

  /** Returns an ID whose rows are on another shard than those of ID 1. */
  private int findRemoteId() throws SQLException {
    return cluster.queryShards("SELECT min(id) FROM hot_rows HAVING min(id) > 1").stream()
        .flatMap(List::stream)
        .mapToInt(Integer::parseInt)
        .findFirst()
        .orElseThrow();
  }

  private Future<?> startHead() throws SQLException {
    Future<?> head = submitSql("BEGIN", INCREMENT, "COMMIT");
    waitUntil("the head waits in PostgreSQL", () -> countLockWaits() == 1);
    return head;
  }

  private int countLockWaits() throws SQLException {
    return cluster
        .queryShards(
            "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '%hot_rows%' AND now() - query_start > '200 ms'")
        .size();
  }

  private boolean hasWaiterOlderThan(long ageMillis) {
    return cluster.getStatus().findParents("blocked_by").stream()
        .anyMatch(
            entry ->
                entry.get("state").asText().equals("waiting for a row")
                    && entry.get("age_millis").asLong() > ageMillis);
  }

  private Future<?> submitSql(String... statements) throws SQLException {
    Connection connection = openConnection();
    return executor.submit(
        () -> {
          Sql.executeSql(connection, statements);
          return null;
        });
  }

  private Connection openConnection() throws SQLException {
    connections.add(cluster.openConnection());
    return connections.getLast();
  }

  private static void assertSqlState(String expectedSqlState, Future<?> statement) {
    assertThatThrownBy(statement::get)
        .isInstanceOf(ExecutionException.class)
        .cause()
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getSQLState()).isEqualTo(expectedSqlState));
  }
}
