package io.kiloshard.tests.paging;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the pages of a covering index with PostgreSQL's, at once after each write and once the
 * index serves them.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CoveringIndexTest {
  private static final String PAGE =
      "SELECT * FROM orders WHERE %s ORDER BY at DESC, id DESC LIMIT 20";
  private static final int MERCHANT_COUNT = 4;

  private final TestCluster cluster =
      TestCluster.builder().withShards(3).withAgents(2).withProxies(2).start();
  private final MirroredSchema schema;
  private final Connection connection;

  CoveringIndexTest() throws SQLException {
    schema = new MirroredSchema(cluster, "covered");
    connection = schema.getClusterConnection();
    schema.executeOnBoth(
        "CREATE TYPE state AS ENUM ('new', 'paid')",
        "CREATE TABLE buyers (buyer int PRIMARY KEY) WITH (shard_key = 'buyer')",
        """
        CREATE TABLE orders (buyer int REFERENCES buyers ON DELETE CASCADE, id int, merchant int NOT NULL,
          at timestamptz NOT NULL DEFAULT '2030-01-01Z', state state, price float8, note text, PRIMARY KEY (buyer, id)) WITH (shard_key = 'buyer')""",
        "INSERT INTO buyers SELECT generate_series(0, 200)",
        "INSERT INTO orders SELECT n % 199, n, n % 4, timestamptz '2026-01-01Z' - n / 12 * interval '1 s', 'new', 1.0 / n FROM generate_series(1, 6000) n",
        "CREATE INDEX CONCURRENTLY by_merchant ON orders (merchant, at, id) INCLUDE (state, price, note) WITH (global = true)");
  }

  @AfterAll
  void stopCluster() throws SQLException {
    try (cluster) {
      schema.close();
    }
  }

  @Test
  void pagesFollowEveryKindOfWrite() throws SQLException, IOException {
    for (String write :
        List.of(
            "INSERT INTO orders VALUES (1, -1, 1, DEFAULT, 'paid', 'NaN', E' (\"a\\\\\", ) é')",
            "INSERT INTO orders SELECT n, -100 - n, n % 4, '2029-01-01Z', NULL, NULL, '' FROM generate_series(0, 9) n",
            "INSERT INTO orders VALUES (3, 3, 0) ON CONFLICT (buyer, id) DO UPDATE SET note = 'conflict'",
            "UPDATE orders SET merchant = 0, at = '2031-01-01Z' WHERE buyer = 5 AND id = 5",
            "UPDATE orders SET state = 'paid' WHERE id BETWEEN 6 AND 9",
            "WITH changed AS (UPDATE orders SET merchant = 3 WHERE buyer = 2 AND id = 2) SELECT 1",
            "DELETE FROM orders WHERE buyer = 11 AND id = 11",
            "INSERT INTO orders VALUES (11, 11, 3, '2026-01-01Z')",
            "DELETE FROM buyers WHERE buyer = 10",
            "BEGIN; DELETE FROM orders WHERE id IN (12, 13, 14); SAVEPOINT s; DELETE FROM orders WHERE id = 15; ROLLBACK TO s; COMMIT",
            "ALTER TYPE state RENAME VALUE 'new' TO 'open'")) {
      schema.executeOnBoth(write);
      assertPagesAreExact();
    }
    schema.assertSameOutcome(
        "COPY",
        database ->
            Sql.copyText(database, "COPY orders (buyer, id, merchant) FROM STDIN", "1\t-10\t1\n"));
    assertIndexIsExact();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT note, id FROM orders o WHERE o.merchant = 2 AND state IS NOT NULL AND price < 0.01 ORDER BY at, id LIMIT 20",
        "SELECT * FROM orders WHERE merchant = 2 AND (at, id) < ('2025-12-31 23:59:00Z', 722) ORDER BY at DESC, id DESC LIMIT 20",
        "SELECT * FROM orders WHERE merchant = 2 AND at BETWEEN '2025-12-31 23:55:00Z' AND '2025-12-31 23:58:00Z' ORDER BY at DESC, id DESC LIMIT 20",
        "SELECT * FROM orders WHERE merchant = 2 ORDER BY at DESC, id DESC LIMIT 20 OFFSET 1200"
      })
  void oneShardServesFiltersRangesAndOffsets(String query) throws SQLException {
    waitUntilIndexServes(query);
    assertThat(schema.assertSameRows(query)).hasSize(20);
  }

  @Test
  void indexServesADateRangeWithParameters() throws SQLException {
    String query = PAGE.formatted("merchant = ? AND at >= ? AND at < ?");
    Object[] parameters = {
      2, OffsetDateTime.parse("2025-12-31T23:55:00Z"), OffsetDateTime.parse("2025-12-31T23:58:00Z")
    };
    assertThat(Sql.queryRows(connection, "EXPLAIN " + query, parameters).toString())
        .contains("covered by global index by_merchant");
    assertThat(schema.assertSameRows(query, parameters)).hasSize(20);
  }

  @Test
  void importedRowGetsAnEntryAlthoughItSkipsUserTriggers() throws SQLException {
    var credentials = new Properties();
    credentials.setProperty("user", ClusterConfig.IMPORT_USER_NAME);
    credentials.setProperty("password", cluster.getConfig().deriveImportPassword());
    String page = PAGE.formatted("merchant = 78");
    try (Connection importer = cluster.openConnection(0, credentials)) {
      Sql.executeSql(
          importer,
          "SET session_replication_role = replica",
          "INSERT INTO covered.orders VALUES (1, -78, 78)");
    }
    waitUntilIndexServes(page);
    assertThat(Sql.queryRows(connection, page)).hasSize(1);
    Sql.executeSql(connection, "DELETE FROM orders WHERE buyer = 1 AND id = -78");
  }

  @Test
  void transactionSeesItsOwnWrite() throws SQLException {
    waitUntilIndexServes(PAGE.formatted("merchant = 77"));
    schema.executeOnBoth("BEGIN", "INSERT INTO orders VALUES (1, -20, 77)");
    assertThat(schema.assertSameRows(PAGE.formatted("merchant = 77"))).hasSize(1);
    schema.executeOnBoth("ROLLBACK");
  }

  @Test
  void pagesShowWholeTransactionsWhileRowsAndEntriesMove() throws Exception {
    new PageTransfers(cluster, "covered.balances", "INCLUDE (amount, version) WITH (global = true)")
        .checkPages(
            100,
            () -> {
              // The entries are in the bucket of row 1.
              for (int key : List.of(1, 2)) {
                int bucket = Buckets.hashInteger(key);
                for (int shardIndex : List.of((bucket + 1) % 3, bucket % 3)) {
                  cluster.runCommand(
                      "bucket", "move", Integer.toString(bucket), "--to", "shard-" + shardIndex);
                }
              }
            });
    assertThat(
            cluster.runCommand("index", "verify", "covered.balances_owner_id_amount_version_idx"))
        .contains("is consistent: 8 rows, 8 entries");
  }

  @Test
  void writesContinueWithoutTheEntryShardAndSurviveARestartOfTheirAgent()
      throws SQLException, IOException {
    int entryShard = findShardIndex(1);
    int buyer =
        IntStream.range(20, 100)
            .filter(key -> findShardIndex(key) != entryShard)
            .findFirst()
            .orElseThrow();
    cluster.stopNode("shard-" + entryShard);
    schema.executeOnBoth("INSERT INTO orders VALUES (%d, -30, 1, '2040-01-01Z')".formatted(buyer));
    cluster.killNode("agent-0");
    cluster.killNode("agent-1");
    cluster.startNode("shard-" + entryShard);
    cluster.waitUntilReady();
    assertIndexIsExact();
  }

  @Test
  void pageNeedsThePrivilegesAndWaitsForTheLockOfItsTable() throws SQLException {
    String page = "SELECT %s FROM covered.secrets WHERE topic = 1 ORDER BY id LIMIT 5";
    Sql.executeSql(
        connection,
        "CREATE TABLE secrets (id int PRIMARY KEY, topic int NOT NULL, secret text) WITH (shard_key = 'id')",
        "INSERT INTO secrets VALUES (1, 1, 'hidden')",
        "CREATE INDEX ON secrets (topic, id) INCLUDE (secret) WITH (global = true)",
        "REVOKE SELECT ON secrets FROM kiloshard_read_only",
        "GRANT SELECT (id, topic) ON secrets TO kiloshard_application");
    waitUntilIndexServes(page.formatted("secret"));
    try (Connection other = cluster.openConnection()) {
      Sql.executeSql(
          other,
          page.formatted("secret"),
          "SET ROLE kiloshard_application",
          "SET lock_timeout = '100ms'");
      Sql.assertSqlState("42501", other, page.formatted("secret"));
      assertThat(Sql.queryLong(other, page.formatted("id"))).isOne();
      Sql.executeSql(connection, "BEGIN", "LOCK secrets");
      Sql.assertSqlState("55P03", other, page.formatted("id"));
    } finally {
      Sql.executeSql(connection, "ROLLBACK", "DROP TABLE secrets");
    }
  }

  @Test
  void truncateReindexAndDropLeaveNothingBehind() throws SQLException {
    String page = "SELECT note FROM events WHERE kind = 'a' ORDER BY id LIMIT 5";
    List<String> oldTables = listInternalTables();
    schema.executeOnBoth(
        "BEGIN",
        "CREATE TABLE events (id int PRIMARY KEY, kind text NOT NULL, note text) WITH (shard_key = 'id')",
        "INSERT INTO events SELECT n, 'a', repeat('x', 2000) FROM generate_series(1, 1500) n",
        "CREATE INDEX by_kind ON events (kind, id) INCLUDE (note) WITH (global = true)",
        "COMMIT");
    assertThat(schema.assertSameRows(page)).hasSize(5);
    schema.executeOnBoth(
        "ALTER TABLE events RENAME TO renamed",
        "TRUNCATE renamed",
        "ALTER TABLE renamed RENAME TO events",
        "INSERT INTO events VALUES (7, 'a', 'kept')");
    waitUntilIndexServes(page);
    assertThat(schema.assertSameRows(page)).hasSize(1);
    String entries = findNewEntryTable(oldTables);
    cluster.queryShards(
        "UPDATE " + entries + " SET value_0 = 'damaged' WHERE key_1 = 7 RETURNING 1");
    assertThat(cluster.tryCommand("index", "verify", "by_kind").output())
        .contains("damaged", "is inconsistent");
    schema.executeOnBoth("REINDEX INDEX by_kind");
    assertThat(listInternalTables()).hasSize(oldTables.size() + 2);
    assertThat(cluster.queryShards("SELECT value_0 FROM " + findNewEntryTable(oldTables)))
        .containsExactly(List.of("kept"));
    schema.executeOnBoth("DROP INDEX by_kind", "INSERT INTO events VALUES (8, 'a')");
    assertThat(listInternalTables()).hasSameElementsAs(oldTables);
  }

  @Test
  void refusesWhatTheIndexCannotFollow() throws SQLException {
    // The trigger's sixth call may use a generic plan, which sees the compressed value.
    for (int attempt = 0; attempt < 30; attempt++) {
      Sql.assertSqlState(
          "54000",
          connection,
          "UPDATE orders SET note = repeat('x', 2700) WHERE buyer = 1 AND id = 1");
    }
    for (String sql :
        List.of(
            "ALTER TABLE orders ALTER note TYPE text USING 'rewritten'",
            "ALTER TABLE orders ALTER price TYPE numeric")) {
      Sql.assertSqlState("0A000", connection, sql);
    }
  }

  @Test
  void childTableAndColumnsThatEntriesCannotHold() throws SQLException {
    schema.executeOnBoth(
        "CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0)",
        "CREATE TABLE carts (id bigserial PRIMARY KEY, buyer int) WITH (shard_key = 'buyer')",
        "CREATE TABLE items (cart bigint, line int, product int NOT NULL, price numeric NOT NULL, quantity positive, title text COLLATE \"C\", PRIMARY KEY (cart, line)) WITH (shard_key = 'cart', parent = 'carts')",
        "CREATE INDEX by_product ON items (product, price) INCLUDE (quantity, title) WITH (global = true)",
        "INSERT INTO items SELECT n, 1, n % 2, n, n, chr(65 + n % 2 * 32) || n FROM generate_series(1, 40) n",
        "DELETE FROM items WHERE cart = 3",
        "UPDATE items SET price = 5.00 WHERE cart = 5");
    String page = "SELECT %s FROM items WHERE product = 1 %s ORDER BY price LIMIT 5";
    waitUntilIndexServes(page.formatted("cart, price, title", ""));
    schema.assertSameRows(page.formatted("cart, price, title", ""));
    schema.assertSameRows(page.formatted("*", ""));
    schema.assertSameRows(page.formatted("cart", "AND title > 'B'"));
    assertThat(cluster.runCommand("index", "verify", "by_product")).contains("is consistent");
  }

  @Test
  void largestPartitionStaysSplitOverTheShards() throws SQLException {
    String page = "SELECT * FROM sales WHERE seller = %d ORDER BY id DESC LIMIT 5";
    schema.executeOnBoth(
        "CREATE TABLE sales (id int PRIMARY KEY, seller int NOT NULL) WITH (shard_key = 'id')",
        "INSERT INTO sales SELECT n, CASE WHEN n > 100 THEN 0 ELSE n % 2 + 1 END FROM generate_series(1, 30000) n",
        "CREATE INDEX by_seller ON sales (seller, id) WITH (global = true)",
        "UPDATE sales SET seller = 1 - seller WHERE id IN (100, 30000)");
    waitUntilIndexServes(page.formatted(1));
    schema.assertSameRows(page.formatted(0));
    schema.assertSameRows(page.formatted(1));
    assertThat(Sql.queryRows(connection, "EXPLAIN " + page.formatted(0)).toString())
        .contains("cached in agents");
    assertThat(cluster.runCommand("index", "verify", "by_seller"))
        .contains("is consistent: 100 rows, 100 entries");
    schema.executeOnBoth("DROP TABLE sales");
  }

  @Test
  void addedShardMaintainsTheIndex() throws SQLException {
    cluster.runCommand("shard", "add");
    schema.executeOnBoth("UPDATE orders SET note = 'grown' WHERE id < 200");
    assertIndexIsExact();
  }

  /** A tombstone and an entry that differed only in the attribute would have equal keys. */
  @ParameterizedTest
  @CsvSource({
    "CREATE TYPE spot AS, ALTER TYPE spot DROP ATTRIBUTE floor, DROP TYPE spot",
    "CREATE TABLE spot, BEGIN; ALTER TABLE spot DROP floor; COMMIT, DROP TABLE spot"
  })
  void entriesMoveAfterTheirKeyHasLostAnAttribute(String create, String change, String drop)
      throws SQLException {
    List<String> otherTables = listInternalTables();
    schema.executeOnBoth(
        create + " (number int, floor int)",
        "CREATE TABLE stalls (id int PRIMARY KEY, market int NOT NULL, spots spot[] NOT NULL) WITH (shard_key = 'id')",
        "CREATE INDEX by_market ON stalls (market, spots) WITH (global = true)");
    try {
      String page = "SELECT * FROM stalls WHERE market = 7 ORDER BY spots, id LIMIT 30";
      schema.executeOnBoth(
          "INSERT INTO stalls SELECT n, 7, ARRAY[(n, 1)::spot] FROM generate_series(1, 20) n");
      waitUntilOutboxesAreEmpty();
      schema.executeOnBoth("UPDATE stalls SET spots[1].floor = 2");
      waitUntilOutboxesAreEmpty();

      schema.executeOnBoth(change);

      waitUntilOutboxesAreEmpty();
      // The move alone would succeed once a sweep has deleted the tombstones.
      assertThat(
              cluster.queryShards(
                  "SELECT key_2 FROM %s GROUP BY key_2, key_1::text HAVING count(*) > 1"
                      .formatted(findNewEntryTable(otherTables))))
          .isEmpty();
      cluster.runCommand(
          "bucket",
          "move",
          Integer.toString(Buckets.hashInteger(7)),
          "--to",
          "shard-" + (findShardIndex(7) == 0 ? 1 : 0));
      schema.assertSameRows(page);
      assertThat(cluster.runCommand("index", "verify", "by_market"))
          .contains("consistent: 20 rows, 20 entries");
    } finally {
      schema.executeOnBoth("DROP TABLE stalls", drop);
    }
  }

  private void waitUntilOutboxesAreEmpty() throws SQLException {
    for (String name : listInternalTables()) {
      waitUntil(
          name + " is empty",
          () -> !name.endsWith("outbox") || cluster.queryShards("SELECT 1 FROM " + name).isEmpty());
    }
  }

  private int findShardIndex(int key) {
    for (JsonNode shard : cluster.getStatus().get("shards")) {
      if (shard
          .get("buckets")
          .valueStream()
          .anyMatch(bucket -> bucket.asInt() == Buckets.hashInteger(key))) {
        return Integer.parseInt(shard.get("name").asText().substring("shard-".length()));
      }
    }
    throw new IllegalStateException("no shard owns key " + key);
  }

  private String findNewEntryTable(List<String> oldTables) throws SQLException {
    return listInternalTables().stream()
        .filter(name -> !oldTables.contains(name) && !name.endsWith("outbox"))
        .findAny()
        .orElseThrow();
  }

  private List<String> listInternalTables() throws SQLException {
    return cluster
        .queryShards(
            "SELECT schemaname || '.' || tablename FROM pg_tables WHERE tablename ~ '^kiloshard_index_'")
        .stream()
        .map(List::getFirst)
        .distinct()
        .toList();
  }

  private void assertIndexIsExact() throws SQLException {
    assertPagesAreExact();
    for (int merchant = 0; merchant < MERCHANT_COUNT; merchant++) {
      waitUntilIndexServes(PAGE.formatted("merchant = " + merchant));
    }
    assertPagesAreExact();
    assertThat(cluster.runCommand("index", "verify", "by_merchant")).contains("is consistent");
  }

  private void assertPagesAreExact() throws SQLException {
    for (int merchant = 0; merchant < MERCHANT_COUNT; merchant++) {
      schema.assertSameRows(PAGE.formatted("merchant = ?"), merchant);
    }
  }

  private void waitUntilIndexServes(String query) {
    waitUntil(
        "one shard serves " + query,
        () -> Sql.queryRows(connection, "EXPLAIN ANALYZE " + query).contains(List.of("Shards: 1")));
  }
}
