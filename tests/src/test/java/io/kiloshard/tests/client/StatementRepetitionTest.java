package io.kiloshard.tests.client;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** A statement that has had an effect neither runs again, nor is reported as not applied. */
class StatementRepetitionTest {
  private static final TestCluster CLUSTER = TestCluster.getShared();
  private static final String CHANGE_SCHEMA = "COMMENT ON TABLE repetition_other IS 'changed'";

  @BeforeAll
  static void createTables() throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      executeSql(
          connection,
          "CREATE TYPE repetition_status AS ENUM ('new')",
          "CREATE TABLE repetition_other (id int)",
          """
          CREATE TABLE repetition_orders (id int PRIMARY KEY, revision int, status repetition_status)
          WITH (shard_key = 'id')""",
          "INSERT INTO repetition_orders SELECT generate_series(1, 50), 0, 'new'");
    }
  }

  @Test
  void binaryFetchSkipsNoRowAfterUnrelatedDdl() throws SQLException {
    var binary = new Properties();
    binary.setProperty("prepareThreshold", "-1");
    try (Connection reader = CLUSTER.openConnection(0, binary);
        Connection migration = CLUSTER.openConnection(1)) {
      executeSql(
          reader, "BEGIN", "DECLARE ids CURSOR FOR SELECT id FROM repetition_orders ORDER BY id");
      var ids = new ArrayList<Integer>();
      for (int index = 0; index < 5; index++) {
        executeSql(migration, CHANGE_SCHEMA);
        queryRows(reader, "FETCH 10 ids").forEach(row -> ids.add(Integer.valueOf(row.getFirst())));
      }
      assertThat(ids).isEqualTo(IntStream.rangeClosed(1, 50).boxed().toList());
    }
  }

  @Test
  void writeWithBinaryRecordIsAppliedOnceBesideDdl() throws Exception {
    var isDone = new AtomicBoolean();
    var migration =
        new FutureTask<>(
            () -> {
              try (Connection connection = CLUSTER.openConnection(1)) {
                while (!isDone.get()) {
                  executeSql(connection, CHANGE_SCHEMA);
                }
              }
              return true;
            });
    Thread.startVirtualThread(migration);
    try {
      assertThat(incrementRevisions(1, 0)).noneMatch(line -> line.startsWith("E "));
    } finally {
      isDone.set(true);
      migration.get();
    }
  }

  @Test
  void writeWithBinaryRecordIsNotAppliedAfterTimeout() throws SQLException {
    for (int timeoutMillis = 1; timeoutMillis <= 4; timeoutMillis++) {
      incrementRevisions(2, timeoutMillis);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"serial", "int UNIQUE"})
  void copyContinuesAfterUnrelatedDdl(String columnType) throws SQLException {
    try (Connection loader = CLUSTER.openConnection(0);
        Connection migration = CLUSTER.openConnection(1)) {
      executeSql(
          loader,
          "DROP TABLE IF EXISTS repetition_load",
          "CREATE TABLE repetition_load (id int, number %s) WITH (shard_key = 'id')"
              .formatted(columnType));
      CopyIn copy =
          loader
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY repetition_load (id) FROM STDIN");
      executeSql(migration, CHANGE_SCHEMA);
      copy.writeToCopy("1\n2\n".getBytes(UTF_8), 0, 4);
      assertThat(copy.endCopy()).isEqualTo(2);
    }
  }

  /** Asserts that exactly the acknowledged increments are applied, and returns the transcript. */
  private static List<String> incrementRevisions(int id, int timeoutMillis) throws SQLException {
    String increment =
        """
        Parse - UPDATE repetition_orders SET revision = revision + 1 WHERE id = %d RETURNING ROW(id, status)
        BindBinaryResults - -
        Execute -
        Sync
        """
            .formatted(id);
    String readRevision = "SELECT revision FROM repetition_orders WHERE id = " + id;
    try (Connection connection = CLUSTER.openConnection();
        var client = new WireClient(CLUSTER.getUrls().getFirst())) {
      long revision = queryLong(connection, readRevision);
      client.sendBytes(
          MessageScript.encodeScript(
              "SET statement_timeout = %d\n%sTerminate"
                  .formatted(timeoutMillis, increment.repeat(100))));
      List<String> transcript = client.readTranscript();
      long acknowledgedCount =
          IntStream.range(1, transcript.size())
              .filter(index -> transcript.get(index - 1).startsWith("C UPDATE 1"))
              .filter(index -> transcript.get(index).startsWith("Z"))
              .count();
      assertThat(transcript).noneMatch(line -> line.startsWith("E ERROR 08"));
      assertThat(queryLong(connection, readRevision)).isEqualTo(revision + acknowledgedCount);
      return transcript;
    }
  }
}
