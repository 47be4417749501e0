package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PGobject;

/**
 * Domains, constraints and sequence bounds reject across shards exactly what one PostgreSQL
 * rejects.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConstrainedValuesTest {
  private final MirroredSchema schema;

  ConstrainedValuesTest() throws SQLException {
    schema = new MirroredSchema(TestCluster.getShared(), "constrained_values");
    schema.executeOnBoth(
        "CREATE DOMAIN required AS int NOT NULL",
        "CREATE TYPE color AS ENUM ('red', 'blue')",
        "CREATE DOMAIN required_color AS color NOT NULL",
        "CREATE TABLE items (id int PRIMARY KEY, size required, color required_color) WITH (shard_key = 'id')",
        "INSERT INTO items SELECT n, n % 7, 'red' FROM generate_series(1, 40) n");
  }

  @AfterAll
  void dropSchema() throws SQLException {
    schema.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM items WHERE size = ?::required ORDER BY id LIMIT 3",
        "SELECT count(*) FROM items WHERE id < ?::required",
        "SELECT id FROM items ORDER BY id LIMIT ?::required",
        "SELECT a.id, b.color FROM items a LEFT JOIN items b ON a.id = b.size AND b.id > ?::required ORDER BY 1",
        "SELECT DISTINCT b.color FROM items a LEFT JOIN items b ON a.id = b.id AND b.size > ?::required ORDER BY 1"
      })
  void notNullDomainAcceptsParametersAndOuterJoins(String sql) throws SQLException {
    var untypedValue = new PGobject();
    untypedValue.setType("unknown");
    untypedValue.setValue("2");
    assertThat(schema.assertSameRows(sql, untypedValue)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_typeof(?)::text",
        "SELECT count(*) FROM items WHERE ? IS NOT NULL",
        "SELECT to_json(?)::text"
      })
  void declaredTypeNeedsNoContext(String sql) throws SQLException {
    var color = new PGobject();
    color.setType("color");
    color.setValue("red");
    assertThat(schema.assertSameRows(sql, color)).isNotEmpty();
  }

  @Test
  void polymorphicArgumentHasItsDeclaredTypeAfterAWrite() throws SQLException {
    schema.executeOnBoth("BEGIN", "UPDATE items SET size = size");
    try {
      declaredTypeNeedsNoContext("SELECT pg_typeof(?)::text AS after_write");
      declaredTypeNeedsNoContext(
          "UPDATE items SET color = CASE id WHEN 1 THEN ? END WHERE id = 1 RETURNING color");
    } finally {
      schema.executeOnBoth("ROLLBACK");
    }
  }

  @Test
  void parameterOfACompositeTypeHasItsFields() throws SQLException {
    var item = new PGobject();
    item.setType("items");
    item.setValue("(1,2,red)");
    assertThat(schema.assertSameRows("SELECT (?).size", item)).isNotEmpty();
  }

  @Test
  void inferredTypeNeedsNoName() throws SQLException {
    var color = new PGobject();
    color.setType("color");
    color.setValue("blue");
    String sql =
        "SELECT count(*) FROM constrained_values.items WHERE  coalesce(NULL::constrained_values.color, ?) IS NOT NULL";
    // The driver reuses a prepared statement from its fifth execution on.
    for (int count = 0; count < 6; count++) {
      schema.assertSameRows(sql, color);
    }
    schema.executeOnBoth("SELECT set_config('search_path', 'public', false)");
    try {
      schema.assertSameRows(sql, color);
    } finally {
      schema.executeOnBoth("SET search_path = constrained_values");
    }
  }

  @Test
  void unusedParameterKeepsItsType() throws SQLException, IOException {
    schema.executeOnBoth(
        "PREPARE unused(required, int, color) AS SELECT count(*) FROM items WHERE id < $2");
    schema.assertSameRows("EXECUTE unused(1, 5, 'red')");
    for (String arguments : List.of("NULL, 5, 'red'", "1, 5, 'green'", "1, 5, NULL")) {
      schema.assertSameOutcome(
          arguments, connection -> Sql.queryRows(connection, "EXECUTE unused(" + arguments + ")"));
    }
  }

  @Test
  void sequenceBoundsAreCheckedAgainstItsPosition() throws SQLException {
    schema.executeOnBoth(
        "CREATE SEQUENCE numbers", "CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY)");
    String alterSql = "ALTER SEQUENCE numbers MINVALUE 100 START 100";
    Sql.assertSqlState("22023", schema.getOracleConnection(), alterSql);
    Sql.assertSqlState("22023", schema.getClusterConnection(), alterSql);
    schema.executeOnBoth(
        "SELECT setval('numbers', 150)",
        alterSql,
        "INSERT INTO tickets VALUES (DEFAULT), (DEFAULT), (DEFAULT)",
        "ALTER TABLE tickets ADD note text, ALTER id SET MINVALUE 2 SET START 2");
    schema.assertSameRows("INSERT INTO tickets DEFAULT VALUES RETURNING id, nextval('numbers')");
  }

  @Test
  void exclusionConstraintNeedsEqualityOnTheShardKey() throws SQLException {
    schema.executeOnBoth(
        "CREATE EXTENSION IF NOT EXISTS btree_gist",
        "CREATE TABLE bookings (room varchar(9), days int4range, EXCLUDE USING gist (room WITH =, days WITH &&)) WITH (shard_key = 'room')",
        "INSERT INTO bookings SELECT n % 9, int4range(n, n + 12) FROM generate_series(1, 50) n ON CONFLICT DO NOTHING");
    schema.assertSameRows("SELECT * FROM bookings ORDER BY room, days");

    Connection connection = schema.getClusterConnection();
    Sql.assertSqlState("23P01", connection, "INSERT INTO bookings VALUES ('1', '[2,3)')");
    for (String elements :
        List.of("days WITH &&", "room WITH <>, days WITH =", "lower(room) WITH =, days WITH &&")) {
      Sql.assertSqlState(
          "0A000",
          connection,
          "ALTER TABLE bookings ADD EXCLUDE USING gist (" + elements + ") WHERE (isempty(days))");
    }
  }
}
