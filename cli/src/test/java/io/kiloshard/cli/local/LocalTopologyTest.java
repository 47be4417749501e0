package io.kiloshard.cli.local;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalTopologyTest {
  @Test
  void fitsLargestDocumentedClusterInPortRange() {
    ClusterConfig config = createConfig(256, 300, 1);

    assertThat(config.getNodes(Role.PROXY))
        .extracting(NodeConfig::port)
        .startsWith(6432, 6433)
        .endsWith(6731);
    assertThat(config.nodes())
        .flatExtracting(NodeConfig::listPorts)
        .doesNotHaveDuplicates()
        .allMatch(port -> port >= 6432 && port < 8432);
  }

  @Test
  void balancesPrimariesAndSeparatesStandbys() {
    List<ShardInfo> shards = createConfig(16, 2, 1).createInitialRoutingTable().shards();

    assertThat(
            shards.stream()
                .collect(groupingBy(shard -> shard.getPrimaryNode().agentName(), counting()))
                .values())
        .containsExactly(4L, 4L, 4L, 4L);
    assertThat(shards)
        .allSatisfy(
            shard ->
                assertThat(shard.nodes())
                    .extracting(ShardNode::agentName)
                    .hasSize(2)
                    .doesNotHaveDuplicates());
  }

  @Test
  void keepsInitialRoutingWhenShardIsAdded() {
    ClusterConfig config = createConfig(4, 2, 0);
    LocalTopology topology = LocalTopology.from(config);

    assertThat(topology.addShard(0, true)).isEqualTo("shard-4");
    assertThat(config.withNodes(topology.getNodes()).createInitialRoutingTable().owners())
        .isEqualTo(config.createInitialRoutingTable().owners());
  }

  @Test
  void rejectsClusterBeyondPortRange() {
    assertThatThrownBy(() -> createConfig(4, 700, 0))
        .hasMessageContaining("does not fit in the 2000 ports from 6432");
  }

  private static ClusterConfig createConfig(int shardCount, int proxyCount, int standbyCount) {
    LocalTopology topology = LocalTopology.create(6432, proxyCount, 4);
    for (int index = 0; index < shardCount; index++) {
      topology.addShard(standbyCount, false);
    }
    return topology.createConfig(Path.of("data"));
  }
}
