package io.kiloshard.tests.replication;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.zone.Zones;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ZoneLossTest extends FailoverFixture {
  private static final String THIRD = "shard-0-standby-1";

  /** Zone a has the primary and the last standby of shard-0. Zone c has only control nodes. */
  private static final Map<String, String> ZONES_BY_NODE =
      Map.ofEntries(
          Map.entry("proxy-0", "b"),
          Map.entry("proxy-1", "a"),
          Map.entry("agent-0", "a"),
          Map.entry("agent-1", "b"),
          Map.entry("agent-2", "a"),
          Map.entry("controller-0", "a"),
          Map.entry("controller-1", "c"),
          Map.entry("id-server-0", "a"),
          Map.entry("id-server-1", "b"),
          Map.entry("id-server-2", "c"),
          Map.entry("metadata-0", "a"),
          Map.entry("metadata-1", "b"),
          Map.entry("metadata-2", "c"));

  @Test
  void servesEveryAcknowledgedWriteAfterTheLossOfAZone() throws Exception {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withAgents(3)
            .withStandbys(2)
            .withPreparation(config -> writeZones(config, ZONES_BY_NODE::get))
            .start();
    assertThat(cluster.getStatus().path("zone_warnings").toString()).isEqualTo("[]");
    load = new CounterLoad(cluster);
    load.verifyProgress("start");
    checkStandbyReads();
    checkWarnings();
    waitUntil("no shard is degraded", () -> !isDegraded());

    Zones zones = Zones.from(cluster.getConfig());
    List<NodeConfig> lostNodes =
        cluster.getConfig().nodes().stream()
            .filter(node -> "a".equals(zones.findZone(node.name())))
            .toList();
    LocalCluster.open(cluster.getConfigFile()).markStopped(lostNodes);
    lostNodes.parallelStream().forEach(node -> cluster.killNode(node.name()));

    waitForShard(SECOND, /* degraded= */ true);
    load.verifyProgress("the loss of zone a");
    try (Connection connection = cluster.openConnection()) {
      load.verifyFreshness(connection);
    }

    cluster.runCommand("up");
    waitUntil("no shard is degraded", () -> !isDegraded());
    load.verifyProgress("the return of zone a");
  }

  /** Without zones, the first standby would serve. */
  private void checkStandbyReads() throws SQLException {
    try (Connection client = cluster.openConnection()) {
      Sql.executeSql(client, "SET kiloshard.read_from = 'standby'");
      waitUntil(
          "the standby in the primary's zone serves a read",
          Duration.ofMinutes(3),
          () -> {
            // After a lag, the other standby serves until its session is idle.
            if (hasReader(SECOND)) {
              return false;
            }
            Sql.executeSql(client, "SELECT sum(value) FROM counters");
            return hasReader(THIRD);
          });
    }
  }

  private boolean hasReader(String nodeName) throws SQLException {
    try (Connection standby = cluster.openShardConnection(nodeName)) {
      return !Sql.queryRows(
              standby,
              "SELECT FROM pg_stat_activity WHERE application_name = ?",
              Replication.READER_APPLICATION_NAME)
          .isEmpty();
    }
  }

  private void checkWarnings() {
    ClusterConfig config = cluster.getConfig();
    writeZones(config, name -> name.equals("metadata-1") ? "a" : ZONES_BY_NODE.get(name));
    String expected = "warning: the loss of zone a leaves 1 of 3 nodes with role metadata";
    assertThat(cluster.runCommand("status")).contains(expected);
    assertThat(cluster.tryCommand("up").errorOutput()).contains(expected);
    writeZones(config, ZONES_BY_NODE::get);
  }

  private boolean isDegraded() {
    return !cluster.getStatus().findValuesAsText("degraded").equals(List.of("false", "false"));
  }

  private static void writeZones(ClusterConfig config, Function<String, String> zoneFunction) {
    List<NodeConfig> nodes =
        config.nodes().stream()
            .map(node -> node.withZone(zoneFunction.apply(node.name())))
            .toList();
    try {
      ConfigFile.writeConfig(
          Path.of(config.dataDirectory(), "cluster.yaml"), config.withNodes(nodes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
