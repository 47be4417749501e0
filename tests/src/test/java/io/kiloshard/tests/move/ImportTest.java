package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports one PostgreSQL that is being written to. */
class ImportTest {
  private static final String SCHEMA =
      """
      CREATE SCHEMA shop;
      CREATE TYPE shop.state AS ENUM ('new', 'paid');
      CREATE TABLE regions (id serial PRIMARY KEY, name text UNIQUE);
      CREATE TABLE buyers (id bigserial PRIMARY KEY, email text UNIQUE, region int REFERENCES regions);
      CREATE TABLE orders (
        id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, buyer_id bigint NOT NULL REFERENCES buyers ON DELETE CASCADE,
        state shop.state DEFAULT 'new', total float8 CHECK (total >= 0), doubled float8 GENERATED ALWAYS AS (2 * total) STORED,
        invoice xml, note text, created_at timestamptz DEFAULT now());
      ALTER TABLE orders ALTER note SET STORAGE EXTERNAL;
      CREATE INDEX ON orders (buyer_id, created_at);
      CREATE TABLE items (id serial PRIMARY KEY, order_id bigint NOT NULL, sku text);
      CREATE TABLE shop."Event log" (buyer_id bigint NOT NULL, day date, payload jsonb) PARTITION BY RANGE (day);
      CREATE TABLE shop.old_events PARTITION OF shop."Event log" FOR VALUES FROM (MINVALUE) TO ('2026-01-01');
      CREATE TABLE shop.new_events PARTITION OF shop."Event log" DEFAULT;
      ALTER TABLE shop.old_events REPLICA IDENTITY FULL;
      ALTER TABLE shop.new_events REPLICA IDENTITY FULL;
      CREATE TABLE settings (name text PRIMARY KEY, value text);
      CREATE VIEW paid_orders AS SELECT id FROM orders WHERE state = 'paid';
      INSERT INTO regions (name) VALUES ('north'), ('süd');
      INSERT INTO buyers (email, region) SELECT n || '@example.com', 1 + n % 2 FROM generate_series(1, 500) n;
      INSERT INTO orders (buyer_id, total, invoice, note)
      SELECT 1 + n % 500, n / 7::float8, '<?xml version="1.0"?><a/>', repeat(E'x\\t', CASE WHEN n < 20 THEN 5000 ELSE 300 END)
        FROM generate_series(1, 30000) n;
      INSERT INTO items (order_id, sku) SELECT n, 'a' FROM generate_series(1, 1000) n;
      INSERT INTO settings VALUES ('mode', 'open')
      """;

  private static final String PLACEMENT =
      """
      regions: {reference: true}
      buyers: {shard_key: id}
      orders: {shard_key: buyer_id}
      items: {shard_key: order_id, parent: orders}
      shop.Event log: {shard_key: buyer_id}
      """;

  private static final List<String> TABLES =
      List.of(
          "regions", "buyers", "orders", "items", "shop.\"Event log\"", "settings", "paid_orders");

  private static TestCluster cluster;
  @TempDir Path directory;
  private TestPostgres postgres;
  private Connection source;
  private Connection target;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withShards(3).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startSource() throws SQLException {
    postgres = TestPostgres.start("extra_float_digits = 0");
    source = postgres.openConnection();
    target = cluster.openConnection();
    Sql.executeSql(source, "SET extra_float_digits = 3");
  }

  @AfterEach
  void stopSource() throws SQLException {
    target.close();
    source.close();
    postgres.close();
  }

