package io.kiloshard.tests.client;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.TestCluster;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sends the same messages to a proxy and to plain PostgreSQL, and expects the same replies. */
class ProtocolConformanceTest {
  private static final String CREATE_TABLE = "CREATE TABLE wire (id bigint PRIMARY KEY, note text)";
  private static final String PROLOGUE =
      """
      TRUNCATE wire
      INSERT INTO wire VALUES (1, 'a'), (2, 'b'), (3, NULL), (4, 'naïve 订单'), (5, 'e'), (6, 'f')
      """;
  private static final String EPILOGUE =
      """

      Sync
      ROLLBACK
      SELECT * FROM public.wire ORDER BY id
      Terminate
      """;

  private static TestPostgres reference;

  @BeforeAll
  static void createTables() throws SQLException {
    reference = TestPostgres.start();
    try (Connection plain = reference.openConnection();
        Connection sharded = TestCluster.getShared().openConnection()) {
      executeSql(plain, CREATE_TABLE);
      executeSql(sharded, CREATE_TABLE + " WITH (shard_key = 'id')");
    }
  }

  @AfterAll
  static void stopReference() {
    reference.close();
  }

  static List<Named<String>> readScripts() throws IOException {
    var scripts = new ArrayList<Named<String>>();
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/protocol"))) {
      for (Path file : files.sorted().toList()) {
        Pattern.compile("(?m)^# ")
            .splitAsStream(Files.readString(file))
            .skip(1)
            .map(section -> section.split("\n", 2))
            .forEach(parts -> scripts.add(Named.of(parts[0], parts[1])));
      }
    }
    return scripts;
  }

  @ParameterizedTest
  @MethodSource("readScripts")
  void repliesAsPostgresDoes(String script) {
    ByteBuf messages = MessageScript.encodeScript(PROLOGUE + script + EPILOGUE);
    List<String> urls = TestCluster.getShared().getUrls();
    List<String> expected =
        exchangeMessages(reference.getUrl(), messages.slice(), Integer.MAX_VALUE);

    assertThat(exchangeMessages(urls.get(0), messages.slice(), Integer.MAX_VALUE))
        .as(script)
        .containsExactlyElementsOf(expected);
    assertThat(exchangeMessages(urls.get(1), messages.slice(), 3))
        .as("in fragments: %s", script)
        .containsExactlyElementsOf(expected);
  }

  @Test
  void explainHasItsOwnCommandTag() {
    assertThat(
            exchangeMessages(
                TestCluster.getShared().getUrls().getFirst(),
                MessageScript.encodeScript("EXPLAIN SELECT * FROM wire\nTerminate"),
                Integer.MAX_VALUE))
        .contains("C EXPLAIN<0>");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/small-protocol-differences.md",
      withExceptions = AssertionError.class)
  void unnamedPortalHasTheSnapshotOfItsBind() {
    repliesAsPostgresDoes(
        """
        Parse - SELECT note FROM wire WHERE id = 1
        Bind - -
        Parse w UPDATE wire SET note = 'new'
        Bind w w
        Execute w
        Execute -
        """);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/small-protocol-differences.md",
      withExceptions = AssertionError.class)
  void fetchIsParsedBeforeItsCursorExists() {
    repliesAsPostgresDoes("Parse f FETCH 2 later");
  }

  @Test
  void preparedLiteralKeepsTheSettingsOfItsPrepare() {
    repliesAsPostgresDoes(
        """
        PREPARE dated AS UPDATE wire SET note = '01/02/2024'::date::text WHERE id = 1
        SET datestyle = 'ISO, DMY'
        EXECUTE dated
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "concat(date '02/13/2024', ' 02/13/2024 ', '01/02/2024'::text::date, '01/02/2024'::text)",
        "concat(timestamptz '2024-01-02 03:04:05.678', timestamp '01/02/2024 03:04+09')",
        "concat(timestamp '2024-03-10 02:30', timestamptz '2024-03-10 02:30', date '0044-03-15 BC')",
        "concat(timestamptz '1800-01-02', timestamptz '2024-01-02 03:04+05:30', interval '1-2 3')",
        "concat(time '2024-01-02 03:04', timetz '2024-01-02 03:04', time '03:04', '12'::int)",
        "concat(time '040506', timetz '040506+02', date '20240102', timestamptz '20240102')",
        "concat(time '040506+05:30', timetz '040506+05:30')"
      })
  void parsedLiteralsKeepTheSettingsOfTheirParse(String expression) {
    repliesAsPostgresDoes(
        """
        SET timezone = 'America/New_York'
        Parse s SELECT %s FROM wire WHERE id = $1 AND now() > '2020-01-02'
        Sync
        SET datestyle = 'ISO, DMY'
        SET timezone = 'Asia/Tokyo'
        Bind - s 1
        Execute -
        Sync
        BEGIN
        UPDATE wire SET note = 'x'
        SET LOCAL timezone = 'UTC'
        Bind - s 2
        Execute -
        """
            .formatted(expression));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/small-protocol-differences.md",
      withExceptions = AssertionError.class)
  void preparedArrayLiteralKeepsTheSettingsOfItsPrepare() {
    repliesAsPostgresDoes(
        """
        PREPARE dated AS UPDATE wire SET note = '{01/02/2024}'::date[]::text WHERE id = 1
        SET datestyle = 'ISO, DMY'
        EXECUTE dated
        """);
  }

  @Test
  void preparedLiteralIsConvertedInATransactionThatHasWritten() {
    repliesAsPostgresDoes(
        """
        PREPARE dated AS UPDATE wire SET note = concat(note, timestamptz '2024-01-02', ' 1 x')
        BEGIN
        EXECUTE dated
        SET LOCAL timezone = 'Asia/Tokyo'
        EXECUTE dated
        SELECT timestamptz '2024-01-02' FROM wire
        COMMIT
        EXECUTE dated
        """);
  }

  private static List<String> exchangeMessages(String url, ByteBuf messages, int fragmentBytes) {
    try (var client = new WireClient(url)) {
      while (messages.isReadable()) {
        client.sendBytes(messages.readSlice(Math.min(fragmentBytes, messages.readableBytes())));
      }
      return client.readTranscript();
    }
  }
}
