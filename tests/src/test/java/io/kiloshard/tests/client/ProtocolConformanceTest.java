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
  private static final String CREATE_TYPE =
      "CREATE TYPE wire_event AS (note text, time timestamptz)";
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
      executeSql(plain, CREATE_TYPE, CREATE_TABLE);
      executeSql(sharded, CREATE_TYPE, CREATE_TABLE + " WITH (shard_key = 'id')");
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Parse w UPDATE wire SET note = 'new'\nBind w w\nExecute w\nExecute -",
        "Flush\nParse w DELETE FROM wire\nBind w w\nExecute w\nExecute - 1\nExecute -",
        "Parse w SET timezone = 'Asia/Tokyo'\nBind w w\nExecute w\nExecute -",
        "Flush\nDescribePortal -\nExecute -\nBind - s\nExecute -",
        "Parse - SELECT 1\nBind - -\nExecute -",
        "Parse w COMMIT\nBind w w\nExecute w\nFlush\nSync\nSELECT 1",
        "Sync\nExecute -"
      })
  void unnamedPortalHasTheSnapshotOfItsBind(String messages) {
    for (String condition : List.of("id = 1", "id < 6")) {
      for (String prefix : List.of("", "BEGIN\n")) {
        repliesAsPostgresDoes(
            prefix
                + """
                Parse u UPDATE wire SET note = 'early' WHERE id = 1
                Parse s SELECT note, to_timestamp(id) FROM wire WHERE %s ORDER BY id
                Bind - u
                Execute -
                Bind - s
                """
                    .formatted(condition)
                + messages);
      }
    }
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
        "concat(time '040506+05:30', timetz '040506+05:30')",
        "concat(date '010203', timestamptz '2024-01-02 24:00', timestamptz '01/02/2024 23:59:60')",
        "concat(timetz '03:04', time '02/13/2024 03:04', timestamp 'infinity')",
        "concat('{01/02/2024,NULL}'::date[], '[0:0]={\"Jan 2, 2024 03:04\"}'::timestamptz[], '{01/02/2024}'::text[])",
        "concat('[01/02/2024,01/03/2024)'::daterange, '{[2024-01-02, 2024-01-03]}'::tstzmultirange, '{\"[2024-01-02,)\"}'::tstzrange[])",
        "concat('(01/02/2024,01/02/2024)'::wire_event, '{\"(\\\"it''s, 01/02/2024\\\",\\\"Jan 2, 2024\\\")\"}'::wire_event[])",
        "concat(interval '-1 2:03', interval '-1 2:03' minute to second, interval '-1 -2:03', '{-1 day 2 hours}'::interval[])",
        "concat('2024-01-01' BETWEEN timestamp '2023-01-01' AND concat('2024-01-01'), '2024-01-01' NOT BETWEEN concat('2024-01-01 ') AND now())",
        "concat('01/02/2024 03:04' BETWEEN SYMMETRIC date '2024-01-02' AND timestamptz '2024-01-02 03:00', ('01/02/2024') BETWEEN (date '2024-01-02') AND (date '2024-01-02'))",
        "concat('01/02/2024' IN (to_timestamp(id), concat('01/02/2024', left(note, 0))), '01/02/2024' NOT IN (date '2024-01-02', now(), note))",
        "concat(('01/02/2024', 1) IN ((current_date, 1), (concat('01/02/2024'), 1)), '2024-01-02 03:04' IN (date '2024-01-02', now()))",
        "(SELECT concat(now() > '01/02/2024', max(timestamptz '01/02/2024')) GROUP BY now() > '01/02/2024')"
      })
  void parsedLiteralsKeepTheSettingsOfTheirParse(String expression) {
    repliesAsPostgresDoes(
        """
        SET timezone = 'America/New_York'
        Parse s SELECT %s FROM wire WHERE id = $1 AND now() > '2020-01-02'
        Sync
        SET datestyle = 'ISO, DMY'
        SET timezone = 'Asia/Tokyo'
        SET intervalstyle = sql_standard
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
  void preparedArrayLiteralKeepsTheSettingsOfItsPrepare() {
    repliesAsPostgresDoes(
        """
        PREPARE dated AS UPDATE wire SET note = '{01/02/2024}'::date[]::text WHERE id = 1
        SET datestyle = 'ISO, DMY'
        EXECUTE dated
        """);
  }

  @Test
  void preparedIntervalKeepsTheSignsOfTheSqlStandard() {
    repliesAsPostgresDoes(
        """
        SET intervalstyle = sql_standard
        PREPARE signed AS SELECT interval '-1 2:03', interval '-1-2 3 4:05', interval '-1 +2:03', interval '- 1 day 2 hours ago', interval '-1 2' day to hour, interval '-1.5 days .5 hours' FROM wire WHERE id = 1
        SET intervalstyle = postgres
        EXECUTE signed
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