  @Test
  void importsEveryAcknowledgedWriteAndKeepsIds() throws Exception {
    Sql.executeSql(source, SCHEMA);
    var commitCount = new AtomicInteger();
    var traffic = new FutureTask<>(() -> writeUntilRejected(commitCount));
    Thread.startVirtualThread(traffic);

    assertThat(runImport("check", PLACEMENT).output()).contains("The import needs no change");
    assertSuccess(runImport("start", PLACEMENT));
    cluster.runCommand("shard", "add");
    Sql.executeSql(source, "TRUNCATE settings", "INSERT INTO settings VALUES ('mode', 'moving')");
    var follower = new FutureTask<>(() -> runImport("start", PLACEMENT, "--follow"));
    Thread.startVirtualThread(follower);
    int initialCount = commitCount.get();
    Polling.waitUntil(
        "the cluster follows the source",
        () -> Sql.queryString(target, "SELECT value FROM settings").equals("moving"));
    Polling.waitUntil("the traffic continues", () -> commitCount.get() > initialCount + 100);
    assertSuccess(runImport("cutover", PLACEMENT));

    assertThat(traffic.get()).isEqualTo("25006");
    assertSuccess(follower.get());
    for (String table : TABLES) {
      String sql = "SELECT md5(t::text) FROM " + table + " t ORDER BY 1";
      assertThat(Sql.queryRows(target, sql)).as(table).isEqualTo(Sql.queryRows(source, sql));
    }
    assertThat(Sql.queryRows(source, "TABLE pg_replication_slots")).isEmpty();
    assertThat(Sql.queryString(target, "SELECT invoice::text FROM orders WHERE id = 29999"))
        .startsWith("<?xml");
    assertThat(
            Sql.queryRows(target, "EXPLAIN ANALYZE SELECT * FROM orders WHERE id = 29999")
                .toString())
        .containsPattern("Shards: [12]\\b");
    for (String insert :
        List.of(
            "regions (name) VALUES ('east')",
            "items (order_id) VALUES (1)",
            "orders (buyer_id) VALUES (500)")) {
      assertThat(Sql.queryLong(target, "INSERT INTO " + insert + " RETURNING id"))
          .isGreaterThan(Sql.queryLong(source, "SELECT max(id) FROM " + insert.split(" ", 2)[0]));
    }
    Sql.assertSqlState(
        "23505",
        target,
        "INSERT INTO orders (id, buyer_id) OVERRIDING SYSTEM VALUE VALUES (29999, 499)");
    Sql.assertSqlState("23503", target, "INSERT INTO orders (buyer_id) VALUES (0)");
  }

  @Test
  void checkNamesAForeignKeyThatCannotHoldAGlobalId() throws Exception {
    Sql.executeSql(
        source,
        "CREATE TABLE baskets (id bigserial PRIMARY KEY)",
        "CREATE TABLE basket_notes (basket int PRIMARY KEY REFERENCES baskets)");
    String placement = "tables:\n  baskets: {shard_key: id}\n  basket_notes: {shard_key: basket}\n";

    assertThat(runImport("check", placement).output())
        .contains("change column basket of basket_notes to bigint");

    Sql.executeSql(source, "ALTER TABLE basket_notes ALTER basket TYPE bigint");
    assertThat(runImport("check", placement).exitCode()).isZero();
  }

  @Test
  void checkNamesTheSettingsOfTheSourceDatabase() throws Exception {
    Sql.executeSql(
        source,
        "CREATE TABLE visits (id int PRIMARY KEY)",
        "ALTER DATABASE %s SET timezone = 'Asia/Tokyo'".formatted(source.getCatalog()));

    assertThat(runImport("check", "tables: {}").output()).contains("sets TimeZone for all roles");
  }

  @Test
  void listsEveryNeededChangeAtOnce() throws Exception {
    Sql.executeSql(
        source,
        "CREATE TABLE carts (id bigserial PRIMARY KEY, owner int)",
        "CREATE TABLE lines (cart bigint REFERENCES carts)",
        "CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM carts",
        "INSERT INTO carts VALUES (9000000000000000000, NULL)");
    String placement =
        "tables:\n  carts: {shard_key: owner}\n  lines: {parent: carts}\n  absent: {reference: true}\n";

    CommandResult result = runImport("check", placement);

    assertThat(result.exitCode()).isOne();
    assertThat(result.output())
        .contains(
            "table public.absent, which the source lacks",
            "shard key owner is NULL",
            "\"lines\" REPLICA IDENTITY FULL",
            "MATERIALIZED VIEW public.totals",
            "lines_cart_fkey",
            "new global IDs could collide",
            "Needed changes: 6");
    assertThat(runImport("check", placement + "skip: [totals, lines_cart_fkey]").output())
        .contains("Needed changes: 4");
    assertThat(runImport("check", "carts: {shardkey: owner}").errorOutput())
        .contains("placement.yaml:1", "unknown key");
    assertThat(runImport("start", placement).exitCode()).isOne();
    assertThat(Sql.queryRows(source, "TABLE pg_replication_slots")).isEmpty();
    Sql.assertSqlState("42P01", target, "TABLE carts");
  }

