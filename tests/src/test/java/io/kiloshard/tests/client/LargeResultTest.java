package io.kiloshard.tests.client;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.pgwire.client.FrontendMessages;
import io.kiloshard.tests.harness.TestCluster;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** Large rows, cursors and messages work, or fail only their own statement. */
class LargeResultTest {
  private static final TestCluster CLUSTER = TestCluster.getShared();

  @BeforeAll
  static void createTable() throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE large_notes (id int, note text) WITH (shard_key = 'id')",
          "INSERT INTO large_notes SELECT generate_series(1, 100), 'x'");
    }
  }

  @Test
  void heldCursorsExhaustOnlyTheirOwnSessionsMemory() throws SQLException {
    String declare =
        "BEGIN; DECLARE export_%d CURSOR WITH HOLD FOR SELECT repeat(note, 300000) FROM large_notes; COMMIT";
    try (Connection exporter = CLUSTER.openConnection();
        Connection other = CLUSTER.openConnection()) {
      String outcome = "success";
      for (int index = 0; index < 100 && outcome.equals("success"); index++) {
        outcome = tryExecuteSql(exporter, declare.formatted(index));
      }
      assertThat(outcome).isEqualTo("53200");
      assertThat(queryLong(other, "SELECT count(*) FROM large_notes")).isEqualTo(100);
      executeSql(exporter, "ROLLBACK", "CLOSE ALL", declare.formatted(0));
    }
  }

  @Test
  void heldCursorBlocksNoOtherSession() throws SQLException {
    try (Connection exporter = CLUSTER.openConnection();
        Connection other = CLUSTER.openConnection()) {
      executeSql(
          exporter,
          "DECLARE held CURSOR WITH HOLD FOR SELECT repeat(note, 2000) FROM large_notes, generate_series(1, 200)");
      executeSql(other, "BEGIN", "SET LOCAL lock_timeout = '5s'");

      assertThat(tryExecuteSql(other, "LOCK large_notes")).isEqualTo("success");
      assertThat(queryRows(exporter, "FETCH ALL FROM held")).hasSize(20_000);
    }
  }

  @Test
  void statementTimeoutDoesNotCoverTheCommitOfAHeldCursor() throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      connection
          .unwrap(BaseConnection.class)
          .getQueryExecutor()
          .setPreferQueryMode(PreferQueryMode.SIMPLE);
      executeSql(
          connection,
          "SET statement_timeout = '3s'",
          """
          DECLARE slow CURSOR WITH HOLD FOR
          SELECT repeat('x', 2000), CASE WHEN n = 10000 THEN pg_sleep(3.5)::text END
          FROM generate_series(1, 10000) n""",
          "RESET statement_timeout");

      assertThat(queryRows(connection, "FETCH ALL FROM slow")).hasSize(10_000);
    }
  }

  @Test
  void smallCursorWithAnImmutableFunctionPinsNoBackend() throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      executeSql(
          connection,
          "CREATE FUNCTION format_large_note(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN upper($1)",
          "BEGIN",
          "DECLARE notes CURSOR FOR SELECT format_large_note(note) FROM large_notes WHERE id = 3");

      assertThat(
              CLUSTER.queryShards(
                  "SELECT count(*) FROM pg_locks WHERE relation = 'large_notes'::regclass AND mode = 'AccessShareLock'"))
          .containsOnly(List.of("0"));
      executeSql(connection, "ROLLBACK", "DROP FUNCTION format_large_note");
    }
  }

  @Test
  void insertIntoAListedTableReturnsItsWideRows() throws SQLException {
    String values =
        IntStream.range(0, 40)
            .mapToObj(number -> "(1, " + number + ", 7, repeat('x', 20000))")
            .collect(Collectors.joining(", "));
    try (Connection connection = CLUSTER.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE large_documents (id int, number int, author int, body text, PRIMARY KEY (id, number)) WITH (shard_key = 'id')",
          "CREATE INDEX ON large_documents (author, number)",
          "BEGIN");
      assertThat(
              queryRows(
                  connection, "INSERT INTO large_documents VALUES " + values + " RETURNING *"))
          .hasSize(40);
      executeSql(connection, "COMMIT", "DROP TABLE large_documents");
    }
  }

  @Test
  void exportWhoseRowsGrowIsComplete() throws SQLException, IOException {
    try (Connection connection = CLUSTER.openConnection()) {
      assertThat(
              exportRows(
                  connection,
                  "SELECT repeat('x', CASE WHEN id > 128 THEN 20000 END) FROM generate_series(1, 8128) id"))
          .isEqualTo(8128);
    }
  }

  @Test
  void wideRowsArriveInSmallBatchesWithTheirCount() throws SQLException, IOException {
    try (Connection connection = CLUSTER.openConnection()) {
      assertThat(
              exportRows(
                  connection, "UPDATE large_notes SET note = 'x' RETURNING repeat(note, 3000000)"))
          .isEqualTo(100);
      assertThat(
              queryRows(connection, "SELECT id, repeat(note, 100000) FROM large_notes ORDER BY id"))
          .map(row -> Integer.valueOf(row.getFirst()))
          .isEqualTo(IntStream.rangeClosed(1, 100).boxed().toList());
    }
  }

  @Test
  void largeMessageDisplacesOnlyLargeCopyData() throws Exception {
    try (var holder = new WireClient(CLUSTER.getUrls().getFirst())) {
      // Without a Sync, the message keeps its reservation.
      var parse = Unpooled.buffer();
      FrontendMessages.writeParse(parse, "", "SELECT" + " ".repeat(17_000_000), new int[0]);
      holder.sendBytes(parse);
      Polling.waitUntil("the COPY is refused", () -> copyChunks(9_000).contains("E ERROR 53300"));

      assertThat(copyChunks(200)).noneMatch(line -> line.startsWith("E "));
    }
  }

  /** Returns the replies to a COPY of chunks of {@code rowCount} kilobytes, and its rollback. */
  private static List<String> copyChunks(int rowCount) throws Exception {
    String chunk = "CopyData " + ("0\\t" + "x".repeat(1_000) + "\\n").repeat(rowCount) + '\n';
    String script =
        "BEGIN\nCOPY large_notes FROM STDIN\n" + chunk.repeat(3) + "CopyDone\nROLLBACK\nTerminate";
    try (var loader = new WireClient(CLUSTER.getUrls().getFirst())) {
      loader.sendBytes(MessageScript.encodeScript(script));
      List<String> transcript = loader.readTranscript();
      assertThat(transcript).anyMatch(line -> line.startsWith("C ROLLBACK"));
      return transcript;
    }
  }

  private static long exportRows(Connection connection, String query)
      throws SQLException, IOException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (" + query + ") TO STDOUT", OutputStream.nullOutputStream());
  }
}
