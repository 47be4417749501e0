package io.kiloshard.tests.write;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryString;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.StatementScripts;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.replication.LogSequenceNumber;

/** A write cannot observe the writes of other clients with which it could share a commit. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SharedCommitTest {
  private static final int CLIENT_COUNT = 16;
  private static final int ROW_COUNT = 320;

  private final TestCluster cluster = TestCluster.getShared();
  private final List<Connection> connections = new ArrayList<>();
  private final Connection connection;

  SharedCommitTest() throws SQLException {
    var properties = new Properties();
    properties.setProperty("currentSchema", "shared_commit");
    for (int index = 0; index < CLIENT_COUNT; index++) {
      connections.add(cluster.openConnection(0, properties));
    }
    connection = connections.getFirst();
    executeSql(connection, "CREATE SCHEMA shared_commit");
  }

  @AfterAll
  void dropSchema() throws SQLException {
    executeSql(connection, "DROP SCHEMA shared_commit CASCADE");
    for (Connection client : connections) {
      client.close();
    }
  }

  @Test
  void rewrittenWritesMatchPostgres() throws SQLException, IOException {
    StatementScripts.assertSameOutcomes(getClass(), "rewritten-writes");
  }

  /** Statements that differ only in their literals then share a plan. */
  @Test
  void enumLiteralOfAnUpdateBecomesAParameter() throws SQLException {
    executeSql(
        connection,
        "CREATE TYPE state AS ENUM ('new', 'paid')",
        "CREATE TABLE sales (id int PRIMARY KEY, state state) WITH (shard_key = 'id')",
        "INSERT INTO sales VALUES (1, 'new')",
        "BEGIN",
        "UPDATE sales SET state = 'paid' WHERE id = 1");
    try {
      assertThat(
              cluster.queryShards(
                  "SELECT query FROM pg_stat_activity WHERE state = 'idle in transaction' AND query LIKE 'UPDATE sales%'"))
          .containsExactly(List.of("UPDATE sales SET state = ($1::state) WHERE id = $2"));
    } finally {
      executeSql(connection, "ROLLBACK");
    }
  }

  @Test
  void triggerOfCascadeHasItsOwnTransaction() throws Exception {
    executeSql(
        connection,
        "CREATE TABLE documents (id int PRIMARY KEY)",
        "CREATE TABLE pages (id int PRIMARY KEY REFERENCES documents ON DELETE CASCADE)",
        "CREATE TABLE audit (transaction_id bigint)",
        """
        CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit (transaction_id) VALUES (txid_current()); RETURN NULL; END $$""",
        "CREATE TRIGGER write_audit AFTER DELETE ON pages FOR EACH ROW EXECUTE FUNCTION write_audit()",
        "INSERT INTO documents SELECT generate_series(1, %d)".formatted(ROW_COUNT),
        "INSERT INTO pages SELECT id FROM documents");

    runConcurrently(id -> "DELETE FROM documents WHERE id = " + id);

    assertThat(queryLong(connection, "SELECT count(DISTINCT transaction_id) FROM audit"))
        .isEqualTo(ROW_COUNT);
  }

  @Test
  void functionOfDefaultHasItsOwnTransaction() throws Exception {
    executeSql(
        connection,
        "CREATE FUNCTION get_id() RETURNS bigint LANGUAGE sql AS 'SELECT txid_current()'",
        "CREATE TABLE events (id int, transaction_id bigint DEFAULT get_id())");

    runConcurrently(id -> "INSERT INTO events (id) VALUES (%d)".formatted(id));

    assertThat(queryLong(connection, "SELECT count(DISTINCT transaction_id) FROM events"))
        .isEqualTo(ROW_COUNT);
  }

  @Test
  void batchedWriteHasItsOwnTime() throws Exception {
    executeSql(
        connection, "CREATE TABLE times (stored timestamptz DEFAULT now(), sent timestamptz)");

    runConcurrently(_ -> "INSERT INTO times (sent) VALUES (statement_timestamp())");

    assertThat(queryString(connection, "SELECT bool_and(stored = sent) FROM times")).isEqualTo("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reference = true", "shard_key = 'id'"})
  void deferredCheckBehindCascadeFailsOnlyItsOwnWrite(String placement) throws Exception {
    executeSql(
        connection,
        "DROP TABLE IF EXISTS invoices, items, parents",
        "CREATE TABLE parents (id int PRIMARY KEY) WITH (%s)".formatted(placement),
        "CREATE TABLE items (id int PRIMARY KEY REFERENCES parents ON DELETE CASCADE) WITH (shard_key = 'id')",
        "CREATE TABLE invoices (id int REFERENCES items INITIALLY DEFERRED) WITH (shard_key = 'id')",
        "INSERT INTO parents SELECT generate_series(1, %d)".formatted(ROW_COUNT),
        "INSERT INTO items SELECT generate_series(1, %d)".formatted(ROW_COUNT),
        "INSERT INTO invoices SELECT generate_series(5, %d, 5)".formatted(ROW_COUNT));
    String delete = "DELETE FROM parents WHERE id = ";

    Map<Integer, String> outcomes =
        runConcurrently(
            id -> delete + id + (placement.startsWith("reference") ? "" : ";" + delete + -id));

    assertThat(outcomes)
        .allSatisfy(
            (id, outcome) -> assertThat(outcome).isEqualTo(id % 5 == 0 ? "23503" : "success"));
  }

  @Test
  void unchangedKeyOfInvalidForeignKeyIsNotChecked() throws Exception {
    executeSql(
        connection,
        "CREATE TABLE warehouses (id int PRIMARY KEY)",
        "CREATE TABLE stock (id int PRIMARY KEY, warehouse_id int, quantity int CHECK (quantity >= 0))",
        "INSERT INTO stock VALUES (0, 1, 0), (1, 1, 1000), (2, 1, 1000)",
        "ALTER TABLE stock ADD FOREIGN KEY (warehouse_id) REFERENCES warehouses NOT VALID");

    Map<Integer, String> outcomes =
        runConcurrently(id -> "UPDATE stock SET quantity = quantity - 1 WHERE id + 0 = " + id % 3);

    assertThat(outcomes)
        .allSatisfy(
            (id, outcome) -> assertThat(outcome).isEqualTo(id % 3 == 0 ? "23514" : "success"));
  }

  /** Another shard's commit, which can store the value, does not flush the home shard's WAL. */
  @ParameterizedTest
  @ValueSource(strings = {"nextval('numbers')", "get_number()"})
  void sequenceValueIsDurableBeforeItsTransactionEnds(String call) throws SQLException {
    executeSql(
        connection,
        "DROP SEQUENCE IF EXISTS numbers",
        "CREATE SEQUENCE numbers",
        "CREATE OR REPLACE FUNCTION get_number() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('numbers') $$",
        "BEGIN");
    try {
      List<List<String>> positions = cluster.queryShards("SELECT pg_current_wal_insert_lsn()");
      queryLong(connection, "SELECT " + call);
      List<List<String>> states =
          cluster.queryShards(
              "SELECT is_called, pg_current_wal_flush_lsn() FROM shared_commit.numbers");
      int homeIndex = states.stream().map(List::getFirst).toList().indexOf("t");
      assertThat(LogSequenceNumber.valueOf(states.get(homeIndex).getLast()))
          .isGreaterThan(LogSequenceNumber.valueOf(positions.get(homeIndex).getFirst()));
    } finally {
      executeSql(connection, "ROLLBACK");
    }
  }

  /** Runs the statement for each ID from 1 to {@code ROW_COUNT}, and returns the outcomes. */
  private Map<Integer, String> runConcurrently(IntFunction<String> statements) throws Exception {
    var outcomes = new ConcurrentHashMap<Integer, String>();
    var clients = new ArrayList<Callable<Void>>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int clientIndex = index;
      clients.add(
          () -> {
            for (int id = clientIndex + 1; id <= ROW_COUNT; id += CLIENT_COUNT) {
              outcomes.put(id, tryExecuteSql(connections.get(clientIndex), statements.apply(id)));
            }
            return null;
          });
    }
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> client : executor.invokeAll(clients)) {
        client.get();
      }
    }
    return outcomes;
  }
}
