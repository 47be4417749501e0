package io.kiloshard.core.testing;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Configurations for tests that run nodes inside their own process. */
public final class TestConfigs {
  private static final int PORTS_PER_NODE = 5;

  private TestConfigs() {}

  /** Creates {@code nodeCount} loopback nodes of each role, named like "metadata-0". */
  public static ClusterConfig createConfig(
      PortBlock ports, Path directory, int nodeCount, Role... roles) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (Role role : roles) {
      for (int index = 0; index < nodeCount; index++) {
        int firstPort = ports.getPort(nodes.size() * PORTS_PER_NODE);
        nodes.add(
            NodeConfig.createService(
                role + "-" + index,
                role,
                TestPostgres.HOST,
                role == Role.METADATA ? firstPort : 0,
                firstPort + 1));
      }
    }
    return ClusterConfig.createLocal(TestPostgres.CLUSTER_SECRET, directory, List.of(), nodes);
  }
}
