package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Role;
import io.kiloshard.tests.harness.MirroredSchema;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent executions of one query have the results of one PostgreSQL. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CombinedReadsTest {
  private static final int CLIENT_COUNT = 48;
  private static final int ARGUMENT_COUNT = 30;

  private final TestCluster cluster = TestCluster.getShared();
  private final MirroredSchema schema = new MirroredSchema(cluster, "combined_reads");
  private final List<Connection> connections = new ArrayList<>();

  CombinedReadsTest() throws SQLException {
    schema.executeOnBoth(
        "CREATE TABLE items (id int PRIMARY KEY, category int, name text, price numeric) WITH (shard_key = 'id')",
        "CREATE INDEX ON items (category, id)",
        "CREATE TABLE categories (id int PRIMARY KEY) WITH (reference = true)",
        "INSERT INTO items SELECT n, n % 25, nullif(repeat('é\"', n % 4), ''), n / 8.0 FROM generate_series(1, 300) n",
        "INSERT INTO categories SELECT generate_series(0, 27)");
    for (int index = 0; index < CLIENT_COUNT; index++) {
      var properties = new Properties();
      properties.setProperty("currentSchema", "combined_reads");
      properties.setProperty("binaryTransfer", Boolean.toString(index % 2 == 0));
      connections.add(cluster.openConnection(0, properties));
    }
  }

  @AfterAll
  void dropSchema() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
    schema.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT *, id, '$1 %s;', NULL FROM items WHERE id = ? -- $1",
        "WITH RECURSIVE t AS (SELECT ? AS n UNION ALL SELECT n - 7 FROM t WHERE n > 0) SELECT n FROM t, categories WHERE id = 1 ORDER BY n",
        "SELECT id, name FROM items ORDER BY id DESC LIMIT ?",
        "SELECT id % 4, count(*) FROM items GROUP BY 1 HAVING count(*) > ? ORDER BY 1",
        "SELECT FROM items WHERE category = ? AND price > 0",
        "SELECT items FROM items WHERE price = ?",
        "SELECT id, upper(name) FROM items WHERE category = ? ORDER BY price DESC LIMIT 7",
        "SELECT count(*), sum(price) FROM items WHERE category = ?",
        "SELECT id FROM categories WHERE id % 5 = ? ORDER BY id % 3, id DESC",
        "WITH chosen AS MATERIALIZED (SELECT ? AS id) SELECT id, (SELECT count(*) FROM categories c WHERE c.id + 0 < chosen.id) FROM chosen",
        "SELECT c.id, count(i.id) FROM categories c LEFT JOIN items i ON i.category = c.id WHERE c.id = ? GROUP BY c.id"
      })
  void combinedReadsMatchPostgres(String sql) throws Exception {
    double previousCount = countCombinedReads();
    for (int round = 0; round < 20 && countCombinedReads() == previousCount; round++) {
      compareConcurrentReads(sql);
    }
    assertThat(countCombinedReads()).isGreaterThan(previousCount);
  }

  /** In a lateral join, random() would run once, sum is invalid, and columns get other names. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT random()) < 1 FROM items WHERE id = ?",
        "SELECT to_json(t) FROM ROWS FROM (CAST(? AS int), abs(1)) t, categories WHERE id = 1",
        "SELECT sum(?) AS total FROM categories",
        "SELECT to_json(t) FROM (SELECT ?) t, categories WHERE id = 1",
        "SELECT to_json(t) FROM (SELECT * FROM CAST(? AS int)) t, categories WHERE id = 1"
      })
  void queriesWithoutEquivalentJoinRunSeparately(String sql) throws Exception {
    double previousCount = countCombinedReads();
    compareConcurrentReads(sql);
    assertThat(countCombinedReads()).isEqualTo(previousCount);
  }

  private void compareConcurrentReads(String sql) throws Exception {
    var expectedResults = new ArrayList<List<List<String>>>();
    for (int argument = 0; argument < ARGUMENT_COUNT; argument++) {
      expectedResults.add(Sql.queryRows(schema.getOracleConnection(), sql, argument));
    }
    var clients = new ArrayList<Callable<Void>>();
    for (Connection connection : connections) {
      clients.add(
          () -> {
            for (int index = 0; index < 50; index++) {
              int argument = ThreadLocalRandom.current().nextInt(ARGUMENT_COUNT);
              assertThat(Sql.queryRows(connection, sql, argument))
                  .isEqualTo(expectedResults.get(argument));
            }
            return null;
          });
    }
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> client : executor.invokeAll(clients)) {
        client.get();
      }
    }
  }

  private double countCombinedReads() throws Exception {
    return cluster.sumMetric(Role.AGENT, "kiloshard_agent_combined_reads_total");
  }
}
