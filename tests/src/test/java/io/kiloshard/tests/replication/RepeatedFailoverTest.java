package io.kiloshard.tests.replication;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TimeBounds;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Kills primaries during other work. */
class RepeatedFailoverTest extends FailoverFixture {
  @Test
  void finishesRebalanceWhilePrimariesAreKilled() throws Exception {
    startCluster(1);
    for (int round = 0; round < 6; round++) {
      String[] arguments =
          round % 2 == 0
              ? new String[] {"shard", "add"}
              : new String[] {"shard", "remove", cluster.getStatus().at("/shards/2/name").asText()};
      var command = CompletableFuture.runAsync(() -> cluster.runCommand(arguments));
      waitUntil(
          "buckets move", () -> command.isDone() || !cluster.getStatus().get("moves").isEmpty());
      JsonNode shards = cluster.getStatus().get("shards");
      cluster.killNode(shards.get(round % 4 == 2 ? 2 : 0).get("primary").asText());
      command.join();
      load.verifyProgress("failover during moves");
      waitUntil(
          "no shard is degraded",
          () -> !cluster.getStatus().findValuesAsText("degraded").contains("true"));
    }
  }

  @Test
  void recoversFromCrashesDuringTransactionWithManySubtransactions() throws Exception {
    startCluster(1);
    try (var connection = cluster.openConnection()) {
      Sql.executeSql(connection, "CREATE TABLE items (id int PRIMARY KEY) WITH (shard_key = 'id')");
    }
    crashDuringSubtransactions(List.of(FIRST));
    waitForShard(SECOND, false);
    load.verifyProgress("crashed primary");

    try (var connection = cluster.openShardConnection(SECOND)) {
      Sql.executeSql(
          connection,
          "BEGIN; CREATE TABLE kiloshard.prepared_items ()",
          "SAVEPOINT item; INSERT INTO kiloshard.prepared_items DEFAULT VALUES;".repeat(100),
          "PREPARE TRANSACTION 'items'");
    }
    crashDuringSubtransactions(List.of(SECOND, FIRST));
    load.verifyProgress("crashed primary and standby");
    try (var connection = cluster.openShardConnection(getShardStatus().get("primary").asText())) {
      Sql.executeSql(connection, "COMMIT PREPARED 'items'");
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM kiloshard.prepared_items"))
          .isEqualTo(100);
    }
    waitUntil("the standby is promotable", () -> !getShardStatus().get("degraded").asBoolean());
    try (var connection = cluster.openConnection()) {
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM items")).isZero();
    }
    cluster.runCommand("shard", "switchover", FIRST);
    load.verifyProgress("switchover");
  }

  @Test
  @Tag(TimeBounds.TAG)
  void resumesWithinFiveSecondsOfACrashDuringManySubtransactions() throws Exception {
    startCluster(1);
    try (var connection = cluster.openConnection()) {
      Sql.executeSql(connection, "CREATE TABLE items (id int PRIMARY KEY) WITH (shard_key = 'id')");
    }
    crashDuringSubtransactions(List.of(FIRST, SECOND));
    long startNanos = System.nanoTime();

    load.verifyProgress("crashed primary and standby");

    TimeBounds.checkBound(
        "recovery with many subtransactions",
        System.nanoTime() - startNanos,
        Duration.ofSeconds(5));
  }

  @Test
  void failsOverWhenBothControllersAreKilledWithThePrimary() throws Exception {
    startCluster(1);

    for (String primary : List.of(FIRST, SECOND, FIRST)) {
      List.of("controller-0", "controller-1", primary).forEach(cluster::killNode);
      load.verifyProgress("killed controllers and primary");
      waitUntil("the standby is promotable", () -> !getShardStatus().get("degraded").asBoolean());
    }
  }

  /** Restarts {@code nodeNames}, primary first, from a checkpoint with an overflowed snapshot. */
  private void crashDuringSubtransactions(List<String> nodeNames) throws Exception {
    try (var connection = cluster.openConnection()) {
      connection.setAutoCommit(false);
      for (int id = 0; id < 300; id++) {
        Sql.executeSql(
            connection, "SAVEPOINT item", "INSERT INTO items VALUES (" + id + ")", "RELEASE item");
      }
      for (String nodeName : nodeNames) {
        try (var shardConnection = cluster.openShardConnection(nodeName)) {
          Sql.executeSql(shardConnection, "CHECKPOINT");
        }
        load.verifyProgress("checkpoint");
      }
      nodeNames.forEach(cluster::pauseNode);
      nodeNames.forEach(cluster::killNode);
    }
  }
}
