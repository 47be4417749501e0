package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** OIDs, clocks and file sizes differ between shards, and must not show in an answer. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ShardLocalValuesTest {
  private final TestCluster cluster = TestCluster.getShared();
  private final Connection connection;

  ShardLocalValuesTest() throws SQLException {
    // Consumes OIDs, so that the following objects have other ones on this shard.
    try (Connection shard = cluster.openShardConnection("shard-1")) {
      Sql.executeSql(shard, "SELECT lo_unlink(lo_create(0)) FROM generate_series(1, 100)");
    }
    connection = cluster.openConnection();
    Sql.executeSql(
        connection,
        "CREATE SCHEMA shard_local",
        "SET search_path = shard_local",
        "CREATE TYPE level AS ENUM ('low', 'high')",
        "CREATE TABLE units (id int PRIMARY KEY) WITH (reference = true)",
        "CREATE TYPE pair AS (x int, y int)",
        "CREATE TYPE event AS (at timestamptz)",
        "CREATE DOMAIN stamp AS timestamptz DEFAULT now()",
        "CREATE TABLE samples (id int PRIMARY KEY, at timestamptz, note text, location pair) WITH (shard_key = 'id')",
        "INSERT INTO samples SELECT n, now(), repeat('x', 500), (1, 2)::pair FROM generate_series(1, 200) n");
  }

  @AfterAll
  void dropSchema() throws SQLException {
    Sql.executeSql(connection, "DROP SCHEMA shard_local CASCADE");
    connection.close();
  }

  @Test
  void parameterKeepsItsDeclaredUserDefinedType() throws SQLException {
    Sql.executeSql(
        connection,
        "PREPARE compare(level, pair) AS SELECT count(*) FROM samples WHERE $1 < 'high' AND location = $2");
    assertThat(Sql.queryLong(connection, "EXECUTE compare('low', '(1,2)')")).isEqualTo(200);
    Sql.executeSql(connection, "COMMENT ON TABLE samples IS 'invalidates the plan'");
    assertThat(Sql.queryLong(connection, "EXECUTE compare('low', '(1,2)')")).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE samples ADD target regclass",
        "CREATE TABLE links (target oid)",
        "CREATE DOMAIN link AS regtype[]; CREATE TABLE links (target link)",
        "ALTER TYPE pair ADD ATTRIBUTE target regclass",
        "SELECT 'samples'::regclass::oid FROM samples",
        "SELECT 16384::regclass FROM samples",
        "INSERT INTO samples (id) VALUES (to_regclass('samples')::int)",
        "SELECT id FROM samples WHERE note::regclass IN (SELECT oid FROM pg_class)"
      })
  void refusesShardLocalOid(String sql) {
    Sql.assertSqlState("0A000", connection, sql);
  }

  @Test
  void objectNameIsTheSameOnEveryShard() throws SQLException {
    assertThat(
            Sql.queryRows(
                connection,
                "SELECT DISTINCT 'samples'::regclass::text, (SELECT oid::regclass::text FROM pg_class WHERE oid = 'samples'::regclass::oid) FROM samples"))
        .containsExactly(List.of("samples", "samples"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"?", "?::timestamptz", "CAST(? AS timestamp)", "?::stamp"})
  void nowParameterIsTheTransactionTime(String expression) throws SQLException {
    try (PreparedStatement update =
        connection.prepareStatement(
            "UPDATE samples SET at = " + expression + " RETURNING at = now()")) {
      update.setObject(1, "now", expression.contains("timestamp") ? Types.VARCHAR : Types.OTHER);
      ResultSet rows = update.executeQuery();
      for (int index = 0; index < 200; index++) {
        assertThat(rows.next() && rows.getBoolean(1)).isTrue();
      }
    }
  }

  @Test
  void relativeDatesFollowTheSessionsTimeZone() throws SQLException {
    try (Connection session = cluster.openConnection()) {
      for (String zone : List.of("Pacific/Kiritimati", "Etc/GMT+12")) {
        Sql.executeSql(session, "SET TimeZone = '" + zone + "'");
        assertThat(
                Sql.queryRows(
                    session,
                    "SELECT DISTINCT current_date = 'today', current_date - 'Yesterday'::date, timestamp 'tomorrow 10:00' - current_date, concat('today', id / 1000) FROM shard_local.samples"))
            .containsExactly(List.of("t", "1", "1 day 10:00:00", "today0"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'now'",
        "'NOW()'",
        "'now'::timestamp",
        "timestamptz 'now'",
        "CAST('now' AS timestamptz)",
        "coalesce(NULL, 'now', at)",
        "'now'::stamp",
        "('now'::text)::timestamptz",
        "('{today,now}'::timestamptz[])[2]",
        "upper('[yesterday,now)'::tstzrange)",
        "CASE WHEN note <> 'now' THEN timestamp with time zone 'now' END"
      })
  void nowLiteralHasOneValue(String literal) throws SQLException {
    assertThat(
            Sql.queryRows(
                connection, "UPDATE samples SET at = " + literal + " RETURNING at = now()"))
        .hasSize(200)
        .containsOnly(List.of("t"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE samples ALTER at SET DEFAULT 'now'",
        "ALTER TABLE samples ADD CHECK (at > 'yesterday')",
        "ALTER TABLE samples ALTER at SET DEFAULT 'tomorrow 9:00 am'",
        "ALTER TABLE samples ALTER at SET DEFAULT ('now'::text)::date",
        "ALTER TABLE samples ALTER note TYPE date USING concat('to', 'day', left(note, 0))::date"
      })
  void refusesSchemaChangeThatStoresEachShardsTime(String sql) {
    Sql.assertSqlState("0A000", connection, sql);
  }

  @Test
  void refusesConversionOfAColumnThatHoldsARelativeTime() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE deadlines (id int, due text) WITH (shard_key = 'id')",
        "INSERT INTO deadlines VALUES (1, 'now')");
    String sql = "ALTER TABLE deadlines ALTER due TYPE timestamptz USING due::timestamptz";
    Sql.assertSqlState("0A000", connection, sql);
    Sql.executeSql(connection, "UPDATE deadlines SET due = '2020-01-01'", sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "word::timestamptz",
        "CAST(upper(word) AS date)",
        "(word || '')::stamp",
        "date(word)",
        "format('(1,%s,,)', word)::samples",
        "format('(%s)', word)::event",
        "word::varchar::time",
        "ARRAY[word]::date[]",
        "string_to_array(word, ',')::date[]",
        "format('[%s,)', word)::tsrange",
        "(SELECT word)::date",
        "(jsonb_populate_record(NULL::samples, jsonb_build_object('at', word))).at",
        "(SELECT at FROM json_to_recordset('[{\"at\": \"today\"}]') AS r(id numeric(3, 1), at date))"
      })
  void refusesComputedRelativeTime(String expression) {
    Sql.assertSqlState(
        "0A000",
        connection,
        "SELECT "
            + expression
            + " FROM (SELECT 'now' || left(note, 0) AS word FROM samples) words");
  }

  @Test
  void refusesRelativeTimeParameterThatIsAlsoText() throws SQLException {
    Sql.executeSql(connection, "PREPARE convert(text) AS SELECT $1, $1::date FROM samples");
    assertThat(Sql.queryRows(connection, "EXECUTE convert('2020-01-02')")).hasSize(200);
    Sql.assertSqlState("0A000", connection, "EXECUTE convert('today')");
  }

  @Test
  void computedAbsoluteTimeKeepsItsValueAndColumnName() throws SQLException {
    assertThat(
            Sql.queryRows(
                connection,
                """
    SELECT to_json(days) FROM (
      SELECT word::date, concat(word::date)::date, count(*)
        FROM (SELECT '2020-01-02' || left(note, 0) AS word FROM samples) words GROUP BY words.word::date) days"""))
        .containsExactly(
            List.of("{\"word\":\"2020-01-02\",\"concat\":\"2020-01-02\",\"count\":200}"));
    assertThat(
            Sql.queryString(
                connection,
                "SELECT note FROM json_populate_record(NULL::samples, '{\"note\": \"now\", \"at\": \"epoch\"}')"))
        .isEqualTo("now");
  }

  @Test
  void castToATypeWithoutTimeStillMatchesAnExpressionIndex() throws SQLException {
    String query = "SELECT note::inet, note::level, note::pair FROM samples";
    assertThat(Sql.queryRows(connection, "EXPLAIN " + query).toString()).contains(query);
  }

  @Test
  void ageCountsFromTheDateOfTheProxy() throws SQLException {
    String query =
        "SELECT DISTINCT age(current_date - 1), age((current_date - 2)::timestamp) FROM samples";
    assertThat(Sql.queryRows(connection, query)).containsExactly(List.of("1 day", "2 days"));
    assertThat(Sql.queryRows(connection, "EXPLAIN SELECT age(at) FROM samples").toString())
        .contains("current_date($1");
  }

  @Test
  void textThatResemblesRelativeTimeStaysText() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE words (id int, word text DEFAULT 'today') WITH (shard_key = 'id')");
    assertThat(Sql.queryString(connection, "INSERT INTO words VALUES (1, 'now') RETURNING word"))
        .isEqualTo("now");
    assertThat(Sql.queryString(connection, "SELECT 'now' AS date")).isEqualTo("now");
    Sql.executeSql(
        connection, "CREATE TYPE due AS ENUM ('today')", "ALTER TABLE words ADD due due");
    assertThat(
            Sql.executeUpdate(
                connection,
                "INSERT INTO words SELECT n, 'now', 'today' FROM generate_series(1, 1000) n"))
        .isEqualTo(1000);
  }

  @Test
  void refusesIntermediateResultThatWouldLoseDigits() throws SQLException {
    Sql.executeSql(connection, "SET extra_float_digits = 0");
    try {
      Sql.assertSqlState("0A000", connection, "SELECT DISTINCT ARRAY[pi() * id] FROM samples");
      assertThat(Sql.queryRows(connection, "SELECT DISTINCT pi() * id FROM samples")).hasSize(200);
    } finally {
      Sql.executeSql(connection, "RESET extra_float_digits");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pg_relation_size(oid)",
        "pg_relation_size(oid, 'fsm')",
        "pg_catalog.pg_table_size(oid)",
        "pg_indexes_size(oid)",
        "pg_total_relation_size('shard_local.sized')",
        "pg_total_relation_size(reltoastrelid)"
      })
  void sizeIsTheSumOverAllShards(String call) throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE IF NOT EXISTS sized (id int PRIMARY KEY, note text) WITH (shard_key = 'id', autovacuum_enabled = false)",
        "INSERT INTO sized SELECT id, note FROM samples ON CONFLICT DO NOTHING");
    String sql = "SELECT " + call + " FROM pg_class WHERE oid = 'shard_local.sized'::regclass";
    long expectedBytes = 0;
    for (var shardStatus : cluster.getStatus().get("shards")) {
      try (Connection shard = cluster.openShardConnection(shardStatus.get("primary").asText())) {
        expectedBytes += Sql.queryLong(shard, sql);
      }
    }
    assertThat(Sql.queryLong(connection, sql)).isPositive().isEqualTo(expectedBytes);
  }

  @Test
  void statisticsAreSumsOverAllShards() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE counted (id int PRIMARY KEY) WITH (shard_key = 'id')",
        "INSERT INTO counted SELECT id FROM samples",
        "ANALYZE counted");

    assertThat(
            Sql.queryRows(
                connection,
                "SELECT reltuples, c.reltuples::int, relpages > 1 FROM pg_class c WHERE oid = 'counted'::regclass"))
        .containsExactly(List.of("200", "200", "t"));
    assertThat(
            Sql.queryRows(
                connection,
                "SELECT reltuples, (SELECT to_json(c) ->> 'reltuples' FROM pg_class c WHERE c.oid = s.oid) FROM (SELECT * FROM pg_class) s WHERE s.oid = 'counted'::regclass"))
        .containsExactly(List.of("200", "200"));
    assertThat(
            Sql.queryLong(
                connection,
                "SELECT analyze_count FROM pg_stat_user_tables WHERE relid = 'counted'::regclass"))
        .isEqualTo(cluster.getStatus().get("shards").size());
  }

  @Test
  void statementTimestampHasOneValueForEachStatement() throws SQLException {
    String sql =
        "SELECT DISTINCT statement_timestamp() > now(), statement_timestamp(),"
            + " \"statement_timestamp\"() FROM samples";
    assertThat(Sql.queryRows(connection, sql)).extracting(List::getFirst).containsExactly("f");
    Sql.executeSql(connection, "BEGIN", sql);
    List<List<String>> laterRows = Sql.queryRows(connection, sql);
    Sql.executeSql(connection, "COMMIT");
    assertThat(laterRows).extracting(List::getFirst).containsExactly("t");
  }

  @Test
  void statementTimestampDefaultHasOneValueInAllChunks() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE stamped (id int, at timestamptz DEFAULT statement_timestamp()) WITH (shard_key = 'id')",
        "INSERT INTO stamped SELECT generate_series(1, 16100)");
    assertThat(Sql.queryLong(connection, "SELECT count(DISTINCT at) FROM stamped")).isOne();
  }

  @Test
  void idempotentDoBlockDefinesTheTypeOnEveryShard() throws SQLException {
    String block =
        "DO $$ BEGIN CREATE TYPE mood AS ENUM ('calm'); EXCEPTION WHEN duplicate_object THEN null; END $$";
    Sql.executeSql(connection, block, block);
    assertThat(Sql.queryRows(connection, "SELECT 'calm'::mood FROM samples")).hasSize(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT xmin FROM samples WHERE id = 1",
        "SELECT s.cmin FROM samples s",
        "SELECT (SELECT xmax) FROM samples WHERE id = 1",
        "UPDATE samples SET note = '' WHERE id = 1 AND xmin = '7'",
        "INSERT INTO samples (id) VALUES (0) RETURNING xmin",
        "SELECT xmin FROM units",
        "SELECT u.ctid FROM units u JOIN samples USING (id) WHERE samples.id = 1"
      })
  void refusesSystemColumnThatDiffersBetweenShards(String sql) {
    Sql.assertSqlState("0A000", connection, sql);
  }

  @Test
  void readsSystemColumnsOfOneShard() throws SQLException {
    assertThat(
            Sql.queryLong(
                connection, "SELECT count(xmin::text) FROM pg_class WHERE oid = 'units'::regclass"))
        .isOne();
    assertThat(
            Sql.queryLong(connection, "SELECT max(xmin) FROM (SELECT id AS xmin FROM samples) s"))
        .isEqualTo(200);
    assertThat(Sql.queryRows(connection, "EXPLAIN SELECT ctid FROM units").toString())
        .contains("bucket=0");
  }

  @Test
  void concurrentClientsGetTheirOwnTransactionIds() throws Exception {
    Sql.executeSql(connection, "CREATE TABLE audits (xid bigint DEFAULT txid_current() UNIQUE)");
    Callable<Void> client =
        () -> {
          try (Connection session = cluster.openConnection()) {
            for (int index = 0; index < 100; index++) {
              Sql.executeSql(session, "INSERT INTO shard_local.audits DEFAULT VALUES");
            }
          }
          return null;
        };
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var result : executor.invokeAll(Collections.nCopies(16, client))) {
        result.get();
      }
    }
    assertThat(Sql.queryLong(connection, "SELECT count(*) FROM audits")).isEqualTo(1600);
  }
}
