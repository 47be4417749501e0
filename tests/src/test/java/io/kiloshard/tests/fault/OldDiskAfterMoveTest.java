package io.kiloshard.tests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OldDiskAfterMoveTest {
  /** A source that forgot its release would be a second owner for proxies with stale routing. */
  @Test
  void refusesDiskThatLacksOnlyTheRelease() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(connection, "CREATE TABLE items (item bigint) WITH (shard_key = 'item')");

      OldDisks.restoreDiskAfter(
          cluster, "shard-0", () -> cluster.runCommand("bucket", "move", "2", "--to", "shard-1"));

      Sql.assertSqlState(SqlState.UNAVAILABLE, connection, "SELECT count(*) FROM items");
    }
  }

  @Test
  void acceptedDiskAdoptsTheMovesThatItMissed() throws Exception {
    String countBucketRows = "SELECT count(*) FROM items WHERE kiloshard.get_bucket(item) = ";
    String insertRows = "INSERT INTO items SELECT generate_series(1, 10000)";
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection, "CREATE TABLE items (item bigint) WITH (shard_key = 'item')", insertRows);
      long lostRowCount =
          Sql.queryLong(connection, countBucketRows + 1023)
              + Sql.queryLong(connection, countBucketRows + 1021);
      assertThat(lostRowCount).isPositive();
      OldDisks.restoreDiskAfter(
          cluster,
          "shard-0",
          () -> {
            cluster.runCommand("bucket", "move", "2", "--to", "shard-1");
            cluster.runCommand("bucket", "move", "1023", "--to", "shard-0");
            cluster.runCommand("bucket", "move", "1021", "--to", "shard-0");
          });
      unpublishMove(cluster, 1021);

      cluster.runCommand("node", "accept-data-loss", "shard-0");
      cluster.waitUntilReady();

      Sql.executeSql(connection, insertRows);
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM items"))
          .isEqualTo(20_000 - lostRowCount);
      try (Connection shard = cluster.openShardConnection("shard-0")) {
        Polling.waitUntil(
            "the rows of bucket 2 are deleted",
            () -> Sql.queryLong(shard, countBucketRows + 2) == 0);
      }
    }
  }

  /** Leaves the move known only to its source, as if no controller had run at its commit point. */
  private static void unpublishMove(TestCluster cluster, int bucket) {
    RoutingTable initial = cluster.getConfig().createInitialRoutingTable();
    try (MetadataStore store = MetadataStore.connect(cluster.getConfig())) {
      Polling.waitUntil("ZooKeeper is connected", store::isConnected);
      store.updateRoutingTable(
          table ->
              new RoutingTable(
                      table.formatVersion(),
                      table.version(),
                      table.nextShardId(),
                      table.shards(),
                      initial.owners(),
                      initial.epochs())
                  .withOwners(
                      IntStream.range(0, Buckets.COUNT)
                          .filter(other -> other != bucket)
                          .mapToObj(table::getOwner)
                          .toList()));
    }
  }
}
