package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Behaviour of statements across shards that a comparison with PostgreSQL cannot show. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CrossShardQueryTest {
  private static final int ROW_COUNT = 20_000;

  private final Connection connection;

  CrossShardQueryTest() throws SQLException {
    connection = TestCluster.getShared().openConnection();
    Sql.executeSql(
        connection,
        "CREATE SCHEMA cross_shard",
        "SET search_path = cross_shard",
        "CREATE TABLE events (id bigint, kind int, payload text) WITH (shard_key = 'id')",
        "CREATE TABLE visits (id bigint, seen_at timestamptz DEFAULT now()) WITH (shard_key = 'id')");
    // 20 MB in all, which exceeds the limit on intermediate results. The distinct payloads do not.
    for (int first = 1; first <= ROW_COUNT; first += 5_000) {
      Sql.executeUpdate(
          connection,
          "INSERT INTO events SELECT n, n % 100, lpad((n % 1000)::text, 1000) FROM generate_series(?, ?) n",
          first,
          first + 4_999);
    }
  }

  @AfterAll
  void closeConnection() throws SQLException {
    Sql.executeSql(connection, "DROP TABLE events, visits");
    connection.close();
  }

  @Test
  void combinesPartialAggregatesThatExceedTheSizeLimit() throws SQLException {
    String groups = "SELECT count(*) n, sum(id) total FROM events GROUP BY repeat(payload, 10)";
    assertThat(
            Sql.queryRows(
                connection, "SELECT count(*), min(n), max(n), sum(total) FROM (" + groups + ") g"))
        .containsExactly(List.of("1000", "20", "20", "200010000"));
  }

  @Test
  void removesDuplicatesThatExceedTheSizeLimit() throws SQLException {
    assertThat(
            Sql.queryLong(
                connection,
                "SELECT count(*) FROM (SELECT DISTINCT repeat(payload, 10) FROM events) d"))
        .isEqualTo(1_000);
    assertThat(
            Sql.queryLong(
                connection,
                "SELECT count(*) FROM events a WHERE EXISTS (SELECT FROM events b WHERE b.payload = a.payload)"))
        .isEqualTo(ROW_COUNT);
  }

  @Test
  void onlyAWriteIsLimitedByTheProxysMemory() throws SQLException {
    String ranks = "(SELECT payload, rank() OVER (ORDER BY id) FROM events) e";
    assertThat(Sql.queryLong(connection, "SELECT max(rank) FROM " + ranks)).isEqualTo(ROW_COUNT);
    assertFailure(
        "UPDATE events SET kind = 0 WHERE id = (SELECT max(rank) FROM " + ranks + ")", "54000");
  }

  @Test
  void joinsAPageToATableThatExceedsTheSizeLimit() throws SQLException {
    String page =
        "SELECT a.id, trim(b.payload) FROM events a JOIN events b ON b.id = a.kind WHERE b.id % 50 = 7 ORDER BY a.id LIMIT 3";
    assertThat(Sql.queryRows(connection, page))
        .containsExactly(List.of("7", "7"), List.of("57", "57"), List.of("107", "7"));
  }

  @Test
  void triesTheNextPlanWhenTheBroadcastTableIsTooLarge() throws SQLException {
    assertThat(
            Sql.queryLong(
                connection,
                "SELECT sum(length(b.payload)) FROM events a JOIN events b ON b.id = a.kind WHERE a.id < 10"))
        .isEqualTo(9_000);
  }

  @Test
  void correlatedSubqueryReadsOnlyTheFirstRowsOfEachKey() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE INDEX ON events (kind, id)",
        "CREATE TABLE watched (kind int PRIMARY KEY) WITH (reference = true)",
        "INSERT INTO watched VALUES (1), (2), (50)");
    String sql =
        "SELECT e.id FROM watched w, LATERAL (SELECT * FROM events e WHERE e.kind = w.kind ORDER BY id DESC OFFSET 1 LIMIT 1) e WHERE w.kind < 3 ORDER BY 1";
    assertThat(Sql.queryRows(connection, sql)).containsExactly(List.of("19801"), List.of("19802"));
    // Two rows of each key from each of four shards, and the result.
    assertThat(Sql.countRowsFromShards(connection, sql)).isEqualTo(18);
  }

  @Test
  void varianceOfNumericsNeedsOneRowFromEachShard() throws SQLException {
    assertThat(Sql.countRowsFromShards(connection, "SELECT stddev(id), var_pop(kind) FROM events"))
        .isEqualTo(5);
  }

  @Test
  void refusesToChangeAShardKey() throws SQLException {
    assertFailure("UPDATE events SET id = 2 WHERE id = 1", "0A000");
    assertFailure("UPDATE events SET kind = -1, id = nullif(id, 50) WHERE id < 100", "0A000");
    assertThat(Sql.queryLong(connection, "SELECT count(*) FROM events WHERE kind >= 0"))
        .isEqualTo(ROW_COUNT);
    assertThat(Sql.executeUpdate(connection, "UPDATE events SET id = ? WHERE id = ?", 1, 1L))
        .isEqualTo(1);
  }

  @Test
  void concurrentWorkersClaimEachRowOnce() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE jobs (id int PRIMARY KEY, claims int) WITH (shard_key = 'id')",
        "INSERT INTO jobs SELECT n, 0 FROM generate_series(1, 100) n");
    String claim =
        "UPDATE jobs SET claims = claims + 1 WHERE id IN"
            + " (SELECT id FROM jobs WHERE claims = 0 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED)";
    Callable<Integer> worker =
        () -> {
          try (Connection own = TestCluster.getShared().openConnection()) {
            own.setSchema("cross_shard");
            int claimedCount = 0;
            while (Sql.queryLong(own, "SELECT count(*) FROM jobs WHERE claims = 0") > 0) {
              claimedCount += Sql.executeUpdate(own, claim);
            }
            return claimedCount;
          }
        };
    int totalCount = 0;
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> result : executor.invokeAll(Collections.nCopies(4, worker))) {
        totalCount += result.get();
      }
    }
    assertThat(totalCount).isEqualTo(100);
  }

  @Test
  void queryWithoutTablesDoesNotChooseTheShardOfARepeatableRead() throws SQLException {
    for (int id = 1; id <= 8; id++) {
      Sql.executeSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
      try {
        assertThat(Sql.queryLong(connection, "SELECT kind FROM events WHERE id = ?", id))
            .isEqualTo(id);
      } finally {
        Sql.executeSql(connection, "ROLLBACK");
      }
    }
  }

  @Test
  void relativeTimeLiteralIsReadAgainForEachStatement() throws SQLException {
    for (String sql :
        List.of(
            "SELECT 'now'::timestamptz FROM events WHERE id = 1",
            "SELECT '{epoch,now}'::timestamptz[] FROM events WHERE id = 1",
            "SELECT '[now,)'::tstzrange FROM events WHERE id = 1",
            "SELECT max(timestamptz 'now') FROM events")) {
      String earlier = Sql.queryString(connection, sql);
      assertThat(Sql.queryString(connection, sql)).isNotEqualTo(earlier);
    }
  }

  @Test
  void planningDoesNotWaitForTheTransactionsOwnTableLocks() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE kinds (kind int PRIMARY KEY, name text) WITH (reference = true)",
        "BEGIN",
        "SET LOCAL statement_timeout = '30s'");
    try {
      Sql.executeSql(
          connection,
          "INSERT INTO kinds VALUES (1)",
          "UPDATE kinds SET name = 'first'",
          "LOCK TABLE events");
      assertThat(
              Sql.queryLong(connection, "SELECT count(name) FROM events JOIN kinds USING (kind)"))
          .isEqualTo(200);
    } finally {
      Sql.executeSql(connection, "ROLLBACK");
    }
  }

  @Test
  void transactionHasOneTimeOnEveryShard() throws SQLException {
    Sql.executeSql(
        connection,
        "BEGIN",
        "INSERT INTO visits (id) VALUES (1), (2), (3)",
        "INSERT INTO visits VALUES (4, DEFAULT), (5, now()), (6, current_timestamp)",
        "INSERT INTO visits VALUES (7)",
        "INSERT INTO visits (id) SELECT id FROM events WHERE id BETWEEN 8 AND 12",
        "INSERT INTO visits VALUES (13, NULL)",
        "UPDATE visits SET seen_at = DEFAULT WHERE id = 13");
    try {
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM visits WHERE seen_at = now()"))
          .isEqualTo(13);
    } finally {
      Sql.executeSql(connection, "ROLLBACK");
    }
  }

  @Test
  void explainAnalyzeCountsShardsAndRows() throws SQLException {
    assertThat(Sql.queryRows(connection, "EXPLAIN ANALYZE SELECT kind FROM events WHERE id = ?", 5))
        .contains(List.of("Shards: 1"), List.of("Rows From Shards: 1"));
    assertThat(
            Sql.queryRows(
                connection, "EXPLAIN (ANALYZE, COSTS off) SELECT id FROM events WHERE kind = 5"))
        .contains(List.of("Rows From Shards: 200"));
  }

  private void assertFailure(String sql, String expectedState) {
    assertThatThrownBy(() -> Sql.executeSql(connection, sql))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(expectedState));
  }
}
