package io.kiloshard.tests.client;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a transaction sees and locks, beside another session. */
class TransactionStateTest {
  private static final String LOCKING_SUBQUERY =
      "SELECT sum(price) FROM (SELECT price FROM state_seats FOR UPDATE) seats HAVING count(*) > 0";
  private static final String LIMITED_LOCK =
      "SELECT price FROM state_seats ORDER BY id LIMIT 5 FOR UPDATE";

  private final TestCluster cluster = TestCluster.getShared();
  private final Connection connection = cluster.openConnection(0);
  private final Connection rival = cluster.openConnection(1);

  TransactionStateTest() throws SQLException {}

  @BeforeEach
  void createTable() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE state_seats (id int PRIMARY KEY, code text UNIQUE, price int) WITH (shard_key = 'id')",
        "INSERT INTO state_seats SELECT id, id, 1 FROM generate_series(1, 20) id");
  }

  @AfterEach
  void dropTable() throws SQLException {
    try (connection;
        rival) {
      executeSql(rival, "ROLLBACK");
      executeSql(connection, "ROLLBACK", "DROP TABLE state_seats");
    }
  }

  @Test
  void rollbackToSavepointKeepsEarlierWritesAfterARepeatedLock() throws Exception {
    executeSql(rival, "CREATE TABLE state_notes (id int)");
    var comments =
        new FutureTask<>(
            () -> {
              for (int index = 0; index < 60; index++) {
                executeSql(rival, "COMMENT ON TABLE state_notes IS 'unrelated'");
              }
              executeSql(rival, "DROP TABLE state_notes");
              return true;
            });
    Thread.startVirtualThread(comments);
    int rowCount = 20;
    while (!comments.isDone()) {
      executeSql(
          connection,
          "BEGIN",
          "LOCK TABLE state_seats IN SHARE ROW EXCLUSIVE MODE",
          "INSERT INTO state_seats VALUES (" + ++rowCount + ")",
          "SAVEPOINT nested",
          "ROLLBACK TO nested",
          "COMMIT");
    }
    comments.get();

    assertThat(queryLong(connection, "SELECT count(*) FROM state_seats")).isEqualTo(rowCount);
  }

  @Test
  void namedPortalHasTheSnapshotOfItsBind() {
    assertThat(readPortalAfterUpdate("SELECT sum(price) FROM state_seats"))
        .singleElement()
        .asString()
        .endsWith(">20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 1", "id > 0"})
  void lockingPortalHasTheSnapshotOfItsBind(String condition) {
    // PostgreSQL skips a row that a later command of the transaction has changed.
    assertThat(
            readPortalAfterUpdate(
                "SELECT price FROM state_seats WHERE " + condition + " FOR UPDATE"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {LIMITED_LOCK, LOCKING_SUBQUERY})
  void unstartedPortalReturnsRowsAfterAnUnrelatedWrite(String query) throws SQLException {
    executeSql(connection, "CREATE TABLE state_notes (id int)");
    try {
      assertThat(readPortalAfter(query, "INSERT INTO state_notes VALUES (1)"))
          .isNotEmpty()
          .allMatch(message -> message.startsWith("D "));
    } finally {
      executeSql(connection, "DROP TABLE state_notes");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {LIMITED_LOCK, LOCKING_SUBQUERY})
  void unstartedPortalIsRefusedAfterAWriteOfItsTable(String query) {
    assertThat(readPortalAfterUpdate(query)).containsExactly("E ERROR 0A000");
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/cursor-state.md", withExceptions = AssertionError.class)
  void limitedLockingPortalSeesNoCommitAfterItsBind() throws SQLException {
    executeSql(connection, "CREATE TABLE state_notes (id int)");
    executeSql(rival, "BEGIN", "LOCK state_notes");
    try {
      var rows =
          CompletableFuture.supplyAsync(
              () -> readPortalAfter(LIMITED_LOCK, "TABLE state_notes"), Thread::startVirtualThread);
      waitUntil("the statement after the Bind waits", cluster::hasLockWaiter);
      executeSql(rival, "INSERT INTO state_seats VALUES (0, '0', 2)", "COMMIT");

      assertThat(rows.join()).hasSize(5).allMatch(row -> row.endsWith(">1"));
    } finally {
      executeSql(rival, "ROLLBACK", "DROP TABLE state_notes");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ORDER BY id",
        "OFFSET 3",
        "WHERE price = (SELECT min(price) FROM state_seats)",
        "WHERE id > (SELECT min(price) FROM state_seats) ORDER BY id"
      })
  void sortedLockingPortalHasTheSnapshotOfItsBind(String clauses) {
    assertThat(readPortalAfterUpdate("SELECT price FROM state_seats " + clauses + " FOR UPDATE"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"state_seats WHERE id = 1", "state_seats ORDER BY id", "state_prices"})
  void portalThatCallsNextvalHasTheSnapshotOfItsBind(String source) throws SQLException {
    executeSql(
        connection,
        "CREATE SEQUENCE state_numbers",
        "CREATE TABLE state_prices (price int)",
        "INSERT INTO state_prices VALUES (1)");
    try {
      List<String> rows =
          readPortalAfter(
              "SELECT price + 0 * nextval('state_numbers') FROM " + source,
              "UPDATE state_seats SET price = 2; UPDATE state_prices SET price = 2; SELECT FROM nextval('state_numbers') n WHERE n = 0");

      assertThat(rows).isNotEmpty().allMatch(row -> row.startsWith("D ") && row.endsWith(">1"));
      assertThat(queryLong(connection, "SELECT nextval('state_numbers')"))
          .isEqualTo(rows.size() + 2);
    } finally {
      executeSql(connection, "DROP SEQUENCE state_numbers", "DROP TABLE state_prices");
    }
  }

  private List<String> readPortalAfterUpdate(String query) {
    return readPortalAfter(query, "UPDATE state_seats SET price = 2");
  }

  /** Binds {@code query}, runs {@code sql}, and returns the rows and errors of both. */
  private List<String> readPortalAfter(String query, String sql) {
    try (var client = new WireClient(cluster.getUrls().getFirst())) {
      client.sendBytes(
          MessageScript.encodeScript(
              """
              BEGIN
              Parse query %s
              Bind cursor query
              DescribePortal cursor
              Sync
              %s
              Execute cursor
              Sync
              Terminate"""
                  .formatted(query, sql)));
      return client.readTranscript().stream().filter(line -> line.matches("[DE] .*")).toList();
    }
  }

  @Test
  void queryReportsTheErrorOfItsInvalidStatement() {

    var query = new StringBuilder("UPDATE state_seats SET price = 2; ");
    for (int id = 1; id <= 8; id++) {
      query.append("UPDATE state_seats SET price = 0 WHERE id = %d; ".formatted(id));
    }
    query.append("UPDATE state_seats SET misspelled = 0");
    assertSqlState("42703", connection, query.toString());
    try (var client = new WireClient(cluster.getUrls().getFirst())) {
      client.sendBytes(MessageScript.encodeScript(query + "\nTerminate"));
      List<String> transcript = client.readTranscript();
      assertThat(transcript).filteredOn(line -> line.startsWith("C ")).hasSize(9);
      assertThat(transcript).contains("E ERROR 42703");
    }
  }

  @Test
  void repeatableReadLookupFindsBothRowsOfReusedKey() throws SQLException {
    executeSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT FROM state_seats");
    executeSql(rival, "DELETE FROM state_seats WHERE id = 1");
    executeSql(connection, "INSERT INTO state_seats VALUES (21, '1', 1)");
    for (String condition : List.of("code = '1'", "code IN ('1', 'absent')")) {
      assertThat(queryRows(connection, "SELECT id FROM state_seats WHERE " + condition))
          .containsExactlyInAnyOrder(List.of("1"), List.of("21"));
    }
    assertThat(
            executeUpdate(
                connection, "UPDATE state_seats SET price = 2 WHERE code = '1' AND id + 0 = 21"))
        .isOne();
  }

  @Test
  void failedSubtransactionReleasesItsLocksOnAllShards() throws SQLException {
    executeSql(connection, "BEGIN", "SAVEPOINT step", "UPDATE state_seats SET price = 2");
    assertSqlState(
        "22012", connection, "UPDATE state_seats SET price = 1 / (price - 2) WHERE id = 1");
    assertThat(queryRows(rival, "SELECT id FROM state_seats FOR UPDATE NOWAIT")).hasSize(20);
    executeSql(
        connection, "ROLLBACK TO step", "UPDATE state_seats SET price = price + 2", "COMMIT");
    assertThat(queryLong(rival, "SELECT sum(price) FROM state_seats")).isEqualTo(60);
  }

  @Test
  void victimOfCrossShardDeadlockReturnsToItsSavepoint() throws Exception {
    String update = "UPDATE state_seats SET price = price + 1 WHERE id = ";
    List<String> ids =
        cluster.queryShards("SELECT min(id) FROM state_seats HAVING count(*) > 0").stream()
            .map(List::getFirst)
            .toList();
    executeSql(connection, "BEGIN", "SAVEPOINT step", update + ids.get(0));
    executeSql(rival, "BEGIN", "SAVEPOINT step", update + ids.get(1));
    var rivalOutcome = new FutureTask<>(() -> tryExecuteSql(rival, update + ids.get(0)));
    Thread.startVirtualThread(rivalOutcome);
    assertThat(List.of(tryExecuteSql(connection, update + ids.get(1)), rivalOutcome.get()))
        .containsExactlyInAnyOrder("success", "40P01");
    for (Connection session : List.of(connection, rival)) {
      executeSql(session, "ROLLBACK TO step", "COMMIT");
    }
  }

  @Test
  void referenceLockInUpsertExcludesAllShards() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE state_rates (id int PRIMARY KEY) WITH (reference = true)",
        "INSERT INTO state_rates VALUES (1)");
    String upsert =
        "INSERT INTO state_seats (id) VALUES (%d) ON CONFLICT (id) DO UPDATE SET price = (SELECT id FROM state_rates FOR UPDATE)";
    executeSql(connection, "BEGIN", upsert.formatted(1));
    executeSql(rival, "SET lock_timeout = 20");
    for (int id = 2; id <= 10; id++) {
      assertSqlState("55P03", rival, upsert.formatted(id));
    }
    executeSql(connection, "ROLLBACK", "DROP TABLE state_rates");
  }

  /** The number of transactions exceeds the snapshots that a shard exports at once. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "SELECT set_config('app.tenant', '1', true)",
        "SELECT 1; SAVEPOINT nested",
        "SET TRANSACTION READ ONLY; SELECT 1"
      })
  void serializableTakesItsSnapshotAtQueryWithoutTable(String start) throws SQLException {
    for (int id = 1; id <= 20; id++) {
      executeSql(connection, "BEGIN ISOLATION LEVEL SERIALIZABLE", start);
      executeSql(rival, "UPDATE state_seats SET price = 2 WHERE id = " + id);
      assertThat(queryLong(connection, "SELECT price FROM state_seats WHERE id = " + id)).isOne();
      assertThat(
              queryRows(
                  connection,
                  "SELECT current_setting('transaction_isolation'), price FROM state_seats WHERE id = "
                      + id))
          .containsExactly(List.of("serializable", "1"));
      executeSql(connection, "COMMIT");
    }
  }

  @Test
  void serializableWithImportedSnapshotRejectsWriteSkew() throws SQLException {
    executeSql(
        connection, "CREATE TABLE state_shifts (id int, doctor int) WITH (shard_key = 'id')");
    try {
      for (Connection session : List.of(connection, rival)) {
        executeSql(
            session,
            "BEGIN ISOLATION LEVEL SERIALIZABLE",
            "SELECT 1",
            "SELECT count(*) FROM state_shifts WHERE id = 1",
            "INSERT INTO state_shifts VALUES (1, 1)");
      }
      executeSql(connection, "COMMIT");
      assertThat(tryExecuteSql(rival, "COMMIT")).isEqualTo("40001");
    } finally {
      executeSql(rival, "ROLLBACK");
      executeSql(connection, "ROLLBACK", "DROP TABLE state_shifts");
    }
  }

  @Test
  void deferrableTransactionReadsAfterQueryWithoutTable() throws SQLException {
    executeSql(connection, "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE", "SELECT 1");
    assertThat(queryLong(connection, "SELECT price FROM state_seats WHERE id = 1")).isOne();
  }

  @Test
  void deferrableTransactionTakesItsSnapshotAtQueryWithoutTable() throws SQLException {
    executeSql(connection, "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE", "SELECT 1");
    executeSql(rival, "UPDATE state_seats SET price = 2");
    assertThat(queryLong(connection, "SELECT price FROM state_seats WHERE id = 1")).isOne();
  }

  @Test
  void deferrableTransactionWaitsForASerializableWriter() throws Exception {
    executeSql(
        rival,
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "UPDATE state_seats SET price = 2 WHERE id = 1");
    executeSql(connection, "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE", "SELECT 1");
    var price =
        new FutureTask<>(() -> queryLong(connection, "SELECT price FROM state_seats WHERE id = 1"));
    Thread.startVirtualThread(price);

    assertThat(price).failsWithin(Duration.ofMillis(300));
    executeSql(rival, "ROLLBACK");
    assertThat(price.get()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/serializable-snapshot-is-late.md",
      withExceptions = AssertionError.class)
  void serializableBesideIdleExportersTakesItsSnapshotAtItsFirstQuery() throws SQLException {
    assertThat(readPriceBesideIdleExporters()).isOne();
  }

  @Test
  void serializableBesideIdleExportersGetsNoError() throws SQLException {
    assertThat(readPriceBesideIdleExporters()).isIn(1L, 2L);
  }

  /** A shard exports 16 such snapshots. */
  private long readPriceBesideIdleExporters() throws SQLException {
    var sessions = new ArrayList<Connection>();
    try {
      while (sessions.size() < 17) {
        sessions.add(cluster.openConnection(0));
        executeSql(sessions.getLast(), "BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT 1");
      }
      executeSql(rival, "UPDATE state_seats SET price = 2 WHERE id = 1");
      return queryLong(sessions.getLast(), "SELECT price FROM state_seats WHERE id = 1");
    } finally {
      for (Connection session : sessions) {
        executeSql(session, "ROLLBACK");
        session.close();
      }
    }
  }

  @Test
  void setConstraintsTakesNoSnapshot() throws SQLException {
    executeSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SET CONSTRAINTS ALL DEFERRED");
    executeSql(rival, "UPDATE state_seats SET price = 2");
    executeSql(connection, "LOCK TABLE state_seats IN SHARE MODE");
    assertThat(queryLong(connection, "SELECT sum(price) FROM state_seats")).isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET CONSTRAINTS state_rank DEFERRED",
        "SET CONSTRAINTS ALL DEFERRED; SELECT 1; SAVEPOINT step; TABLE state_ranks; ROLLBACK TO step",
        "SELECT 1; SET CONSTRAINTS ALL DEFERRED",
        "UPDATE state_ranks SET rank = rank; SET CONSTRAINTS ALL DEFERRED"
      })
  void serializableTransactionDefersAConstraint(String firstSql) throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE state_ranks (id int, rank int CONSTRAINT state_rank UNIQUE DEFERRABLE)",
        "INSERT INTO state_ranks VALUES (1, 1), (2, 2)");
    try {
      executeSql(
          connection,
          "BEGIN ISOLATION LEVEL SERIALIZABLE",
          firstSql,
          "UPDATE state_ranks SET rank = 2 WHERE id = 1",
          "SAVEPOINT duplicate");
      assertSqlState("23505", connection, "SET CONSTRAINTS ALL IMMEDIATE");
      executeSql(
          connection,
          "ROLLBACK TO duplicate",
          "UPDATE state_ranks SET rank = 1 WHERE id = 2",
          "COMMIT",
          "BEGIN ISOLATION LEVEL SERIALIZABLE");
      assertSqlState("42704", connection, "SET CONSTRAINTS state_missing DEFERRED");

      assertThat(queryLong(rival, "SELECT id FROM state_ranks WHERE rank = 1")).isEqualTo(2);
    } finally {
      executeSql(connection, "ROLLBACK", "DROP TABLE state_ranks");
    }
  }

  /** An escrow reservation makes its shard decide the commit. */
  @Test
  void transactionCommitsItsWritesAfterBecomingReadOnly() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE state_stock (id int PRIMARY KEY, quantity int) WITH (shard_key = 'id')",
        "ALTER TABLE state_stock ALTER quantity SET (escrow = true)",
        "INSERT INTO state_stock VALUES (1, 10)");
    executeSql(
        connection,
        "BEGIN",
        "UPDATE state_seats SET price = 2",
        "UPDATE state_stock SET quantity = quantity - 1 WHERE id = 1",
        "SET TRANSACTION READ ONLY",
        "SELECT count(*) FROM state_seats",
        "LOCK TABLE state_seats IN ACCESS SHARE MODE",
        "SAVEPOINT step");
    assertSqlState("25006", connection, "UPDATE state_seats SET price = 3");
    executeSql(connection, "ROLLBACK TO step", "COMMIT");
    assertThat(queryLong(rival, "SELECT sum(price) FROM state_seats")).isEqualTo(40);
    assertThat(queryLong(rival, "SELECT quantity FROM state_stock")).isEqualTo(9);
    executeSql(connection, "DROP TABLE state_stock");
  }

  /** COMMIT ends the open savepoints first, and with them their READ ONLY. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      DELETE FROM state_visits WHERE id = NEW.id | SET TRANSACTION READ ONLY                 | 25006   | 20
      DELETE FROM state_visits WHERE id = NEW.id | SET TRANSACTION READ ONLY; SAVEPOINT step | 25006   | 20
      DELETE FROM state_visits WHERE id = NEW.id | SAVEPOINT step; SET TRANSACTION READ ONLY | success | 40
      PERFORM FROM state_visits WHERE id = NEW.id | SET TRANSACTION READ ONLY                | success | 40
      """)
  void deferredTriggerRunsInTheAccessModeOfTheCommit(
      String triggerSql, String modeSql, String expectedOutcome, long expectedPriceSum)
      throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE state_visits (id int PRIMARY KEY) WITH (shard_key = 'id')",
        "CREATE TABLE state_stock (id int PRIMARY KEY, quantity int) WITH (shard_key = 'id')",
        "ALTER TABLE state_stock ALTER quantity SET (escrow = true)",
        "INSERT INTO state_stock VALUES (1, 20)",
        "CREATE FUNCTION state_visit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NULL; END'"
            .formatted(triggerSql),
        "CREATE CONSTRAINT TRIGGER visit AFTER INSERT ON state_visits INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION state_visit()");
    try {
      executeSql(
          connection,
          "BEGIN",
          "UPDATE state_seats SET price = 2",
          "UPDATE state_stock SET quantity = quantity + 20 WHERE id = 1",
          "INSERT INTO state_visits SELECT generate_series(1, 20)",
          modeSql);

      assertThat(tryExecuteSql(connection, "COMMIT")).isEqualTo(expectedOutcome);
      assertThat(queryLong(rival, "SELECT sum(price) FROM state_seats"))
          .isEqualTo(expectedPriceSum);
      assertThat(queryLong(rival, "SELECT quantity FROM state_stock")).isEqualTo(expectedPriceSum);
    } finally {
      executeSql(
          connection,
          "ROLLBACK",
          "DROP TABLE state_visits, state_stock",
          "DROP FUNCTION state_visit");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SET LOCAL search_path = "State, ""Other", public                       | "State, ""Other".state_seats
      SET LOCAL search_path = missing, state_other, public                   | state_other.state_seats
      SET LOCAL ROLE kiloshard_application                                   | public.state_seats
      """)
  void lockBeforeTheSnapshotFollowsANewSearchPathOrRole(String settingSql, String expectedTable)
      throws SQLException {
    executeSql(
        connection,
        "CREATE SCHEMA \"State, \"\"Other\"",
        "CREATE SCHEMA state_other",
        "CREATE TABLE \"State, \"\"Other\".state_seats (id int)",
        "CREATE TABLE state_other.state_seats (id int)");
    try {
      executeSql(
          connection,
          "BEGIN ISOLATION LEVEL REPEATABLE READ",
          "LOCK public.state_seats IN ACCESS SHARE MODE",
          settingSql,
          "LOCK state_seats IN ROW SHARE MODE");
      executeSql(rival, "UPDATE state_seats SET price = 2", "BEGIN");

      assertSqlState("55P03", rival, "LOCK " + expectedTable + " IN EXCLUSIVE MODE NOWAIT");
      assertThat(queryLong(connection, "SELECT sum(price) FROM public.state_seats")).isEqualTo(40);
    } finally {
      executeSql(rival, "ROLLBACK");
      executeSql(connection, "ROLLBACK", "DROP SCHEMA \"State, \"\"Other\", state_other CASCADE");
    }
  }
}
