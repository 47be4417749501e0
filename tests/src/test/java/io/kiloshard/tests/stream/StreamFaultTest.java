package io.kiloshard.tests.stream;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One consumer follows the faults as they happen, and another reads everything afterwards. */
class StreamFaultTest {
  @Test
  void continuesAcrossCrashesAndChangesOfTheMembers() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().withShards(2).withAgents(2).withProxies(2).start();
        var ledger = new TransferLedger(cluster);
        var live = new LedgerFollower(cluster, "live");
        var late = new LedgerFollower(cluster, "late")) {
      ledger.startClients();
      live.startFollowing();
      ledger.waitForCommits();
      for (String nodeName : List.of("proxy-0", "agent-0", "shard-1")) {
        cluster.killNode(nodeName);
        cluster.waitUntilReady();
        ledger.waitForCommits();
      }
      cluster.runCommand("shard", "add");
      ledger.waitForCommits();
      try (Connection connection = cluster.openConnection()) {
        // Moves handle the updates of such a table differently.
        Sql.executeSql(connection, "ALTER TABLE accounts REPLICA IDENTITY FULL");
      }
      cluster.runCommand("shard", "remove", "shard-0");
      live.recordHomeShard();
      ledger.waitForCommits();
      // Without a clock, only the stream's reads raise an idle shard's timestamps.
      cluster.stopNode("id-server-0");
      cluster.runCommand("shard", "remove", "shard-1");
      live.recordHomeShard();
      ledger.waitForCommits();
      ledger.close();

      late.recordHomeShard();
      late.startFollowing();
      live.checkFinalState();
      late.checkFinalState();
    }
  }
}
