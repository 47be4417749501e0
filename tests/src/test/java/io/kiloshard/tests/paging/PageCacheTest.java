package io.kiloshard.tests.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TestClusterBuilder;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads pages through one proxy while they change through another, and while buckets move. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PageCacheTest {
  static final String PAGE =
      "SELECT * FROM pages.orders WHERE %s ORDER BY at DESC, id DESC LIMIT 20";
  private static final String FIRST_PAGE = PAGE.formatted("merchant = 1");

  final TestCluster cluster = createBuilder().withShards(4).withAgents(2).withProxies(2).start();
  final MirroredSchema schema;
  final Connection reader;

  PageCacheTest() throws SQLException {

    schema = new MirroredSchema(cluster, "pages");
    // Rows are cached per result format, and EXPLAIN ANALYZE asks for text.
    var properties = new Properties();
    properties.setProperty("binaryTransfer", "false");
    reader = cluster.openConnection(1, properties);
    schema.executeOnBoth(
        "CREATE TABLE buyers (buyer int PRIMARY KEY) WITH (shard_key = 'buyer')",
        "CREATE TABLE accounts (id int PRIMARY KEY) WITH (shard_key = 'id')",
        """
        CREATE TABLE orders (buyer int REFERENCES buyers ON DELETE CASCADE, id bigint, merchant int,
          at timestamptz NOT NULL DEFAULT '2030-01-01Z', note text, PRIMARY KEY (buyer, id)) WITH (shard_key = 'buyer')""",
        "CREATE INDEX ON orders (merchant, at, id)",
        "INSERT INTO buyers SELECT generate_series(0, 200)",
        "INSERT INTO orders SELECT n % 199, n, n % 2, timestamptz '2026-01-01Z' - n / 6 * interval '1 s' FROM generate_series(1, 6000) n");
  }

  TestClusterBuilder createBuilder() {
    return TestCluster.builder();
  }

  @AfterAll
  void stopCluster() throws SQLException {
    try (cluster;
        schema) {
      reader.close();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      emptyValue = "",
      textBlock =
          """
          ''                   | SELECT * FROM events WHERE merchant = 1 ORDER BY id LIMIT 20
          WITH (global = true) | SELECT * FROM events WHERE merchant = 1 ORDER BY id LIMIT 20
          ''                   | SELECT * FROM events ORDER BY id LIMIT 20
          ''                   | SELECT * FROM events WHERE merchant = 1 ORDER BY id LIMIT 1000
          ''                   | SELECT * FROM events WHERE buyer IN (%d, %d)
          ''                   | (SELECT * FROM events WHERE buyer = %d LIMIT 5) UNION ALL (SELECT * FROM events WHERE buyer = %d LIMIT 5)
          ''                   | SELECT b.* FROM events a JOIN events b ON b.id = a.id
          """)
  void queryShowsNoCommitWithoutTheEarlierOnes(String indexOptions, String query) throws Exception {
    OrderedInserts.assertQueryShowsCommitsInOrder(cluster, indexOptions, query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO orders VALUES (1, -1, 1)",
        "INSERT INTO orders VALUES (2, -2, 1), (3, -3, 0), (4, -4, NULL) RETURNING id",
        "INSERT INTO orders SELECT n, -100 - n, n FROM generate_series(0, 150) n",
        "INSERT INTO orders VALUES (3, 3, 7) ON CONFLICT (buyer, id) DO UPDATE SET note = 'conflict'",
        "UPDATE orders SET note = 'one' WHERE buyer = 1 AND id = 1",
        "UPDATE orders SET at = '2029-01-01Z' WHERE buyer = 181 AND id = 181",
        "UPDATE orders SET merchant = 0 WHERE buyer = 5 AND id = 5",
        "UPDATE orders SET note = 'buyer' WHERE buyer = 2",
        "UPDATE orders SET note = 'scatter' WHERE id IN (6, 7)",
        "WITH changed AS (UPDATE orders SET note = 'with' WHERE buyer = 8 AND id = 8) SELECT 1",
        "UPDATE orders SET merchant = 1 WHERE buyer = 14 AND id = 14",
        "UPDATE orders SET merchant = NULL WHERE buyer = 15 AND id = 15; UPDATE orders SET merchant = 0 WHERE buyer = 15 AND id = 15",
        "UPDATE orders SET merchant = 7, id = -50 WHERE buyer = 16 AND id = 16",
        "INSERT INTO orders SELECT 200, -1000 - n, n / 900, '2000-01-01Z' FROM generate_series(1, 999) n; UPDATE orders SET at = '2031-01-01Z' WHERE buyer = 200; DELETE FROM orders WHERE buyer = 200 AND id > -1995",
        "BEGIN; UPDATE orders SET note = 'kept' WHERE buyer = 1 AND id = 1; SAVEPOINT s; UPDATE orders SET note = 'undone' WHERE buyer = 2 AND id = 2; ROLLBACK TO s; COMMIT",
        "BEGIN; INSERT INTO orders VALUES (1, -60, 1, '2032-01-01Z'); ROLLBACK",
        "DELETE FROM orders WHERE buyer = 9 AND id = 9",
        "DELETE FROM buyers WHERE buyer = 10; INSERT INTO buyers VALUES (10)",
        "BEGIN; DELETE FROM orders WHERE buyer = 11 AND id = 11; DELETE FROM orders WHERE buyer = 12 AND id = 12; DELETE FROM orders WHERE buyer = 13 AND id = 13; COMMIT",
        "ALTER TABLE orders ALTER note TYPE text USING 'rewritten'"
      })
  void writeInvalidatesCachedPages(String write) throws SQLException {
    warmCache();

    schema.executeOnBoth(write);

    assertPagesAreCurrent();
  }

  @Test
  void writeOfATableWithoutAnIndexOnItsShardKeyInvalidatesCachedPages() throws SQLException {
    Sql.executeSql(
        reader,
        "CREATE TABLE pages.imported (id int PRIMARY KEY, buyer int, merchant int, at int, status int) WITH (shard_key = 'buyer')",
        "CREATE INDEX ON pages.imported (merchant, at)",
        "INSERT INTO pages.imported SELECT n, n, 1, n, 0 FROM generate_series(1, 4) n");
    String page = "SELECT id, status FROM pages.imported WHERE merchant = 1 ORDER BY at LIMIT 2";
    Sql.queryRows(reader, page);

    Sql.executeSql(reader, "UPDATE pages.imported SET status = 1 WHERE id = 1; -- by global key");
    assertThat(Sql.queryRows(reader, page)).containsExactly(List.of("1", "1"), List.of("2", "0"));

    assertThat(
            Sql.queryRows(
                reader,
                "UPDATE pages.imported SET status = 2 WHERE buyer = 2 AND at = 2 RETURNING id, status"))
        .containsExactly(List.of("2", "2"));
    try (var batch =
        reader.prepareStatement(
            "UPDATE pages.imported SET status = status + ? WHERE buyer = ? AND at > 0")) {
      for (int buyer : new int[] {1, 1, 1, 2, 2}) {
        batch.setInt(1, 10);
        batch.setInt(2, buyer);
        batch.addBatch();
      }
      assertThat(batch.executeBatch()).containsOnly(1);
    }
    assertThat(Sql.queryRows(reader, page)).containsExactly(List.of("1", "31"), List.of("2", "22"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE other (id int PRIMARY KEY) WITH (shard_key = 'id'); DROP TABLE other",
        "ALTER TABLE accounts ADD balance int",
        "CREATE INDEX ON accounts (id)",
        "CREATE VIEW recent AS SELECT * FROM orders; COMMENT ON TABLE orders IS 'x'; DROP VIEW recent",
        "CREATE SEQUENCE numbers; ALTER SEQUENCE numbers INCREMENT 2; DROP SEQUENCE numbers",
        "TRUNCATE accounts",
        "BEGIN; ALTER TABLE accounts ALTER id SET DEFAULT 1; INSERT INTO accounts (id) VALUES (-1); COMMIT",
        "VACUUM ANALYZE orders"
      })
  void pagesStayCachedAcrossUnrelatedSchemaChanges(String change) throws SQLException {
    warmCache();
    try (Connection writer = cluster.openConnection()) {
      Sql.executeSql(
          writer, "BEGIN", "UPDATE pages.orders SET note = note WHERE buyer = 100 AND id = 100");
      schema.executeOnBoth(change);
      Sql.executeSql(writer, "COMMIT");
    }

    assertThat(countRowsFromShards(FIRST_PAGE)).isZero();
    schema.executeOnBoth(
        "UPDATE orders SET note = '%d' WHERE buyer = 1 AND id = 1".formatted(change.length()));
    assertPagesAreCurrent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LOCK pages.orders",
        "TRUNCATE pages.orders",
        "TRUNCATE pages.buyers CASCADE",
        "ALTER TABLE pages.orders RENAME TO renamed",
        "DROP SCHEMA pages CASCADE"
      })
  void cachedPageWaitsForAnExclusiveLock(String statement) throws SQLException {
    try (Connection locker = cluster.openConnection();
        Connection waiter = cluster.openConnection()) {
      Sql.executeSql(waiter, "SET lock_timeout = '100ms'", FIRST_PAGE);
      assertThat(Sql.countRowsFromShards(waiter, FIRST_PAGE)).isZero();
      Sql.executeSql(locker, "BEGIN", statement);
      Sql.assertSqlState("55P03", waiter, FIRST_PAGE);
      Sql.executeSql(locker, "ROLLBACK");
    }
    assertPagesAreCurrent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET CONSTRAINTS ALL DEFERRED",
        "SELECT pg_advisory_xact_lock(1)",
        "SELECT pg_advisory_lock(2); SELECT pg_advisory_unlock(2)",
        "LOCK pages.orders IN EXCLUSIVE MODE",
        "SELECT FROM pages.orders WHERE buyer = 1 FOR UPDATE"
      })
  void pagesStayCachedAcrossStatementsThatChangeNoRow(String statement) throws SQLException {
    warmCache();
    try (Connection writer = cluster.openConnection()) {
      Sql.executeSql(writer, "BEGIN", statement);
      assertThat(countRowsFromShards(FIRST_PAGE)).isZero();
      Sql.executeSql(writer, "COMMIT");
    }
    assertThat(countRowsFromShards(FIRST_PAGE)).isZero();
  }

  @Test
  void cachedPageReflectsEachSchemaChangeThatAffectsIt() throws SQLException {
    String create =
        "CREATE TABLE %s (id int PRIMARY KEY, kind int) WITH (shard_key = 'id'); CREATE INDEX ON %1$s (kind, id)";
    schema.executeOnBoth(
        "CREATE SCHEMA IF NOT EXISTS shadow",
        create.formatted("items"),
        "INSERT INTO items VALUES (1, 1)",
        "SET search_path = shadow, pages");
    Sql.executeSql(reader, "SET search_path = shadow, pages");
    String page = "SELECT * FROM items WHERE kind = 1 ORDER BY id LIMIT 5";
    try {
      for (String change :
          List.of(
              "ALTER TABLE items ALTER kind TYPE int USING 2",
              "UPDATE items SET kind = 1",
              "CREATE TYPE pages.size AS ENUM ('small'); ALTER TABLE items ADD size pages.size DEFAULT 'small'",
              "ALTER TYPE size RENAME VALUE 'small' TO 'large'",
              create.formatted("shadow.items"),
              "DROP TABLE shadow.items",
              "TRUNCATE items")) {
        Sql.queryRows(reader, page);
        schema.executeOnBoth(change);
        assertThat(Sql.queryRows(reader, page + " -- " + change))
            .as(change)
            .isEqualTo(Sql.queryRows(schema.getOracleConnection(), page + " -- " + change));
      }
    } finally {
      schema.executeOnBoth("SET search_path = pages");
      Sql.executeSql(reader, "RESET search_path");
    }
  }

  @Test
  void pagesStayCachedAcrossANewColumn() throws SQLException {
    schema.executeOnBoth(
        "CREATE TABLE events (id int PRIMARY KEY, kind int, size int) WITH (shard_key = 'id')",
        "CREATE INDEX ON events (kind, id)",
        "INSERT INTO events SELECT n, 1, n FROM generate_series(1, 50) n");
    String page = "SELECT id, size FROM pages.events WHERE kind = 1 ORDER BY id LIMIT 5";
    countRowsFromShards(page);

    schema.executeOnBoth("ALTER TABLE events ADD a int, ADD COLUMN b numeric(9, 2) DEFAULT 1");
    assertThat(countRowsFromShards(page)).isZero();

    schema.executeOnBoth("ALTER TABLE events ADD c int, ALTER size TYPE int USING -size");
    assertThat(Sql.queryRows(reader, page))
        .isEqualTo(Sql.queryRows(schema.getOracleConnection(), page));
  }

  @Test
  void followingPageSurvivesANewTypeOfItsSortKey() throws SQLException {
    schema.executeOnBoth(
        "CREATE TABLE visits (site int, number int NOT NULL, kind int) WITH (shard_key = 'site')",
        "CREATE INDEX ON visits (kind, number)",
        "INSERT INTO visits SELECT n, n, 1 FROM generate_series(1, 50) n");
    schema.assertSameRows("SELECT site FROM visits WHERE kind = 1 ORDER BY number LIMIT 5");

    schema.executeOnBoth("ALTER TABLE visits ALTER number TYPE bigint");

    assertThat(
            schema.assertSameRows(
                "SELECT site FROM visits WHERE kind = 1 AND number > 5 ORDER BY number LIMIT 5"))
        .isNotEmpty();
  }

  @Test
  void pageReadNeverMakesAWriteFail() throws SQLException {
    Connection connection = schema.getClusterConnection();
    Sql.executeSql(
        connection,
        "CREATE TABLE ratings (id int PRIMARY KEY, topic int, votes int, secret int) WITH (shard_key = 'id')",
        "CREATE INDEX ON ratings (topic, id)");
    String page = "SELECT * FROM ratings WHERE topic = 1 ORDER BY id LIMIT 5";
    if (connection.getMetaData().getDatabaseMajorVersion() >= 18) {
      Sql.executeSql(
          connection,
          "ALTER TABLE ratings ADD share int GENERATED ALWAYS AS (1 / votes) VIRTUAL",
          page,
          "INSERT INTO ratings VALUES (1, 2, 0)",
          "ALTER TABLE ratings DROP share");
    }
    Sql.executeSql(
        connection,
        "REVOKE SELECT ON ratings FROM kiloshard_read_only",
        "GRANT SELECT (id, topic) ON ratings TO kiloshard_application");
    // The owner's read caches the plan. Otherwise planning fails, and no agent receives the page.
    Sql.executeSql(connection, page, "SET ROLE kiloshard_application");
    try {
      Sql.assertSqlState("42501", connection, page);
      assertThat(Sql.executeUpdate(connection, "INSERT INTO ratings VALUES (2, 1, 1)")).isOne();
    } finally {
      Sql.executeSql(connection, "SET ROLE kiloshard", "DROP TABLE ratings");
    }
  }

  @Test
  void pageNeedsNoPrivilegeOnTheShardKey() throws SQLException {
    Polling.waitUntil(
        "no shard filters by the shard key",
        () ->
            cluster
                .queryShards("SELECT 1 FROM kiloshard.ownership WHERE has_foreign_rows")
                .isEmpty());
    Connection connection = schema.getClusterConnection();
    Sql.executeSql(
        connection,
        "CREATE TABLE votes (voter text, topic int, rank int) WITH (shard_key = 'voter')",
        "CREATE INDEX ON votes (topic, rank)",
        "INSERT INTO votes SELECT n, 1, n FROM generate_series(1, 50) n",
        "REVOKE SELECT ON votes FROM kiloshard_read_only",
        "GRANT SELECT (topic, rank) ON votes TO kiloshard_application",
        "SET ROLE kiloshard_application");
    try {
      assertThat(
              Sql.queryRows(
                  connection, "SELECT rank FROM votes WHERE topic = 1 ORDER BY rank LIMIT 2"))
          .containsExactly(List.of("1"), List.of("2"));
    } finally {
      Sql.executeSql(connection, "SET ROLE kiloshard", "DROP TABLE votes");
    }
  }

  @Test
  void writtenRowsEnterCachedPagesWithoutAQuery() throws SQLException {
    // The two topics have the same hash.
    schema.executeOnBoth(
        "CREATE TABLE posts (id int PRIMARY KEY, topic bigint, rank int NOT NULL, score real) WITH (shard_key = 'id')",
        "CREATE INDEX ON posts (topic, rank, id)",
        "INSERT INTO posts SELECT n, (ARRAY[1, 4294967296])[1 + n % 2], n, 0 FROM generate_series(1, 900) n");
    String page = "SELECT score, id FROM posts WHERE topic = 1 ORDER BY rank, id LIMIT 5";
    List<String> pages =
        List.of(
            page,
            page.replace("= 1", "= 4294967296"),
            page.replace("ORDER", "AND score < 1 ORDER"),
            page.replace("score, id", "*"),
            page.replace("rank, id", "rank"));
    List<String> appliedWrites =
        List.of(
            "INSERT INTO posts VALUES (-1, 1, -1, 1.5)",
            "INSERT INTO posts AS p VALUES (2, 1, 9) ON CONFLICT (id) DO UPDATE SET score = 2",
            "UPDATE posts p SET score = NULL WHERE id = 4",
            "UPDATE posts SET score = 3 WHERE id = 900");
    List<String> invalidatingWrites =
        List.of(
            "INSERT INTO posts VALUES (-2, 4294967296, -2, 0)",
            "UPDATE posts SET rank = -3 WHERE id = 6",
            "DELETE FROM posts WHERE id = 2");
    schema.assertSameRows(page);
    // With a shared cache, each agent learns the listing's format when its change is acknowledged.
    schema.executeOnBoth("UPDATE posts SET score = 0");
    schema.assertSameRows(page);

    for (String write :
        Stream.concat(appliedWrites.stream(), invalidatingWrites.stream()).toList()) {
      schema.assertSameRows(write + " RETURNING rank");

      assertThat(Sql.countRowsFromShards(schema.getClusterConnection(), page) == 0)
          .as(write)
          .isEqualTo(appliedWrites.contains(write));
      for (String query : pages) {
        schema.assertSameRows(query);
      }
    }
    schema.executeOnBoth(
        "BEGIN",
        "INSERT INTO posts VALUES (-5, 1, -5, 0)",
        "INSERT INTO accounts SELECT generate_series(100, 120)",
        "COMMIT");
    assertThat(Sql.countRowsFromShards(schema.getClusterConnection(), page)).isZero();
    schema.assertSameRows(page);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE orders SET note = 'other' WHERE buyer = 20 AND merchant = 0",
        "UPDATE orders SET merchant = 0, note = 'all columns' WHERE buyer = 22 AND id = 22",
        "UPDATE orders SET merchant = 2 WHERE buyer = 24 AND id = 24",
        "DELETE FROM orders WHERE note = 'absent'"
      })
  void pagesStayCachedAcrossWritesToOtherPartitions(String write) throws SQLException {
    warmCache();
    schema.executeOnBoth(write);
    assertThat(countRowsFromShards(FIRST_PAGE)).isZero();
    assertPagesAreCurrent();
  }

  @Test
  void writeOfManyRowsKeepsItsRowCount() throws SQLException, IOException {
    schema.executeOnBoth(
        "INSERT INTO orders SELECT 199, -5000 - n, 1, '2000-01-01Z' FROM generate_series(1, 9000) n");
    for (String begin : List.of("SELECT 1", "BEGIN")) {
      warmCache();
      schema.executeOnBoth(begin);
      schema.assertSameOutcome(
          begin,
          database ->
              Sql.executeUpdate(
                  database, "UPDATE orders SET at = at + interval '40 years' WHERE buyer = 199"));
      schema.executeOnBoth("COMMIT");
      assertPagesAreCurrent();
    }
    schema.executeOnBoth("DELETE FROM orders WHERE buyer = 199");
  }

  @Test
  void updateThatWaitedForAnotherInvalidatesThePartitionBetweenThem() throws Exception {
    String update = "UPDATE pages.orders SET merchant = %d WHERE buyer = 1 AND id = -70";
    String page = PAGE.formatted("merchant = 71");
    Sql.executeSql(reader, "INSERT INTO pages.orders VALUES (1, -70, 70)");
    try (Connection first = cluster.openConnection();
        Connection second = cluster.openConnection();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Sql.executeSql(first, "BEGIN", update.formatted(71));
      Sql.executeSql(second, "BEGIN");
      Future<Integer> blocked =
          executor.submit(() -> Sql.executeUpdate(second, update.formatted(72)));
      Polling.waitUntil(
          "the second update waits",
          () -> !cluster.queryShards("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
      Sql.executeSql(first, "COMMIT");
      assertThat(blocked.get()).isOne();
      assertThat(Sql.queryRows(reader, page)).hasSize(1);
      Sql.executeSql(second, "COMMIT");
      assertThat(Sql.queryRows(reader, page)).isEmpty();
    }
  }

  @Test
  void copyInvalidatesCachedPages() throws SQLException, IOException {
    warmCache();

    schema.assertSameOutcome(
        "COPY",
        database ->
            Sql.copyText(database, "COPY orders (buyer, id, merchant) FROM STDIN", "1\t-10\t1\n"));

    assertPagesAreCurrent();
  }

  @Test
  void transactionSeesItsOwnWriteAndOthersSeeItAfterCommit() throws SQLException {
    schema.executeOnBoth("BEGIN", "INSERT INTO orders VALUES (1, -20, 1)");
    assertThat(schema.assertSameRows(FIRST_PAGE)).anyMatch(row -> row.contains("-20"));
    assertThat(Sql.queryRows(reader, FIRST_PAGE)).noneMatch(row -> row.contains("-20"));

    schema.executeOnBoth("COMMIT");

    assertPagesAreCurrent();
  }

  @Test
  void followingPagesStayCachedAcrossUnrelatedWrites() throws SQLException {
    warmCache();
    schema.executeOnBoth(
        "INSERT INTO orders VALUES (1, -30, 2)",
        "INSERT INTO accounts VALUES (1)",
        "SELECT FROM orders WHERE buyer = 1 FOR UPDATE");
    var at = OffsetDateTime.parse("2026-01-01T05:29:57+05:30");

    for (String condition :
        List.of(
            "true",
            "(at, id) < (%s, 21)",
            "(at, id) <= (%s, 21)",
            "at < %s",
            "(at < %1$s OR at = %1$s AND id < 21)")) {
      String page =
          PAGE.formatted("merchant = 1 AND " + condition.formatted("'" + at + "'"))
              .replace(" AND true", "");
      assertSameRows(page);
      assertThat(countRowsFromShards(page)).as(page).isZero();
    }
  }

  @Test
  void pagesStayCachedAcrossWritesThatFireNoCascadeOrOnlyARowLocalTrigger() throws SQLException {
    String page = "SELECT * FROM pages.threads WHERE forum = %d ORDER BY version DESC, id LIMIT 20";
    schema.executeOnBoth(
        "CREATE TABLE threads (id int PRIMARY KEY, forum int, version int NOT NULL, title text) WITH (shard_key = 'id')",
        "CREATE INDEX ON threads (forum, version, id)",
        "INSERT INTO threads SELECT n, n % 2, 0 FROM generate_series(1, 200) n",
        "CREATE FUNCTION raise_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version := OLD.version + 1; RETURN NEW; END'",
        "CREATE TRIGGER raise_version BEFORE UPDATE ON threads FOR EACH ROW EXECUTE FUNCTION raise_version()");
    warmCache();
    assertSameRows(page.formatted(0));
    assertSameRows(page.formatted(1));

    schema.executeOnBoth(
        "UPDATE threads SET title = 'a' WHERE id = 3", "INSERT INTO buyers VALUES (7000)");

    assertThat(countRowsFromShards(page.formatted(0))).isZero();
    assertThat(countRowsFromShards(PAGE.formatted("merchant = 1"))).isZero();
    assertSameRows(page.formatted(1));

    for (String body :
        List.of(
            "NEW.forum := 1 - OLD.forum",
            "UPDATE pages.orders SET note = NEW.title WHERE buyer = NEW.id")) {
      schema.executeOnBoth(
          "CREATE OR REPLACE FUNCTION raise_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NEW; END'"
              .formatted(body));
      warmCache();
      assertSameRows(page.formatted(0));
      assertSameRows(page.formatted(1));
      schema.executeOnBoth("UPDATE threads SET title = 'b' WHERE id = 3");
      assertSameRows(page.formatted(0));
      assertSameRows(page.formatted(1));
      assertPagesAreCurrent();
    }
    schema.executeOnBoth("DROP TABLE threads");
  }

  @Test
  void cachesADateRangeOnceItRepeats() throws SQLException {
    String page = PAGE.formatted("merchant = 1 AND at >= ? AND at < ?");
    Object[] range = {
      OffsetDateTime.parse("2025-12-31T23:45:00Z"), OffsetDateTime.parse("2025-12-31T23:50:00Z")
    };
    String explain = "EXPLAIN ANALYZE " + page;
    Polling.waitUntil(
        "the range is cached",
        () -> Sql.queryRows(reader, explain, range).contains(List.of("Rows From Shards: 0")));

    schema.executeOnBoth("INSERT INTO orders VALUES (1, -4000, 1, '2025-12-31T23:49:59.5Z')");

    assertThat(Sql.queryRows(reader, page, range))
        .isEqualTo(schema.assertSameRows(page, range))
        .hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "at < clock_timestamp()",
        "at < now()",
        "at < 'now'",
        "random() < 2",
        "buyer IN (SELECT buyer FROM pages.buyers)"
      })
  void doesNotCacheAConditionThatDependsOnMoreThanTheRow(String condition) throws SQLException {
    String page = PAGE.formatted("merchant = 1 AND " + condition);
    countRowsFromShards(page);

    assertThat(countRowsFromShards(page)).isPositive();
  }

  @Test
  void bucketThatReturnsBringsTheWritesOfItsAbsence() throws SQLException {
    int bucket = (int) Sql.queryLong(reader, "SELECT kiloshard.get_bucket(1)");
    warmCache();

    moveBucket(bucket, (bucket + 1) % 4);
    schema.executeOnBoth("INSERT INTO orders VALUES (1, -40, 1)");
    moveBucket(bucket, bucket % 4);

    assertPagesAreCurrent();
    assertPagesAreCurrent();
  }

  @Test
  void commitInvalidatesPagesThatWereCachedUnderANewerCatalog() throws SQLException {
    String page = "SELECT id FROM renamed.events WHERE kind = 1 ORDER BY id LIMIT 5";
    try (Connection writer = cluster.openConnection()) {
      Sql.executeSql(
          writer,
          "CREATE SCHEMA original",
          "CREATE TABLE original.events (id int PRIMARY KEY, kind int) WITH (shard_key = 'id')",
          "CREATE INDEX ON original.events (kind, id)",
          "BEGIN",
          "INSERT INTO original.events VALUES (7, 1)");
      Sql.executeSql(reader, "ALTER SCHEMA original RENAME TO renamed");
      assertThat(Sql.queryRows(reader, page)).isEmpty();

      Sql.executeSql(writer, "COMMIT");

      assertThat(Sql.queryRows(reader, page)).containsExactly(List.of("7"));
    }
  }

  @Test
  void pagesStayExactWhileBucketsMove() throws SQLException {
    int bucket = (int) Sql.queryLong(reader, "SELECT kiloshard.get_bucket(3)");
    var moves =
        CompletableFuture.runAsync(
            () -> {
              moveBucket(bucket, (bucket + 2) % 4);
              moveBucket(bucket, bucket % 4);
            });
    do {
      assertPagesAreCurrent();
      assertSameRows(FIRST_PAGE + " OFFSET 2500");
    } while (!moves.isDone());
    moves.join();
  }

  @Test
  void pagesShowWholeTransactionsWhileABucketMoves() throws Exception {
    int bucket = (int) Sql.queryLong(reader, "SELECT kiloshard.get_bucket(2)");
    new PageTransfers(cluster, "pages.balances", "")
        .checkPages(
            100,
            () -> {
              moveBucket(bucket, (bucket + 1) % 4);
              moveBucket(bucket, bucket % 4);
            });
  }

  private void moveBucket(int bucket, int shardIndex) {
    cluster.runCommand("bucket", "move", Integer.toString(bucket), "--to", "shard-" + shardIndex);
  }

  void warmCache() throws SQLException {
    assertPagesAreCurrent();
    assertThat(countRowsFromShards(FIRST_PAGE)).isZero();
  }

  void assertPagesAreCurrent() throws SQLException {
    assertSameRows(PAGE.formatted("merchant = 0"));
    assertSameRows(FIRST_PAGE);
  }

  private void assertSameRows(String query) throws SQLException {
    assertThat(Sql.queryRows(reader, query))
        .as(query)
        .hasSize(20)
        .isEqualTo(Sql.queryRows(schema.getOracleConnection(), query));
  }

  private int countRowsFromShards(String query) throws SQLException {
    return Sql.countRowsFromShards(reader, query);
  }
}
