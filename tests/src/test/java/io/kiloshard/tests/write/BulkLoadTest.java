package io.kiloshard.tests.write;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.copyText;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.Setting;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The agents' space is so small that a build takes several rounds, tasks and slices. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BulkLoadTest {
  private static final int ROW_COUNT = 12_000;

  private final TestCluster cluster =
      TestCluster.builder()
          .withShards(3)
          .withAgents(2)
          .withSetting(Setting.EXCHANGE_MEMORY_BYTES, 2 << 20)
          .withSetting(Setting.EXCHANGE_SPILL_BYTES, 1 << 20)
          .withSetting(Setting.INDEX_SWEEP_INTERVAL_MILLIS, 100)
          .start();
  private final MirroredSchema schema = new MirroredSchema(cluster, "bulk");
  private final Connection connection = schema.getClusterConnection();

  BulkLoadTest() throws SQLException {
    schema.executeOnBoth("CREATE TYPE mood AS ENUM ('low', 'high')");
  }

  @BeforeEach
  void createTable() throws SQLException {
    schema.executeOnBoth(
        """
        CREATE TABLE orders (id int PRIMARY KEY, merchant int NOT NULL, number varchar(12),
          mood mood, ratios float8[], code char(4)) WITH (shard_key = 'id')""");
  }

  @AfterEach
  void dropTable() throws SQLException {
    schema.executeOnBoth("DROP TABLE orders");
  }

  @AfterAll
  void stopCluster() throws SQLException {
    try (cluster) {
      schema.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CONCURRENTLY"})
  void buildsClaimsAndEntries(String option) throws SQLException {
    insertOrders();
    executeSql(
        connection,
        "UPDATE orders SET mood = 'high', ratios = ARRAY[id / 7::float8], code = 'a' WHERE id < 900",
        "SET extra_float_digits = -5",
        "CREATE UNIQUE INDEX " + option + " by_number ON orders (number)",
        "CREATE INDEX "
            + option
            + " by_merchant ON orders (merchant, id) INCLUDE (number, mood, ratios, code) WITH (global = true)",
        "RESET extra_float_digits");

    // Only the feed stores higher versions.
    assertThat(sumOnShards("SELECT count(*) FROM %s WHERE version = 0", "kiloshard_index_[0-9]+"))
        .isEqualTo(ROW_COUNT);
    assertThat(sumOnShards("SELECT count(*) FROM %s", "claims_.*"))
        .isEqualTo(queryLong(connection, "SELECT count(number) FROM orders"));
    assertConsistentIndex();
    assertAllKeysAreTaken();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CONCURRENTLY"})
  void reportsOneDuplicateAmongManyRows(String option) throws SQLException {
    insertOrders();
    int otherId =
        IntStream.iterate(-1, id -> id - 1)
            .filter(id -> findShard(id) != findShard(777))
            .findFirst()
            .orElseThrow();
    executeUpdate(connection, "INSERT INTO orders VALUES (?, 1, 'n777')", otherId);

    assertThatThrownBy(
            () -> executeSql(connection, "CREATE UNIQUE INDEX " + option + " ON orders (number)"))
        .hasMessageContaining("Key (number)=(n777) is duplicated");
  }

  @Test
  void buildsBesideWritesAndMoves() throws Exception {
    insertOrders();
    var isBuilding = new AtomicBoolean(true);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var tasks = new ArrayList<Future<Integer>>();
      IntStream.range(0, 3)
          .forEach(seed -> tasks.add(executor.submit(() -> changeOrders(seed, isBuilding))));
      tasks.add(executor.submit(() -> moveBuckets(isBuilding)));
      try {
        executeSql(
            connection,
            "CREATE INDEX CONCURRENTLY by_merchant ON orders (merchant, id) INCLUDE (number) WITH (global = true)",
            "CREATE UNIQUE INDEX CONCURRENTLY by_number ON orders (number)");
      } finally {
        isBuilding.set(false);
      }
      for (Future<Integer> task : tasks) {
        assertThat(task.get()).isPositive();
      }
    }
    assertConsistentIndex();
    assertAllKeysAreTaken();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-1\t1\tnew\n",
        "-1\t1\t\\N\n-2\t1\t\\N\n",
        "-1\t1\tn5\n",
        "-1\t1\told\n",
        "-1\t1\told\n-2\t1\told\n-3\t1\tx\n",
        "-1\t1\ttwelve_chars   \n",
        "-1\t1\tpadded_chars  \n",
        "-1\t1\ttaken\n",
        "-1\tx\tnew\n",
        "-1\t1\n"
      })
  void copiesRowsWithGlobalKeys(String lastLines) throws SQLException, IOException {
    schema.executeOnBoth(
        "CREATE UNIQUE INDEX ON orders (number)",
        "CREATE INDEX by_merchant ON orders (merchant)",
        "INSERT INTO orders VALUES (-7, 1, 'taken'), (-8, 1, 'twelve_chars'), (-9, 1, 'old')",
        // That leaves the old key's claim.
        "UPDATE orders SET number = 'renamed' WHERE id = -9");
    String lines =
        IntStream.range(0, 300).mapToObj(id -> id + "\t1\tn" + id + "\n").collect(joining());

    schema.assertSameOutcome(
        lastLines,
        each -> copyText(each, "COPY orders (id, merchant, number) FROM STDIN", lines + lastLines));

    schema.assertSameRows("SELECT * FROM orders ORDER BY id");
    assertAllKeysAreTaken();
  }

  @Test
  void feedsTheEntriesOfALargeCopy() throws SQLException, IOException {
    executeSql(
        connection, "CREATE INDEX by_merchant ON orders (merchant, id) WITH (global = true)");
    copyText(
        connection,
        "COPY orders (id, merchant) FROM STDIN",
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> id + "\t" + id % 99 + "\n")
            .collect(joining()));
    executeSql(connection, "DELETE FROM orders WHERE id % 3 = 0");

    assertConsistentIndex();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "orders SELECT n, n % 7, 'n' || n",
        "orders (number, id, merchant, mood) SELECT n, n::int8, n / 3.0, 'low'",
        "orders SELECT n + 0.4, 1, CASE WHEN n > 9 THEN 'n' || n END",
        "orders SELECT n, '5', NULL",
        "orders SELECT n, 1, 'n' || n % 499",
        "orders SELECT n, 1, 'taken' || nullif(n, 400)",
        "orders SELECT n, 1, CASE n WHEN 400 THEN 'taken' ELSE 'n' || n END",
        "orders SELECT n, 1, repeat('x', 10) || n",
        "orders SELECT n, 1, ('n' || n)::char(9)",
        "orders SELECT nullif(n, 400), 1",
        "orders SELECT n, nullif(n, 400)"
      })
  void insertsSelectedRows(String insert) throws SQLException, IOException {
    schema.executeOnBoth(
        "CREATE UNIQUE INDEX ON orders (number)", "INSERT INTO orders VALUES (-7, 1, 'taken')");

    schema.assertSameOutcome(
        insert,
        each -> executeUpdate(each, "INSERT INTO " + insert + " FROM generate_series(1, 500) n"));

    schema.assertSameRows("SELECT * FROM orders ORDER BY id");
    schema.assertSameRows("SELECT * FROM orders WHERE id IN (1, 2, 3, 250) ORDER BY id");
    assertAllKeysAreTaken();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "buyer"})
  void generatesIdsForSelectedRows(String shardKey) throws SQLException {
    executeSql(
        connection,
        """
        CREATE TABLE sales (id int8 GENERATED ALWAYS AS IDENTITY PRIMARY KEY, buyer int NOT NULL,
          number int UNIQUE, at timestamptz DEFAULT now()) WITH (shard_key = '%s')"""
            .formatted(shardKey),
        "INSERT INTO sales (buyer, number) SELECT n % 900, n FROM generate_series(1, 33000) n");
    try {
      assertThat(queryLong(connection, "SELECT count(DISTINCT at) FROM sales")).isOne();
      for (int number = 1; number <= 33_000; number += 999) {
        long id = queryLong(connection, "SELECT id FROM sales WHERE number = ?", number);
        assertThat(queryLong(connection, "SELECT number FROM sales WHERE id = ?", id))
            .isEqualTo(number);
      }
    } finally {
      executeSql(connection, "DROP TABLE sales");
    }
  }

  private void insertOrders() throws SQLException {
    executeUpdate(
        connection,
        "INSERT INTO orders SELECT n, CASE WHEN n % 4 = 0 THEN 0 ELSE n % 500 END, 'n' || nullif(n, n / 9 * 9)"
            + " FROM generate_series(1, ?) n",
        ROW_COUNT);
  }

  /** Only the claims can reject a row whose key another shard has. */
  private void assertAllKeysAreTaken() throws SQLException {
    String insert =
        "INSERT INTO orders SELECT id + 1000000, 1, number FROM orders WHERE number IS NOT NULL ON CONFLICT DO NOTHING";
    assertThat(executeUpdate(connection, insert)).isZero();
  }

  private void assertConsistentIndex() throws SQLException {
    waitUntil(
        "the outbox is empty",
        () -> sumOnShards("SELECT count(*) FROM %s", "kiloshard_index_.*_outbox") == 0);
    assertThat(cluster.runCommand("index", "verify", "by_merchant"))
        .contains(
            "consistent: %1$d rows, %1$d entries"
                .formatted(queryLong(connection, "SELECT count(*) FROM orders")));
  }

  private long sumOnShards(String query, String tablePattern) throws SQLException {
    List<List<String>> names =
        cluster.queryShards(
            "SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND relname ~ ?",
            "^" + tablePattern + "$");
    return cluster.queryShards(query.formatted(names.getFirst().getFirst())).stream()
        .mapToLong(row -> Long.parseLong(row.getFirst()))
        .sum();
  }

  private int findShard(int id) {
    int bucket = Buckets.hashInteger(id);
    var shards = cluster.getStatus().path("shards");
    return IntStream.range(0, shards.size())
        .filter(
            index ->
                shards
                    .get(index)
                    .path("buckets")
                    .valueStream()
                    .anyMatch(each -> each.asInt() == bucket))
        .findFirst()
        .orElseThrow();
  }

  /** Each writer has its own rows, and passes keys between them. Returns the number of changes. */
  private int changeOrders(int seed, AtomicBoolean isBuilding) throws SQLException {
    var random = new Random(seed);
    int changeCount = 0;
    try (Connection writer = cluster.openConnection()) {
      executeSql(writer, "SET search_path = bulk");
      for (int newId = ROW_COUNT + 1 + seed; isBuilding.get(); newId += 3, changeCount++) {
        int id = random.nextInt(ROW_COUNT / 3) * 3 + seed;
        tryExecuteSql(
            writer,
            switch (changeCount % 3) {
              case 0 -> "DELETE FROM orders WHERE id = " + id;
              case 1 ->
                  "UPDATE orders SET merchant = merchant + 1, number = 'u' || id WHERE id = " + id;
              default ->
                  "DELETE FROM orders WHERE id = %1$d; INSERT INTO orders VALUES (%2$d, 7, 'r%2$d')"
                      .formatted(id, newId);
            });
      }
    }
    return changeCount;
  }

  private int moveBuckets(AtomicBoolean isBuilding) {
    int moveCount = 0;
    do {
      cluster.runCommand(
          "bucket", "move", Integer.toString(++moveCount), "--to", "shard-" + (moveCount + 1) % 3);
    } while (isBuilding.get());
    return moveCount;
  }
}
