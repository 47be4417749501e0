package io.kiloshard.tests.escrow;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class EscrowTest {
  private static final String TAKE = "UPDATE escrow_stock SET n = n - ? WHERE id = ? AND n >= ?";
  private static final String DECREMENT_PART =
      "UPDATE escrow_parts SET n = n - 5 WHERE k = %d AND id = 2";
  private static final String UPSERT_BY_PARTIAL_INDEX =
      "INSERT INTO escrow_parts (k, id, n, code) VALUES (%d, 9, 100, 2) ON CONFLICT (k, code) WHERE code > 0 DO UPDATE SET n = excluded.n";
  private static final String READ = "SELECT n FROM escrow_stock WHERE id = 1";

  private final TestCluster cluster = TestCluster.getShared();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Connection> connections = new ArrayList<>();
  private Connection autocommit;
  private Connection first;
  private Connection second;
  private boolean hasParts;

  @BeforeAll
  static void createTables() throws SQLException {
    try (Connection connection = TestCluster.getShared().openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE escrow_stock (id int PRIMARY KEY, n int CHECK (n BETWEEN 0 AND 1000), sold bigint, note text) WITH (shard_key = 'id')",
          "ALTER TABLE escrow_stock ALTER n SET (escrow = true), ALTER COLUMN sold SET (escrow)",
          "CREATE TABLE escrow_sales (id int) WITH (shard_key = 'id')");
    }
  }

  @AfterAll
  static void dropTables() throws SQLException {
    try (Connection connection = TestCluster.getShared().openConnection()) {
      executeSql(connection, "DROP TABLE escrow_stock, escrow_sales");
    }
  }

  @BeforeEach
  void resetRows() throws SQLException {
    autocommit = openConnection();
    executeSql(
        autocommit,
        "DELETE FROM escrow_stock",
        "DELETE FROM escrow_sales",
        "INSERT INTO escrow_stock SELECT id, 10, 0 FROM generate_series(1, 8) id");
    first = beginTransaction();
    second = beginTransaction();
  }

  @AfterEach
  void closeConnections() throws SQLException {
    if (hasParts) {
      first.rollback();
      executeSql(
          openConnection(),
          "DROP FUNCTION IF EXISTS escrow_get_count",
          "DROP TABLE escrow_parts, escrow_groups, escrow_logs");
    }
    for (Connection connection : connections) {
      connection.close();
    }
    executor.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"n + 2147483640 > 0", "n + 2147483640 < 0"})
  void guardThatOverflowsItsTypeFails(String guard) throws SQLException {
    assertSqlState("22003", first, "UPDATE escrow_stock SET n = n - 1 WHERE id = 1 AND " + guard);
  }

  @ParameterizedTest
  @CsvSource({"9223372036854775806, sold + 3 < 0", "-9223372036854775807, sold - 3 > 0"})
  void guardThatOverflowsBigintFails(long value, String guard) throws SQLException {
    executeSql(autocommit, "UPDATE escrow_stock SET sold = " + value + " WHERE id = 1");

    assertSqlState(
        "22003", first, "UPDATE escrow_stock SET sold = sold + 1 WHERE id = 1 AND " + guard);
  }

  @Test
  void errorOfAnIndexExpressionIsNoSerializationFailure() throws SQLException {
    executeSql(autocommit, "CREATE INDEX escrow_share ON escrow_stock ((100 / n))");
    try {
      assertSqlState("22012", first, "UPDATE escrow_stock SET n = n - 10 WHERE id = 1; COMMIT");
    } finally {
      first.rollback();
      executeSql(autocommit, "DROP INDEX escrow_share");
    }
    assertThat(queryLong(autocommit, READ)).isEqualTo(10);
  }

  @Test
  void cancelledUpdateOfAnAbsentRowReportsTheCancellation() throws SQLException {
    String update = "UPDATE escrow_stock SET n = n - 1 WHERE id = ?";
    executeUpdate(first, update, 99);
    for (int id = 100; id < 700; id++) {
      first.rollback();
      try {
        executeSql(first, "SET LOCAL statement_timeout = " + (1 + id % 3));
        assertThat(executeUpdate(first, update, id)).isZero();
      } catch (SQLException e) {
        assertThat(e.getSQLState()).isEqualTo("57014");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n = n - 2 WHERE id = 1",
        "n = n + -2 WHERE 1 = id AND n > 1",
        "n = -2 + s.n WHERE s.id = '1' AND 2 <= n",
        "n = n - 2::bigint WHERE id = 1 AND n - 2 >= 0 AND (n) BETWEEN 1 AND 50",
        "n = n - 2, sold = sold + 2 WHERE id = 1 AND sold + 2 <= 100"
      })
  void incrementsOfOneRowDoNotWaitForEachOther(String clauses) throws SQLException {
    String update = "UPDATE escrow_stock s SET " + clauses;

    assertThat(executeUpdate(first, update)).isOne();
    assertThat(executeUpdate(second, update)).isOne();
    assertThat(executeUpdate(autocommit, update)).isOne();

    assertThat(queryLong(autocommit, READ)).isEqualTo(8);
    second.commit();
    assertThat(queryLong(autocommit, READ)).isEqualTo(6);
    first.rollback();
    assertThat(queryLong(autocommit, READ)).isEqualTo(6);
    assertThat(queryRows(autocommit, "EXPLAIN " + update).toString()).contains("Escrow: true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void decrementThatDependsOnAnotherTransactionWaitsForIt(boolean commits) throws Exception {
    takeStock(first, 1, 8);
    assertThat(takeStock(second, 1, 11)).isZero();
    Future<Integer> waiter = startWaiter(() -> takeStock(second, 1, 3));

    executeSql(first, commits ? "COMMIT" : "ROLLBACK");

    assertThat(waiter.get()).isEqualTo(commits ? 0 : 1);
    executeUpdate(second, "INSERT INTO escrow_sales SELECT generate_series(1, 8)");
    second.commit();
    assertThat(queryLong(autocommit, READ)).isEqualTo(commits ? 2 : 7);
  }

  @Test
  void errorsAndRowCountsAreThoseOfPostgres() throws SQLException {
    assertSqlState("23514", autocommit, "UPDATE escrow_stock SET n = n - 11 WHERE id = 1");
    assertSqlState("23514", first, "UPDATE escrow_stock SET n = n + 991 WHERE id = 1");
    assertSqlState("22003", autocommit, "UPDATE escrow_stock SET n = n + 3000000000 WHERE id = 1");
    executeSql(second, "SET TRANSACTION READ ONLY");
    assertSqlState("25006", second, "UPDATE escrow_stock SET n = n - 1 WHERE id = 1");
    assertThat(takeStock(autocommit, 99, 1)).isZero();

    Connection third = beginTransaction();
    assertThat(takeStock(third, 99, 1)).isZero();
    assertThat(takeStock(third, 2, 11)).isZero();
    assertThat(takeStock(third, 3, 11)).isZero();
    executeUpdate(third, "UPDATE escrow_stock SET n = NULL WHERE id = 4");
    assertThat(takeStock(third, 4, 1)).isZero();
    executeUpdate(third, "INSERT INTO escrow_stock VALUES (9, 5, 0)");
    assertThat(takeStock(third, 9, 5)).isOne();
    assertThat(takeStock(autocommit, 9, 1)).isZero();
    third.commit();
    assertThat(queryLong(autocommit, "SELECT sum(n) FROM escrow_stock")).isEqualTo(70);
  }

  @Test
  void transactionReadsItsOwnIncrementsThroughSavepoints() throws SQLException {
    takeStock(second, 1, 1);
    takeStock(first, 1, 2);
    executeSql(first, "SAVEPOINT a");
    takeStock(first, 1, 3);
    assertThat(queryLong(first, READ)).isEqualTo(5);
    executeSql(first, "SAVEPOINT b");
    takeStock(first, 1, 4);
    assertThat(queryLong(first, "SELECT sum(n) FROM escrow_stock")).isEqualTo(71);

    executeSql(first, "RELEASE b", "ROLLBACK TO a");

    // The rollback has released the row's lock and seven units.
    assertThat(takeStock(second, 1, 7)).isOne();
    second.commit();
    first.commit();
    assertThat(queryLong(autocommit, READ)).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE escrow_stock SET n = n * 2 WHERE id = 1 RETURNING n / 2",
        "UPDATE escrow_stock SET n = n - 1 WHERE id = 1 RETURNING n + 1",
        "SELECT n FROM escrow_stock WHERE id = 1 FOR UPDATE",
        "DELETE FROM escrow_stock WHERE n < 10 RETURNING n",
        "INSERT INTO escrow_stock VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET note = '' RETURNING n"
      })
  void otherWriteWaitsForReservations(String write) throws Exception {
    takeStock(first, 1, 3);
    Future<Long> waiter = startWaiter(() -> queryLong(autocommit, write));

    takeStock(first, 1, 1);
    first.commit();

    assertThat(waiter.get()).isEqualTo(6);
  }

  @Test
  void incrementWaitsForAnotherWrite() throws Exception {
    executeUpdate(first, "UPDATE escrow_stock SET n = 1 WHERE id = 1");
    executeSql(second, "SET LOCAL lock_timeout = 20");
    assertSqlState("55P03", second, "UPDATE escrow_stock SET n = n - 2 WHERE id = 1");
    second.rollback();
    Future<Integer> waiter = startWaiter(() -> takeStock(second, 1, 2));

    first.commit();

    assertThat(waiter.get()).isZero();
  }

  @Test
  void holderThatOverwritesTheRowFailsOnlyTheReservationsThatNoLongerFit() throws SQLException {
    Connection third = beginTransaction();
    takeStock(first, 1, 1);
    takeStock(second, 1, 3);
    takeStock(third, 1, 2);

    executeUpdate(first, "UPDATE escrow_stock SET n = 2 WHERE id = 1");
    first.commit();

    assertSqlState("40001", second, "COMMIT");
    third.commit();
    assertThat(queryLong(autocommit, READ)).isZero();
  }

  @Test
  void repeatableReadKeepsItsSnapshotAndDetectsACommittedIncrement() throws SQLException {
    takeStock(first, 1, 1);
    executeSql(second, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    assertThat(queryLong(second, READ)).isEqualTo(10);
    first.commit();

    assertThat(queryLong(second, READ)).isEqualTo(10);
    assertSqlState("40001", second, "UPDATE escrow_stock SET n = n - 1 WHERE id = 1");
  }

  @Test
  void incrementsAndSchemaChangesOfOneTransactionApplyInOrder() throws SQLException {
    takeStock(first, 1, 1);
    executeSql(first, "ALTER TABLE escrow_stock ALTER n TYPE int USING n * 10");
    assertThat(takeStock(first, 1, 50)).isOne();
    assertThat(queryLong(first, READ)).isEqualTo(40);
    first.rollback();

    takeStock(first, 1, 1);
    executeSql(first, "TRUNCATE escrow_stock", "INSERT INTO escrow_stock VALUES (1, 100)");
    first.commit();
    assertThat(queryLong(autocommit, READ)).isEqualTo(100);
  }

  @Test
  void cancellationDuringTheAgentsSavepointReleasesTheLocks() throws Exception {
    executeSql(autocommit, "INSERT INTO escrow_sales VALUES (1)");
    executeSql(autocommit, "UPDATE escrow_stock SET n = n - 1 WHERE id = 2");
    executeSql(first, "DELETE FROM escrow_sales WHERE id = 1");
    executeSql(first, "SET LOCAL statement_timeout = 100");
    String pid =
        cluster
            .queryShards(
                "SELECT pid FROM pg_locks WHERE relation = 'escrow_sales'::regclass AND mode = 'RowExclusiveLock'")
            .getFirst()
            .getFirst();
    Future<?> cancelled;
    sendSignal("STOP", pid);
    try {
      cancelled =
          executor.submit(
              () -> {
                assertSqlState("57014", first, "UPDATE escrow_stock SET n = n - 1 WHERE id = 1");
                first.rollback();
                return null;
              });
      assertThat(cancelled).failsWithin(Duration.ofMillis(500));
    } finally {
      sendSignal("CONT", pid);
    }
    cancelled.get();

    executeSql(autocommit, "SET lock_timeout = '10s'");
    assertThat(executeUpdate(autocommit, "DELETE FROM escrow_sales WHERE id = 1")).isOne();
    assertThat(queryLong(autocommit, READ)).isEqualTo(10);
  }

  @Test
  void fetchOfALockingCursorWaitsForReservations() throws Exception {
    executeSql(first, "DECLARE audit CURSOR FOR " + READ + " FOR UPDATE");
    takeStock(second, 1, 10);

    Future<Long> fetch = startWaiter(() -> queryLong(first, "FETCH 1 FROM audit"));
    second.commit();

    assertThat(fetch.get()).isZero();
  }

  @Test
  void schemaChangeWaitsOnlyForTheReservationsOfItsTable() throws SQLException {
    takeStock(first, 1, 1);

    executeSql(autocommit, "COMMENT ON TABLE escrow_sales IS 'sales'", "SET lock_timeout = 100");
    assertSqlState("55P03", autocommit, "TRUNCATE escrow_stock");

    first.commit();
    assertThat(queryLong(autocommit, READ)).isEqualTo(9);
  }

  @Test
  void deadlockOfReservationsIsDetected() throws Exception {
    takeStock(first, 1, 10);
    takeStock(second, 2, 10);
    Future<Integer> older = executor.submit(() -> takeStock(first, 2, 1));
    Future<Integer> younger = executor.submit(() -> takeStock(second, 1, 1));

    waitUntil("both statements have ended", () -> older.isDone() && younger.isDone());

    boolean isOlderAborted = older.state() == Future.State.FAILED;
    Future<Integer> victim = isOlderAborted ? older : younger;
    assertThat(((SQLException) victim.exceptionNow()).getSQLState()).isEqualTo("40P01");
    assertThat((isOlderAborted ? younger : older).get()).isOne();
  }

  @Test
  void concurrentCartsInAnyOrderSellExactlyTheStock() throws Exception {
    executeUpdate(autocommit, "UPDATE escrow_stock SET n = 1000 - 900 * (id = 1)::int");
    var clients = new ArrayList<Future<?>>();
    for (int seed = 0; seed < 16; seed++) {
      Connection connection = beginTransaction();
      var random = new Random(seed);
      clients.add(executor.submit(() -> buyCarts(connection, random)));
    }
    for (Future<?> client : clients) {
      client.get();
    }

    assertThat(queryLong(autocommit, READ)).isZero();
    assertThat(queryLong(autocommit, "SELECT count(*) FROM escrow_sales"))
        .isEqualTo(7100 - queryLong(autocommit, "SELECT sum(n) FROM escrow_stock"));
  }

  @Test
  void optionIsListedFollowsRenamesAndCanBeReset() throws SQLException {
    String listColumns =
        "SELECT escrow_columns FROM kiloshard.tables WHERE table_name = 'escrow_b'";
    executeSql(
        autocommit,
        "CREATE TABLE escrow_a (code text, id uuid, n smallint, PRIMARY KEY (code, id))",
        "ALTER TABLE escrow_a ALTER n SET (escrow = on)",
        "ALTER TABLE escrow_a RENAME n TO m",
        "ALTER TABLE escrow_a RENAME TO escrow_b",
        "INSERT INTO escrow_b VALUES ('x', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 0)");
    String update =
        "UPDATE escrow_b SET m = m + 1 WHERE code = 'x' AND id = 'A0EEBC999C0B4EF8BB6D6BB9BD380A11'";
    executeUpdate(first, update);
    executeUpdate(autocommit, update);
    first.commit();

    assertThat(queryLong(autocommit, "SELECT m FROM escrow_b")).isEqualTo(2);
    assertThat(queryString(autocommit, listColumns)).isEqualTo("{m}");
    assertThat(
            queryString(
                autocommit,
                "SELECT a.attoptions FROM pg_attribute a WHERE attrelid = 'escrow_b'::regclass AND attname = 'm'"))
        .isEqualTo("{escrow=true}");
    executeSql(autocommit, "ALTER TABLE escrow_b ALTER m RESET (escrow)");
    assertThat(queryString(autocommit, listColumns)).isEqualTo("{}");
    executeSql(autocommit, "DROP TABLE escrow_b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER note SET (escrow = true)",
        "ALTER id SET (escrow = true)",
        "ALTER n TYPE numeric",
        "ADD CHECK (sold <= n)",
        "ADD CHECK (n % 2 = 0)",
        "ADD UNIQUE (id, n)",
        "ADD twice bigint GENERATED ALWAYS AS (2 * sold) STORED",
        "DROP CONSTRAINT escrow_stock_pkey"
      })
  void schemaThatCouldRejectAReservedIncrementIsRefused(String action) {
    assertSqlState("0A000", autocommit, "ALTER TABLE escrow_stock " + action);
  }

  @Test
  void globalIndexIsRefused() {
    assertSqlState(
        "0A000", autocommit, "CREATE INDEX ON escrow_stock (note, n) WITH (global = true)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        UPSERT_BY_PARTIAL_INDEX,
        "DELETE FROM escrow_parts WHERE k = %1$d AND id = 1; INSERT INTO escrow_parts (k, id, n) VALUES (%1$d, 2, 100)"
      })
  void reservationPrecedesItsTransactionsIndirectWrite(String write) throws SQLException {
    createParts();

    executeSql(first, DECREMENT_PART.formatted(1), write.formatted(1), "COMMIT");

    assertThat(queryLong(autocommit, "SELECT n FROM escrow_parts WHERE k = 1 AND id = 2"))
        .isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        UPSERT_BY_PARTIAL_INDEX,
        "DELETE FROM escrow_parts WHERE k = %d AND id = 1",
        "DELETE FROM escrow_groups",
        "SELECT FROM escrow_parts JOIN escrow_logs USING (k) WHERE k = %d FOR UPDATE"
      })
  void indirectWriteWaitsForAReservation(String write) throws SQLException {
    createParts();
    executeSql(autocommit, "SET lock_timeout = 100");
    for (int key = 1; key <= 12; key++) {
      executeSql(first, DECREMENT_PART.formatted(key));

      assertSqlState("55P03", autocommit, write.formatted(key));
      first.commit();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/escrow-missed-by-indirect-write.md",
      withExceptions = AssertionError.class)
  void deleteThatAlsoCascadesToPartitionsWaitsForAReservation() throws SQLException {
    createParts();
    executeSql(
        autocommit,
        "ALTER TABLE escrow_logs ADD group_id int REFERENCES escrow_groups ON DELETE CASCADE",
        "SET lock_timeout = 100");
    executeSql(first, DECREMENT_PART.formatted(1));

    assertSqlState("55P03", autocommit, "DELETE FROM escrow_groups");
  }

  @Test
  void referenceDeleteWaitsForNoReservationOfAnUnrelatedTable() throws SQLException {
    createParts();
    for (int id = 1; id <= 8; id++) {
      takeStock(first, id, 1);
    }
    executeSql(autocommit, "SET lock_timeout = '5s'");

    assertThat(executeUpdate(autocommit, "DELETE FROM escrow_groups")).isOne();
  }

  @Test
  void volatileFunctionOfAnOpenCursorSeesALaterReservation() throws SQLException {
    createParts();
    executeSql(
        autocommit,
        "CREATE FUNCTION escrow_get_count(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM escrow_parts WHERE k = $1 AND id = 2); END'");

    executeSql(
        first, "DECLARE counts CURSOR FOR SELECT escrow_get_count(1)", DECREMENT_PART.formatted(1));

    assertThat(queryLong(first, "FETCH counts")).isEqualTo(5);
  }

  /** Part 2 of each key belongs to part 1, and both to the one group. */
  private void createParts() throws SQLException {
    hasParts = true;
    executeSql(
        autocommit,
        "CREATE TABLE escrow_groups (id int PRIMARY KEY) WITH (reference = true)",
        """
        CREATE TABLE escrow_parts (k int, id int, n int, parent_id int, group_id int REFERENCES escrow_groups ON DELETE CASCADE, code int,
          PRIMARY KEY (k, id), FOREIGN KEY (k, parent_id) REFERENCES escrow_parts ON DELETE CASCADE) WITH (shard_key = 'k')""",
        "CREATE UNIQUE INDEX ON escrow_parts (k, code) WHERE code > 0",
        "ALTER TABLE escrow_parts ALTER n SET (escrow)",
        "CREATE TABLE escrow_logs (k int) PARTITION BY LIST (k) WITH (shard_key = 'k')",
        "CREATE TABLE escrow_other_logs PARTITION OF escrow_logs DEFAULT",
        "INSERT INTO escrow_groups VALUES (1)",
        "INSERT INTO escrow_logs SELECT generate_series(1, 12)",
        "INSERT INTO escrow_parts SELECT k, id, 10, nullif(id - 1, 0), 1, id FROM generate_series(1, 12) k, generate_series(1, 2) id");
  }

  private static Void buyCarts(Connection connection, Random random) throws SQLException {
    for (int cart = 0; cart < 20; cart++) {
      for (int id : List.of(2 + random.nextInt(7), 1, 2 + random.nextInt(7))) {
        if (takeStock(connection, id, 1) == 1) {
          executeUpdate(connection, "INSERT INTO escrow_sales VALUES (?)", 100 + cart);
        }
      }
      executeSql(connection, random.nextInt(5) == 0 ? "ROLLBACK" : "COMMIT");
    }
    return null;
  }

  private static void sendSignal(String signal, String pid) throws Exception {
    assertThat(new ProcessBuilder("kill", "-" + signal, pid).start().waitFor()).isZero();
  }

  private static int takeStock(Connection connection, int id, int amount) throws SQLException {
    return executeUpdate(connection, TAKE, amount, id, amount);
  }

  private <T> Future<T> startWaiter(Callable<T> statement) {
    Future<T> waiter = executor.submit(statement);
    waitUntil(
        "status shows a blocked transaction",
        () ->
            waiter.isDone()
                || cluster.getStatus().findValues("blocked_by").stream()
                    .anyMatch(blockers -> !blockers.isEmpty()));
    assertThat(waiter).isNotDone();
    return waiter;
  }

  private Connection beginTransaction() throws SQLException {
    Connection connection = openConnection();
    connection.setAutoCommit(false);
    return connection;
  }

  private Connection openConnection() throws SQLException {
    connections.add(cluster.openConnection());
    return connections.getLast();
  }
}
