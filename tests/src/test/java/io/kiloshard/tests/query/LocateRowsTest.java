package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes and row locks whose condition has no routing key. */
class LocateRowsTest {
  private final TestCluster cluster = TestCluster.getShared();
  private final Connection first = cluster.openConnection();
  private final Connection second = cluster.openConnection();

  LocateRowsTest() throws SQLException {}

  @BeforeEach
  void createTable() throws SQLException {
    Sql.executeSql(
        first,
        "CREATE TABLE located (owner int, line int, tag text, amount int DEFAULT 0, PRIMARY KEY (owner, line)) WITH (shard_key = 'owner')",
        "INSERT INTO located SELECT n, 1, CASE WHEN n = 1 THEN 'one' WHEN n <= 9 THEN 'few' ELSE 'many' END FROM generate_series(1, 200) n");
  }

  @AfterEach
  void dropTable() throws SQLException {
    try (first;
        second) {
      Sql.executeSql(second, "ROLLBACK");
      Sql.executeSql(first, "ROLLBACK", "DROP TABLE located");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE located SET amount = 1 WHERE tag = 'one'",
        "DELETE FROM located WHERE tag = 'one'",
        "SELECT FROM located WHERE tag = 'one' FOR UPDATE"
      })
  void opensTransactionOnlyOnShardOfMatchingRow(String sql) throws SQLException {
    Sql.executeSql(first, "BEGIN", sql);
    assertThat(
            cluster.queryShards(
                "SELECT count(DISTINCT pid) FROM pg_locks WHERE relation = 'public.located'::regclass"))
        .containsOnlyOnce(List.of("1"))
        .containsOnly(List.of("1"), List.of("0"));
  }

  @Test
  void mergeChoosesItsClauseByNewestVersionOfRow() throws Exception {
    Sql.executeSql(
        first,
        "BEGIN",
        "UPDATE located SET amount = 10 WHERE owner = 2",
        "DELETE FROM located WHERE owner = 3");
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Integer> merge =
          executor.submit(
              () ->
                  Sql.executeUpdate(
                      second,
                      """
          MERGE INTO located USING (VALUES (2), (3), (4)) feed (id) ON owner = id
          WHEN MATCHED AND amount = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = amount + 1
          WHEN NOT MATCHED THEN INSERT VALUES (id, 1, 'new', 7)"""));
      Polling.waitUntil("the merge waits", cluster::hasLockWaiter);
      Sql.executeSql(first, "COMMIT");
      assertThat(merge.get()).isEqualTo(3);
    }
    assertThat(
            Sql.queryRows(
                first, "SELECT owner, amount FROM located WHERE owner IN (2, 3, 4) ORDER BY 1"))
        .containsExactly(List.of("2", "11"), List.of("3", "7"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updatesAllMatchingRowsOfTransactionThatCommitsBeforeItsWrite(boolean isInBlock)
      throws Exception {
    Sql.executeSql(first, "BEGIN", "UPDATE located SET amount = 0 WHERE owner = 1");
    second.setAutoCommit(!isInBlock);
    try (Connection shard = openShardOfFirstRow();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      // The write queues behind this request, and so takes its snapshot after the commit.
      executor.execute(
          () -> Sql.tryExecuteSql(shard, "BEGIN; LOCK public.located IN SHARE MODE; COMMIT"));
      waitForTableLockWaiters(1);
      Future<Integer> update =
          executor.submit(
              () ->
                  Sql.executeUpdate(
                      second, "UPDATE located SET amount = amount + 1 WHERE tag = 'one'"));
      waitForTableLockWaiters(2);
      Sql.executeSql(
          first,
          "INSERT INTO located SELECT n, 1, 'one' FROM generate_series(300, 308) n",
          "COMMIT");
      assertThat(update.get()).isEqualTo(10);
    }
    second.setAutoCommit(true);
    assertThat(Sql.queryLong(first, "SELECT sum(amount) FROM located")).isEqualTo(10);
  }

  private Connection openShardOfFirstRow() throws SQLException {
    for (int index = 0; ; index++) {
      Connection shard = cluster.openShardConnection("shard-" + index);
      if (Sql.queryLong(shard, "SELECT count(*) FROM public.located WHERE owner = 1") > 0) {
        return shard;
      }
      shard.close();
    }
  }

  private void waitForTableLockWaiters(int count) {
    Polling.waitUntil(
        count + " statements wait",
        () ->
            cluster
                    .queryShards(
                        "SELECT pid FROM pg_locks WHERE relation = 'public.located'::regclass AND NOT granted")
                    .size()
                == count);
  }

  /** The expected counts are those of one PostgreSQL. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "one  | false | 1   | UPDATE located SET line = 2 WHERE owner = 1",
        "one  | true  | 0   | UPDATE located SET tag = 'other' WHERE owner = 1",
        "few  | false | 8   | UPDATE located SET line = 2 WHERE owner = 5",
        "few  | true  | 8   | UPDATE located SET line = 2 WHERE owner = 5",
        "many | true  | 190 | DELETE FROM located WHERE owner = 50",
        "one  | false | 2   | LOCK located IN SHARE MODE; INSERT INTO located VALUES (300, 1, 'one')"
      })
  void updatesEachRowOnceAfterConcurrentWrite(
      String tag, boolean isInBlock, int expectedCount, String concurrentWrite) throws Exception {
    Sql.executeSql(first, "BEGIN", concurrentWrite);
    second.setAutoCommit(!isInBlock);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Integer> update =
          executor.submit(
              () ->
                  Sql.executeUpdate(
                      second, "UPDATE located SET amount = amount + 1 WHERE tag = ?", tag));
      Polling.waitUntil("the update waits", cluster::hasLockWaiter);
      Sql.executeSql(first, "COMMIT");
      assertThat(update.get()).isEqualTo(expectedCount);
    }
    second.setAutoCommit(true);
    assertThat(
            Sql.queryRows(
                first, "SELECT count(*), coalesce(sum(amount), 0) FROM located WHERE amount > 0"))
        .containsExactly(List.of("" + expectedCount, "" + expectedCount));
  }
}
