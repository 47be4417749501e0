package io.kiloshard.tests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OldDiskAfterMoveTest {
  /** A source that forgot its release would be a second owner for proxies with stale routing. */
  @Test
  void refusesDiskThatLacksOnlyTheRelease() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().withRedundantControlNodes().withShards(2).withProxies(1).start();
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
    try (TestCluster cluster =
            TestCluster.builder().withRedundantControlNodes().withShards(2).withProxies(1).start();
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

  @Test
  void repairRefusesTheIncompleteCopyOfAMove() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().withRedundantControlNodes().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      long buyer =
          Sql.queryLong(
              connection,
              "SELECT min(n) FROM generate_series(1::int8, 10000) n WHERE kiloshard.get_bucket(n) = 1023");
      Sql.executeSql(
          connection,
          "CREATE TABLE orders (buyer bigint, number int) WITH (shard_key = 'buyer')",
          "INSERT INTO orders SELECT %d, generate_series(1, 100000)".formatted(buyer));
      cluster.runCommand("moves", "throttle", "1000");
      var move =
          new FutureTask<>(() -> cluster.runCommand("bucket", "move", "1023", "--to", "shard-0"));
      Thread.startVirtualThread(move);
      try (Connection shard = cluster.openShardConnection("shard-0")) {
        Polling.waitUntil(
            "the target has rows", () -> Sql.queryLong(shard, "SELECT count(*) FROM orders") > 0);
        // An import commits asynchronously.
        Sql.executeSql(shard, "CHECKPOINT");
      }
      Path oldCopy = OldDisks.copyDisk(cluster, "shard-0", ".old");
      cluster.runCommand("moves", "throttle", "0");
      move.get();
      OldDisks.restoreDisk(cluster, "shard-0", oldCopy);
      OldDisks.waitUntilStale(cluster, "shard-0");

      String error = cluster.tryCommand("node", "accept-data-loss", "shard-0").errorOutput();

      assertThat(error).contains("an incomplete copy of the buckets [1023]");
      try (Connection shard = cluster.openShardConnection("shard-0")) {
        // A disk that commit 593509b0 has marked stale still has version 3 of the schema.
        Sql.executeSql(
            shard,
            "DROP OWNED BY kiloshard_mover; DROP ROLE kiloshard_mover",
            "DROP TABLE kiloshard.index_builds, kiloshard.round_markers CASCADE",
            "DROP TABLE kiloshard.catalog_tables",
            "DROP TABLE kiloshard.change_logs, kiloshard.change_chunks",
            "DROP FUNCTION kiloshard.begin_round, kiloshard.grant_row_access",
            "DROP TABLE kiloshard.snapshot_test; DROP SEQUENCE kiloshard.timestamp_ceiling",
            "ALTER TABLE kiloshard.decisions DROP timestamps",
            "UPDATE kiloshard.shard SET format_version = 3");
        assertThat(cluster.tryCommand("node", "accept-data-loss", "shard-0").errorOutput())
            .contains("an incomplete copy of the buckets [1023]");

        Sql.executeSql(shard, error.substring(error.indexOf("DELETE FROM")));
      }
      cluster.runCommand("node", "accept-data-loss", "shard-0");
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM orders")).isZero();
    }
  }

  @Test
  void repairChecksThePlacementWhileTheShardHasForeignRows() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().withRedundantControlNodes().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE accounts (id int); CREATE TABLE items (id int) WITH (shard_key = 'id')",
          "CREATE TABLE blockers (id int) WITH (shard_key = 'id')",
          "CREATE TABLE visits (id int, owner int) WITH (shard_key = 'id')",
          "INSERT INTO accounts SELECT generate_series(1, 100)",
          "INSERT INTO visits SELECT n, -n FROM generate_series(1, 100) n",
          "INSERT INTO items SELECT generate_series(1, 10000)");
      OldDisks.restoreDiskAfter(
          cluster,
          "shard-0",
          () -> {
            Sql.executeSql(
                connection,
                "TRUNCATE accounts; ALTER TABLE accounts SET (shard_key = 'id')",
                "TRUNCATE visits; ALTER TABLE visits SET (shard_key = 'owner')",
                "ALTER TABLE visits RENAME id TO number",
                "ALTER TABLE items RENAME id TO item; ALTER TABLE items RENAME TO products");
            cluster.runCommand("bucket", "move", "2", "--to", "shard-1");
          });
      try (Connection shard = cluster.openShardConnection("shard-0")) {
        // The deletion of bucket 2 waits for this lock, so the shard keeps its foreign rows.
        Sql.executeSql(shard, "BEGIN", "LOCK blockers IN SHARE MODE");
        assertThat(cluster.tryCommand("node", "accept-data-loss", "shard-0").errorOutput())
            .contains("rows of public.accounts from before a change of its placement");

        try (Connection other = cluster.openShardConnection("shard-0")) {
          Sql.executeSql(other, "DELETE FROM accounts");
        }
        // Its lost change looks like a rename of the shard key.
        assertThat(cluster.tryCommand("node", "accept-data-loss", "shard-0").errorOutput())
            .contains("rows of public.visits from before a change of its placement");

        Sql.executeSql(shard, "COMMIT", "DELETE FROM visits");
      }
      cluster.runCommand("node", "accept-data-loss", "shard-0");
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM products")).isEqualTo(10_000);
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
