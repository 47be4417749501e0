package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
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
  private static final String JOURNAL = "journal/bugs/lenient-statements.md";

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
  void skippedSubqueryRaisesNoErrorInAWrite() throws SQLException {
    schema.assertSameRows(
        "UPDATE orders SET amount = CASE WHEN amount > 0 THEN (SELECT max(100 / amount) FROM orders) END RETURNING amount");
  }

  @Test
  void groupedViewRowHasItsTypeInASubqueryBesideASystemRelation() throws SQLException {
    schema.executeOnBoth("CREATE VIEW all_orders AS SELECT buyer_id FROM orders");
    schema.assertSameRows(
        "SELECT (SELECT (coalesce(v)).buyer_id) FROM all_orders v, pg_am WHERE buyer_id = 5 GROUP BY v");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/untyped-key-argument.md",
      withExceptions = AssertionError.class)
  void untypedIntegerKeyHasItsBucketBesideATextKey() throws SQLException {
    schema.executeOnBoth(
        "CREATE TABLE tenants (id bigserial, name text) WITH (shard_key = 'name')");
    Connection connection = schema.getClusterConnection();
    assertThat(Sql.queryLong(connection, "SELECT kiloshard.next_id('7')") % Buckets.COUNT)
        .isEqualTo(Buckets.hashInteger(7));
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/split-writes.md", withExceptions = PSQLException.class)
  void skippedCallRaisesNoErrorBesideAWrite() throws SQLException {
    schema.executeOnBoth(
        "CREATE FUNCTION get_share(bigint) RETURNS int LANGUAGE sql STABLE AS 'SELECT 100 / amount FROM orders WHERE buyer_id = $1'");
    schema.assertSameRows(
        "WITH raised AS (UPDATE orders SET amount = 1 RETURNING amount) SELECT CASE WHEN count(*) = 0 THEN get_share(5) END FROM raised");
  }

  @Test
  void upsertRejectsAKeyThatALaterRowFrees() throws SQLException, IOException {
    checkUpsertsBesideTrigger("UPDATE", "suppress_redundant_updates_trigger");
  }

  @Test
  void upsertRejectsAnAssignedKeyThatALaterRowFrees() throws SQLException, IOException {
    schema.executeOnBoth(
        "CREATE FUNCTION assign_code() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.code := NEW.code + 0; RETURN NEW; END'");
    checkUpsertsBesideTrigger("INSERT OR UPDATE", "assign_code");
  }

  @Test
  void updateRejectsASwapOfGlobalKeys() throws SQLException, IOException {
    checkPairsOfRows("UPDATE codes SET code = %1$d + %2$d - code WHERE id IN (%1$d, %2$d)");
  }

  @Test
  void updateRejectsASwapByTheRowOfASubquery() throws SQLException, IOException {
    checkPairsOfRows(
        "UPDATE codes SET (code) = (SELECT %1$d + %2$d - code) WHERE id IN (%1$d, %2$d)");
  }

  @Test
  void updateRejectsASwapByATrigger() throws SQLException, IOException {
    checkPairsOfRows(
        "UPDATE codes SET code = NULL WHERE id IN (%1$d, %2$d)",
        "CREATE FUNCTION swap_code() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.code := OLD.code + OLD.code % 2 * 2 - 1; RETURN NEW; END'",
        "CREATE TRIGGER swap_code BEFORE UPDATE ON codes FOR EACH ROW EXECUTE FUNCTION swap_code()");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/keys-freed-too-late.md",
      withExceptions = AssertionError.class)
  void updateRejectsAKeyThatAnAfterTriggerFrees() throws SQLException, IOException {
    checkPairsOfRows(
        "UPDATE codes SET code = nullif(%2$d, id) WHERE id IN (%1$d, %2$d) AND line = 2",
        "ALTER TABLE codes ADD line int DEFAULT 1, DROP CONSTRAINT codes_pkey, ADD PRIMARY KEY (id, line)",
        "INSERT INTO codes SELECT n, NULL, 2 FROM generate_series(1, 40) n",
        "CREATE FUNCTION delete_holder() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM codes WHERE id = NEW.id AND line = 1; RETURN NULL; END'",
        "CREATE TRIGGER delete_holder AFTER UPDATE ON codes FOR EACH ROW EXECUTE FUNCTION delete_holder()");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/escrow-hides-errors.md",
      withExceptions = AssertionError.class)
  void escrowUpdateReportsTheErrorOfAnIndexExpression() throws SQLException {
    Connection connection = schema.getClusterConnection();
    Sql.executeSql(
        connection,
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int) WITH (shard_key = 'id')",
        "ALTER TABLE stock ALTER quantity SET (escrow)",
        "CREATE INDEX ON stock ((100 / quantity))",
        "INSERT INTO stock VALUES (1, 1)",
        "COMMIT",
        "BEGIN");

    Sql.assertSqlState(
        "22012", connection, "UPDATE stock SET quantity = quantity - 1 WHERE id = 1");
  }

  @Test
  void upsertOfSeveralRowsGeneratesColumnsFromTheProposedKeys() throws SQLException, IOException {
    schema.executeOnBoth(
        "CREATE TABLE shares (id int, name text UNIQUE, ratio int GENERATED ALWAYS AS (100 / id) STORED) WITH (shard_key = 'id')",
        "INSERT INTO shares VALUES (1, 'a')");
    String upsert = "INSERT INTO shares VALUES (0, 'a'), (2, 'b') ON CONFLICT DO NOTHING";
    schema.assertSameOutcome(upsert, connection -> Sql.tryExecuteSql(connection, upsert));
  }

  @Test
  void readOnlyModeRejectsTheWriteOfADeferredTrigger() throws SQLException, IOException {
    schema.executeOnBoth(
        "CREATE TABLE visits (id int)",
        "CREATE FUNCTION delete_visits() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM visits; RETURN NULL; END'",
        "CREATE CONSTRAINT TRIGGER delete_visits AFTER INSERT ON visits INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION delete_visits()",
        "COMMIT",
        "BEGIN",
        "INSERT INTO visits VALUES (1)",
        "SET TRANSACTION READ ONLY");
    schema.assertSameOutcome("COMMIT", connection -> Sql.tryExecuteSql(connection, "COMMIT"));
  }

  private void checkUpsertsBesideTrigger(String events, String functionName)
      throws SQLException, IOException {
    checkPairsOfRows(
        "INSERT INTO codes VALUES (%1$d, %2$d), (%2$d, -%2$d) ON CONFLICT (id) DO UPDATE SET code = excluded.code",
        "CREATE TRIGGER before_write BEFORE %s ON codes FOR EACH ROW EXECUTE FUNCTION %s()"
            .formatted(events, functionName));
  }

  /** Formats {@code write} with the IDs of two rows, whose global keys equal their IDs. */
  private void checkPairsOfRows(String write, String... definitions)
      throws SQLException, IOException {
    schema.executeOnBoth(
        "CREATE TABLE codes (id int PRIMARY KEY, code int UNIQUE) WITH (shard_key = 'id')");
    schema.executeOnBoth(definitions);
    schema.executeOnBoth("INSERT INTO codes SELECT n, n FROM generate_series(1, 40) n");
    // Only a pair of rows on different shards has no local index that checks it.
    schema.assertSameOutcome(
        "the number of accepted writes",
        connection -> {
          int acceptedCount = 0;
          for (int id = 1; id < 40; id += 2) {
            Sql.executeSql(connection, "SAVEPOINT attempt");
            String outcome = Sql.tryExecuteSql(connection, write.formatted(id, id + 1));
            acceptedCount += outcome.equals("success") ? 1 : 0;
            Sql.executeSql(connection, "ROLLBACK TO attempt");
          }
          return acceptedCount;
        });
  }
}