  @Test
  void resumesAfterAFailureAndRefusesAWrongCopy() throws Exception {
    Sql.executeSql(
        source,
        "CREATE FUNCTION get_rank(points int) RETURNS int IMMUTABLE RETURN 1",
        "CREATE TABLE scores (id int PRIMARY KEY, points int, rank int GENERATED ALWAYS AS (get_rank(points)) STORED)",
        "INSERT INTO scores SELECT n, sign(600000 - n) FROM generate_series(1, 600000) n",
        // The cluster computes the column again, which fails for the last row.
        "CREATE OR REPLACE FUNCTION get_rank(points int) RETURNS int IMMUTABLE RETURN points / points");
    String placement = "scores: {shard_key: id}";

    assertThat(runImport("start", placement, "--jobs=1").errorOutput())
        .contains("division by zero");
    assertThat(Sql.queryLong(target, "SELECT count(*) FROM scores")).isBetween(1L, 599_999L);
    assertThat(runImport("cutover", placement).errorOutput()).contains("the copy is incomplete");
    Sql.executeSql(source, "UPDATE scores SET points = 2 WHERE id % 10 = 0");
    assertThat(runImport("start", placement).output()).contains("verified 600,000 rows");

    Sql.executeSql(source, "ALTER TABLE scores ADD extra int");
    assertThat(runImport("cutover", placement).errorOutput())
        .contains("schema or the placement file has changed");
    Sql.executeSql(source, "ALTER TABLE scores DROP extra");
    Sql.executeSql(target, "UPDATE scores SET points = 3 WHERE id = 1");
    assertThat(runImport("cutover", placement).errorOutput())
        .contains("the copy of table public.scores differs");
    Sql.executeSql(source, "DELETE FROM scores WHERE id = 2");

    assertSuccess(runImport("abort", placement));
    assertThat(Sql.queryRows(source, "TABLE pg_replication_slots")).isEmpty();
    Sql.assertSqlState("42P01", target, "TABLE scores");
  }

  /** Returns the SQLSTATE that ends the traffic. */
  private String writeUntilRejected(AtomicInteger commitCount) throws InterruptedException {
    var random = new Random(22);
    try (Connection connection = postgres.openConnection()) {
      while (true) {
        int buyerId = 101 + random.nextInt(300);
        Sql.executeSql(
            connection,
            """
            INSERT INTO orders (buyer_id, total) VALUES (%1$d, 0.1);
            UPDATE orders SET buyer_id = %1$d, state = 'paid', total = total + 0.1 WHERE id = %2$d;
            UPDATE items SET sku = sku || 'b' WHERE id = %1$d;
            INSERT INTO shop."Event log" VALUES (%1$d, '2025-06-01', '{"a": 1.0}'), (%1$d, '2025-06-01', '{"a": 1.0}');
            UPDATE shop."Event log" SET day = day + 200 WHERE buyer_id = %1$d + 1;
            UPDATE buyers SET email = NULL WHERE email = 'token';
            UPDATE buyers SET email = 'token' WHERE id = %1$d;
            UPDATE regions SET name = 'north %1$d' WHERE id = 1;
            DELETE FROM buyers WHERE id = %3$d
            """
                .formatted(
                    buyerId,
                    1 + random.nextInt(random.nextBoolean() ? 20 : 29000),
                    random.nextInt(20) == 0 ? random.nextInt(100) : 0));
        commitCount.incrementAndGet();
        Thread.sleep(5);
      }
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private CommandResult runImport(String subcommand, String placement, String... options)
      throws IOException {
    Path file =
        Files.writeString(
            Files.createTempDirectory(directory, "run").resolve("placement.yaml"), placement);
    var arguments =
        new ArrayList<>(
            List.of("import", subcommand, "--source=" + postgres.getUrl(), "--placement=" + file));
    arguments.addAll(List.of(options));
    return cluster.tryCommand(arguments.toArray(String[]::new));
  }

  private static void assertSuccess(CommandResult result) {
    assertThat(result.exitCode()).as(result.toString()).isZero();
  }
}
