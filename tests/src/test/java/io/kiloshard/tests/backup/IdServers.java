package io.kiloshard.tests.backup;

import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.util.ArrayList;

final class IdServers {
  private IdServers() {}

  /** Appends an ID server to the configuration, starts it, and returns whether it gets a lease. */
  static boolean tryAddServer(TestCluster cluster, PortBlock ports) throws IOException {
    int index = cluster.getConfig().getNodes(Role.ID_SERVER).size();
    String name = "id-server-" + index;
    var nodes = new ArrayList<>(cluster.getConfig().nodes());
    nodes.add(
        new NodeConfig(
            name,
            Role.ID_SERVER,
            "127.0.0.1",
            null,
            0,
            ports.getPort(2 * index),
            ports.getPort(2 * index + 1),
            0,
            0,
            null,
            null,
            false,
            null,
            null));
    ConfigFile.writeConfig(cluster.getConfigFile(), cluster.getConfig().withNodes(nodes));
    cluster.startNode(name);
    Polling.waitUntil(
        name + " is refused or ready",
        () -> cluster.readLog(name).contains("ID server number") || cluster.isReady(name));
    return cluster.isReady(name);
  }
}
