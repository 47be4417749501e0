package io.kiloshard.tests.stream;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The stream takes a transaction's reference rows from one shard, which must have them all. */
class ReferenceStreamTest {
  @Test
  void deliversAllRowsOfATransactionThatOverlapsAShardsRemoval() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(1).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      cluster.runCommand("shard", "add", "--no-rebalance");
      executeSql(
          connection,
          "CREATE TABLE regions (id int PRIMARY KEY) WITH (reference = true)",
          "CREATE TABLE notes (body text)",
          "CREATE PUBLICATION everything FOR ALL TABLES",
          "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')",
          "BEGIN",
          // This row fills the merger's lookahead of shard 0, so it chooses the copy of shard 1.
          "INSERT INTO notes VALUES (repeat('x', 600000))",
          "INSERT INTO regions VALUES (1)");

      var removal =
          CompletableFuture.runAsync(() -> cluster.runCommand("shard", "remove", "shard-1"));
      waitUntil(
          "the removal waits for the transaction, or has changed the members",
          () ->
              cluster.hasLockWaiter()
                  || cluster
                      .queryShards(
                          "SELECT FROM kiloshard.catalog WHERE document::jsonb -> 'shard_ids' @> '1'")
                      .isEmpty());
      executeSql(connection, "INSERT INTO regions VALUES (2)", "COMMIT");
      removal.join();

      try (var consumer = new StreamConsumer(cluster, 0, "feed", "everything")) {
        assertThat(consumer.readTransaction().formatChanges())
            .filteredOn(change -> change.startsWith("INSERT regions"))
            .containsExactly("INSERT regions {id=1}", "INSERT regions {id=2}");
      }
    }
  }
}
