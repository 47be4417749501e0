package io.kiloshard.tests.replication;

import static io.kiloshard.core.testing.Polling.waitUntil;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TimeBounds;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag(TimeBounds.TAG)
class ControllerOutageTest {
  @Test
  void commitsAfterTheLossOfAStandbyWhileNoControllerRuns() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder()
                .withRedundantControlNodes()
                .withShards(1)
                .withAgents(1)
                .withStandbys(1)
                .withProxies(1)
                .start();
        Connection primary = cluster.openShardConnection("shard-0")) {
      waitUntil(
          "the standby is promotable",
          () -> !cluster.getStatus().at("/shards/0/degraded").asBoolean());
      int logOffset = cluster.readLog("agent-0").length();
      cluster.crashNode("controller-0");
      cluster.crashNode("controller-1");
      waitUntil(
          "the controllers' sessions have expired",
          () -> cluster.readLog("agent-0").indexOf("No controller runs", logOffset) >= 0);
      primary.setNetworkTimeout(Runnable::run, 60_000);

      cluster.crashNode("shard-0-standby-0");
      long startNanos = System.nanoTime();
      Sql.executeSql(primary, "SELECT pg_logical_emit_message(true, 'test', '')");

      TimeBounds.checkBound(
          "a commit after the loss of the standby",
          System.nanoTime() - startNanos,
          Duration.ofSeconds(3));
    }
  }
}
