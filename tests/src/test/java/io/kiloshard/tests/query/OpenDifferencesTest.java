package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.util.PSQLException;

/** The known differences from one PostgreSQL. Each test fails until its difference is removed. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OpenDifferencesTest {
  private static final String JOURNAL = "journal/bug-lenient-statements.md";

  private final MirroredSchema schema =
      new MirroredSchema(TestCluster.getShared(), "open_differences");

  OpenDifferencesTest() throws SQLException {
    schema.executeOnBoth(
        "CREATE TABLE orders (buyer_id bigint PRIMARY KEY, amount int) WITH (shard_key = 'buyer_id')",
        "CREATE TABLE open_rates (id int PRIMARY KEY, rate int) WITH (reference = true)",
        "INSERT INTO open_rates VALUES (1, 1)",
        "CREATE FUNCTION get_open_rate() RETURNS int LANGUAGE sql AS 'SELECT rate FROM open_rates'",
        "INSERT INTO orders SELECT n, 0 FROM generate_series(5, 50, 5) n");
  }

  @BeforeEach
  void beginTransaction() throws SQLException {
    schema.executeOnBoth("BEGIN");
  }

  @AfterEach
  void rollBackTransaction() throws SQLException {
    schema.executeOnBoth("ROLLBACK");
  }

  @AfterAll
  void dropSchema() throws SQLException {
    schema.close();
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = PSQLException.class)
  void skippedSubqueryRaisesNoErrorAfterAWrite() throws SQLException {
    schema.executeOnBoth("UPDATE orders SET amount = 0");
    schema.assertSameRows(
        "SELECT count(CASE WHEN amount > 0 THEN (SELECT max(100 / amount) FROM orders) END) FROM orders");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-cursor-calls-function-at-wrong-time.md",
      withExceptions = AssertionError.class)
  void cursorFunctionSeesALaterWrite() throws SQLException {
    schema.executeOnBoth(
        "DECLARE rates CURSOR FOR SELECT get_open_rate() FROM orders",
        "UPDATE open_rates SET rate = 2");
    schema.assertSameRows("FETCH 1 FROM rates");
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = PSQLException.class)
  void viewRowHasItsTypeBesideASystemRelation() throws SQLException {
    schema.executeOnBoth("CREATE VIEW all_orders AS SELECT buyer_id FROM orders");
    schema.assertSameRows(
        "SELECT (coalesce(v)).buyer_id FROM all_orders v, pg_am WHERE buyer_id = 5 LIMIT 1");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-untyped-key-argument.md",
      withExceptions = AssertionError.class)
  void untypedIntegerKeyHasItsBucketBesideATextKey() throws SQLException {
    schema.executeOnBoth(
        "CREATE TABLE tenants (id bigserial, name text) WITH (shard_key = 'name')");
    Connection connection = schema.getClusterConnection();
    assertThat(Sql.queryLong(connection, "SELECT kiloshard.next_id('7')") % Buckets.COUNT)
        .isEqualTo(Buckets.hashInteger(7));
  }
}
