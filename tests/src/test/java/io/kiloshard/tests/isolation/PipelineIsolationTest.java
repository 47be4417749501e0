package io.kiloshard.tests.isolation;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that run concurrently keep the visibility and the lock order of their pipeline. */
class PipelineIsolationTest {
  private static final int CLIENT_COUNT = 12;
  private static final int BATCH_COUNT = 10;

  private final TestCluster cluster = TestCluster.getShared();
  private final Bank bank = new Bank(cluster);
  private final List<Integer> keys =
      IntStream.range(0, cluster.getStatus().get("shards").size())
          .mapToObj(bank::getKey)
          .sorted()
          .toList();

  PipelineIsolationTest() throws SQLException {}

  /** The writers commit each increment by itself, in the order opposite to the reader's. */
  @ParameterizedTest
  @ValueSource(strings = {"", "UPDATE savings SET visits = 1 WHERE id = %d;"})
  void laterReadMissesNoEarlierCommit(String firstWrite) throws Exception {
    String reads =
        firstWrite.formatted(keys.getFirst())
            + formatForKeys("SELECT visits FROM accounts WHERE id = %d");
    bank.runBeside(
        connection -> {
          for (int key : keys.reversed()) {
            executeSql(connection, "UPDATE accounts SET visits = visits + 1 WHERE id = " + key);
          }
        },
        200,
        connection -> {
          var visits = new ArrayList<Integer>();
          for (Object result : Sql.executePipeline(connection, reads)) {
            if (result instanceof List<?> rows) {
              visits.add(Integer.valueOf((String) ((List<?>) rows.getFirst()).getFirst()));
            }
          }
          assertThat(visits).hasSameSizeAs(keys).isSorted();
        });
  }

  @Test
  void writesInKeyOrderDoNotDeadlock() throws Exception {
    String writes = formatForKeys("UPDATE accounts SET visits = visits + 1 WHERE id = %d");
    runClients((connection, _) -> executeSql(connection, writes));
    try (Connection connection = bank.openConnection(0)) {
      assertThat(queryLong(connection, "SELECT sum(visits) FROM accounts"))
          .isEqualTo((long) CLIENT_COUNT * BATCH_COUNT * keys.size());
    }
  }

