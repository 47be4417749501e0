package io.kiloshard.core.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.UserConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ZonesTest {
  private final List<NodeConfig> nodes = new ArrayList<>();

  @Test
  void reportsNothingWithoutZones() {
    nodes.add(NodeConfig.createService("agent-0", Role.AGENT, "localhost", 0, 0));
    addShard("shard-0", "agent-0");
    assertThat(listWarnings()).isEmpty();
  }

  @Test
  void reportsAShardWhoseNodesOrAgentsShareAZone() {
    addServices(Role.AGENT, "a", "a", "b");
    addShard("near", "agent-0", "agent-1");
    addShard("far", "agent-0", "agent-1", "agent-2");
    addShard("remote", "agent-0", "agent-1");
    nodes.add(nodes.removeLast().withZone("b"));
    assertThat(listWarnings())
        .containsExactly(
            "the loss of zone a stops the shards without a standby in another zone: near, remote");
  }

  @Test
  void reportsTheQuorumsThatOneZoneCanEnd() {
    addServices(Role.METADATA, "a", "a", "b", "c");
    // A majority of five would survive, but the clock's quorum is four.
    addServices(Role.ID_SERVER, "a", "b", "b", "c", "d");
    addServices(Role.CONTROLLER, "a", "b");
    addServices(Role.PROXY, "c", "c");
    assertThat(listWarnings())
        .containsExactly(
            "the loss of zone a leaves 2 of 4 nodes with role metadata, but 3 must run for failovers",
            "the loss of zone b leaves 3 of 5 nodes with role id-server, but 4 must run for the cluster clock",
            "the loss of zone c leaves 0 of 2 nodes with role proxy, but 1 must run for clients");
  }

  @Test
  void reportsNodesWithoutAZone() {
    addServices(Role.METADATA, "a", "b", "c");
    nodes.add(nodes.removeLast().withZone(null));
    assertThat(listWarnings()).containsExactly("these nodes have no zone: metadata-2");
  }

  @Test
  void refusesAnotherSpellingOfAZone() {
    assertThatThrownBy(() -> addServices(Role.AGENT, "EU-West")).hasMessageContaining("lower-case");
  }

  private void addServices(Role role, String... zones) {
    for (int index = 0; index < zones.length; index++) {
      nodes.add(
          NodeConfig.createService(role + "-" + index, role, "127.0.1." + nodes.size(), 0, 0)
              .withZone(zones[index]));
    }
  }

  /** Adds a primary at the first of {@code agents}, and a standby at each other. */
  private void addShard(String name, String... agents) {
    for (int index = 0; index < agents.length; index++) {
      nodes.add(
          NodeConfig.createShard(
              index == 0 ? name : name + "-standby-" + index,
              "127.0.1." + nodes.size(),
              0,
              agents[index],
              index == 0 ? null : name));
    }
  }

  private List<String> listWarnings() {
    var user = new UserConfig("shop", "password", AccessLevel.MIGRATION);
    return Zones.listWarnings(
        ClusterConfig.createLocal("s".repeat(32), Path.of("/data"), List.of(user), nodes));
  }
}
