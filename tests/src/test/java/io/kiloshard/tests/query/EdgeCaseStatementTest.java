package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Rarely used syntax and invalid statements, compared with one PostgreSQL. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EdgeCaseStatementTest {
  private final TestCluster cluster = TestCluster.getShared();
  private final MirroredSchema schema = new MirroredSchema(cluster, "edge_cases");

  EdgeCaseStatementTest() throws SQLException {
    schema.executeOnBoth(
        """
        CREATE TABLE parcels (id int PRIMARY KEY, label text,
          weight int GENERATED ALWAYS AS (id * 3) STORED) WITH (shard_key = 'id')""",
        "INSERT INTO parcels SELECT n, 'p' || n FROM generate_series(1, 20) n",
        """
        CREATE TABLE excluded (id int PRIMARY KEY, size int, line bigint GENERATED ALWAYS AS IDENTITY,
          area int GENERATED ALWAYS AS (size * size) STORED) WITH (reference = true)""",
        "INSERT INTO excluded VALUES (1, 2)",
        "CREATE DOMAIN code AS varchar(2)",
        "CREATE VIEW labels AS SELECT label FROM parcels",
        "PREPARE find_parcel(unknown, int) AS SELECT label FROM parcels WHERE id = $1 + $2");
  }

  @AfterAll
  void closeSchema() throws SQLException {
    schema.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT timestamp '08:15 tomorrow' - current_date FROM parcels",
        "SELECT timestamp '8:15 pm yesterday' - timestamp 'today allballs'",
        "SELECT id FROM parcels WHERE label = 'p17'::code",
        "UPDATE parcels SET label = (ARRAY['p20']::code[])[1] WHERE id = 2 RETURNING label",
        "SELECT id FROM parcels WHERE ARRAY[label::code] = ARRAY['p34']::code[]",
        "SELECT time 'today 08:15'",
        "SELECT E'\\u12'",
        "SELECT U&'\\12'",
        "EXECUTE find_parcel(3, 4)"
      })
  void queryMatchesPostgres(String sql) throws IOException {
    schema.assertSameOutcome(sql, connection -> Sql.queryRows(connection, sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY labels TO STDOUT",
        "COPY parcels (id, weight) TO STDOUT",
        "COPY parcels TO STDOUT (HEADER match)",
        "COPY parcels TO STDOUT (HEADER maybe)",
        "COPY parcels (id, weight) FROM STDIN",
        "COPY parcels (id) FROM STDIN (FORMAT csv, FORCE_NOT_NULL (label))",
        "COPY parcels (id) FROM STDIN (FORMAT csv, FORCE_NULL (missing))"
      })
  void invalidCopyMatchesPostgres(String sql) throws IOException {
    schema.assertSameOutcome(
        sql,
        connection ->
            sql.contains("STDIN")
                ? Sql.copyText(connection, sql, "100\n")
                : connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut(sql, new StringWriter()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE excluded SET area = DEFAULT, size = size + 1",
        "INSERT INTO excluded AS e VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET size = excluded.size, area = DEFAULT"
      })
  void referenceWriteReachesEveryCopy(String sql) throws SQLException {
    schema.executeOnBoth(sql);
    schema.assertSameRows("SELECT p.id, e.size, e.area FROM parcels p, excluded e ORDER BY 1");
  }

  @Test
  void newIdentityValueInReferenceRowIsRefused() {
    Sql.assertSqlState(
        "0A000", schema.getClusterConnection(), "UPDATE excluded SET line = DEFAULT");
  }

  @Test
  void lastStatementAfterCommitIsInImplicitTransactionBlock() throws SQLException {
    var properties = new Properties();
    properties.setProperty("preferQueryMode", "simple");
    try (Connection connection = cluster.openConnection(0, properties)) {
      Sql.assertSqlState("25001", connection, "SELECT 1; COMMIT; VACUUM edge_cases.parcels");
      Sql.executeSql(connection, "BEGIN; COMMIT; LOCK TABLE edge_cases.parcels");
    }
  }

  @Test
  void temporarySchemaIsRefusedOnlyAtStartOfSearchPath() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(connection, "SET search_path = pg_temp, edge_cases");
      Sql.assertSqlState("0A000", connection, "SELECT count(*) FROM parcels");
      Sql.executeSql(connection, "SET search_path = edge_cases, pg_temp");
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM parcels")).isEqualTo(20);
    }
  }
}