  @Test
  void blockedPipelineHoldsNoLaterRowAndCanBeCancelled() throws Exception {
    String writes = formatForKeys("UPDATE accounts SET visits = 1 WHERE id = %d");
    try (Connection holder = bank.openConnection(0);
        Connection waiter = bank.openConnection(1);
        Statement statement = waiter.createStatement()) {
      executeSql(holder, "BEGIN", Bank.formatUpdate("accounts", keys.get(1), 0));
      executeSql(waiter, "SET statement_timeout = 200");
      assertSqlState("57014", waiter, writes);
      executeSql(waiter, "RESET statement_timeout");

      Future<?> blocked = bank.startTask(0, _ -> statement.execute(writes));
      waitUntil(
          "the pipeline waits for the row",
          () ->
              !cluster
                  .queryShards(
                      "SELECT 1 FROM pg_locks WHERE NOT granted AND waitstart < now() - interval '100 ms'")
                  .isEmpty());
      executeSql(holder, Bank.formatUpdate("accounts", keys.getLast(), 0));
      statement.cancel();
      assertThatThrownBy(blocked::get)
          .cause()
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("57014"));
      executeSql(holder, "COMMIT");
      assertThat(queryLong(waiter, "SELECT sum(visits) FROM accounts")).isZero();
    }
  }

  /** Clients share transactions, and every fifth one ends with a duplicate key. */
  @ParameterizedTest
  @ValueSource(strings = {", ", "; INSERT INTO savings VALUES "})
  void duplicateKeyFailsOnlyItsOwnTransaction(String rowSeparator) throws Exception {
    runClients(
        (connection, batchIndex) -> {
          var rows = new StringJoiner(rowSeparator, "INSERT INTO savings VALUES ", "");
          for (int index = 0; index < 8; index++) {
            rows.add("(%d, %d)".formatted(100_000 + 8 * batchIndex + index, batchIndex + 1));
          }
          if (batchIndex % 5 == 0) {
            assertSqlState("23505", connection, rows.add("(" + bank.drawKey() + ", 0)").toString());
          } else {
            executeSql(connection, rows.toString());
          }
          assertThat(
                  queryLong(
                      connection, "SELECT count(*) FROM savings WHERE balance = ?", batchIndex + 1))
              .isEqualTo(batchIndex % 5 == 0 ? 0 : 8);
        });
  }

  /** Two clients insert each key at about the same time, in batches with the keys of others. */
  @Test
  void oneOfTwoEqualAutocommitInsertsSucceeds() throws Exception {
    var insertedRows = new ConcurrentSkipListMap<Integer, Integer>();
    var nextNumber = new AtomicInteger(200_000);
    runClients(
        (connection, _) -> {
          for (int index = 0; index < 10; index++) {
            int number = nextNumber.getAndIncrement();
            try {
              Sql.executeUpdate(
                  connection, "INSERT INTO savings VALUES (?, ?)", number / 2, number);
              assertThat(insertedRows.put(number / 2, number)).isNull();
            } catch (SQLException error) {
              assertThat(error.getSQLState()).as("%s", error).isEqualTo("23505");
              assertThat(
                      queryLong(connection, "SELECT balance FROM savings WHERE id = ?", number / 2))
                  .isEqualTo(number ^ 1);
            }
          }
        });
    try (Connection connection = bank.openConnection(0)) {
      assertThat(
              Sql.queryRows(
                  connection, "SELECT balance FROM savings WHERE id >= 100000 ORDER BY id"))
          .hasSize(5 * CLIENT_COUNT * BATCH_COUNT)
          .isEqualTo(
              insertedRows.values().stream().map(number -> List.of(number.toString())).toList());
    }
  }

  @Test
  void sharedReferenceWritesReturnTheirOwnRows() throws Exception {
    try (Connection connection = bank.openConnection(0)) {
      executeSql(
          connection,
          "CREATE TABLE shared_totals (id int PRIMARY KEY, total int CHECK (total >= 0)) WITH (reference = true)",
          "INSERT INTO shared_totals VALUES (0, 0), (1, 0), (2, 0)");
      Set<String> returnedRows = ConcurrentHashMap.newKeySet();
      runClients(
          (client, batchIndex) -> {
            String sql =
                "UPDATE shared_totals SET total = total + %d WHERE id = %d RETURNING id || ':' || total";
            if (batchIndex % 10 == 0) {
              assertSqlState("23514", client, sql.formatted(-1_000_000, batchIndex % 3));
            }
            String row = Sql.queryString(client, sql.formatted(1, batchIndex % 3));
            assertThat(row).startsWith(batchIndex % 3 + ":");
            assertThat(returnedRows.add(row)).as(row).isTrue();
          });
      for (int key : keys) {
        assertThat(
                queryLong(
                    connection,
                    "SELECT sum(total) FROM shared_totals, accounts WHERE accounts.id = ?",
                    key))
            .isEqualTo(CLIENT_COUNT * BATCH_COUNT);
      }
    }
  }

  private interface Batch {
    void run(Connection connection, int batchIndex) throws Exception;
  }

  private void runClients(Batch batch) throws Exception {
    var clients = new ArrayList<Future<?>>();
    for (int clientIndex = 0; clientIndex < CLIENT_COUNT; clientIndex++) {
      int firstIndex = clientIndex * BATCH_COUNT;
      clients.add(
          bank.startTask(
              clientIndex,
              connection -> {
                for (int index = 0; index < BATCH_COUNT; index++) {
                  batch.run(connection, firstIndex + index);
                }
              }));
    }
    for (Future<?> client : clients) {
      client.get();
    }
  }

  private String formatForKeys(String template) {
    return keys.stream().map(template::formatted).collect(Collectors.joining("; "));
  }
}
