package io.kiloshard.pgwire.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.core.testing.TestPostgres;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks comparison and decoding against the values and the order of a real server. */
class ValueFormatsTest {
  private record ServerValue(byte[] binary, int typeOid, int rank) {}

  private static TestPostgres postgres;
  private static Connection connection;

  @BeforeAll
  static void startServer() throws SQLException {
    postgres = TestPostgres.start();
    connection = postgres.openConnection();
  }

  @AfterAll
  static void stopServer() throws SQLException {
    connection.close();
    postgres.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      int2 | int2send | -32768,-1,0,1,256,32767
      int4 | int4send | -2147483648,-1,0,1,65536
      int8 | int8send | -9223372036854775808,-1,0,4294967296
      oid | oidsend | 0,1,4294967295
      bool | boolsend | true,false
      money | cash_send | -1.5,0,2
      float4 | float4send | NaN,Infinity,-Infinity,-0,0,1e-40,-3.5
      float8 | float8send | NaN,-NaN,Infinity,-Infinity,-0,0,1e-310,-3.5
      numeric | numeric_send | NaN,Infinity,-Infinity,0,0.00,1,1.0,1.00001,0.00001,-0.00001,9999,10000,-10000,-10000.5,1e40
      date | date_send | infinity,-infinity,1999-12-31,2000-01-02,0044-03-15 BC
      time | time_send | 00:00,12:00:00.000001,24:00
      timestamptz | timestamptz_send | infinity,-infinity,1999-12-31 23:59Z,2000-01-01 01:59+02,2026-01-01
      interval | interval_send | 1 mon,30 days,720 hours,-1 day 25 hours,1 hour,-1 second,-1 year 361 days,178000000 years
      text | textsend | "",a,"a ",B,ab,é,～,😀
      bpchar | bpcharsend | ""," ",a,"a  ",a!,b
      bytea | byteasend | "",a,é
      uuid | uuid_send | 00000000-0000-0000-8000-000000000000,80000000-0000-0000-0000-000000000000,00000000-0000-0000-0000-000000000001
      """)
  void comparesValuesAsPostgresDoes(String type, String sendFunction, String elements)
      throws SQLException {
    for (String order :
        List.of("ASC NULLS FIRST", "ASC NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST")) {
      List<ServerValue> values = queryValues(type, sendFunction, elements + ",NULL,NULL", order);
      var comparator =
          new RowComparator(
              List.of(
                  new SortKey(
                      1,
                      values.getFirst().typeOid(),
                      order.startsWith("DESC"),
                      order.endsWith("FIRST"))));
      for (ServerValue left : values) {
        for (ServerValue right : values) {
          int actual = createCursor(comparator, left).compareKeys(createCursor(comparator, right));
          assertThat(Integer.signum(actual))
              .as("ranks %d and %d, %s", left.rank(), right.rank(), order)
              .isEqualTo(Integer.compare(left.rank(), right.rank()));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "int2,int2send,-7",
    "int4,int4send,-7",
    "int8,int8send,-7",
    "numeric,numeric_send,-7.000",
    "text,textsend,-0000007"
  })
  void mapsEqualIntegersToOneBucket(String type, String sendFunction, String text)
      throws SQLException {
    ServerValue value = queryValues(type, sendFunction, text, "").getFirst();

    assertThat(ShardKeys.getBucket(TypeOids.INT8, value.typeOid(), true, value.binary()))
        .isEqualTo(Buckets.hashInteger(-7));
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -10_000, 0, 100_000_000, Long.MAX_VALUE})
  void decodesIntegralNumerics(long expected) throws SQLException {
    byte[] binary =
        queryValues("numeric", "numeric_send", Long.toString(expected), "").getFirst().binary();

    assertThat(ValueDecoder.decodeLong(TypeOids.NUMERIC, true, binary)).hasValue(expected);
    assertThat(
            ValueDecoder.decodeLong(
                TypeOids.NUMERIC, false, (" " + expected + "\n").getBytes(UTF_8)))
        .hasValue(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.5", "0.00001", "9223372036854775808", "NaN", "Infinity"})
  void leavesOtherNumericsUndecoded(String text) throws SQLException {
    byte[] binary = queryValues("numeric", "numeric_send", text, "").getFirst().binary();

    assertThat(ValueDecoder.decodeLong(TypeOids.NUMERIC, true, binary)).isEmpty();
    assertThat(ValueDecoder.decodeLong(TypeOids.NUMERIC, false, text.getBytes(UTF_8))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11",
        "{a0eebc99-9c0b4ef8-bb6d6bb9-bd380a11}",
        "a0eebc999c0b4ef8bb6d6bb9bd380a11"
      })
  void mapsUuidSpellingsToOneBucket(String text) {
    assertThat(ShardKeys.getBucket(TypeOids.UUID, TypeOids.UNKNOWN, false, text.getBytes(UTF_8)))
        .isEqualTo(Buckets.hashUuid(UUID.fromString("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")));
  }

  @ParameterizedTest
  @CsvSource({
    "int2,int2send,-32768",
    "int4,int4send,70000",
    "int8,int8send,-1",
    "timestamp,timestamp_send,1500-02-28 23:59:59.5",
    "timestamptz,timestamptz_send,2026-01-01T05:29:57+05:30",
    "timestamptz,timestamptz_send,1999-12-31 23:59:59.000001-08",
    "timestamptz,timestamptz_send,9999-12-31 00:00:00Z"
  })
  void convertsCursorValuesAsPostgresDoes(String type, String sendFunction, String text)
      throws SQLException {
    ServerValue expected = queryValues(type, sendFunction, text, "").getFirst();

    assertThat(
            BinaryValues.convertValue(
                expected.typeOid(), TypeOids.UNKNOWN, false, text.getBytes(UTF_8)))
        .isEqualTo(expected.binary());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-01-01 00:00:00",
        "2026-01-01 00:00:00.1234567Z",
        "2026-02-30 00:00:00Z",
        "2026-01-01 24:00:00Z",
        "now"
      })
  void leavesOtherTimestampsToTheShard(String text) {
    assertThat(
            BinaryValues.convertValue(
                TypeOids.TIMESTAMPTZ, TypeOids.UNKNOWN, false, text.getBytes(UTF_8)))
        .isNull();
  }

  @Test
  void splitsTextArrays() {
    assertThat(
            ArrayValues.decodeElements(false, "{a, \"b,\\\"\" ,null,\"NULL\",é}".getBytes(UTF_8)))
        .map(element -> new String(element, UTF_8))
        .containsExactly("a", "b,\"", "NULL", "é");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "{", "{{1},{2}}", "[1:1]={1}", "{a b}", "{a\\,b}", "{\"a}", "{\"a\\}", "{1,}"})
  void leavesOtherArraysUndecoded(String text) {
    assertThat(ArrayValues.decodeElements(false, text.getBytes(UTF_8))).isNull();
  }

  private static RowCursor createCursor(RowComparator comparator, ServerValue value) {
    return new RowCursor(
        comparator, 0, RowBatch.encodeRows(List.<byte[][]>of(new byte[][] {null, value.binary()})));
  }

  private static List<ServerValue> queryValues(
      String type, String sendFunction, String elements, String order) throws SQLException {
    String sql =
        "SELECT %s(v), pg_typeof(v)::int, rank() OVER (ORDER BY v %s) FROM unnest(?::%s[]) v"
            .formatted(sendFunction, order, type);
    var values = new ArrayList<ServerValue>();
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, "{" + elements + "}");
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          values.add(new ServerValue(rows.getBytes(1), rows.getInt(2), rows.getInt(3)));
        }
      }
    }
    return values;
  }
}
