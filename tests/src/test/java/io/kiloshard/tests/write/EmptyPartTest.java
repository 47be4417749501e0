package io.kiloshard.tests.write;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard on which a transaction has matched no row takes no part in its commit. */
class EmptyPartTest {
  private final TestCluster cluster = TestCluster.getShared();
  private Connection connection;

  @BeforeEach
  void createTable() throws SQLException {
    connection = cluster.openConnection();
    executeSql(
        connection,
        "CREATE TABLE tickets (id int PRIMARY KEY, number int, use_count int) WITH (shard_key = 'id')",
        "INSERT INTO tickets SELECT id, 100 + id, 0 FROM generate_series(1, 40) id");
  }

  @AfterEach
  void dropTable() throws SQLException {
    executeSql(connection, "DROP TABLE tickets");
    connection.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE tickets SET use_count = 1 WHERE number > 106 AND number < 108",
        "UPDATE tickets SET use_count = 1 WHERE id IN (7, 51, 52, 53, 54, 55, 56, 57)",
        "BEGIN; SELECT FROM tickets WHERE id = 51 FOR UPDATE; SELECT FROM tickets WHERE id = 52 FOR UPDATE; SELECT FROM tickets WHERE id = 53 FOR UPDATE; UPDATE tickets SET use_count = 1 WHERE id = 7; COMMIT",
        "BEGIN; UPDATE tickets SET use_count = 1 WHERE id = 7; DELETE FROM tickets WHERE number < 0; COMMIT"
      })
  void writeOfOneRowCommitsOnOneShard(String sql) throws SQLException {
    long earlierMarkSum = sumDecisionMarks();

    executeSql(connection, sql);

    assertThat(sumDecisionMarks()).isLessThanOrEqualTo(earlierMarkSum);
    executeSql(connection, "BEGIN", "LOCK tickets NOWAIT", "COMMIT");
    assertThat(queryLong(connection, "SELECT sum(id * use_count) FROM tickets")).isEqualTo(7);
  }

  @Test
  void earlierWriteOfTheSamePartCommits() throws SQLException {
    executeSql(
        connection,
        "BEGIN",
        "UPDATE tickets SET use_count = 1",
        "DELETE FROM tickets WHERE number = 0",
        "COMMIT");

    assertThat(queryLong(connection, "SELECT sum(use_count) FROM tickets")).isEqualTo(40);
  }

  @Test
  void writeInTheWithClauseOfAnEmptyWriteCommits() throws SQLException {
    executeSql(
        connection,
        "BEGIN",
        "WITH used AS (UPDATE tickets SET use_count = 1 WHERE id = 7) DELETE FROM tickets WHERE id = 7 AND number < 0",
        "COMMIT");

    assertThat(queryLong(connection, "SELECT sum(id * use_count) FROM tickets")).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM tickets WHERE id = # AND number < (SELECT use_count FROM tickets WHERE id = # FOR UPDATE)",
        "SELECT FROM tickets WHERE id = # OFFSET 1 FOR UPDATE"
      })
  void partsWhoseQueriesHaveLockedRowsArePrepared(String sql) throws SQLException {
    assertPartsArePrepared(sql);
  }

  @Test
  void partsWhoseTriggersHaveSkippedLockedRowsArePrepared() throws SQLException {
    executeSql(
        connection,
        "CREATE TRIGGER skip_update BEFORE UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()");

    assertPartsArePrepared("UPDATE tickets SET use_count = use_count WHERE id = #");
  }

  /** Otherwise a crash of their shards could release the locks unnoticed. */
  private void assertPartsArePrepared(String sql) throws SQLException {
    long earlierMarkSum = sumDecisionMarks();
    executeSql(connection, "BEGIN");
    for (int id = 1; id <= 10; id++) {
      executeSql(connection, sql.replace("#", Integer.toString(id)));
    }

    executeSql(connection, "COMMIT");

    assertThat(sumDecisionMarks()).isNotEqualTo(earlierMarkSum);
  }

  @Test
  void writesOfATriggerThatSkipsItsRowCommit() throws SQLException {
    executeSql(
        connection,
        """
        CREATE FUNCTION keep_ticket() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE tickets SET use_count = 1 WHERE id = OLD.id; RETURN NULL; END $$""",
        "CREATE TRIGGER keep_ticket BEFORE DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION keep_ticket()");
    try {
      assertThat(executeUpdate(connection, "DELETE FROM tickets WHERE number > 0")).isZero();

      assertThat(queryLong(connection, "SELECT sum(use_count) FROM tickets")).isEqualTo(40);
    } finally {
      executeSql(connection, "DROP FUNCTION keep_ticket CASCADE");
    }
  }

  /** Each cross-shard commit raises the result, and only the collector lowers it. */
  private long sumDecisionMarks() throws SQLException {
    return cluster.queryShards("SELECT coalesce(max(mark), 0) FROM kiloshard.decisions").stream()
        .mapToLong(row -> Long.parseLong(row.getFirst()))
        .sum();
  }
}
