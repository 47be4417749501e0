package io.kiloshard.tests.client;

import static io.kiloshard.tests.harness.Sql.executeSql;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random pipelines and batches have the results of one PostgreSQL, also while buckets move. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PipelineTest {
  private static final int KEY_COUNT = 40;
  private static final String PAGE = "SELECT * FROM items WHERE category = 1 ORDER BY id LIMIT 10";

  /** Each has a key, and possibly a small number and a second key. */
  private static final List<String> TEMPLATES =
      List.of(
          "SELECT * FROM items WHERE id = %d",
          "SELECT 100 / (amount %% 29) FROM items WHERE id = %d",
          "SELECT * FROM parts WHERE item_id = %d ORDER BY number",
          "SELECT * FROM rates WHERE id = %d",
          "INSERT INTO items VALUES (%d, %d, 1)",
          "INSERT INTO items VALUES (%d, %d, 2) ON CONFLICT DO NOTHING",
          "INSERT INTO items VALUES (%d, %d, 3) ON CONFLICT (id) DO UPDATE SET amount = items.amount + 1 RETURNING *",
          "INSERT INTO items VALUES (%d, %d, 4), (%d, 1, 5) ON CONFLICT DO NOTHING",
          "INSERT INTO parts VALUES (%d, %d) ON CONFLICT DO NOTHING",
          "UPDATE items SET amount = amount + %2$d WHERE id = %1$d",
          "UPDATE items SET category = %2$d WHERE id = %1$d RETURNING amount",
          "UPDATE rates SET price = price + 1 WHERE id = %d",
          "DELETE FROM items WHERE id = %d",
          "SELECT count(*) FROM items WHERE id <> %d");

  private final TestCluster cluster = TestCluster.getShared();
  private final MirroredSchema schema = new MirroredSchema(cluster, "pipelines");

  PipelineTest() throws SQLException {
    schema.executeOnBoth(
        "CREATE TABLE items (id int PRIMARY KEY, category int, amount int) WITH (shard_key = 'id')",
        "CREATE INDEX ON items (category, id)",
        "CREATE TABLE parts (item_id int REFERENCES items ON DELETE CASCADE, number int, PRIMARY KEY (item_id, number)) WITH (shard_key = 'item_id')",
        "CREATE TABLE rates (id int PRIMARY KEY, price int) WITH (reference = true)",
        "CREATE TABLE events (id int PRIMARY KEY, note text) WITH (shard_key = 'id')",
        "INSERT INTO rates SELECT generate_series(0, 20), 0");
  }

  @AfterAll
  void dropSchema() throws SQLException {
    schema.close();
  }

  @Test
  void randomPipelinesMatchPostgres() throws Exception {
    var random = new Random(19);
    for (int index = 0; index < 150; index++) {
      compareTransaction(random);
    }
  }

  @Test
  void randomPipelinesMatchPostgresDuringMoves() throws Exception {
    String bucket = Integer.toString(Buckets.hashInteger(1));
    var shardNames = new ArrayList<String>();
    for (JsonNode shard : cluster.getStatus().get("shards")) {
      boolean isOwner =
          shard.get("buckets").valueStream().anyMatch(owned -> owned.asText().equals(bucket));
      shardNames.add(isOwner ? shardNames.size() : 0, shard.get("name").asText());
    }
    Future<?> moves =
        CompletableFuture.runAsync(
            () -> {
              cluster.runCommand("bucket", "move", bucket, "--to", shardNames.getFirst());
              cluster.runCommand("bucket", "move", bucket, "--to", shardNames.getLast());
            });
    var random = new Random(20);
    try {
      while (!moves.isDone()) {
        compareTransaction(random);
      }
    } finally {
      moves.get();
    }
  }

  /** Each shard gets only its own keys, unless the statement also uses them elsewhere. */
  @Test
  void keyListsMatchPostgres() throws SQLException {
    String[] names = {"a", "b\"c", "d\\e", "NULL", " f", "{g,h}", "订单", ""};
    schema.executeOnBoth(
        "CREATE TABLE tags (name text PRIMARY KEY, uses int) WITH (shard_key = 'name')",
        "CREATE TABLE numbers (id bigint PRIMARY KEY) WITH (shard_key = 'id')",
        "INSERT INTO numbers SELECT generate_series(1, 50)");
    for (Connection connection :
        List.of(schema.getClusterConnection(), schema.getOracleConnection())) {
      Sql.executeUpdate(connection, "INSERT INTO tags SELECT unnest(?::text[]), 0", (Object) names);
      Sql.executeUpdate(
          connection,
          "UPDATE tags SET uses = 1 WHERE name = ANY (?)",
          (Object) Arrays.copyOf(names, 7));
    }
    schema.assertSameRows("SELECT * FROM tags ORDER BY name");
    var random = new Random(21);
    for (int index = 0; index < 100; index++) {
      // Some shards get the short list and others the whole one.
      Object[] arguments = random.longs(14, 0, 60).boxed().toArray();
      arguments[1 + index % 12] = index % 5 == 0 ? null : arguments[1];
      schema.assertSameRows(
          "SELECT id + ? FROM numbers WHERE id IN (?"
              + ", ?".repeat(11)
              + ") AND id <> ? ORDER BY id",
          arguments);
    }
    schema.assertSameRows(
        "SELECT * FROM tags WHERE name = ANY (?) ORDER BY name", (Object) Arrays.copyOf(names, 9));
    schema.assertSameRows(
        "SELECT count(*) FROM tags WHERE name = ANY (?::text[])",
        "{a,\"b\\\"c\",\"d\\\\e\",\"NULL\",NULL,\" f\",订单}");
    schema.assertSameRows(
        "SELECT sum(id) FROM numbers WHERE id = ANY (?)",
        (Object) new long[] {1, 2, 3, 3, 5, 8, 99});
    schema.assertSameRows(
        "SELECT id FROM numbers WHERE id IN (?, ?, ?, 4, NULL) OR id = ? ORDER BY id", 1, 2, 3, 9);
    schema.executeOnBoth(
        "PREPARE by_list (bigint, bigint, bigint) AS SELECT id, $1 + $3 FROM numbers WHERE id IN ($1, $2, $3) ORDER BY id",
        "PREPARE by_array (bigint[]) AS SELECT id FROM numbers WHERE id = ANY ($1) ORDER BY array_position($1, id)");
    schema.assertSameRows("EXECUTE by_list (1, 2, 3)");
    schema.assertSameRows("EXECUTE by_array ('{9, 4, 7, 1, 8, 2}')");
  }

  /** The driver sends a Sync after every few hundred statements. */
  @ParameterizedTest
  @CsvSource({"true, -1", "true, 1700", "false, -1", "false, 1700"})
  void largeBatchMatchesPostgres(boolean autoCommit, int duplicateIndex) throws Exception {
    schema.executeOnBoth("TRUNCATE events");
    schema.assertSameOutcome(
        "batch",
        connection -> {
          connection.setAutoCommit(autoCommit);
          try (PreparedStatement insert =
              connection.prepareStatement("INSERT INTO events VALUES (?, ?)")) {
            for (int index = 0; index < 2000; index++) {
              insert.setInt(1, index == duplicateIndex ? 0 : index);
              insert.setString(2, index % 7 == 0 ? null : "note " + index);
              insert.addBatch();
            }
            return Arrays.toString(insert.executeBatch());
          } finally {
            connection.setAutoCommit(true);
          }
        });
    schema.assertSameRows("SELECT * FROM events ORDER BY id");
  }

  private void compareTransaction(Random random) throws SQLException, IOException {
    boolean isExplicit = random.nextInt(3) == 0;
    if (isExplicit) {
      schema.executeOnBoth("BEGIN");
    }
    for (int remaining = isExplicit ? 3 : 1; remaining > 0; remaining--) {
      String script = generatePipeline(random);
      schema.assertSameOutcome(script, connection -> Sql.executePipeline(connection, script));
    }
    if (isExplicit) {
      schema.assertSameOutcome(
          "COMMIT",
          connection -> {
            executeSql(connection, "COMMIT");
            return true;
          });
    }
    schema.assertSameRows(PAGE);
    schema.assertSameRows(
        "SELECT * FROM items LEFT JOIN parts ON item_id = id ORDER BY id, number");
  }

  private static String generatePipeline(Random random) {
    int[] templateIndexes = random.ints(1 + random.nextInt(4), 0, TEMPLATES.size()).toArray();
    var script = new StringJoiner("; ");
    for (int remaining = 2 + random.nextInt(20); remaining > 0; remaining--) {
      String template = TEMPLATES.get(templateIndexes[random.nextInt(templateIndexes.length)]);
      int keyCount = random.nextInt(4) == 0 ? 2 : KEY_COUNT;
      script.add(
          template.formatted(
              random.nextInt(keyCount), random.nextInt(3), random.nextInt(KEY_COUNT)));
    }
    return script.toString();
  }
}
