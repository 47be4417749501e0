package io.kiloshard.tests.move;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TestClusterBuilder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Moves, reference copies and index builds keep every byte, and a stalled move says why. */
class ExactMoveTest {
  private static final Map<String, String> SERVER_SETTINGS =
      Map.of(
          "extra_float_digits", "-3",
          "xmloption", "document",
          "bytea_output", "escape",
          "intervalstyle", "sql_standard",
          "datestyle", "SQL, DMY",
          "timezone", "America/New_York",
          "default_transaction_isolation", "repeatable read");

  /** A shard key in bucket 0, so that one move covers sharded and unsharded tables. */
  private static final int KEY =
      IntStream.iterate(0, key -> key + 1)
          .filter(key -> Buckets.hashInteger(key) == 0)
          .findFirst()
          .orElseThrow();

  private static final int VARIANT_COUNT = 16;

  private static TestCluster cluster;
  private static List<SampleColumn> allColumns;
  private Connection connection;

  /** {@code variantsById} is the expected content. */
  private record SampleTable(
      String name, List<SampleColumn> columns, Map<Integer, Integer> variantsById) {}

  @BeforeAll
  static void startCluster() throws Exception {
    TestClusterBuilder builder = TestCluster.builder().withShards(2).withProxies(1);
    SERVER_SETTINGS.forEach(builder::withPostgresParameter);
    cluster = builder.start();
    allColumns = SampleColumn.readColumns();
    try (Connection setup = cluster.openConnection()) {
      Sql.executeSql(
          setup,
          "CREATE EXTENSION citext",
          "CREATE EXTENSION isn",
          "CREATE TYPE mood AS ENUM ('NULL', 'a \"b\"')",
          "CREATE TYPE measurement AS (value float8, span interval, taken timestamptz)",
          "CREATE DOMAIN xml_domain AS xml",
          "CREATE TYPE saved_search AS (query tsquery, results xml_domain[], score float8)",
          "CREATE TYPE tsquery_range AS RANGE (subtype = tsquery)");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openConnection() throws SQLException {
    connection = cluster.openConnection();
    Sql.executeSql(
        connection,
        "SET xmloption = content",
        "SET default_transaction_isolation = 'read committed'",
        "CREATE SCHEMA sample",
        "SET search_path = sample, public");
  }

  @AfterEach
  void dropTables() throws SQLException {
    cluster.runCommand("moves", "throttle", "0");
    Sql.executeSql(connection, "DROP SCHEMA sample CASCADE");
    connection.close();
  }

  @Test
  void samplesCoverEveryStorableBuiltInType() throws SQLException {
    try (Connection shard = cluster.openShardConnection("shard-0")) {
      // Object identifiers are refused, and the types of category Z have no input function.
      assertThat(
              Sql.queryRows(
                  shard,
                  """
                  SELECT typname FROM pg_type
                   WHERE oid < 10000 AND typtype IN ('b', 'r', 'm') AND typname !~ '^(_|oid|reg|gts)'
                     AND typcategory <> 'Z' AND oid <> ALL (?::text[]::regtype[])
                  """,
                  (Object) allColumns.stream().map(SampleColumn::type).toArray(String[]::new)))
          .isEmpty();
    }
  }

  @Test
  void keepsEveryValueInEveryTableShape() throws Exception {
    List<SampleColumn> streamedColumns =
        allColumns.stream()
            .filter(column -> !column.type().matches(".*(xml|tsquery|saved_search).*"))
            .toList();
    var tables = new ArrayList<SampleTable>();
    for (String shape :
        List.of(
            ", PRIMARY KEY (key, id)) WITH (shard_key = 'key')",
            ", PRIMARY KEY (key, id) DEFERRABLE) WITH (shard_key = 'key')",
            ", UNIQUE (id))",
            ")",
            ", PRIMARY KEY (id)) WITH (reference = true)")) {
      for (List<SampleColumn> columns : List.of(streamedColumns, allColumns)) {
        var table = new SampleTable("table_" + tables.size(), columns, new HashMap<>());
        createTable(table, shape);
        tables.add(table);
      }
    }
    var random = new Random(17);
    String target = cluster.runCommand("shard", "add", "--no-rebalance").strip();

    CompletableFuture<Void> move;
    try (Connection blocker = cluster.openShardConnection(target)) {
      move = moveUntilLastTable(target, blocker);
      for (int round = 0; round < 12; round++) {
        for (SampleTable table : tables) {
          writeRandomRow(table, random);
        }
      }
    }
    while (!move.isDone()) {
      writeRandomRow(tables.get(random.nextInt(tables.size())), random);
      assertThat(cluster.getStatus().findValuesAsText("last_move_error")).containsOnly("null");
    }
    move.join();

    try (Connection shard = openSampleConnection(target)) {
      for (SampleTable table : tables) {
        assertThat(Sql.queryRows(shard, "SELECT id, variant FROM sample." + table.name))
            .as(table.name)
            .containsExactlyInAnyOrderElementsOf(
                table.variantsById.entrySet().stream()
                    .map(row -> List.of(row.getKey().toString(), row.getValue().toString()))
                    .toList());
        assertThat(listChangedTypes(shard, table)).as(table.name).isEmpty();
      }
    }
  }

  @Test
  void buildsGlobalIndexesWithExactKeys() throws Exception {
    List<SampleColumn> columns =
        allColumns.stream()
            .filter(
                column ->
                    column
                        .type()
                        .matches(
                            "bytea|float.|numeric|money|date|time.*|interval|tsvector|jsonb|public.(mood|measurement|citext)"))
            .filter(column -> !column.type().endsWith("[]"))
            .toList();
    Sql.executeSql(
        connection,
        "CREATE TABLE indexed (key int, id int, variant int NOT NULL, %s, PRIMARY KEY (key, id)) WITH (shard_key = 'key')"
            .formatted(
                columns.stream()
                    .map(column -> column.name() + " " + column.type() + " NOT NULL")
                    .collect(joining(", "))));
    var table = new SampleTable("indexed", columns, new HashMap<>());
    for (int variant = 1; variant < VARIANT_COUNT; variant++) {
      if (variant == VARIANT_COUNT / 2) {
        Sql.executeSql(
            connection,
            "CREATE INDEX ON indexed (variant, %s) WITH (global = true)"
                .formatted(columns.stream().map(SampleColumn::name).collect(joining(", "))));
      }
      insertRow(table, variant, variant);
    }

    String entryTable =
        cluster
            .queryShards(
                "SELECT oid::regclass FROM pg_class WHERE relname ~ '^kiloshard_index_\\d+$'")
            .getFirst()
            .getFirst();
    String condition =
        IntStream.range(0, columns.size())
            .mapToObj(index -> columns.get(index).formatIdentityTest("key_" + (index + 1), "key_0"))
            .collect(joining(" AND "));
    waitUntil(
        "the outbox is empty",
        () -> cluster.queryShards("SELECT 1 FROM " + entryTable + "_outbox").isEmpty());
    long exactCount = 0;
    for (JsonNode shard : cluster.getStatus().get("shards")) {
      try (Connection direct = openSampleConnection(shard.get("name").asText())) {
        exactCount +=
            Sql.queryLong(
                direct, "SELECT count(DISTINCT key_0) FROM " + entryTable + " WHERE " + condition);
      }
    }
    assertThat(exactCount).isEqualTo(VARIANT_COUNT - 1);
  }

  @Test
  void copiesReferenceTablesOfUnusualShapes() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE constants (id int GENERATED ALWAYS AS (1) STORED PRIMARY KEY) WITH (reference = true)",
        "INSERT INTO constants DEFAULT VALUES",
        "CREATE TABLE documents (id int PRIMARY KEY, t text) WITH (reference = true)");
    for (int start = 0; start < 1200; start += 50) {
      Sql.executeSql(
          connection,
          "INSERT INTO documents SELECT id, repeat('x', 250000) FROM generate_series(%d, %d) id"
              .formatted(start, start + 49));
    }

    cluster.runCommand("shard", "add", "--no-rebalance");

    assertThat(
            cluster.queryShards(
                "SELECT sum(length(t)), (TABLE sample.constants) FROM sample.documents"))
        .containsOnly(List.of("300000000", "1"));
  }

