package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementByLoadTest {
  private static final String LOOKUP_SQL = "SELECT name FROM sellers WHERE id = ?";

  @Test
  void spreadsHotBucketsOverWarmShards() throws Exception {
    // Even buckets start on shard-0.
    List<Integer> hotBuckets = List.of(2, 4, 6, 8, 10, 12);
    List<Integer> hotKeys = hotBuckets.stream().map(PlacementByLoadTest::findKey).toList();
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      assertThat(cluster.tryCommand("rebalance", "--by", "load").errorOutput())
          .contains("planning by load needs");
      Sql.executeSql(
          connection,
          "CREATE TABLE sellers (id int PRIMARY KEY, name text) WITH (shard_key = 'id')",
          "INSERT INTO sellers SELECT id, 'seller' FROM generate_series(0, 20000) id");
      readKeys(connection, hotKeys, 2500);
      Polling.waitUntil(
          "status shows the load",
          () -> cluster.getStatus().at("/shards/0/load/relative_load").asDouble() > 1.9);

      assertThat(cluster.runCommand("rebalance", "--by", "count", "--dry-run"))
          .contains("Buckets to move: 0");
      assertThat(cluster.runCommand("rebalance")).contains("Buckets moved: 3");
      assertThat(cluster.runCommand("rebalance", "--by", "load")).contains("Buckets moved: 0");

      readKeys(connection, hotKeys, 1000);
      cluster.runCommand("shard", "add");

      for (JsonNode shard : cluster.getStatus().get("shards")) {
        assertThat(
                shard
                    .get("buckets")
                    .valueStream()
                    .map(JsonNode::asInt)
                    .filter(hotBuckets::contains))
            .hasSize(2);
        assertThat(shard.at("/load/relative_load").asDouble()).isBetween(0.9, 1.1);
        assertThat(shard.get("buckets").size()).isBetween(330, 350);
      }
      Polling.waitUntil(
          "status shows the new shard's space",
          () -> cluster.getStatus().at("/shards/2/load/free_bytes").asLong() > 0);
      // No client statement has reached the new shard yet.
      try (Connection shard = cluster.openShardConnection("shard-2")) {
        assertThat(
                Sql.queryLong(
                    shard,
                    "SELECT count(*) FROM pg_stat_activity WHERE usename = 'kiloshard' AND query ~ 'name FROM sellers'"))
            .as("backends that have prepared the lookup")
            .isPositive();
        assertThat(
                Sql.queryLong(shard, "SELECT count(*) FROM pg_stats WHERE tablename = 'sellers'"))
            .isEqualTo(2);
      }
    }
  }

  private static void readKeys(Connection connection, List<Integer> keys, int roundCount)
      throws SQLException {
    for (int round = 0; round < roundCount; round++) {
      for (int key : keys) {
        assertThat(Sql.queryString(connection, LOOKUP_SQL, key)).isEqualTo("seller");
      }
    }
  }

  private static int findKey(int bucket) {
    return IntStream.iterate(0, key -> key + 1)
        .filter(key -> Buckets.hashInteger(key) == bucket)
        .findFirst()
        .orElseThrow();
  }
}
