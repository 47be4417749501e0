package io.kiloshard.tests.ddl;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Compares a table with monthly partitions, a global index and a global key with PostgreSQL's. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TimePartitionTest {
  private static final int MERCHANT_COUNT = 2;

  /** Is on another shard than buyer 1. */
  private static final int OTHER_BUYER =
      IntStream.range(2, 99)
          .filter(buyer -> (Buckets.hashInteger(buyer) - Buckets.hashInteger(1)) % 2 != 0)
          .findFirst()
          .orElseThrow();

  private static final String PAGE =
      "SELECT * FROM orders WHERE merchant = %d ORDER BY day %2$s, id %2$s LIMIT 20";
  private static final String COLUMNS =
      "(buyer int, id int, merchant int NOT NULL, day date NOT NULL, code text, note text, PRIMARY KEY (buyer, id, day))";
  private static final String CREATE_INDEX =
      "CREATE INDEX by_merchant ON orders (merchant, day, id) INCLUDE (code, note) WITH (global = true)";
  private static final String CREATE_KEY = "CREATE UNIQUE INDEX by_code ON orders (code, day)";
  private static final String FILL =
      "INSERT INTO %s SELECT n %% 199, n, n %% 2, date '%s' + n %% %d, 'code ' || n FROM generate_series(%d, %d) n";

  private final TestCluster cluster =
      TestCluster.builder().withShards(2).withAgents(2).withProxies(1).start();
  private final MirroredSchema schema;
  private final Connection connection;

  TimePartitionTest() throws SQLException {
    schema = new MirroredSchema(cluster, "monthly");
    connection = schema.getClusterConnection();
  }

  @BeforeEach
  void createTable() throws SQLException {
    schema.executeOnBoth(
        "DROP TABLE IF EXISTS orders, january, february, march, april",
        "CREATE TABLE orders " + COLUMNS + " PARTITION BY RANGE (day) WITH (shard_key = 'buyer')",
        "CREATE TABLE january PARTITION OF orders FOR VALUES FROM ('2026-01-01') TO ('2026-02-01')",
        "CREATE TABLE february PARTITION OF orders FOR VALUES FROM ('2026-02-01') TO ('2026-03-01') PARTITION BY HASH (day)",
        "CREATE TABLE february_0 PARTITION OF february FOR VALUES WITH (MODULUS 2, REMAINDER 0)",
        "CREATE TABLE february_1 PARTITION OF february FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
        FILL.formatted("orders", "2026-01-01", 59, 1, 3000));
  }

  @AfterAll
  void stopCluster() throws SQLException {
    try (cluster) {
      schema.close();
    }
  }

  @Test
  void indexFollowsWritesAndChangesOfThePartitions() throws SQLException {
    schema.executeOnBoth(CREATE_INDEX);
    assertIndexIsExact();
    for (String change :
        List.of(
            "CREATE TABLE others PARTITION OF orders DEFAULT; INSERT INTO orders VALUES (1, -1, 1, '2026-03-05'), (2, -2, 0, '2025-01-01')",
            "UPDATE orders SET day = '2026-03-09', merchant = 0 WHERE buyer = 5 AND id = 5 AND day = '2026-01-06'",
            "INSERT INTO january VALUES (3, -3, 1, '2026-01-01'); DELETE FROM february WHERE id = 58",
            // The default partition of the entries still has those of the moved rows.
            "CREATE TABLE march (LIKE orders) WITH (shard_key = 'buyer')",
            """
            BEGIN; INSERT INTO march SELECT * FROM others WHERE day > '2026-01-01'; DELETE FROM others WHERE day > '2026-01-01';
            ALTER TABLE orders ATTACH PARTITION march FOR VALUES FROM ('2026-03-01') TO ('2026-04-01'); COMMIT""",
            "ALTER TABLE march RENAME TO april; TRUNCATE april; DROP TABLE others",
            "ALTER TABLE orders DETACH PARTITION february; TRUNCATE february",
            // The outbox keeps records for which no partition exists.
            "BEGIN; UPDATE orders SET note = 'last' WHERE id < 9; DROP TABLE january; INSERT INTO orders VALUES (4, -4, 1, '2026-03-01'); COMMIT",
            "TRUNCATE orders; INSERT INTO orders VALUES (4, -5, 0, '2026-03-01')")) {
      schema.executeOnBoth(change);
      assertPagesAreExact();
      waitUntilIndexServes();
      assertPagesAreExact();
    }
    assertIndexIsExact();
    assertThat(
            cluster.queryShards(
                "SELECT count(*) FROM pg_tables WHERE tablename ~ '^kiloshard_index_\\d+_\\d'"))
        .containsOnly(List.of("1"));
  }

  @Test
  void attachedTableGetsEntriesAndClaims() throws SQLException, IOException {
    schema.executeOnBoth(
        CREATE_INDEX,
        CREATE_KEY,
        "CREATE TABLE march (LIKE orders) WITH (shard_key = 'buyer')",
        FILL.formatted("march", "2026-03-01", 31, 5000, 8000),
        "INSERT INTO march SELECT n, -n, 0, '2026-03-01', 'twice' FROM (VALUES (1), (%d)) v(n)"
            .formatted(OTHER_BUYER));
    String attach =
        "ALTER TABLE orders ATTACH PARTITION march FOR VALUES FROM ('2026-03-01') TO ('2026-04-01')";
    Sql.assertSqlState("23505", connection, attach);

    schema.executeOnBoth("DELETE FROM march WHERE id < -1", attach);

    assertIndexIsExact();
    assertSameOutcomes(
        "INSERT INTO orders VALUES (%d, -2, 0, '2026-03-01', 'twice')".formatted(OTHER_BUYER));
  }

  @Test
  void keyHoldsAcrossShardsAndPartitions() throws SQLException, IOException {
    schema.executeOnBoth(CREATE_KEY);
    for (int buyer = 2; buyer < 5; buyer++) {
      assertSameOutcomes(
          "INSERT INTO orders VALUES (%d, -1, 0, '2026-01-02', 'code 1')".formatted(buyer),
          "INSERT INTO january VALUES (%d, -1, 0, '2026-01-02', 'code 1')".formatted(buyer),
          "INSERT INTO january VALUES (%d, -2, 0, '2026-01-09', 'direct')".formatted(buyer),
          "INSERT INTO orders VALUES (%d, -3, 0, '2026-01-09', 'direct') ON CONFLICT DO NOTHING"
              .formatted(buyer),
          "INSERT INTO orders VALUES (%d, -4, 0, '2026-02-09', 'upsert'), (9, -%1$d, 0, '2026-01-09', 'new %1$d') ON CONFLICT (code, day) DO UPDATE SET note = excluded.id"
              .formatted(buyer),
          "UPDATE orders SET day = '2026-02-20', code = 'moved' WHERE id = %d".formatted(buyer),
          "UPDATE orders SET code = code WHERE buyer = %d".formatted(buyer));
    }
    schema.assertSameOutcome(
        "COPY",
        database ->
            Sql.copyText(
                database,
                "COPY orders (buyer, id, merchant, day, code) FROM STDIN",
                "2\t-9\t0\t2026-01-02\tcode 1\n"));
    assertSameOutcomes(
        "TRUNCATE january",
        "INSERT INTO orders VALUES (2, -1, 0, '2026-01-02', 'code 1')",
        "INSERT INTO orders VALUES (1, -1, 0, '2026-01-02', 'code 1')",
        "ALTER TABLE orders DETACH PARTITION january",
        "INSERT INTO january VALUES (1, -1, 0, '2026-01-02', 'code 1')");
    schema.assertSameRows("SELECT * FROM orders WHERE id < 9 ORDER BY buyer, id, day");
    Sql.assertSqlState("0A000", connection, "CREATE UNIQUE INDEX ON february_0 (note)");
  }

  @Test
  void largeDetachedPartitionChecksItsKeyAfterAReindex() throws SQLException, IOException {
    schema.executeOnBoth(
        "UPDATE january SET note = repeat('x', 1900)",
        CREATE_KEY,
        "ALTER TABLE orders DETACH PARTITION january CONCURRENTLY");
    String duplicate = "INSERT INTO january VALUES (2, -1, 0, '2026-01-02', 'code 1')";

    Sql.assertSqlState("55000", connection, duplicate);
    assertSameOutcomes("DELETE FROM january WHERE id = 3", "REINDEX TABLE january", duplicate);
  }

  @Test
  void concurrentDetachWaitsForATransactionWithoutBlockingOthers() throws Exception {
    schema.executeOnBoth(CREATE_INDEX);
    String detach = "ALTER TABLE monthly.orders DETACH PARTITION monthly.january CONCURRENTLY";
    try (Connection writer = cluster.openConnection();
        Connection migration = cluster.openConnection();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Sql.assertSqlState("25001", migration, "BEGIN; " + detach);
      Sql.executeSql(migration, "ROLLBACK");
      Sql.executeSql(writer, "BEGIN", "INSERT INTO monthly.orders VALUES (1, -1, 0, '2026-01-01')");
      Future<Integer> detached = executor.submit(() -> Sql.executeUpdate(migration, detach));
      schema.executeOnBoth("INSERT INTO orders VALUES (1, -2, 0, '2026-02-01')");
      assertThat(detached).isNotDone();
      Sql.executeSql(writer, "COMMIT");
      detached.get();
    }
    Sql.executeSql(schema.getOracleConnection(), detach);
    assertIndexIsExact();
    schema.executeOnBoth("CREATE TABLE others PARTITION OF orders DEFAULT");
    Sql.assertSqlState(
        "55000", connection, "ALTER TABLE orders DETACH PARTITION february CONCURRENTLY");
  }

  /** The agent waits too briefly for a lock, so the test runs its query on a shard. */
  @Test
  void indexQueryLocksTheTableBeforeTheEntriesAsTheDropOfAPartitionDoes() throws Exception {
    schema.executeOnBoth(CREATE_INDEX);
    String indexQuery =
        Sql.queryRows(connection, "EXPLAIN (VERBOSE) " + PAGE.formatted(0, "ASC")).stream()
            .map(row -> row.getFirst().strip())
            .filter(line -> line.startsWith("Index Query: "))
            .map(line -> line.replace("Index Query: ", "").replace("$1", "0"))
            .findFirst()
            .orElseThrow();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection reader = cluster.openShardConnection("shard-0");
        Connection migration = cluster.openShardConnection("shard-0")) {
      String selectLocks =
          "SELECT relation::regclass, granted FROM pg_locks WHERE locktype = 'relation' AND pid = "
              + Sql.queryLong(reader, "SELECT pg_backend_pid()");
      List<String> tableWait = List.of("monthly.orders", "f");
      Sql.executeSql(migration, "BEGIN", "LOCK TABLE monthly.orders");
      Future<?> rows = executor.submit(() -> Sql.queryRows(reader, indexQuery));
      waitUntil(
          "the query waits for the table",
          () -> Sql.queryRows(migration, selectLocks).contains(tableWait));

      assertThat(Sql.queryRows(migration, selectLocks)).containsExactly(tableWait);
      Sql.executeSql(migration, "ROLLBACK");
      rows.get();
    }
  }

  @Test
  void cachedPagesOutlastWritesOfOtherMerchants() throws SQLException {
    schema.executeOnBoth("CREATE INDEX ON orders (merchant, day, id)");
    List<String> pages =
        List.of(PAGE.formatted(0, "ASC"), PAGE.formatted(0, "ASC").replace("orders", "january"));
    for (String page : pages) {
      waitUntil("the page is cached", () -> Sql.countRowsFromShards(connection, page) == 0);
    }
    schema.executeOnBoth("INSERT INTO orders VALUES (1, -1, 1, '2026-01-01')");
    for (String page : pages) {
      assertThat(Sql.countRowsFromShards(connection, page)).isZero();
    }
    for (String write :
        List.of(
            "INSERT INTO orders VALUES (1, -2, 0, '2026-01-01')",
            "INSERT INTO january VALUES (1, -3, 0, '2026-01-01')",
            "UPDATE orders SET merchant = 1, day = '2026-02-01' WHERE buyer = 1 AND id = -2 AND day = '2026-01-01'")) {
      schema.executeOnBoth(write);
      for (String page : pages) {
        schema.assertSameRows(page);
      }
    }
  }

  @Test
  void dumpAndNewShardKeepTheIndexAndTheKey() throws SQLException, IOException {
    schema.executeOnBoth(CREATE_INDEX, CREATE_KEY);
    String dump =
        cluster.runPostgresProgram("pg_dump", "", "--table=monthly.(orders|january|february*)");
    Sql.executeSql(connection, "DROP TABLE orders");
    cluster.runPostgresProgram("psql", dump, "--no-psqlrc", "--set=ON_ERROR_STOP=1");
    schema.executeOnBoth("DROP TABLE february_1");

    cluster.runCommand("shard", "add");
    cluster.waitUntilMovedRowsAreDeleted();

    schema.executeOnBoth("TRUNCATE february_0");
    assertIndexIsExact();
    assertThat(Sql.queryRows(connection, PAGE.formatted(0, "ASC").replace("FROM", "FROM ONLY")))
        .isEmpty();
    assertSameOutcomes("INSERT INTO orders VALUES (2, -1, 0, '2026-01-02', 'code 1')");
  }

  private void assertSameOutcomes(String... statements) throws IOException {
    for (String sql : statements) {
      schema.assertSameOutcome(sql, database -> Sql.executeUpdate(database, sql));
    }
  }

  private void assertIndexIsExact() throws SQLException {
    assertPagesAreExact();
    waitUntilIndexServes();
    assertPagesAreExact();
    assertThat(cluster.runCommand("index", "verify", "by_merchant")).contains("is consistent");
  }

  private void assertPagesAreExact() throws SQLException {
    for (int merchant = 0; merchant < MERCHANT_COUNT; merchant++) {
      schema.assertSameRows(PAGE.formatted(merchant, "ASC"));
      schema.assertSameRows(PAGE.formatted(merchant, "DESC"));
    }
  }

  private void waitUntilIndexServes() {
    for (int merchant = 0; merchant < MERCHANT_COUNT; merchant++) {
      String query = "EXPLAIN ANALYZE " + PAGE.formatted(merchant, "DESC");
      waitUntil(
          "one shard serves " + query,
          () -> Sql.queryRows(connection, query).contains(List.of("Shards: 1")));
    }
  }
}
