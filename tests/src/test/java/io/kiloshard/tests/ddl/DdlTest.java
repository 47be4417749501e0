package io.kiloshard.tests.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

class DdlTest {
  private static final String CONCURRENT_INDEX_JOURNAL =
      "journal/bugs/concurrent-index-blocks-writes.md";

  private static TestCluster cluster;
  private static Connection first;
  private static Connection second;

  @BeforeAll
  static void createSchema() throws SQLException {
    cluster = TestCluster.builder().withShards(3).withProxies(2).start();
    first = cluster.openConnection(0);
    second = cluster.openConnection(1);
    Sql.executeSql(
        first,
        "CREATE TABLE orders (id bigserial, buyer int, code int, PRIMARY KEY (buyer, id)) WITH (shard_key = 'buyer')",
        "INSERT INTO orders SELECT n, n, n FROM generate_series(1, 50) n",
        "CREATE TABLE parts (k int, n int) PARTITION BY RANGE (n) WITH (shard_key = 'k')",
        "CREATE TABLE other_parts PARTITION OF parts DEFAULT",
        "CREATE TABLE plain (id int PRIMARY KEY)",
        "INSERT INTO plain VALUES (1)",
        "CREATE TABLE countries (id int PRIMARY KEY) WITH (reference)",
        "INSERT INTO countries VALUES (1)");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    first.close();
    second.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE orders ADD UNIQUE (code) DEFERRABLE",
        "ALTER TABLE orders DROP buyer",
        "ALTER TABLE orders ALTER buyer TYPE text",
        "ALTER TABLE orders ALTER buyer TYPE int8 USING buyer + 1000",
        "ALTER TABLE orders ADD number bigserial",
        "ALTER TABLE orders SET UNLOGGED",
        "ALTER TABLE orders ADD link int REFERENCES plain",
        "ALTER TABLE plain SET (shard_key = 'id'), ADD note text",
        "ALTER TABLE countries ADD weight float8 DEFAULT random()",
        "CREATE TABLE t (k numeric) WITH (shard_key = 'k')",
        "CREATE TABLE t (k int REFERENCES countries ON UPDATE CASCADE) WITH (shard_key = 'k')",
        "CREATE TABLE t (k int) WITH (reference = true)",
        "CREATE TABLE t (k int8) WITH (shard_key = 'k', parent = 'orders')",
        "CREATE TABLE t () INHERITS (plain)",
        "CREATE UNLOGGED TABLE v AS SELECT 1",
        "DO 'BEGIN DELETE FROM orders; END'",
        "DO 'BEGIN CREATE SCHEMA s; DELETE FROM orders; EXCEPTION WHEN duplicate_schema THEN NULL; END'",
        "DO $$BEGIN CREATE TABLE s (a text DEFAULT set_config('a.b', 'c', false)); EXCEPTION WHEN duplicate_table THEN NULL; END$$",
        "CREATE VIEW v AS SELECT date 'today'",
        "CREATE VIEW v AS SELECT lo_get(1)"
      })
  void refusesAndLeavesEveryShardUnchanged(String sql) throws SQLException {
    String fingerprint =
        "SELECT count(*) || '/' || sum(atttypid::int8) FROM pg_attribute WHERE NOT attisdropped";
    List<String> before = queryEachShard(fingerprint);
    assertThatThrownBy(() -> Sql.executeSql(first, sql))
        .hasFieldOrPropertyWithValue("SQLState", "0A000");
    assertThat(queryEachShard(fingerprint)).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"reference = true", "shard_key = 'room'"})
  void refusesTemporalPrimaryKey(String placement) throws SQLException {
    assumeTrue(
        first.getMetaData().getDatabaseMajorVersion() >= 18,
        "WITHOUT OVERLAPS needs PostgreSQL 18");
    Sql.executeSql(first, "CREATE EXTENSION IF NOT EXISTS btree_gist");
    Sql.assertSqlState(
        "0A000",
        first,
        "CREATE TABLE stays (room int, period daterange, PRIMARY KEY (room, period WITHOUT OVERLAPS)) WITH ("
            + placement
            + ")");
  }

  @Test
  void rollsBackEverywhereWhenOneShardFails() throws SQLException {
    assertThatThrownBy(
            () ->
                Sql.executeSql(
                    first, "ALTER TABLE orders ADD CONSTRAINT not_seven CHECK (buyer <> 7)"))
        .hasFieldOrPropertyWithValue("SQLState", "23514");
    assertThat(queryEachShard("SELECT count(*) FROM pg_constraint WHERE conname = 'not_seven'"))
        .containsOnly("0");
  }

  @Test
  void shardsEmptyTablesThatAForeignKeyJoinsInOneTransaction() throws SQLException {
    String shardParentSql = "ALTER TABLE carts SET (shard_key = 'buyer')";
    Sql.executeSql(
        first,
        "CREATE TABLE carts (id bigserial PRIMARY KEY, buyer int NOT NULL)",
        "CREATE TABLE cart_lines (cart bigint REFERENCES carts)");
    Sql.assertSqlState("0A000", first, shardParentSql);
    Sql.executeSql(first, "BEGIN", shardParentSql);
    Sql.assertSqlState("0A000", first, "COMMIT");

    Sql.executeSql(
        first,
        "BEGIN",
        shardParentSql,
        "ALTER TABLE cart_lines SET (shard_key = 'cart', parent = 'carts')",
        "COMMIT",
        "INSERT INTO carts (buyer) SELECT generate_series(1, 20)");
    assertThat(Sql.executeUpdate(first, "INSERT INTO cart_lines SELECT id FROM carts"))
        .isEqualTo(20);
    Sql.assertSqlState("23503", first, "DELETE FROM carts");
  }

  @Test
  void keepsPlacementThroughRenamesAndSavepoints() throws SQLException {
    Sql.executeSql(
        first,
        "BEGIN",
        "CREATE TABLE draft (k int PRIMARY KEY)",
        "ALTER TABLE draft SET (shard_key = 'k')",
        "INSERT INTO draft SELECT generate_series(1, 60)",
        "SAVEPOINT before_drop",
        "DROP TABLE draft",
        "ROLLBACK TO before_drop",
        "ALTER TABLE draft RENAME k TO key",
        "ALTER TABLE draft ALTER key TYPE bigint",
        "ALTER TABLE draft RENAME TO final",
        "COMMIT");
    assertThat(Sql.queryLong(second, "SELECT key FROM final WHERE key = 17")).isEqualTo(17);
    assertThat(Sql.queryLong(second, "SELECT count(*) FROM final")).isEqualTo(60);
    assertThat(queryEachShard("SELECT count(*) FROM final")).doesNotContain("0");
  }

  @Test
  void fillsExistingRowsWithOneTransactionTime() throws SQLException {
    Sql.executeSql(
        first,
        "CREATE TABLE stamped (k int, converted int) WITH (shard_key = 'k')",
        "INSERT INTO stamped SELECT generate_series(1, 60)",
        "ALTER TABLE stamped ADD added timestamptz DEFAULT now() - interval '1 day' NOT NULL,"
            + " ALTER converted TYPE timestamp USING localtimestamp; -- comment",
        "ALTER TABLE stamped ADD IF NOT EXISTS converted timestamp DEFAULT now()",
        "INSERT INTO stamped VALUES (61)");
    assertThat(
            Sql.queryRows(
                first, "SELECT count(DISTINCT added), count(DISTINCT converted) FROM stamped"))
        .containsExactly(List.of("2", "1"));
  }

  @Test
  void serializesConcurrentChanges() throws Exception {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var changes = new ArrayList<Future<?>>();
      for (int index = 0; index < 10; index++) {
        Connection connection = index % 2 == 0 ? first : second;
        String sql = "CREATE TABLE concurrent_" + index + " (k int) WITH (shard_key = 'k')";
        changes.add(executor.submit(() -> Sql.executeUpdate(connection, sql)));
      }
      for (int index = 0; index < changes.size(); index++) {
        changes.get(index).get();
        assertThat(Sql.executeUpdate(first, "INSERT INTO concurrent_" + index + " VALUES (1)"))
            .isOne();
      }
    }
  }

  @Test
  void doesNotFailATransactionOnSeveralShardsBecauseAnotherTableChanges() throws Exception {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> changes =
          executor.submit(
              () -> {
                for (int index = 0; index < 10; index++) {
                  Sql.executeSql(second, "CREATE TABLE unrelated (k int)", "DROP TABLE unrelated");
                }
                return null;
              });
      while (!changes.isDone()) {
        Sql.executeSql(
            first,
            "BEGIN",
            "UPDATE orders SET code = code",
            "INSERT INTO countries VALUES (2)",
            "INSERT INTO parts SELECT n, n FROM generate_series(1, 9000) n",
            "ROLLBACK");
      }
      changes.get();
    }
    assertThat(queryEachShard("SELECT count(*) FROM countries WHERE id = 2")).containsOnly("0");
  }

  @Test
  void publishesOrDiscardsAConcurrentIndexOnEveryShard() throws SQLException {
    Sql.executeSql(
        first,
        "CREATE TABLE indexed (k int, v int) WITH (shard_key = 'k')",
        "INSERT INTO indexed VALUES (1, 1), (1, 2)");
    assertThatThrownBy(
            () -> Sql.executeSql(second, "CREATE UNIQUE INDEX CONCURRENTLY ON indexed (k)"))
        .hasFieldOrPropertyWithValue("SQLState", "23505");
    Sql.executeSql(
        second,
        "CREATE UNIQUE INDEX CONCURRENTLY ON indexed (k, v)",
        "CREATE INDEX CONCURRENTLY IF NOT EXISTS indexed_k_v_idx ON indexed (v)");
    assertThat(
            queryEachShard(
                "SELECT string_agg(indexname, ',') FROM pg_indexes WHERE tablename = 'indexed'"))
        .containsOnly("indexed_k_v_idx");
  }

  @ParameterizedTest
  @CsvSource({
    "dropped_plain, INDEX, false, success",
    "cancelled_plain, INDEX, true, success",
    "dropped_unique, UNIQUE INDEX, false, success",
    "cancelled_unique, UNIQUE INDEX, true, 08007"
  })
  void concurrentDropBlocksNoWrite(
      String table, String kind, boolean isCancelled, String expectedOutcome) throws Exception {
    checkConcurrentDrop(
        table,
        "CREATE %s %s_index ON %2$s (k, v)".formatted(kind, table),
        isCancelled,
        expectedOutcome);
  }

  /** The first shard has an open transaction, so only its REINDEX fails. */
  @Test
  void concurrentDropRemovesAnInvalidIndexOfOneShard() throws SQLException {
    Sql.executeSql(
        first,
        "CREATE TABLE reindexed (k int, v int) WITH (shard_key = 'k')",
        "CREATE INDEX reindexed_index ON reindexed (v)");
    try (Connection shard = cluster.openShardConnection("shard-0");
        Connection migration = cluster.openConnection(0)) {
      Sql.executeSql(shard, "BEGIN", "LOCK public.reindexed IN ROW EXCLUSIVE MODE");
      Sql.executeSql(migration, "SET lock_timeout = '1s'");
      Sql.assertSqlState("55P03", migration, "REINDEX INDEX CONCURRENTLY reindexed_index");
      Sql.executeSql(shard, "COMMIT");
    }

    Sql.executeSql(first, "DROP INDEX CONCURRENTLY IF EXISTS reindexed_index_ccnew");

    assertThat(queryEachShard("SELECT 1 FROM pg_indexes WHERE indexname = 'reindexed_index_ccnew'"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNIQUE INDEX dropped_global_index ON dropped_global (v)",
        "INDEX dropped_global_index ON dropped_global (v, k) WITH (global = true)"
      })
  void concurrentDropOfAGlobalIndexBlocksNoWriteWhileItWaits(String definition) throws Exception {
    String dropSql = "DROP INDEX CONCURRENTLY dropped_global_index";
    Sql.executeSql(
        first,
        "DROP TABLE IF EXISTS dropped_global",
        "CREATE TABLE dropped_global (k int PRIMARY KEY, v int NOT NULL) WITH (shard_key = 'k')",
        "INSERT INTO dropped_global VALUES (1, 1)",
        "CREATE " + definition);
    CompletableFuture<String> drop;
    try (Connection holder = cluster.openConnection(0);
        Connection writer = cluster.openConnection(0)) {
      Sql.executeSql(holder, "BEGIN", "UPDATE dropped_global SET v = 3 WHERE k = 1");
      Sql.executeSql(writer, "SET lock_timeout = '1s'");
      Sql.assertSqlState("55P03", writer, dropSql);
      drop = startStatement(dropSql);
      assertThatThrownBy(() -> drop.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

      Sql.executeSql(
          writer, "INSERT INTO dropped_global SELECT n, -n FROM generate_series(2, 20) n");
      assertThat(drop).isNotDone();
      Sql.executeSql(holder, "COMMIT");
    }

    assertThat(drop.get()).isEqualTo("success");
    assertThat(
            queryEachShard("SELECT indexname FROM pg_indexes WHERE tablename = 'dropped_global'"))
        .containsOnly("dropped_global_pkey");
    Sql.executeSql(first, "UPDATE dropped_global SET v = 0");
  }

  /** The keys 1 to 50 exist before the build, which overlaps the transaction of {@code heldSql}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE filled SET v = 0 WHERE k = 1                                                   | success
          SAVEPOINT s; DELETE FROM filled WHERE k = 1; INSERT INTO filled VALUES (%1$d, 1)      | success
          INSERT INTO filled VALUES (%1$d, 1)                                                   | 23505
          INSERT INTO filled VALUES (%1$d, 1); COMMIT; BEGIN; DELETE FROM filled WHERE k = 1    | success
          INSERT INTO filled VALUES (%1$d, 1); COMMIT; BEGIN; DELETE FROM filled WHERE k = %1$d | success
          INSERT INTO filled VALUES (%1$d, 1); COMMIT; BEGIN; DELETE FROM filled WHERE k = 0    | 23505
          """)
  void concurrentBuildClaimsTheRowsThatChangeDuringItsFill(String heldSql, String expectedOutcome)
      throws Exception {
    checkConcurrentBuild("(v)", heldSql, expectedOutcome);
    checkConcurrentBuild("(v) INCLUDE (k)", heldSql, expectedOutcome);
  }

  private void checkConcurrentBuild(String indexColumns, String heldSql, String expectedOutcome)
      throws Exception {
    Sql.executeSql(
        first,
        "DROP TABLE IF EXISTS filled",
        "CREATE TABLE filled (k int PRIMARY KEY, v int) WITH (shard_key = 'k')",
        "INSERT INTO filled SELECT n, n FROM generate_series(1, 50) n");
    // A duplicate on the shard of key 1 would fail in that shard's own index.
    int otherShardKey =
        Integer.parseInt(
            queryEachShard("SELECT max(k) FROM public.filled HAVING min(k) > 1").getFirst());
    Sql.executeSql(first, "DELETE FROM filled WHERE k = " + otherShardKey);
    CompletableFuture<String> build;
    try (Connection shard = cluster.openShardConnection("shard-0");
        Connection holder = cluster.openConnection(0);
        Connection writer = cluster.openConnection(0)) {
      Sql.executeSql(shard, "BEGIN", "LOCK kiloshard.catalog IN EXCLUSIVE MODE");
      build = startStatement("CREATE UNIQUE INDEX CONCURRENTLY ON filled " + indexColumns);
      Polling.waitUntil(
          "the shards have built their indexes",
          () ->
              !queryEachShard("SELECT 1 FROM pg_locks WHERE locktype = 'relation' AND NOT granted")
                  .isEmpty());
      Sql.executeSql(holder, ("BEGIN; " + heldSql.formatted(otherShardKey)).split("; "));
      Sql.executeSql(shard, "COMMIT");
      assertThatThrownBy(() -> build.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      // As autovacuum does, this skips a locked table. It would otherwise wait for the build.
      Sql.executeSql(
          shard, "SET lock_timeout = '10s'", "VACUUM (ANALYZE, SKIP_LOCKED) public.filled");

      Sql.executeSql(
          writer,
          "SET lock_timeout = '2s'",
          "INSERT INTO filled SELECT n, n FROM generate_series(101, 110) n",
          "UPDATE filled SET v = -v WHERE k = 101");
      Sql.executeSql(holder, "COMMIT");
    }

    assertThat(build.get()).isEqualTo(expectedOutcome);
    if (expectedOutcome.equals("success")) {
      for (List<String> row : Sql.queryRows(second, "SELECT k, v FROM filled")) {
        assertThat(Sql.queryRows(second, "SELECT k, v FROM filled WHERE v = " + row.getLast()))
            .containsExactly(row);
        Sql.assertSqlState(
            "23505", second, "INSERT INTO filled VALUES (-1, " + row.getLast() + ")");
      }
    }
  }

  @Test
  void concurrentDropKeepsAnIndexThatAConstraintNeeds() throws SQLException {
    Sql.executeSql(
        first,
        "CREATE TABLE needed (k int PRIMARY KEY, v int) WITH (shard_key = 'k')",
        "CREATE UNIQUE INDEX needed_index ON needed (k, v)",
        "CREATE TABLE needing (k int, v int, FOREIGN KEY (k, v) REFERENCES needed (k, v)) WITH (shard_key = 'k')",
        "DROP INDEX CONCURRENTLY IF EXISTS no_such_index");

    Sql.assertSqlState("2BP01", first, "DROP INDEX CONCURRENTLY needed_pkey");
    Sql.assertSqlState("2BP01", first, "DROP INDEX CONCURRENTLY needed_index");
    Sql.assertSqlState("42704", first, "DROP INDEX CONCURRENTLY no_such_index");
    Sql.assertSqlState("42809", first, "DROP INDEX CONCURRENTLY needed");
  }

  @Test
  @ExpectedToFail(value = CONCURRENT_INDEX_JOURNAL, withExceptions = LockTimeoutException.class)
  void concurrentDropOfAGlobalKeyBlocksNoWriteDuringItsSchemaChange() throws Exception {
    Sql.executeSql(
        first,
        "CREATE TABLE claimed (k int PRIMARY KEY, v int) WITH (shard_key = 'k')",
        "CREATE UNIQUE INDEX claimed_index ON claimed (v)");
    CompletableFuture<String> drop;
    String outcome;
    try (Connection shard = cluster.openShardConnection("shard-0");
        Connection writer = cluster.openConnection(0)) {
      Sql.executeSql(shard, "BEGIN", "LOCK kiloshard.ddl_log IN EXCLUSIVE MODE");
      drop = startStatement("DROP INDEX CONCURRENTLY claimed_index");
      Polling.waitUntil("the drop waits", cluster::hasLockWaiter);
      Sql.executeSql(writer, "SET lock_timeout = '50ms'");
      outcome = Sql.tryExecuteSql(writer, "INSERT INTO claimed VALUES (1, 1)");
    }
    assertThat(drop.get()).isEqualTo("success");

    requireNoLockTimeout(outcome);
  }

  /** The first shard always has a writer, so the build's last lock has to wait. */
  @Test
  @ExpectedToFail(value = CONCURRENT_INDEX_JOURNAL, withExceptions = LockTimeoutException.class)
  void concurrentBuildOfAGlobalKeyBlocksNoWriteBesideOverlappingWriters() throws Exception {
    Sql.executeSql(first, "CREATE TABLE overlapped (k int, v int) WITH (shard_key = 'k')");
    String lock = "BEGIN; LOCK public.overlapped IN ROW EXCLUSIVE MODE NOWAIT";
    CompletableFuture<String> build;
    String outcome;
    try (Connection even = cluster.openShardConnection("shard-0");
        Connection odd = cluster.openShardConnection("shard-0");
        Connection writer = cluster.openConnection(0)) {
      Sql.executeSql(writer, "SET lock_timeout = '50ms'");
      Sql.executeSql(even, lock);
      build = startStatement("CREATE UNIQUE INDEX CONCURRENTLY ON overlapped (v)");
      List<Connection> holders = List.of(even, odd);
      while (!build.isDone() && Sql.tryExecuteSql(holders.getLast(), lock).equals("success")) {
        Sql.executeSql(holders.getFirst(), "COMMIT");
        holders = holders.reversed();
        Thread.sleep(50);
      }
      outcome = Sql.tryExecuteSql(writer, "DELETE FROM overlapped");
    }
    assertThat(build.get()).isEqualTo("success");

    requireNoLockTimeout(outcome);
  }

  private static void requireNoLockTimeout(String outcome) throws LockTimeoutException {
    if (outcome.equals("55P03")) {
      throw new LockTimeoutException();
    }
    assertThat(outcome).isEqualTo("success");
  }

  private static final class LockTimeoutException extends Exception {}

  /** Drops the index {@code table}_index beside an open transaction that has written the table. */
  private static void checkConcurrentDrop(
      String table, String createSql, boolean isCancelled, String expectedOutcome)
      throws Exception {
    Sql.executeSql(
        first,
        "CREATE TABLE %s (k int, v int) WITH (shard_key = 'k')".formatted(table),
        "INSERT INTO %s VALUES (1, 1)".formatted(table),
        createSql);
    String insert = "INSERT INTO %s VALUES (1, 2)".formatted(table);
    String writeOutcome;
    CompletableFuture<String> drop;
    try (Connection holder = cluster.openConnection(0);
        Connection writer = cluster.openConnection(0)) {
      Sql.executeSql(holder, "BEGIN", "UPDATE %s SET v = 3 WHERE k = 1".formatted(table));
      drop = startStatement("DROP INDEX CONCURRENTLY %s_index".formatted(table));
      Polling.waitUntil("the drop waits", cluster::hasLockWaiter);
      Sql.executeSql(writer, "SET lock_timeout = '2s'");
      writeOutcome = Sql.tryExecuteSql(writer, insert);
      if (isCancelled) {
        second.unwrap(PGConnection.class).cancelQuery();
        drop.get();
      }
      Sql.executeSql(holder, "COMMIT");
    }

    assertThat(List.of(drop.get(), writeOutcome)).containsExactly(expectedOutcome, "success");
    Polling.waitUntil(
        "no shard has an index of the table",
        () ->
            queryEachShard("SELECT 1 FROM pg_indexes WHERE tablename = '" + table + "'").isEmpty());
    Sql.executeSql(first, insert, "CREATE INDEX %s_index ON %1$s (k)".formatted(table));
  }

  /** Each shard's REINDEX waits for one transaction, and the other one queues behind it. */
  @Test
  void reindexOutlastsADeadlockWithCrossShardWrites() throws Exception {
    Sql.executeSql(
        first,
        "CREATE TABLE rebuilt (k int PRIMARY KEY, v int UNIQUE, n int) WITH (shard_key = 'k')",
        "INSERT INTO rebuilt SELECT n, n FROM generate_series(1, 50) n");
    List<List<String>> keys = cluster.queryShards("SELECT min(k), max(k) FROM public.rebuilt");
    String update = "UPDATE rebuilt SET n = 1 WHERE k = ";
    try (Connection left = cluster.openConnection(0);
        Connection right = cluster.openConnection(0)) {
      Sql.executeSql(left, "BEGIN", update + keys.get(0).getFirst());
      Sql.executeSql(right, "BEGIN", update + keys.get(1).getFirst());
      CompletableFuture<String> reindex = startStatement("REINDEX INDEX rebuilt_v_key");
      Polling.waitUntil(
          "two shards wait",
          () -> queryEachShard("SELECT 1 FROM pg_locks WHERE NOT granted").size() == 2);
      var leftOutcome =
          CompletableFuture.supplyAsync(
              () -> Sql.tryExecuteSql(left, update + keys.get(1).getLast() + "; COMMIT"),
              Thread::startVirtualThread);
      String rightOutcome = Sql.tryExecuteSql(right, update + keys.get(0).getLast() + "; COMMIT");

      assertThat(List.of(reindex.get(), leftOutcome.get(), rightOutcome)).containsOnly("success");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE normalized.users", "SCHEMA CONCURRENTLY normalized"})
  void reindexOfATableRefillsTheClaimsOfAReplacedFunction(String target) throws SQLException {
    String function =
        "CREATE OR REPLACE FUNCTION normalized.fold_email(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT %s($1)'";
    Sql.executeSql(
        first,
        "CREATE SCHEMA normalized",
        function.formatted("btrim"),
        "CREATE TABLE normalized.users (k int, email text) WITH (shard_key = 'k')",
        "CREATE UNIQUE INDEX ON normalized.users (normalized.fold_email(email))",
        "INSERT INTO normalized.users VALUES (0, 'Ann')",
        function.formatted("lower"));

    Sql.executeSql(first, "REINDEX " + target);

    for (int key = 1; key < 10; key++) {
      Sql.assertSqlState(
          "23505", first, "INSERT INTO normalized.users VALUES (" + key + ", 'Ann')");
    }
    Sql.executeSql(first, "DROP SCHEMA normalized CASCADE");
  }

  @Test
  void reindexOfAGlobalKeyLocksNoTableOfAnotherSchema() throws SQLException {
    for (String schema : List.of("north", "south")) {
      Sql.executeSql(
          first,
          "CREATE SCHEMA " + schema,
          "CREATE TABLE " + schema + ".tenants (k int, email text UNIQUE) WITH (shard_key = 'k')");
    }
    try (Connection writer = cluster.openConnection(1)) {
      Sql.executeSql(writer, "BEGIN", "INSERT INTO south.tenants VALUES (1, 'a')");

      assertThat(Sql.tryExecuteSql(first, "REINDEX INDEX north.tenants_email_key"))
          .isEqualTo("success");
      Sql.executeSql(writer, "ROLLBACK");
    } finally {
      Sql.executeSql(first, "DROP SCHEMA north, south CASCADE");
    }
  }

  private static CompletableFuture<String> startStatement(String sql) {
    return CompletableFuture.supplyAsync(
        () -> Sql.tryExecuteSql(second, sql), Thread::startVirtualThread);
  }

  private static List<String> queryEachShard(String sql) throws SQLException {
    return cluster.queryShards(sql).stream().map(List::getFirst).toList();
  }
}
