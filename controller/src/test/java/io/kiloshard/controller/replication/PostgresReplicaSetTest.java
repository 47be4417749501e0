package io.kiloshard.controller.replication;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.core.testing.TestConfigs;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.metadata.MetadataStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PostgresReplicaSetTest {
  /** A switchover can reach a new leader before its first round. */
  @Test
  void checkpointBeforeTheFirstRoundReportsTheUnreachableNode(@TempDir Path directory) {
    try (PortBlock ports = PortBlock.reserve()) {
      ClusterConfig services =
          TestConfigs.createConfig(ports, directory, 1, Role.AGENT, Role.METADATA);
      var nodes = new ArrayList<>(services.nodes());
      nodes.add(
          NodeConfig.createShard("shard-0", TestPostgres.HOST, ports.getPort(20), "agent-0", null));
      ClusterConfig config = services.withNodes(nodes);
      ShardInfo shard = config.createInitialRoutingTable().shards().getFirst();

      try (var store = MetadataStore.connect(config);
          var client = new ControlClient(RpcSecurity.from(config));
          var replicas =
              new PostgresReplicaSet(
                  config, store, client, new AgentMonitor(client, Duration.ofSeconds(2)), shard)) {
        assertThatThrownBy(() -> replicas.startCheckpoint("shard-0").get())
            .hasMessageContaining("cannot checkpoint");
      }
    }
  }
}
