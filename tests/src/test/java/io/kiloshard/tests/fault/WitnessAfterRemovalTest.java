package io.kiloshard.tests.fault;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.tests.harness.TestCluster;
import org.junit.jupiter.api.Test;

class WitnessAfterRemovalTest {
  /** Without shard-0, the configuration file gives shard-2 the ID of shard-1. */
  @Test
  void diskThatIsRefusedUnderAnotherShardsIdDoesNotReportForThatShard() throws Exception {
    try (TestCluster cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(3)
            .withAgents(3)
            .withProxies(1)
            .start()) {
      cluster.runCommand("shard", "remove", "shard-0");
      cluster.runCommand("down");
      int logOffset = cluster.readLog("agent-2").length();
      cluster.startNode("shard-2");
      cluster.startNode("agent-1");
      cluster.startNode("agent-2");
      waitUntil(
          "the disk is refused",
          () -> cluster.readLog("agent-2").indexOf("shard-2 has identity", logOffset) >= 0);

      for (NodeConfig member : cluster.getConfig().getNodes(Role.METADATA)) {
        cluster.startNode(member.name());
      }

      waitUntil(
          "the agent serves or waits",
          () ->
              cluster.readLog("agent-2").indexOf("Serving shard-2", logOffset) >= 0
                  || cluster.readLog("agent-2").contains("shard-2 waits for shard-1"));
      assertThat(cluster.readLog("agent-2").substring(logOffset)).doesNotContain("Serving shard-2");
    }
  }
}
