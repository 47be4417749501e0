package io.kiloshard.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.TestCluster;
import org.junit.jupiter.api.Test;

class AddedShardStandbyTest {
  @Test
  void addedShardGetsAStandbyBesideAnAttachedServer() throws Exception {
    try (TestPostgres postgres =
            TestPostgres.start(
                "fsync = on", "max_prepared_transactions = 500", "max_connections = 500");
        TestCluster cluster =
            TestCluster.builder()
                .withShards(1)
                .withStandbys(1)
                .withAgents(1)
                .withProxies(1)
                .start()) {
      cluster.runCommand(
          "shard",
          "add",
          "--no-rebalance",
          "--name=external",
          "--agent=agent-0",
          "--attach=" + postgres.getUrl());

      String name = cluster.runCommand("shard", "add", "--no-rebalance").strip();

      assertThat(cluster.getConfig().getShardNodes(name)).hasSize(2);
    }
  }
}