  @Test
  void movesATableWithoutAKeyThroughBulkUpdates() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE counters (id int, value int)",
        "INSERT INTO counters SELECT id / 2, 0 FROM generate_series(1, 100000) id");
    CompletableFuture<Void> move = startThrottledMove(findOtherShard());
    long updateCount = Sql.executeUpdate(connection, "UPDATE counters SET value = value + 1");
    cluster.runCommand("moves", "throttle", "0");
    for (int id = 0; !move.isDone(); id++) {
      updateCount +=
          Sql.executeUpdate(connection, "UPDATE counters SET value = value + 1 WHERE id = ?", id);
    }
    move.join();

    assertThat(Sql.queryRows(connection, "SELECT count(*), sum(value) FROM counters"))
        .containsExactly(List.of("100000", Long.toString(updateCount)));
  }

  @Test
  void restartsAMoveWhoseCopyDiffers() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE prices (id int PRIMARY KEY, amount numeric)",
        "INSERT INTO prices SELECT id, 1.0 FROM generate_series(1, 5000) id");
    String source = findHomeShard();
    String target = findOtherShard();
    CompletableFuture<Void> move = startThrottledMove(target);
    try (Connection shard = cluster.openShardConnection(target)) {
      Polling.waitUntil(
          "the copy has a row to damage",
          () ->
              Sql.executeUpdate(shard, "UPDATE sample.prices SET amount = 1.00 WHERE id = 1") > 0);
    }
    cluster.runCommand("moves", "throttle", "0");
    move.join();

    assertThat(Sql.queryString(connection, "SELECT amount FROM prices WHERE id = 1"))
        .isEqualTo("1.0");
    assertThat(cluster.readLog(cluster.getConfig().getNode(source).agent()))
        .contains("the copy of table sample.prices differs from the source");
  }

  @Test
  void reportsTheTransactionThatDelaysAMove() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE notes (id int PRIMARY KEY)",
        "BEGIN",
        "INSERT INTO notes VALUES (1)");
    String target = findOtherShard();
    var move = CompletableFuture.runAsync(() -> moveHomeBucket(target));

    Polling.waitUntil(
        "status names the cause",
        () -> cluster.runCommand("status").matches("(?s).*waits: write transactions.*"));
    Sql.executeSql(connection, "COMMIT");
    move.join();
  }

  /** The reader precedes the first write, which precedes the second, which precedes the reader. */
  @Test
  void serializableAdmitsNoCycleAcrossAMove() throws Exception {
    String home = "shard-0";
    moveHomeBucket(home);
    List<Integer> homeBuckets = listBuckets(home);
    int otherKey =
        IntStream.iterate(0, key -> key + 1)
            .filter(
                key ->
                    Buckets.hashInteger(key) != 0 && homeBuckets.contains(Buckets.hashInteger(key)))
            .findFirst()
            .orElseThrow();
    Sql.executeSql(
        connection,
        "CREATE TABLE flags (key int PRIMARY KEY, value int) WITH (shard_key = 'key')",
        "INSERT INTO flags VALUES (%d, 0), (%d, 0)".formatted(KEY, otherKey));
    String begin = "BEGIN ISOLATION LEVEL SERIALIZABLE";
    String read = "SELECT value FROM sample.flags WHERE key = ";
    String write = "UPDATE sample.flags SET value = 1 WHERE key = ";
    try (Connection reader = cluster.openConnection()) {
      Sql.executeSql(reader, begin, read + KEY);
      moveHomeBucket(findOtherShard());
      Sql.executeSql(connection, begin, write + KEY, "COMMIT");
      moveHomeBucket(home);
      Sql.executeSql(connection, begin, read + KEY, read + otherKey, "COMMIT");

      Sql.assertSqlState("40001", reader, write + otherKey + "; COMMIT");
    }
  }

  private void createTable(SampleTable table, String shape) throws SQLException {
    Sql.executeSql(
        connection,
        table.columns.stream()
            .map(column -> column.name() + " " + column.type())
            .collect(
                joining(
                    ", ",
                    "CREATE TABLE " + table.name + " (key int, id int, variant int, ",
                    shape)));
    for (int variant = 0; variant < VARIANT_COUNT; variant++) {
      insertRow(table, variant, variant);
    }
  }

  private void insertRow(SampleTable table, int id, int variant) throws SQLException {
    Sql.executeSql(
        connection,
        table.columns.stream()
            .map(column -> column.formatValue(variant))
            .collect(
                joining(
                    ", ",
                    "INSERT INTO %s VALUES (%d, %d, %d, ".formatted(table.name, KEY, id, variant),
                    ")")));
    table.variantsById.put(id, variant);
  }

  private void writeRandomRow(SampleTable table, Random random) throws SQLException {
    int id = random.nextInt(2 * VARIANT_COUNT);
    int variant = random.nextInt(VARIANT_COUNT);
    if (!table.variantsById.containsKey(id)) {
      insertRow(table, id, variant);
    } else if (random.nextInt(4) == 0) {
      Sql.executeSql(connection, "DELETE FROM " + table.name + " WHERE id = " + id);
      table.variantsById.remove(id);
    } else {
      Sql.executeSql(
          connection,
          table.columns.stream()
              .map(column -> column.name() + " = " + column.formatValue(variant))
              .collect(
                  joining(
                      ", ",
                      "UPDATE " + table.name + " SET variant = " + variant + ", ",
                      " WHERE id = " + id)));
      table.variantsById.put(id, variant);
    }
  }

  private static List<List<String>> listChangedTypes(Connection shard, SampleTable table)
      throws SQLException {
    return Sql.queryRows(
        shard,
        table.columns.stream()
            .map(
                column ->
                    "SELECT '%s', variant FROM sample.%s WHERE NOT %s"
                        .formatted(
                            column.type(),
                            table.name,
                            column.formatIdentityTest(column.name(), "variant")))
            .collect(joining(" UNION ALL ")));
  }

  private static Connection openSampleConnection(String shardName) throws SQLException {
    Connection shard = cluster.openShardConnection(shardName);
    Sql.executeSql(shard, "SET xmloption = content");
    return shard;
  }

  /**
   * Returns once the move has read all tables, so that later writes reach it through the stream. It
   * continues when {@code blocker} closes.
   */
  private CompletableFuture<Void> moveUntilLastTable(String target, Connection blocker)
      throws SQLException {
    cluster.waitUntilMovedRowsAreDeleted();
    Sql.executeSql(connection, "CREATE TABLE z_last (id int)", "INSERT INTO z_last VALUES (1)");
    Sql.executeSql(blocker, "BEGIN", "LOCK sample.z_last IN SHARE MODE");
    var move = CompletableFuture.runAsync(() -> moveHomeBucket(target));
    waitUntil(
        "the move waits for the last table",
        () ->
            Sql.queryLong(
                    blocker,
                    "SELECT count(*) FROM pg_locks WHERE relation = 'sample.z_last'::regclass AND NOT granted")
                > 0);
    return move;
  }

  /** Returns once the move has its slot. */
  private static CompletableFuture<Void> startThrottledMove(String target) {
    cluster.runCommand("moves", "throttle", "1");
    var move = CompletableFuture.runAsync(() -> moveHomeBucket(target));
    Polling.waitUntil(
        "the move copies", () -> cluster.getStatus().findValuesAsText("phase").contains("copying"));
    return move;
  }

  private static void moveHomeBucket(String target) {
    cluster.runCommand("bucket", "move", "0", "--to", target);
  }

  private static List<Integer> listBuckets(String shardName) {
    return streamShards()
        .filter(shard -> shard.get("name").asText().equals(shardName))
        .flatMap(shard -> shard.get("buckets").valueStream())
        .map(JsonNode::asInt)
        .toList();
  }

  private static String findHomeShard() {
    return streamShards()
        .filter(shard -> shard.path("buckets").path(0).asInt(-1) == 0)
        .findAny()
        .orElseThrow()
        .get("name")
        .asText();
  }

  private static String findOtherShard() {
    return findHomeShard().equals("shard-0") ? "shard-1" : "shard-0";
  }

  private static Stream<JsonNode> streamShards() {
    return cluster.getStatus().get("shards").valueStream();
  }
}
