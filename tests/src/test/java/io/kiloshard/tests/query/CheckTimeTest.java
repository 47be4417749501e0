package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * A CHECK reads the client's time. A constraint with {@code =} reveals a wrong rejection, and one
 * with {@code <>} a wrong acceptance.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CheckTimeTest {
  private static final String SHARDED = "WITH (shard_key = 'id')";
  private static final String REFERENCE = "WITH (reference = true)";

  private final TestCluster cluster = TestCluster.getShared();
  private final MirroredSchema schema;

  CheckTimeTest() throws SQLException {
    schema = new MirroredSchema(cluster, "check_time");
    // A reused prepared statement would keep the first value of the literal 'now'.
    schema.getOracleConnection().unwrap(PGConnection.class).setPrepareThreshold(0);
  }

  /** A remaining domain would make every write carry the time. */
  @AfterEach
  void clearSchema() throws SQLException {
    schema.executeOnBoth(
        "ROLLBACK",
        "RESET quote_all_identifiers",
        "RESET TIME ZONE",
        "DROP SCHEMA check_time CASCADE",
        "CREATE SCHEMA check_time");
  }

  @AfterAll
  void dropSchema() throws SQLException {
    schema.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        SHARDED,
        REFERENCE,
        SHARDED + "; CREATE INDEX ON events (owner, id) WITH (global = true)"
      })
  void writesUseTheTransactionTime(String placement) throws Exception {
    schema.executeOnBoth(
        "CREATE TABLE events (id int PRIMARY KEY, equal timestamptz DEFAULT now() CHECK (equal = now()), unequal timestamptz CHECK (unequal <> now()), owner int NOT NULL DEFAULT 1) "
            + placement,
        "INSERT INTO events (id) SELECT generate_series(1, 20)",
        "UPDATE events SET equal = NULL");
    for (String column : List.of("unequal", "equal")) {
      for (String template :
          List.of(
              "INSERT INTO events (id, %s) VALUES (21, now())",
              "INSERT INTO events (id, %s) VALUES (21, 'now'), (22, now()), (23, now())",
              "INSERT INTO events (id, %s) SELECT id + 20, now() FROM events",
              "INSERT INTO events (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET %s = now()",
              "UPDATE events SET %s = now() WHERE id = 1",
              "UPDATE events SET %s = (SELECT now()), owner = 2",
              "WITH unused AS (SELECT 1) UPDATE events SET %s = now() WHERE id IN (1, 2, 3)")) {
        String sql = template.formatted(column);
        assertSameInBothModes(sql, connection -> Sql.executeUpdate(connection, sql));
      }
      String copySql = "COPY events (id, " + column + ") FROM STDIN";
      assertSameInBothModes(
          copySql, connection -> Sql.copyText(connection, copySql, "21\tnow\n22\tnow\n23\tnow\n"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "at = pg_catalog.now()",
        "at = \"transaction_timestamp\" ( )",
        "stamp = statement_timestamp() AND stamp > now()",
        "at = CURRENT_TIMESTAMP AND at::timestamptz(4) = current_timestamp(4)",
        "at::timestamp = LOCALTIMESTAMP AND at::timestamp(5) = LOCALTIMESTAMP(5)",
        "at::timetz = CURRENT_TIME AND at::time = LOCALTIME AND at::date = CURRENT_DATE",
        "at AT TIME ZONE 'UTC' = now() AT TIME ZONE 'UTC'",
        "age(at::date) = '0' AND age(now()) = age(CURRENT_DATE, at) AND age(at::timestamp) <= '0'",
        "extract(epoch FROM coalesce(at, now()) - now()) = 0 AND now()::date = at::date"
      })
  void timeFunctionKeepsItsValueAndItsDeclaredText(String condition) throws Exception {
    String insertSql =
        "INSERT INTO events SELECT generate_series(1, 9), now(), statement_timestamp()";
    schema.executeOnBoth(
        "CREATE TABLE events (id int, at timestamptz, stamp timestamptz, CHECK (%s)) %s"
            .formatted(condition, SHARDED),
        "SET TIME ZONE 'Pacific/Kiritimati'",
        "BEGIN",
        insertSql,
        "SAVEPOINT first",
        insertSql,
        "ROLLBACK TO first",
        "SET TIME ZONE 'Pacific/Pago_Pago'",
        insertSql,
        "COMMIT");
    for (String quoting : List.of("on", "off")) {
      schema.executeOnBoth("SET quote_all_identifiers = " + quoting);
      assertThat(
              schema.assertSameRows(
                  """
              SELECT conname, pg_get_constraintdef(oid), pg_catalog.pg_get_constraintdef(oid, true),
                     pg_get_expr(conbin, conrelid), pg_get_expr(conbin, conrelid, true), check_clause
                FROM pg_constraint JOIN information_schema.check_constraints ON constraint_name = conname
               WHERE conrelid = 'events'::regclass AND contype = 'c' AND constraint_schema = 'check_time'
              """))
          .hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"=", "<>"})
  void domainsUseTheTransactionTime(String operator) throws Exception {
    schema.executeOnBoth(
        "DO $$ BEGIN CREATE DOMAIN instant AS timestamptz CHECK (VALUE %s now()); EXCEPTION WHEN duplicate_object THEN NULL; END $$"
            .formatted(operator),
        "CREATE DOMAIN nested AS instant",
        "CREATE DOMAIN converted AS timestamptz CHECK (VALUE::instant > '-infinity')",
        "CREATE TYPE pair AS (number int, at nested)",
        "CREATE TABLE events (id int, at nested, history nested[], tagged pair) " + SHARDED,
        "CREATE TABLE notes (id int, at timestamptz CHECK (at::instant > '-infinity')) " + SHARDED,
        "INSERT INTO notes SELECT generate_series(1, 20)");
    for (String sql :
        List.of(
            "INSERT INTO events (id, at) VALUES (21, now()), (22, now()) RETURNING id",
            "INSERT INTO events (id, history) VALUES (21, ARRAY[now()]) RETURNING id",
            "INSERT INTO events (id, history) VALUES (21, '{now}') RETURNING id",
            "INSERT INTO events (id, tagged) VALUES (21, ROW(1, now())) RETURNING id",
            "UPDATE notes SET at = now() RETURNING 1",
            "SELECT now()::nested = now()",
            "SELECT now()::converted = now()",
            "SELECT cardinality('{now}'::instant[])",
            "SELECT (jsonb_populate_record(NULL::events, jsonb_build_object('at', now()))).id",
            "SELECT count(now()::instant) FROM notes",
            "SELECT id FROM notes WHERE now()::instant IS NOT NULL ORDER BY id LIMIT 3")) {
      assertSameInBothModes(sql, connection -> Sql.queryRows(connection, sql));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", SHARDED, REFERENCE})
  void defaultsUseTheTransactionTime(String placement) throws Exception {
    schema.executeOnBoth(
        "CREATE TABLE events (id int PRIMARY KEY, at timestamptz DEFAULT now() CHECK (at = now())) "
            + placement,
        "INSERT INTO events VALUES (1)");
    for (String sql :
        List.of(
            "INSERT INTO events SELECT '21'",
            "INSERT INTO events (SELECT 21 AS now ORDER BY now)",
            "INSERT INTO events SELECT DISTINCT 21 FROM generate_series(1, 3) ON CONFLICT DO NOTHING",
            "INSERT INTO events SELECT 21 UNION SELECT 22",
            "INSERT INTO events VALUES (21), (22) LIMIT 1",
            "INSERT INTO events SELECT * FROM unnest(ARRAY[21, 22])",
            "INSERT INTO events SELECT * FROM json_populate_record(NULL::events, json_build_object('id', 21))",
            "WITH ids AS (SELECT 21) INSERT INTO events TABLE ids",
            "WITH added AS (INSERT INTO events VALUES (21) RETURNING *) INSERT INTO events SELECT id + 1 FROM added",
            "WITH added AS (INSERT INTO events VALUES (21)) INSERT INTO events SELECT 22",
            "WITH added AS (INSERT INTO events VALUES (21) RETURNING id + 1), copied AS (INSERT INTO events SELECT * FROM added) INSERT INTO events VALUES (23)",
            "WITH added AS (INSERT INTO events VALUES (21) RETURNING id + 1, at), copied AS (INSERT INTO events TABLE added) INSERT INTO events VALUES (23)",
            "WITH added AS (INSERT INTO events VALUES (21) RETURNING id) INSERT INTO events SELECT id + 1 FROM added",
            "WITH added AS (INSERT INTO events SELECT 21) INSERT INTO events VALUES (22, DEFAULT)")) {
      assertSameInBothModes(sql, connection -> Sql.executeUpdate(connection, sql));
    }
    schema.assertSameRows(
        "WITH changed AS (UPDATE events SET at = DEFAULT WHERE id = 1 RETURNING at) SELECT at = now() FROM changed");
  }

  @Test
  void groupingSetsDoNotNullifyDefault() throws Exception {
    schema.executeOnBoth("CREATE TABLE totals (row_count int, day date DEFAULT CURRENT_DATE)");
    schema.assertSameRows(
        "INSERT INTO totals (row_count) SELECT count(*) FROM generate_series(1, 3) GROUP BY ROLLUP (CURRENT_DATE) RETURNING day IS NULL");
  }

  @Test
  void quotedIdentifiersDoNotChangeWhichChecksAreRefused() throws SQLException {
    schema.executeOnBoth("SET quote_all_identifiers = on", "CREATE TYPE due AS (at timestamptz)");
    Sql.assertSqlState(
        "0A000",
        schema.getClusterConnection(),
        "CREATE TABLE notes (body jsonb CHECK ((jsonb_populate_record(NULL::due, body)).at > '2000-01-01'))");
    schema.executeOnBoth(
        "CREATE TABLE events (at timestamptz CHECK (at = now()))",
        "INSERT INTO events VALUES (now())");
  }

  @Test
  void refusesForeignKeyActionThatWouldAssignTheShardTime() throws SQLException {
    schema.executeOnBoth("CREATE TABLE days (day date PRIMARY KEY)");
    Sql.assertSqlState(
        "0A000",
        schema.getClusterConnection(),
        "CREATE TABLE events (day date DEFAULT CURRENT_DATE REFERENCES days ON DELETE SET DEFAULT)");
  }

  @Test
  void arrayLiteralIsCheckedInEachExecution() throws SQLException {
    schema.executeOnBoth(
        "CREATE DOMAIN instant AS timestamptz CHECK (VALUE = now())",
        "CREATE TABLE notes (id int)");
    for (Connection connection :
        List.of(schema.getOracleConnection(), schema.getClusterConnection())) {
      Sql.executeSql(connection, "BEGIN");
      String sql =
          "SELECT '{%s}'::instant[] FROM notes"
              .formatted(Sql.queryString(connection, "SELECT now()"));
      Sql.executeSql(connection, sql, "COMMIT");
      Sql.assertSqlState("23514", connection, sql);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"=", "<>"})
  void foreignKeyActionUsesTheTransactionTime(String operator) throws Exception {
    schema.executeOnBoth(
        "CREATE TABLE regions (id int PRIMARY KEY) " + REFERENCE,
        "CREATE TABLE owners (id int PRIMARY KEY REFERENCES regions ON DELETE CASCADE) "
            + REFERENCE,
        "CREATE TABLE events (id int, owner int REFERENCES owners ON DELETE SET NULL, at timestamptz, CHECK (owner IS NOT NULL OR at %s now())) %s"
            .formatted(operator, SHARDED),
        "INSERT INTO regions VALUES (1)",
        "INSERT INTO owners VALUES (1)");
    schema.assertSameOutcome(
        operator,
        connection -> {
          Sql.executeSql(connection, "BEGIN");
          String insertSql =
              "INSERT INTO check_time.events SELECT generate_series(1, 9), 1, '%s'"
                  .formatted(Sql.queryString(connection, "SELECT now()"));
          // In the cluster another session inserts, so that only the DELETE can supply the time.
          try (Connection other = cluster.openConnection()) {
            Sql.executeSql(
                connection.equals(schema.getOracleConnection()) ? connection : other, insertSql);
          }
          return Sql.executeUpdate(connection, "DELETE FROM regions");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", SHARDED, REFERENCE})
  void schemaChangesValidateWithTheTransactionTime(String placement) throws Exception {
    schema.executeOnBoth(
        "CREATE DOMAIN plain AS timestamptz",
        "CREATE DOMAIN instant AS timestamptz DEFAULT now() CHECK (VALUE = now())",
        "CREATE TABLE events (id int PRIMARY KEY, at plain) " + placement);
    for (String sql :
        List.of(
            "ALTER TABLE events ADD CONSTRAINT instant CHECK (at = now())",
            "ALTER TABLE events ADD CHECK (at < now())",
            "ALTER TABLE events ADD CONSTRAINT past CHECK (at < now()) NOT VALID; ALTER TABLE events VALIDATE CONSTRAINT past",
            "ALTER DOMAIN plain ADD CHECK (VALUE = now())",
            "ALTER DOMAIN plain ADD CHECK (VALUE < now())",
            "ALTER TABLE events ALTER at TYPE instant",
            "ALTER TABLE events ADD seen timestamptz DEFAULT now() CHECK (seen = now())",
            "ALTER TABLE events ADD seen timestamptz DEFAULT statement_timestamp() CHECK (seen = statement_timestamp())",
            "ALTER TABLE events ADD seen instant NOT NULL, ADD due check_time.instant, ADD history instant[]",
            "DO $$ BEGIN ALTER TABLE events ADD seen instant, ADD due timestamptz DEFAULT now() CHECK (due = now()); EXCEPTION WHEN duplicate_column THEN NULL; END $$")) {
      schema.executeOnBoth("BEGIN", "INSERT INTO events SELECT generate_series(1, 9), now()");
      schema.assertSameOutcome(
          sql,
          connection -> {
            Sql.executeSql(connection, sql);
            return Sql.queryRows(
                connection,
                "SELECT adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'events'::regclass ORDER BY 1");
          });
      schema.executeOnBoth("ROLLBACK");
    }
  }

  @Test
  void storedDefinitionKeepsItsMeaningInAnyDatabase() throws Exception {
    schema.executeOnBoth(
        "CREATE TABLE original (at timestamptz CHECK (at = now() AND age(at::date) = '0'))");
    String definition =
        cluster
            .queryShards(
                "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'check_time.original'::regclass")
            .getFirst()
            .getFirst();
    schema.executeOnBoth(
        "CREATE TABLE restored (at timestamptz " + definition + ")",
        "INSERT INTO restored VALUES (now())");
    Sql.assertSqlState(
        "23514",
        schema.getOracleConnection(),
        "INSERT INTO restored VALUES (now() + '1 microsecond')");
    assertThat(
            Sql.queryRows(
                schema.getClusterConnection(),
                "SELECT DISTINCT pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'check_time'::regnamespace"))
        .hasSize(1);
  }

  @Test
  void batchedWritesKeepTheirOwnTimesAndErrors() throws Exception {
    int clientCount = 8;
    int rowsPerClient = 25;
    schema.executeOnBoth(
        "CREATE TABLE events (id int, at timestamptz CHECK (at = now())) " + SHARDED);
    Callable<Integer> client =
        () -> {
          int rowCount = 0;
          try (Connection connection = cluster.openConnection()) {
            for (int index = 0; index < rowsPerClient; index++) {
              rowCount +=
                  Sql.executeUpdate(connection, "INSERT INTO check_time.events VALUES (1, now())");
              Sql.assertSqlState(
                  "23514",
                  connection,
                  "INSERT INTO check_time.events VALUES (1, now() - interval '1 microsecond')");
            }
          }
          return rowCount;
        };
    try (var executor = Executors.newFixedThreadPool(clientCount)) {
      for (Future<Integer> rowCount :
          executor.invokeAll(Collections.nCopies(clientCount, client))) {
        assertThat(rowCount.get()).isEqualTo(rowsPerClient);
      }
    }
    assertThat(Sql.queryLong(schema.getClusterConnection(), "SELECT count(*) FROM events"))
        .isEqualTo((long) clientCount * rowsPerClient);
  }

  @Test
  void clientCannotSetTheTime() {
    Connection connection = schema.getClusterConnection();
    Sql.assertSqlState("42501", connection, "SET \"Kiloshard\".transaction_time = '2000-01-01'");
    Sql.assertSqlState(
        "42501", connection, "SELECT set_config('kiloshard.statement_time', '2000-01-01', true)");
    Sql.assertSqlState(
        "0A000",
        connection,
        "SELECT 1 WHERE set_config('kiloshard.transaction_time', '2000-01-01', true) <> ''");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "note::timestamptz > now()",
        "(note::jsonb ->> 'due')::date > '2000-01-01'",
        "cardinality(string_to_array(note, ',')::date[]) > 0",
        "array_in(note::cstring, 1082, -1) IS NOT NULL",
        "NOT isempty(note::tstzrange)"
      })
  void refusesCheckThatParsesATime(String condition) throws Exception {
    Sql.assertSqlState(
        "0A000",
        schema.getClusterConnection(),
        "CREATE TABLE events (note text CHECK (" + condition + "))");
    schema.executeOnBoth(
        "CREATE TABLE events (at timestamptz, note text, CHECK (to_date(note, 'YYYYMMDD') < at::date AND note::int > 0 AND at > '2000-01-01'::date))",
        "INSERT INTO events VALUES (now(), '20000101')");
  }

  @Test
  void refusesCallThatWouldReadTheShardTime() {
    Sql.assertSqlState(
        "0A000",
        schema.getClusterConnection(),
        "CREATE TABLE events (at timestamptz CHECK ((at).age > '0'))");
  }

  /**
   * Compares {@code action} in autocommit and in a transaction, and removes the rows that it adds.
   */
  private void assertSameInBothModes(String sql, MirroredSchema.Action action)
      throws SQLException, IOException {
    schema.assertSameOutcome(sql, action);
    schema.executeOnBoth("DELETE FROM events WHERE id > 20", "BEGIN");
    schema.assertSameOutcome("BEGIN; " + sql, action);
    schema.executeOnBoth("ROLLBACK");
  }
}
