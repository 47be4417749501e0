package io.kiloshard.tests.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A locking query with a LIMIT or a cursor returns and locks the same rows as in one PostgreSQL.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RowLockTest {
  private final TestCluster cluster = TestCluster.getShared();
  private final Connection first = openTransaction();
  private final Connection second = openTransaction();

  RowLockTest() throws SQLException {
    Sql.executeSql(
        first,
        "CREATE SCHEMA row_lock",
        "CREATE TABLE jobs (id int PRIMARY KEY, state text) WITH (shard_key = 'id')",
        "CREATE TABLE steps (id int, name text, PRIMARY KEY (id, name)) WITH (shard_key = 'id')",
        "CREATE TABLE keyless (id int) WITH (shard_key = 'id')",
        "INSERT INTO jobs SELECT n, 'new' FROM generate_series(1, 200) n",
        "INSERT INTO steps SELECT id, name FROM jobs, unnest('{a,b}'::text[]) name",
        "CREATE TABLE tasks (queue int, id int) WITH (shard_key = 'queue')",
        "INSERT INTO tasks SELECT greatest(n - 300, 0), n FROM generate_series(1, 400) n",
        "INSERT INTO keyless SELECT id FROM jobs");
    first.commit();
  }

  @AfterEach
  void releaseLocks() throws SQLException {
    first.rollback();
    second.rollback();
  }

  @AfterAll
  void dropSchema() throws SQLException {
    try (first;
        second) {
      Sql.executeSql(first, "DROP SCHEMA row_lock CASCADE");
      first.commit();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "jobs | ORDER BY id DESC LIMIT 3 | 200 199 198 | 3",
        "jobs | WHERE id < 3 OR id > 100 ORDER BY id OFFSET 1 LIMIT 2 | 2 101 | 3",
        "jobs | WHERE id > 198 ORDER BY id LIMIT 50 | 199 200 | 2",
        "jobs | WHERE id > (SELECT avg(id) FROM jobs) ORDER BY id LIMIT 1 | 101 | 1",
        "jobs | ORDER BY id LIMIT 0 | '' | 0",
        "steps | JOIN jobs USING (id) ORDER BY id, name LIMIT 3 | 1 1 2 | 3"
      })
  void locksOnlyThePage(String table, String clauses, String expectedIds, int expectedLockCount)
      throws SQLException {
    assertThat(queryIds(first, "SELECT id FROM " + table + " " + clauses + " FOR UPDATE"))
        .isEqualTo(expectedIds);
    assertThat(countLockedRows(table)).isEqualTo(expectedLockCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"jobs", "keyless"})
  void locksOnlyTheLimitWithoutAnOrder(String table) throws SQLException {
    assertThat(Sql.queryRows(first, "SELECT * FROM " + table + " LIMIT ? FOR SHARE", 5)).hasSize(5);
    assertThat(countLockedRows(table)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"WHERE queue = 0 ORDER BY id", "WHERE queue IN (0, 1, 2, 3)", ""})
  void cursorLocksOnlyTheFetchedRows(String clauses) throws SQLException {
    String query = "SELECT id FROM tasks " + clauses;
    int rowCount = Sql.queryRows(first, query).size();
    Sql.executeSql(
        first, "DECLARE c CURSOR FOR " + query + " FOR UPDATE", "INSERT INTO tasks VALUES (0, 0)");
    assertThat(countLockedRows("tasks")).isZero();

    assertThat(Sql.queryRows(first, "FETCH 2 FROM c")).hasSize(2);
    assertThat(countLockedRows("tasks")).isEqualTo(2);

    Sql.executeSql(first, "MOVE 200 IN c");
    assertThat(countLockedRows("tasks")).isEqualTo(202);

    assertThat(Sql.queryRows(first, "FETCH ALL FROM c")).hasSize(rowCount - 202);
    assertThat(countLockedRows("tasks")).isEqualTo(rowCount);
  }

  @Test
  void sortedCursorLocksItsRowsAtItsFetch() throws SQLException {
    String query = "SELECT id FROM tasks ORDER BY id DESC OFFSET 2";
    List<List<String>> expected = Sql.queryRows(first, query);
    Sql.executeSql(
        first, "DECLARE c CURSOR FOR " + query + " FOR UPDATE", "INSERT INTO tasks VALUES (0, 0)");
    assertThat(countLockedRows("tasks")).isZero();

    assertThat(Sql.queryRows(first, "FETCH 100000 FROM c")).isEqualTo(expected);
    assertThat(countLockedRows("tasks")).isEqualTo(expected.size() + 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"WHERE queue = 0 ORDER BY id", ""})
  void portalLocksOnlyTheFetchedRows(String clauses) throws SQLException {
    try (PreparedStatement query =
        first.prepareStatement("SELECT id FROM tasks " + clauses + " FOR SHARE")) {
      query.setFetchSize(3);
      ResultSet rows = query.executeQuery();
      assertThat(countLockedRows("tasks")).isEqualTo(3);
      for (int index = 0; index < 4; index++) {
        assertThat(rows.next()).isTrue();
      }
      assertThat(countLockedRows("tasks")).isEqualTo(6);
    }
  }

  @Test
  void sortedPortalAcrossShardsMustFitTheFetchSize() throws SQLException {
    try (PreparedStatement query =
        first.prepareStatement("SELECT id FROM jobs WHERE id <= 5 ORDER BY id FOR UPDATE")) {
      query.setFetchSize(5);
      assertThat(query.executeQuery().next()).isTrue();
      query.setFetchSize(4);
      assertThatThrownBy(query::executeQuery).hasFieldOrPropertyWithValue("SQLState", "0A000");
      assertThat(countLockedRows("jobs")).isZero();
    }
  }

  @Test
  void queueWorkersGetConsecutiveJobs() throws SQLException {
    String claim =
        "SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT %d FOR UPDATE SKIP LOCKED";
    assertThat(
            Sql.executeUpdate(
                first, "UPDATE jobs SET state = 'taken' WHERE id IN (" + claim.formatted(50) + ")"))
        .isEqualTo(50);
    assertThat(queryIds(second, claim.formatted(2))).isEqualTo("51 52");
    assertThat(queryIds(first, claim.formatted(1))).isEqualTo("53");
  }

  @Test
  void rowThatStopsMatchingIsReplacedByTheNext() throws Exception {
    Sql.executeSql(first, "UPDATE jobs SET state = 'done' WHERE id = 200");
    var claim =
        new FutureTask<>(
            () ->
                queryIds(
                    second,
                    "SELECT id FROM jobs WHERE state = 'new' ORDER BY id DESC LIMIT 2 FOR UPDATE"));
    Thread.startVirtualThread(claim);
    Polling.waitUntil("the claim waits for job 200", this::hasLockWaiter);
    first.commit();
    assertThat(claim.get()).isEqualTo("199 198");
  }

  @Test
  void rowThatChangesItsKeyIsStillTheFirst() throws Exception {
    Sql.executeSql(first, "UPDATE steps SET name = 'c' WHERE id = 200 AND name = 'b'");
    var claim =
        new FutureTask<>(
            () ->
                queryIds(
                    second,
                    "SELECT name FROM steps ORDER BY id DESC, name DESC LIMIT 1 FOR UPDATE"));
    Thread.startVirtualThread(claim);
    Polling.waitUntil("the claim waits for the last step", this::hasLockWaiter);
    first.commit();
    assertThat(claim.get()).isEqualTo("c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DECLARE c CURSOR FOR SELECT * FROM jobs ORDER BY id FOR UPDATE; FETCH 1 FROM c",
        "DECLARE c CURSOR FOR SELECT * FROM jobs ORDER BY id LIMIT 5 FOR UPDATE",
        "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM jobs FOR UPDATE",
        "DECLARE c CURSOR FOR WITH d AS (DELETE FROM keyless RETURNING id) TABLE d",
        "SELECT * FROM keyless ORDER BY id LIMIT 1 FOR UPDATE",
        "SELECT * FROM jobs ORDER BY state FETCH FIRST 1 ROW WITH TIES FOR UPDATE"
      })
  void refusesWhatItCannotLockExactly(String sql) {
    Sql.assertSqlState("0A000", first, sql);
  }

  private boolean hasLockWaiter() throws SQLException {
    return !cluster.queryShards("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty();
  }

  private long countLockedRows(String table) throws SQLException {
    long lockedCount =
        Sql.queryLong(second, "SELECT count(*) FROM " + table)
            - Sql.queryRows(second, "SELECT id FROM " + table + " FOR UPDATE SKIP LOCKED").size();
    second.rollback();
    return lockedCount;
  }

  private static String queryIds(Connection connection, String sql) throws SQLException {
    return Sql.queryRows(connection, sql).stream().map(List::getFirst).collect(joining(" "));
  }

  private Connection openTransaction() throws SQLException {
    Connection connection = cluster.openConnection();
    Sql.executeSql(connection, "SET search_path = row_lock");
    connection.setAutoCommit(false);
    return connection;
  }
}
