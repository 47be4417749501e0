package io.kiloshard.tests.stream;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StreamFailoverTest {
  private static final String FIRST = "shard-0";
  private static final String SECOND = "shard-0-standby-0";

  @Test
  void continuesAcrossFailoversAndFailsIfTheStandbyLacksItsSlot() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(2).withStandbys(1).start();
        var ledger = new TransferLedger(cluster);
        var follower = new LedgerFollower(cluster, "live")) {
      ledger.startClients();
      follower.startFollowing();
      ledger.waitForCommits();
      cluster.crashNode(FIRST);
      waitForPrimary(cluster, SECOND);
      ledger.waitForCommits();

      cluster.startNode(FIRST);
      waitForStandby(cluster, FIRST, SECOND);
      cluster.runCommand("shard", "switchover", "shard-0");
      ledger.waitForCommits();

      // The base backup of the rebuilt node lacks the WAL at the slot's position.
      cluster.crashNode(SECOND);
      waitUntil(
          "the standby is released",
          () -> cluster.getStatus().at("/shards/0/degraded").asBoolean());
      DurableFiles.deleteTree(cluster.getConfig().getNodeDirectory(SECOND));
      try (Connection primary = cluster.openShardConnection(FIRST)) {
        Sql.executeSql(primary, "SELECT pg_switch_wal()", "CHECKPOINT");
      }
      cluster.startNode(SECOND);
      waitForStandby(cluster, SECOND, FIRST);
      cluster.runCommand("shard", "switchover", "shard-0");
      ledger.waitForCommits();
      ledger.close();
      follower.checkFinalState();

      waitForStandby(cluster, FIRST, SECOND);
      try (Connection standby = cluster.openShardConnection(FIRST)) {
        waitUntil(
            "the standby's slot is dropped",
            () ->
                Sql.tryExecuteSql(
                        standby,
                        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
                    .equals("success"));
      }
      cluster.crashNode(SECOND);
      follower.startFollowing();
      waitUntil("the slot fails", () -> follower.getFailure() != null);
      assertThat(follower.getFailure()).hasMessageContaining("slot was lost in a failover");
    }
  }

  /** It is tagged, because the switchover must precede the agent's next check of the standby. */
  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "a new shard's standby gets the decoding slot about 10 s after it is promotable",
      withExceptions = AssertionError.class)
  void keepsTheSlotAfterASwitchoverOfANewShard() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(1).withStandbys(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE items (id int PRIMARY KEY) WITH (shard_key = 'id')",
          "CREATE PUBLICATION shop FOR ALL TABLES",
          "SELECT pg_create_logical_replication_slot('live', 'pgoutput')");
      cluster.runCommand("shard", "add");
      waitUntil(
          "the new standby is promotable",
          () -> !cluster.getStatus().at("/shards/1/promotable_standbys").isEmpty());
      cluster.runCommand("shard", "switchover", "shard-1");
      Sql.executeSql(connection, "INSERT INTO items SELECT generate_series(1, 100)");

      assertThatCode(
              () -> {
                try (var consumer = new StreamConsumer(cluster, 0, "live", "shop")) {
                  consumer.readTransaction();
                }
              })
          .doesNotThrowAnyException();
    }
  }

  static void waitForPrimary(TestCluster cluster, String nodeName) {
    waitUntil(
        nodeName + " is the primary",
        () -> cluster.getStatus().at("/shards/0/primary").asText().equals(nodeName));
  }

  static void waitForStandby(TestCluster cluster, String nodeName, String primaryName) {
    waitUntil(
        nodeName + " is promotable, and has a slot at or before the checkpoint",
        () ->
            cluster.getStatus().at("/shards/0/promotable_standbys/0").asText().equals(nodeName)
                && hasUsableSlot(cluster, nodeName));
    waitForPrimary(cluster, primaryName);
  }

  private static boolean hasUsableSlot(TestCluster cluster, String nodeName) throws SQLException {
    try (Connection standby = cluster.openShardConnection(nodeName)) {
      return !Sql.queryRows(
              standby,
              "SELECT FROM pg_replication_slots s JOIN kiloshard.change_logs l ON l.slot_name = s.slot_name AND confirmed_flush_lsn - '0/0' <= resume_lsn")
          .isEmpty();
    }
  }
}
