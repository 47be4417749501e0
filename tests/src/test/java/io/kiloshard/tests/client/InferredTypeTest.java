package io.kiloshard.tests.client;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The types that a Parse takes from the plan cache while a column's type changes. */
class InferredTypeTest {
  private static final String PARSE = "Parse s INSERT INTO inferred VALUES ($1, $2)\n";
  private static final String EXECUTE = "Bind - s 1 007\nExecute -\nSync\n";
  private static final String ALTER = "ALTER TABLE inferred ALTER code TYPE text";
  private static final String DESCRIBE_QUERY =
      "Parse q SELECT id, code FROM inferred LIMIT 1\nDescribeStatement q\nSync\n";

  /** One row with the integers 1 and 0x41414141. */
  private static final String COPY =
      """
      COPY inferred FROM STDIN (FORMAT binary)
      Hex d 5047434f50590aff0d0a00 00000000 00000000 0002 00000004 00000001 00000004 41414141 ffff
      CopyDone
      """;

  private final TestCluster cluster = TestCluster.getShared();
  private Connection connection;

  @BeforeEach
  void cachePlans() throws SQLException {
    connection = cluster.openConnection();
    executeSql(
        connection,
        "CREATE TABLE inferred (id int PRIMARY KEY, code int) WITH (shard_key = 'id')",
        "CREATE TABLE inferred_other (id int) WITH (shard_key = 'id')");
    assertThat(runScript(PARSE + EXECUTE + DESCRIBE_QUERY + "DELETE FROM inferred")).isEmpty();
  }

  @AfterEach
  void dropTables() throws SQLException {
    try (var _ = connection) {
      executeSql(connection, "ROLLBACK", "DROP TABLE inferred, inferred_other");
    }
  }

  @Test
  void newStatementGetsTheTypesOfAChangeThroughAnotherProxy() throws SQLException {
    try (Connection other = cluster.openConnection(1)) {
      executeSql(other, ALTER);
    }

    assertThat(runScript(PARSE + EXECUTE)).isEmpty();

    assertThat(queryCodes()).containsExactly("007");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        PARSE + EXECUTE,
        PARSE + "Sync\n" + EXECUTE,
        "Parse - INSERT INTO inferred_other VALUES (%s)\nBind - -\nExecute -\n" + PARSE + EXECUTE
      })
  void waitingStatementGetsTheNewTypes(String script) throws SQLException {
    // A statement that waits for DDL gets 40001 if its transaction has already written its shard.
    // Other classes move buckets, so the key of the earlier write is looked up.
    executeSql(connection, "INSERT INTO inferred_other SELECT generate_series(1, 100)");
    String keyOnOtherShard =
        cluster
            .queryShards("SELECT min(id) FROM inferred_other HAVING min(id) > 1")
            .getFirst()
            .getFirst();

    assertThat(runBesideAlter(script.replace("%s", keyOnOtherShard))).isEmpty();

    assertThat(queryCodes()).containsExactly("007");
  }

  /** The Bind in hexadecimal has the binary integers 1 and 0x41414141. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        PARSE + "DescribeStatement s\nSync\n" + EXECUTE,
        PARSE
            + "Hex B 00 7300 0001 0001 0002 00000004 00000001 00000004 41414141 0000\nExecute -\nSync\n"
      })
  void valueThatWasEncodedForAnOutdatedTypeIsRefused(String script) throws SQLException {
    assertThat(runBesideAlter(script)).containsExactly("E ERROR 0A000");

    assertThat(queryCodes()).isEmpty();
  }

  @Test
  void binaryCopyIsRefusedAfterAnOutdatedDescription() throws SQLException {
    try (Connection other = cluster.openConnection(1)) {
      executeSql(other, ALTER);
    }

    try (WireClient client = sendScript(DESCRIBE_QUERY + COPY)) {
      List<String> transcript = client.readTranscript();

      // The proxy has the new catalog only if other traffic has revealed it. OID 0x17 is int4.
      boolean isOutdated = transcript.stream().anyMatch(line -> line.contains("code:00000017"));
      assertThat(transcript).contains(isOutdated ? "E ERROR 0A000" : "C COPY 1<0>");
      assertThat(queryCodes()).isEqualTo(isOutdated ? List.of() : List.of("AAAA"));
    }
  }

  @Test
  void binaryCopyOutlastsAChangeThatKeepsTheDescribedColumns() throws SQLException {
    try (Connection other = cluster.openConnection(1)) {
      executeSql(other, "ALTER TABLE inferred ALTER code SET NOT NULL");
    }

    assertThat(runScript(DESCRIBE_QUERY + COPY)).isEmpty();

    assertThat(queryCodes()).containsExactly(Integer.toString(0x41414141));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "DescribeStatement s\n"})
  void statementThatPrecedesTheChangeKeepsItsTypes(String describe) throws SQLException {
    assertThat(runScript(PARSE + describe + "Sync\n" + ALTER + '\n' + EXECUTE)).isEmpty();

    assertThat(queryCodes()).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prepareCommandHasTheTypesOfItsOwnTime(boolean followsChange) throws SQLException {
    String prepare = "PREPARE p AS INSERT INTO inferred VALUES ($1, $2)";
    try (Connection other = cluster.openConnection(1)) {
      executeSql(connection, prepare, "DEALLOCATE p");
      executeSql(followsChange ? other : connection, followsChange ? ALTER : prepare);
      executeSql(followsChange ? connection : other, followsChange ? prepare : ALTER);
    }

    executeSql(connection, "EXECUTE p(1, '007')");

    assertThat(queryCodes()).containsExactly(followsChange ? "007" : "7");
  }

  @Test
  void prepareCommandFollowsAChangeInItsTransaction() throws SQLException {
    executeSql(
        connection,
        "BEGIN",
        ALTER,
        "PREPARE p AS INSERT INTO inferred VALUES ($1, $2)",
        "EXECUTE p(1, '007')",
        "COMMIT");

    assertThat(queryCodes()).containsExactly("007");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-parse-uses-outdated-types.md",
      withExceptions = AssertionError.class)
  void parseWaitsForTheLockOfTheChange() throws SQLException {
    runBesideAlter(PARSE + "Sync\nINSERT INTO inferred_other VALUES (1)\n" + EXECUTE);

    assertThat(queryCodes()).containsExactly("007");
  }

  private List<String> queryCodes() throws SQLException {
    return queryRows(connection, "SELECT code FROM inferred").stream().map(List::getFirst).toList();
  }

  /** Returns the errors of {@code script}. */
  private List<String> runScript(String script) {
    try (WireClient client = sendScript(script)) {
      return readErrors(client);
    }
  }

  /** As {@link #runScript}. The column's type changes while a statement of the script waits. */
  private List<String> runBesideAlter(String script) throws SQLException {
    executeSql(connection, "BEGIN", ALTER);
    try (WireClient client = sendScript(script)) {
      waitUntil("a statement waits for the table", cluster::hasLockWaiter);
      executeSql(connection, "COMMIT");
      return readErrors(client);
    }
  }

  private WireClient sendScript(String script) {
    var client = new WireClient(cluster.getUrls().getFirst());
    client.sendBytes(MessageScript.encodeScript(script + "\nTerminate"));
    return client;
  }

  private static List<String> readErrors(WireClient client) {
    return client.readTranscript().stream().filter(line -> line.startsWith("E ")).toList();
  }
}
