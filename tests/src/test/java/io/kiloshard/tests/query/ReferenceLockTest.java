package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A row lock on a reference table holds against every copy, and against nothing else. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReferenceLockTest {
  private static final int ACCOUNT_COUNT = 12;
  private static final String JOIN =
      "SELECT c.uses FROM coupons c JOIN accounts a ON a.id = %d WHERE c.id = 1 ";

  private final TestCluster cluster = TestCluster.getShared();
  private final Connection holder = openConnection();
  private final Connection other = openConnection();

  ReferenceLockTest() throws SQLException {
    Sql.executeSql(
        holder,
        "CREATE SCHEMA reference_locks",
        "CREATE TABLE coupons (id int PRIMARY KEY, uses int) WITH (reference = true)",
        "CREATE TABLE rates (region text, day date, PRIMARY KEY (region, day)) WITH (reference = true)",
        "CREATE TABLE accounts (id int PRIMARY KEY, coupon_id int REFERENCES coupons) WITH (shard_key = 'id')",
        "INSERT INTO coupons VALUES (1, 0), (2, 0)",
        "INSERT INTO rates VALUES ('a\"b', '2030-01-02')",
        "INSERT INTO accounts SELECT generate_series(1, " + ACCOUNT_COUNT + ")");
  }

  @AfterEach
  void rollBack() throws SQLException {
    Sql.executeSql(holder, "ROLLBACK");
    Sql.executeSql(other, "ROLLBACK", "RESET lock_timeout");
  }

  @AfterAll
  void dropSchema() throws SQLException {
    try (holder;
        other) {
      Sql.executeSql(holder, "DROP SCHEMA reference_locks CASCADE");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UPDATE accounts SET coupon_id = 1 WHERE id = %d | SELECT FROM coupons WHERE id = 1 FOR UPDATE NOWAIT",
        "TABLE coupons FOR UPDATE | UPDATE accounts SET coupon_id = 1 WHERE id = %d",
        JOIN + "FOR SHARE | SELECT * FROM coupons FOR NO KEY UPDATE NOWAIT",
        JOIN
            + "FOR UPDATE OF c | SELECT FROM coupons c, accounts a WHERE a.id = 1 AND c.id = 1 FOR KEY SHARE OF c NOWAIT",
        JOIN + "FOR SHARE OF c | UPDATE coupons SET uses = 1 WHERE id = 1",
        "SELECT count(*) FROM (SELECT FROM coupons FOR UPDATE) locked | " + JOIN + "FOR SHARE OF c",
        "SELECT FROM rates r, accounts FOR UPDATE OF r | SELECT FROM rates r, accounts WHERE id = %d FOR SHARE OF r NOWAIT"
      })
  void conflictsOnEveryCopy(String heldSql, String blockedSql) throws SQLException {
    Sql.executeSql(other, "SET lock_timeout = '20ms'");
    for (int accountId = 1; accountId <= ACCOUNT_COUNT; accountId++) {
      Sql.executeSql(holder, "BEGIN", heldSql.formatted(accountId));
      Sql.assertSqlState("55P03", other, blockedSql.formatted(accountId));
      Sql.executeSql(holder, "ROLLBACK");
    }
  }

  @Test
  void otherRowsStayFree() throws SQLException {
    Sql.executeSql(
        holder,
        "BEGIN",
        JOIN.formatted(1) + "FOR UPDATE OF c",
        "UPDATE coupons SET uses = uses WHERE id = 1");
    Sql.executeSql(
        other,
        "SET lock_timeout = '20s'",
        "BEGIN",
        "UPDATE coupons SET uses = 1 WHERE id = 2",
        "UPDATE accounts SET coupon_id = 2");
    assertThat(
            Sql.queryRows(
                other,
                "SELECT c.id FROM coupons c, accounts a WHERE a.id = 2 FOR UPDATE OF c SKIP LOCKED"))
        .containsExactly(List.of("2"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE coupons SET uses = uses + 1 WHERE id = (%s) RETURNING id",
        "UPDATE coupons c SET uses = 7 FROM (%s) next (n) WHERE c.id = next.n RETURNING n",
        "WITH next AS (%s) UPDATE coupons SET uses = 7 FROM next WHERE coupons.id = next.id RETURNING next.*",
        "DELETE FROM coupons WHERE id IN (%s) RETURNING id"
      })
  void writeLocksOnlyTheRowsOfItsLimitedSubquery(String template) throws SQLException {
    String write =
        template.formatted("SELECT id FROM coupons ORDER BY id LIMIT ? FOR UPDATE SKIP LOCKED");
    Sql.executeSql(holder, "BEGIN");
    Sql.executeSql(other, "SET lock_timeout = '5s'", "BEGIN");

    assertThat(Sql.queryRows(holder, write, 1)).containsExactly(List.of("1"));
    assertThat(Sql.queryRows(other, write, 1)).containsExactly(List.of("2"));
    assertThat(Sql.executeUpdate(other, "INSERT INTO coupons VALUES (3, 0)")).isOne();
    Sql.assertSqlState("55P03", other, JOIN.formatted(1) + "FOR KEY SHARE OF c NOWAIT");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/reference-subquery-locks-table.md",
      withExceptions = AssertionError.class)
  void subqueryWithoutALimitLocksOnlyItsRows() throws SQLException {
    Sql.executeSql(
        holder,
        "BEGIN",
        "SELECT count(*) FROM (SELECT FROM coupons WHERE id = 1 FOR UPDATE) locked");
    Sql.executeSql(other, "SET lock_timeout = '1s'");

    assertThat(Sql.tryExecuteSql(other, "UPDATE coupons SET uses = uses WHERE id = 2"))
        .isEqualTo("success");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/reference-subquery-locks-table.md",
      withExceptions = SQLException.class)
  void skipLockedSkipsTheLockOfAForeignKeyCheckOnAnyCopy() throws SQLException {
    Sql.executeSql(other, "SET lock_timeout = '1s'");
    for (int accountId = 1; accountId <= ACCOUNT_COUNT; accountId++) {
      Sql.executeSql(holder, "BEGIN", "UPDATE accounts SET coupon_id = 1 WHERE id = " + accountId);
      assertThat(
              Sql.queryLong(
                  other, "SELECT id FROM coupons ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"))
          .isEqualTo(2);
      Sql.executeSql(holder, "ROLLBACK");
    }
  }

  @Test
  void concurrentWorkersTakeEachRowOnce() throws Exception {
    Sql.executeSql(
        holder,
        "CREATE TABLE jobs (id int PRIMARY KEY, run_count int) WITH (reference = true)",
        "INSERT INTO jobs SELECT generate_series(1, " + 10 * ACCOUNT_COUNT + "), 0");

    runClients(
        (connection, accountId) ->
            Sql.executeSql(
                connection,
                "UPDATE jobs SET run_count = run_count + 1 WHERE id = (SELECT id FROM jobs WHERE run_count = 0 ORDER BY id LIMIT 1 FOR UPDATE %s)"
                    .formatted(accountId % 2 == 0 ? "SKIP LOCKED" : "")));

    assertThat(Sql.queryRows(holder, "SELECT DISTINCT run_count FROM jobs"))
        .containsExactly(List.of("1"));
    assertThat(countDistinctCopies("jobs")).isOne();
  }

  @Test
  void lockersOnDifferentShardsLoseNoIncrement() throws Exception {
    long before = Sql.queryLong(holder, "SELECT uses FROM coupons WHERE id = 1");
    runClients(
        (connection, accountId) -> {
          Sql.executeSql(connection, "BEGIN");
          long uses = Sql.queryLong(connection, JOIN.formatted(accountId) + "FOR UPDATE OF c");
          Sql.executeSql(
              connection, "UPDATE coupons SET uses = " + (uses + 1) + " WHERE id = 1", "COMMIT");
        });
    assertThat(Sql.queryLong(holder, "SELECT uses FROM coupons WHERE id = 1"))
        .isEqualTo(before + 10 * ACCOUNT_COUNT);
  }

  @Test
  void concurrentWritesKeepCopiesEqual() throws Exception {
    runClients(
        (connection, accountId) ->
            Sql.executeSql(
                connection,
                "INSERT INTO coupons VALUES (%d, 1) ON CONFLICT (id) DO UPDATE SET uses = coupons.uses + 1"
                    .formatted(10 + accountId % 3),
                "UPDATE coupons SET uses = uses * 2 % 1000 WHERE id = "
                    + (10 + (accountId + 1) % 3),
                "DELETE FROM coupons WHERE uses % 4 = 0 AND id = " + (10 + (accountId + 2) % 3)));
    assertThat(countDistinctCopies("coupons")).isOne();
    Sql.executeSql(holder, "DELETE FROM coupons WHERE id >= 10");
  }

  @Test
  void triggerOfAnActionReadsOneStateOnAllCopies() throws Exception {
    Sql.executeSql(
        holder,
        "CREATE TABLE factors (id int PRIMARY KEY, factor int) WITH (reference = true)",
        "INSERT INTO factors VALUES (1, 0)");
    createPricedTables("priced", 10 * ACCOUNT_COUNT, "(SELECT factor FROM factors)");
    var lastId = new AtomicInteger();

    runClients(
        (connection, _) ->
            Sql.executeSql(
                connection,
                "UPDATE factors SET factor = factor + 1",
                "DELETE FROM priced_discounts WHERE id = " + lastId.incrementAndGet()));

    assertThat(Sql.queryLong(holder, "SELECT count(price) FROM priced"))
        .isEqualTo(10 * ACCOUNT_COUNT);
    assertThat(countDistinctCopies("priced")).isOne();
  }

  @ParameterizedTest
  @CsvSource({"committed, READ COMMITTED", "repeatable, REPEATABLE READ"})
  void actionWithAReadingTriggerLocksNoTable(String table, String isolation) throws SQLException {
    createPricedTables(table, 2, "(SELECT min(id) FROM coupons)");
    Sql.executeSql(other, "BEGIN", "UPDATE " + table + " SET price = 7 WHERE id = 2");

    Sql.executeSql(
        holder,
        "BEGIN ISOLATION LEVEL " + isolation,
        "SET LOCAL lock_timeout = '1s'",
        "DELETE FROM " + table + "_discounts WHERE id = 1",
        "COMMIT");

    assertThat(Sql.queryLong(holder, "SELECT price FROM " + table + " WHERE id = 1")).isOne();
    assertThat(countDistinctCopies(table)).isOne();
  }

  @Test
  void repeatableReadWritesAfterLocksWithDifferentSettings() throws SQLException {
    Sql.executeSql(
        holder,
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "LOCK coupons IN SHARE ROW EXCLUSIVE MODE",
        "SET LOCAL lock_timeout = '7s'",
        "LOCK accounts IN SHARE MODE");

    assertThat(Sql.executeUpdate(holder, "UPDATE coupons SET uses = uses WHERE id = 2")).isOne();
    assertThat(Sql.queryLong(holder, "SELECT count(*) FROM accounts")).isEqualTo(ACCOUNT_COUNT);
  }

  @Test
  void secondLockBeforeTheSnapshotObeysANewLockTimeout() throws SQLException {
    Sql.executeSql(other, "BEGIN", "LOCK accounts");
    Sql.executeSql(
        holder,
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "SET LOCAL statement_timeout = '30s'",
        "LOCK coupons IN SHARE MODE",
        "SET LOCAL lock_timeout = '50ms'");

    Sql.assertSqlState("55P03", holder, "LOCK accounts IN SHARE MODE");
  }

  @Test
  void actionIsRefusedOnlyIfItsTriggerMakesTheCopiesDiffer() throws SQLException {
    createPricedTables("counted", 3, "(SELECT count(*) FROM counted_discounts)");
    Sql.executeSql(
        holder,
        "INSERT INTO counted_discounts SELECT generate_series(4, 40000)",
        "DELETE FROM counted_discounts WHERE id = 1");
    assertThat(Sql.queryLong(holder, "SELECT price FROM counted WHERE id = 1")).isEqualTo(39_999);

    // The other copies receive these rows in two statements.
    assertThatThrownBy(() -> Sql.executeSql(holder, "DELETE FROM counted_discounts"))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("0A000"));
    Sql.executeSql(holder, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    Sql.assertSqlState("40001", holder, "DELETE FROM counted_discounts");
    Sql.executeSql(holder, "ROLLBACK");
    assertThat(Sql.queryLong(holder, "SELECT count(discount) FROM counted")).isEqualTo(2);
    assertThat(countDistinctCopies("counted")).isOne();

    Sql.executeSql(holder, "UPDATE counted SET discount = NULL", "DELETE FROM counted_discounts");
    assertThat(countDistinctCopies("counted")).isOne();
  }

  /** Another write of the target needs the tables of its actions, and would deadlock. */
  @Test
  void repeatedWriteLocksNoOtherTableWhileItWaitsForItsTarget() throws Exception {
    createPricedTables("queued", 3, "(SELECT count(*) FROM queued_discounts)");
    Sql.executeSql(holder, "INSERT INTO queued_discounts SELECT generate_series(4, 40000)");
    Sql.executeSql(other, "BEGIN", "LOCK queued_discounts IN ROW EXCLUSIVE MODE");
    String lockQuery = "SELECT granted FROM pg_locks WHERE mode = 'ShareRowExclusiveLock'";

    // The copies differ after the first attempt, so the second one takes table locks.
    var deletion =
        new FutureTask<>(() -> Sql.tryExecuteSql(holder, "DELETE FROM queued_discounts"));
    Thread.startVirtualThread(deletion);
    try {
      Polling.waitUntil(
          "the second attempt waits", () -> cluster.queryShards(lockQuery).contains(List.of("f")));
      assertThat(cluster.queryShards(lockQuery)).doesNotContain(List.of("t"));
    } finally {
      Sql.executeSql(other, "ROLLBACK");
    }
    assertThat(deletion.get()).isEqualTo("0A000");
  }

  @ParameterizedTest
  @CsvSource({"int, CASCADE", "varchar(9), NO ACTION"})
  void longDeleteOfASelfReferencingTableIsOneStatementOnEachCopy(String keyType, String action)
      throws SQLException {
    Sql.executeSql(
        holder,
        "CREATE TABLE nodes (day date DEFAULT '2030-01-02', id %1$s, parent %1$s, PRIMARY KEY (id, day), FOREIGN KEY (parent, day) REFERENCES nodes ON DELETE %2$s) WITH (reference = true)"
            .formatted(keyType, action),
        "CREATE INDEX ON nodes (parent, day)",
        "INSERT INTO nodes (id, parent) VALUES ('0', NULL), ('1', NULL)",
        "INSERT INTO nodes (id, parent) SELECT n, 1 FROM generate_series(2, 16000) n",
        "ANALYZE nodes");
    try {
      assertThat(Sql.executeUpdate(holder, "DELETE FROM nodes WHERE id::int > 0"))
          .isEqualTo(16_000);
      assertThat(Sql.queryLong(holder, "SELECT count(*) FROM accounts, nodes"))
          .isEqualTo(ACCOUNT_COUNT);
    } finally {
      Sql.executeSql(holder, "DROP TABLE nodes");
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/long-reference-delete-fails.md",
      withExceptions = SQLException.class)
  void longDeleteByACharacterKeyIsOneStatementOnEachCopy() throws SQLException {
    longDeleteOfASelfReferencingTableIsOneStatementOnEachCopy("char(9)", "CASCADE");
  }

  /** Deleting a row of {@code name}_discounts sets a price in {@code name} to {@code priceSql}. */
  private void createPricedTables(String name, int rowCount, String priceSql) throws SQLException {
    for (String template :
        List.of(
            "CREATE TABLE %1$s_discounts (id int PRIMARY KEY) WITH (reference = true)",
            "CREATE TABLE %1$s (id int PRIMARY KEY, discount int REFERENCES %1$s_discounts ON DELETE SET NULL, price int) WITH (reference = true)",
            "INSERT INTO %1$s_discounts SELECT generate_series(1, %2$d)",
            "INSERT INTO %1$s SELECT id, id FROM %1$s_discounts",
            "CREATE FUNCTION set_%1$s() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.price := %3$s; RETURN NEW; END'",
            "CREATE TRIGGER set_price BEFORE UPDATE ON %1$s FOR EACH ROW EXECUTE FUNCTION set_%1$s()")) {
      Sql.executeSql(holder, template.formatted(name, rowCount, priceSql));
    }
  }

  private long countDistinctCopies(String table) throws SQLException {
    return Sql.queryLong(
        holder,
        "SELECT count(DISTINCT rows) FROM (SELECT string_agg(c::text, '' ORDER BY c.id) AS rows FROM accounts a, %s c GROUP BY a.id) copies"
            .formatted(table));
  }

  private interface ClientAction {
    void runOnce(Connection connection, int accountId) throws SQLException;
  }

  private void runClients(ClientAction action) throws Exception {
    List<Callable<Integer>> clients =
        IntStream.rangeClosed(1, ACCOUNT_COUNT)
            .<Callable<Integer>>mapToObj(
                accountId ->
                    () -> {
                      try (Connection connection = openConnection()) {
                        for (int round = 0; round < 10; round++) {
                          action.runOnce(connection, accountId);
                        }
                      }
                      return accountId;
                    })
            .toList();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var result : executor.invokeAll(clients)) {
        result.get();
      }
    }
  }

  private Connection openConnection() throws SQLException {
    Connection connection = cluster.openConnection();
    connection.setSchema("reference_locks");
    return connection;
  }
}
