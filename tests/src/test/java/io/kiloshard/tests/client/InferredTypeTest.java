package io.kiloshard.tests.client;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The types that a Parse takes from the plan cache while a column's type changes. */
class InferredTypeTest {
  private static final String PARSE = "Parse s INSERT INTO inferred VALUES ($1, $2)\n";
  private static final String EXECUTE = "Bind - s 1 007\nExecute -\nSync\n";
  private static final String DESCRIBE = PARSE + "DescribeStatement s\nSync\n";

  /** Binds the text 2, and the binary integer 100. */
  private static final String EXECUTE_BINARY =
      "Hex B 00 7300 0002 0000 0001 0002 00000001 32 00000004 00000064 0000\nExecute -\nSync\n";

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
      executeSql(
          connection,
          "ROLLBACK",
          "DROP TABLE inferred, inferred_other",
          "DROP SCHEMA IF EXISTS inferred_types CASCADE");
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

  @ParameterizedTest
  @ValueSource(strings = {"real", "inferred_types.ratio"})
  void binaryValueKeepsItsDomain(String newType) throws SQLException {
    createDomainColumn();
    String pipeline =
        EXECUTE_BINARY.replace(" 32 ", " 33 ").replace("Sync\n", "")
            + EXECUTE_BINARY.replace(" 32 ", " 34 ");

    assertThat(
            runScript(
                DESCRIBE
                    + EXECUTE_BINARY
                    + formatAlter(newType)
                    + EXECUTE
                    + pipeline
                    + "CREATE TABLE inferred_types.unrelated (id int)\n"
                    + EXECUTE_BINARY.replace(" 32 ", " 35 ")))
        .isEmpty();

    assertThat(queryCodes()).containsExactlyInAnyOrder("7", "100", "100", "100", "100");
  }

  @Test
  void textValueKeepsItsDomain() throws SQLException {
    createDomainColumn();

    runScript(DESCRIBE + EXECUTE_BINARY + formatAlter("text") + EXECUTE);

    assertThat(queryCodes()).containsExactlyInAnyOrder("7", "100");
  }

  @Test
  void binaryValueHasItsDeclaredDomain() throws SQLException {
    createDomainColumn();
    executeSql(connection, formatAlter("inferred_types.ratio"));
    long typeOid =
        Long.parseLong(
            queryRows(connection, "SELECT 'inferred_types.amount'::regtype::oid")
                .getFirst()
                .getFirst());
    String sql = HexFormat.of().formatHex("INSERT INTO inferred VALUES ($1, $2)".getBytes(UTF_8));

    assertThat(
            runScript(
                "Hex P 7300 %s00 0002 00000017 %08x\n".formatted(sql, typeOid) + EXECUTE_BINARY))
        .isEmpty();

    assertThat(queryCodes()).containsExactly("100");
  }

  @Test
  void valueOfADroppedDomainIsRefused() throws SQLException {
    createDomainColumn();

    assertThat(
            runScript(
                DESCRIBE
                    + formatAlter("real")
                    + "DROP DOMAIN inferred_types.amount\n"
                    + EXECUTE_BINARY
                    + EXECUTE))
        .containsExactly("E ERROR 0A000", "E ERROR 0A000");

    assertThat(queryCodes()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "int, bigint, true, 100",
    "int, smallint, true, 100",
    "varchar(9), text, false, 007",
    "int, numeric, false, 7"
  })
  void describedStatementOutlastsALosslessChange(
      String oldType, String newType, boolean isBinary, String expected) throws SQLException {
    executeSql(connection, formatAlter(oldType));

    assertThat(runAroundChange(DESCRIBE, formatAlter(newType), isBinary ? EXECUTE_BINARY : EXECUTE))
        .isEmpty();

    assertThat(queryCodes()).containsExactly(expected);
  }

  @Test
  void describedStatementReadsTextAsTheNewType() throws SQLException {
    executeSql(connection, "ALTER TABLE inferred ALTER code TYPE date USING NULL");

    assertThat(
            runAroundChange(
                DESCRIBE, formatAlter("timestamp"), EXECUTE.replace("007", "2024-01-02T03:04")))
        .isEmpty();

    assertThat(queryCodes()).containsExactly("2024-01-02 03:04:00");
  }

  @ParameterizedTest
  @ValueSource(strings = {"real", "inferred_types.ratio"})
  void binaryValueOfAnOutdatedTypeIsRefused(String newType) throws SQLException {
    createDomainColumn();
    if (newType.equals("real")) {
      executeSql(connection, formatAlter("int"));
    }

    assertThat(runAroundChange(DESCRIBE, formatAlter(newType), EXECUTE_BINARY))
        .containsExactly("E ERROR 0A000");

    assertThat(queryCodes()).isEmpty();
  }

