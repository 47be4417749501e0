package io.kiloshard.tests.query;

import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.TestCluster;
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
}
