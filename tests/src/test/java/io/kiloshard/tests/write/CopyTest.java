package io.kiloshard.tests.write;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CopyTest {
  private final MirroredSchema schema;
  private final Connection connection;

  CopyTest() throws SQLException {
    schema = new MirroredSchema(TestCluster.getShared(), "copies");
    connection = schema.getClusterConnection();
    schema.executeOnBoth(
        "CREATE TABLE notes (before text, key text PRIMARY KEY, after text) WITH (shard_key = 'key')",
        "CREATE TABLE orders (id bigserial PRIMARY KEY, buyer int CHECK (buyer >= 0), at timestamptz DEFAULT now()) WITH (shard_key = 'buyer')",
        "CREATE TABLE shops (id serial PRIMARY KEY, name text) WITH (reference = true)",
        "CREATE TABLE local (id serial PRIMARY KEY, name text)");
  }

  @BeforeEach
  void deleteNotes() throws SQLException {
    schema.executeOnBoth("DELETE FROM notes");
  }

  @AfterAll
  void dropSchema() throws SQLException {
    schema.close();
  }

  @Test
  void afterTriggerSeesAllRowsOrRefusesTheLoad() throws SQLException, IOException {
    schema.executeOnBoth(
        "CREATE TABLE lines (buyer int, line int, note text) WITH (shard_key = 'buyer')",
        "CREATE TABLE totals (buyer int, line_count bigint) WITH (shard_key = 'buyer')",
        """
        CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO totals SELECT NEW.buyer, count(*) FROM lines WHERE buyer = NEW.buyer; RETURN NULL; END $$""",
        "CREATE TRIGGER store_total AFTER INSERT ON lines FOR EACH ROW WHEN (NEW.line = 1) EXECUTE FUNCTION store_total()");
    String row = "1\t2\t" + "x".repeat(1000) + "\n";

    Sql.copyText(connection, "COPY lines FROM STDIN", "1\t1\t\n" + row.repeat(2999));
    assertThatThrownBy(() -> Sql.copyText(connection, "COPY lines FROM STDIN", row.repeat(9000)))
        .hasFieldOrPropertyWithValue("SQLState", "0A000");

    assertThat(Sql.queryLong(connection, "SELECT line_count FROM totals")).isEqualTo(3000);
    assertThat(Sql.queryLong(connection, "SELECT count(*) FROM lines")).isEqualTo(3000);
  }

  static Stream<Arguments> listInputs() {
    return Stream.of(
        arguments(
            "", "a\tk1\tb\n\\N\tk\\t2\t\\\\\nx\\\ty\t\\x41\\101\\xg\\q\t\na\\\nb\t\\\\N\tlast"),
        arguments("", "a\tk1\tb\r\nc\tk2\td\r\n\\.\r\nignored"),
        arguments("", "a\tk1\tb\rc\tk2\td\\"),
        arguments("", "a\tk1\tb\nc\tk2\td\r\n"),
        arguments("", "a\tk1\tb\n\n"),
        arguments("", "a\tk1\tb\textra\n"),
        arguments("", "a\tk1\tb\na\t\\N\tb\n"),
        arguments("", "a\tk1\tb\na\tk2\tb\na\tk1\tb\n"),
        arguments("", ""),
        arguments("WITH DELIMITER AS '|' NULL 'nil'", "nil|k\\|1|b\n"),
        arguments("(FORMAT csv)", ",\"\",\n\"a,\n\\.\nb\",k\"\"\"1\"x,\"\"\n\\.a, é ,\n\\.\n"),
        arguments("CSV HEADER", "\uFEFFx,y,z\r\na,k1,b\r\n"),
        arguments("(FORMAT csv, HEADER match)", "before,key,after\na,k1,b\n"),
        arguments("(FORMAT csv, HEADER match)", "key,before,after\na,k1,b\n"),
        arguments("(FORMAT csv, QUOTE '''', ESCAPE '\\', DELIMITER ';')", "'a\\';';'k\\\\';b\n"),
        arguments("(FORMAT csv, FORCE_NOT_NULL (key), FORCE_NULL (after))", "a,,\"\"\n"),
        arguments("(FORMAT csv)", "a,k1,\"open\n"),
        arguments("(FORMAT binary)", "this is not the signature of the binary format"),
        arguments("(FORMAT xml)", ""));
  }

  @ParameterizedTest
  @MethodSource("listInputs")
  void readsInputAsPostgresDoes(String options, String data) throws SQLException, IOException {
    schema.assertSameOutcome(
        data, database -> copyIn(database, "notes FROM STDIN " + options, data.getBytes(UTF_8)));

    assertNotesAreRouted();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "(FORMAT csv, HEADER)",
        "(FORMAT csv, ESCAPE '\\', NULL 'a')",
        "(FORMAT binary)"
      })
  void copiesSeveralBatchesInAndOut(String options) throws SQLException, IOException {
    Connection oracle = schema.getOracleConnection();
    String text = "translate(left(md5(n::text), n % 9), '01234567', E'\\n\\r\\t\\\\\",.é')";
    Sql.executeSql(
        oracle,
        "INSERT INTO notes SELECT %1$s, %1$s || '-' || n, repeat(nullif(%1$s, 'b'), 60) FROM generate_series(1, 5000) n"
            .formatted(text));
    String output = "(SELECT * FROM notes ORDER BY key) TO STDOUT " + options;
    byte[] expected = copyOut(oracle, output);

    assertThat(copyIn(connection, "notes FROM STDIN " + options, expected)).isEqualTo(5000);

    assertNotesAreRouted();
    assertThat(copyOut(connection, output)).isEqualTo(expected);
    assertThat(copyOut(connection, "notes TO STDOUT " + options)).hasSameSizeAs(expected);
  }

  @Test
  void fillsIdsAndLoadsAllRowsOrNone() throws SQLException, IOException {
    String buyers = IntStream.range(0, 110_000).mapToObj(buyer -> buyer + "\n").collect(joining());

    assertThatThrownBy(
            () ->
                copyIn(connection, "orders (buyer) FROM STDIN", (buyers + "-1\n").getBytes(UTF_8)))
        .hasMessageContaining("check constraint");
    assertThatThrownBy(
            () -> copyIn(connection, "orders (buyer, at) FROM STDIN CSV", "\n".getBytes(UTF_8)))
        .hasMessageContaining("missing data for column \"at\"");
    assertThatThrownBy(
            () -> copyIn(connection, "orders (buyer) FROM STDIN", "1\nx\n".getBytes(UTF_8)))
        .hasMessageContaining("for type integer: \"x\"");
    assertThatThrownBy(
            () ->
                copyIn(connection, "orders (id, buyer) FROM STDIN", "1\t1\n2\t1\n".getBytes(UTF_8)))
        .hasMessageContaining("does not carry the bucket");
    assertThat(copyIn(connection, "orders (buyer) FROM STDIN", buyers.getBytes(UTF_8)))
        .isEqualTo(110_000);

    assertThat(Sql.queryRows(connection, "SELECT count(*), count(DISTINCT at) FROM orders"))
        .containsExactly(List.of("110000", "1"));
    for (int buyer = 0; buyer < 110_000; buyer += 10_000) {
      long id = Sql.queryLong(connection, "SELECT id FROM orders WHERE buyer = ?", buyer);
      assertThat(Sql.queryLong(connection, "SELECT buyer FROM orders WHERE id = ?", id))
          .isEqualTo(buyer);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"shops", "local"})
  void copiesTablesThatAreNotSharded(String table) throws SQLException, IOException {
    schema.executeOnBoth("INSERT INTO notes (key) SELECT generate_series(1, 20)");
    schema.assertSameOutcome(
        table,
        database ->
            copyIn(database, table + " (name) FROM STDIN", "a\n\\\\.\n\\N\n\n".getBytes(UTF_8)));

    assertThat(schema.assertSameRows("SELECT * FROM notes, " + table + " ORDER BY key, id"))
        .hasSize(80);
    for (String options : List.of("CSV", "CSV FORCE QUOTE *")) {
      schema.assertSameOutcome(
          options,
          database ->
              new String(copyOut(database, table + " (name) TO STDOUT " + options), ISO_8859_1));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"-1,2026-01-01", "x,2026-01-01", "7,never", "7", "7,2026-01-01,extra", "7,\"open"})
  void errorNamesTheLineOfTheInput(String invalidRow) {
    String validRows =
        IntStream.range(0, 40_000)
            .mapToObj(buyer -> buyer + ",\"2026-01-01\n\"\n")
            .collect(joining());
    byte[] data = ("buyer,at\n" + validRows + invalidRow).getBytes(UTF_8);
    assertThatThrownBy(() -> copyIn(connection, "orders (buyer, at) FROM STDIN CSV HEADER", data))
        .hasMessageContaining("COPY orders, line 80002");
  }

  @ParameterizedTest
  @ValueSource(strings = {"shard_key = 'id'", "reference = true"})
  void relativeTimeIsTheTransactionTime(String placement) throws SQLException, IOException {
    Sql.executeSql(
        connection,
        "BEGIN",
        "CREATE TABLE events (id int PRIMARY KEY, at timestamptz, note text, day date) WITH ("
            + placement
            + ")");
    String rows =
        IntStream.range(0, 50).mapToObj(id -> id + ",\"now\",now,Today\n").collect(joining());
    copyIn(connection, "events FROM STDIN CSV", rows.getBytes(UTF_8));
    long matchCount =
        Sql.queryLong(
            connection,
            "SELECT count(*) FROM events WHERE (at, note, day) = (now(), 'now', current_date)");
    Sql.executeSql(connection, "ROLLBACK");
    assertThat(matchCount).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "varchar(3) DEFAULT 'abcd'",
        "varchar(3) DEFAULT 'ab    '",
        "char(3) DEFAULT 1234",
        "varchar(3)[] DEFAULT '{abcd}'",
        "bit(3) DEFAULT B'1'",
        "short_code DEFAULT 'abcd'::text",
        "short_code DEFAULT 'abc'",
        "numeric(3, 1) DEFAULT 1.25"
      })
  void defaultIsAssignedAsInPostgres(String definition) throws SQLException, IOException {
    schema.executeOnBoth(
        "BEGIN",
        "CREATE DOMAIN short_code AS varchar(3) NOT NULL",
        "CREATE TABLE codes (id int PRIMARY KEY, code " + definition + ") WITH (reference = true)");
    try {
      schema.assertSameOutcome(
          definition,
          database -> {
            copyIn(database, "codes (id) FROM STDIN", "1\n".getBytes(UTF_8));
            return Sql.queryRows(database, "TABLE codes");
          });
    } finally {
      schema.executeOnBoth("ROLLBACK");
    }
  }

  /** A row on the wrong shard would not conflict with an INSERT of its key. */
  private void assertNotesAreRouted() throws SQLException {
    schema.assertSameRows("SELECT * FROM notes ORDER BY key");
    assertThat(
            Sql.executeUpdate(
                connection, "INSERT INTO notes (key) SELECT key FROM notes ON CONFLICT DO NOTHING"))
        .isZero();
  }

  private static long copyIn(Connection database, String target, byte[] data)
      throws SQLException, IOException {
    return database
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + target, new ByteArrayInputStream(data), 1 + data.length / 1000);
  }

  private static byte[] copyOut(Connection database, String source)
      throws SQLException, IOException {
    var output = new ByteArrayOutputStream();
    database.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY " + source, output);
    return output.toByteArray();
  }
}