  @Test
  void statementKeepsItsTypesAfterAFailedExecution() throws SQLException {
    assertThat(
            runScript(
                DESCRIBE
                    + EXECUTE.replace("007", "invalid")
                    + "SELECT * FROM inferred\n"
                    + formatAlter("text")
                    + EXECUTE))
        .containsExactly("E ERROR 22P02");

    assertThat(queryCodes()).containsExactly("7");
  }

  @Test
  void statementKeepsItsTypesAfterAnUnrelatedChange() throws SQLException {
    assertThat(
            runAroundChange(
                DESCRIBE,
                "ALTER TABLE inferred_other ADD note text",
                "SELECT * FROM inferred\n" + formatAlter("text") + EXECUTE))
        .isEmpty();

    assertThat(queryCodes()).containsExactly("7");
  }

  @Test
  void statementKeepsItsTypesUnderAnotherSearchPath() throws SQLException {
    executeSql(
        connection,
        "CREATE SCHEMA inferred_types",
        "CREATE TABLE inferred_types.inferred (id int, code text)");

    assertThat(
            runAroundChange(
                DESCRIBE + "SET search_path = inferred_types",
                "ALTER TABLE inferred_other ADD note text",
                EXECUTE))
        .isEmpty();

    assertThat(queryRows(connection, "SELECT code FROM inferred_types.inferred"))
        .containsExactly(List.of("7"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY inferred TO STDOUT (FORMAT binary)",
        "COPY inferred FROM STDIN (NULL 'binary')\nCopyDone",
        "COPY inferred_other FROM STDIN (FORMAT binary)\n"
            + "Hex d 5047434f50590aff0d0a00 00000000 00000000 ffff\nCopyDone"
      })
  void otherCopyIgnoresAnOutdatedDescription(String copy) throws SQLException {
    assertThat(runAroundChange(DESCRIBE_QUERY, ALTER, copy)).isEmpty();
  }

  @Test
  void binaryCopyOutlastsAChangeFromVarcharToText() throws SQLException {
    executeSql(connection, formatAlter("varchar(9)"));

    assertThat(runAroundChange(DESCRIBE_QUERY, ALTER, COPY)).isEmpty();

    assertThat(queryCodes()).containsExactly("AAAA");
  }

  @Test
  void parseWaitsForTheLockOfTheChange() throws SQLException {
    runBesideAlter(PARSE + "Sync\nINSERT INTO inferred_other VALUES (1)\n" + EXECUTE);

    assertThat(queryCodes()).containsExactly("007");
  }

  /** The shards commit the change in any order. */
  @RepeatedTest(4)
  void prepareCommandWaitsForTheLockOfTheChange() throws SQLException {
    String script = "PREPARE p AS INSERT INTO inferred VALUES ($1, $2)\nEXECUTE p(1, '007')";
    assertThat(runScript(script + "\nDELETE FROM inferred")).isEmpty();

    assertThat(runBesideAlter(script)).isEmpty();

    assertThat(queryCodes()).containsExactly("007");
  }

  @Test
  void binaryCopyIsRefusedAfterATypeLookup() throws SQLException {
    String lookup =
        "Parse t SELECT typname FROM pg_type LIMIT 1\nDescribeStatement t\nBind - t\nExecute -\nSync\n";

    assertThat(runAroundChange(DESCRIBE_QUERY + lookup, formatAlter("real"), COPY))
        .containsExactly("E ERROR 0A000");
  }

  /** A shard describes the statement in the background, which the change can overtake. */
  @Test
  void statementOnAnotherTableLeadsToFinalTypes() {
    waitUntil(
        "the statement keeps its types",
        () -> {
          executeSql(connection, "TRUNCATE inferred", formatAlter("int") + "USING NULL");
          return runAroundChange(DESCRIBE + "SELECT * FROM inferred_other", ALTER, EXECUTE)
                  .isEmpty()
              && queryCodes().equals(List.of("7"));
        });
  }

  private void createDomainColumn() throws SQLException {
    executeSql(
        connection,
        "CREATE SCHEMA inferred_types",
        "CREATE DOMAIN inferred_types.amount AS int",
        "CREATE DOMAIN inferred_types.ratio AS real",
        formatAlter("inferred_types.amount"));
  }

  private static String formatAlter(String newType) {
    return "ALTER TABLE inferred ALTER code TYPE " + newType + '\n';
  }

  /** Returns the errors of a session that is idle while another one runs {@code change}. */
  private List<String> runAroundChange(String before, String change, String after)
      throws SQLException {
    try (var client = new WireClient(cluster.getUrls().getFirst())) {
      client.sendBytes(MessageScript.encodeScript(before + "\nSET application_name = described"));
      waitUntil("the statements have run", () -> client.hasReceivedText("described"));
      executeSql(connection, change);
      client.sendBytes(MessageScript.encodeScript(after + "\nTerminate"));
      return readErrors(client);
    }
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
