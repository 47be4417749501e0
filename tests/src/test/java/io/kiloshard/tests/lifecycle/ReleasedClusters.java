package io.kiloshard.tests.lifecycle;

import static io.kiloshard.tests.harness.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kiloshard.cli.local.LocalTopology;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.tests.harness.EmptyCluster;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** Opens the data that a release wrote. Each fixture's README describes its state. */
final class ReleasedClusters {
  /** The columns, functions and privileges of the bookkeeping schema. */
  private static final String DESCRIBE_SCHEMA =
      """
      SELECT concat_ws(' ', c.relname, c.relacl, attname, atttypid::regtype)
        FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
       WHERE relnamespace = 'kiloshard'::regnamespace AND attnum > 0
       UNION ALL
      SELECT concat_ws(' ', pg_get_functiondef(oid), proacl) FROM pg_proc
       WHERE pronamespace = 'kiloshard'::regnamespace AND prokind <> 'a'
       ORDER BY 1
      """;

  private ReleasedClusters() {}

  static TestCluster startCluster(String commitId) throws IOException {
    Path fixture = Path.of("src/test/resources/cluster-" + commitId);
    EmptyCluster empty = EmptyCluster.create();
    TestCluster cluster = empty.cluster();
    LocalTopology topology = LocalTopology.create(empty.firstPort(), 1, 1);
    topology.addShard(0, false);
    topology.addShard(0, false);
    ClusterConfig config = topology.createConfig(cluster.getDirectory());
    ConfigFile.writeConfig(cluster.getConfigFile(), config);
    List<NodeConfig> storageNodes =
        config.nodes().stream()
            .filter(node -> node.role() == Role.SHARD || node.role() == Role.METADATA)
            .toList();
    config.nodes().forEach(node -> cluster.stopNode(node.name()));
    for (NodeConfig node : storageNodes) {
      cluster.startNode(node.name());
    }
    cluster.waitUntilReady();
    for (NodeConfig node : config.getNodes(Role.SHARD)) {
      loadDump(fixture, config, node);
    }
    loadMetadata(fixture, config);
    cluster.runCommand("up");
    cluster.runCommand("moves", "throttle", "0");
    return cluster;
  }

  static void waitForMove(TestCluster cluster) {
    Polling.waitUntil(
        "the move has ended", () -> cluster.getStatus().at("/plan/targets_by_bucket").isEmpty());
  }

  static void waitForPreparedTransactions(TestCluster cluster) {
    Polling.waitUntil(
        "no transaction is prepared",
        () -> cluster.queryShards("SELECT gid FROM pg_prepared_xacts").isEmpty());
  }

  /** Asserts that the migrated {@code shard-0} has the bookkeeping of the added {@code shard-2}. */
  static void assertMigratedSchema(TestCluster cluster) throws SQLException {
    try (Connection migrated = cluster.openShardConnection("shard-0");
        Connection created = cluster.openShardConnection("shard-2")) {
      assertThat(queryRows(migrated, DESCRIBE_SCHEMA))
          .containsExactlyInAnyOrderElementsOf(queryRows(created, DESCRIBE_SCHEMA));
    }
  }

  private static void loadDump(Path fixture, ClusterConfig config, NodeConfig node)
      throws IOException {
    var psql =
        new ProcessBuilder(
            PostgresInstallation.findInstallation().getProgram("psql").toString(),
            "--no-psqlrc",
            "--set=ON_ERROR_STOP=1",
            "--host=" + node.host(),
            "--port=" + node.port(),
            "--username=" + ClusterConfig.SUPERUSER_NAME,
            "--dbname=template1",
            "--command=DROP DATABASE kiloshard WITH (FORCE)",
            "--file=" + fixture.resolve("schema.sql"),
            "--command=SET session_replication_role = replica",
            "--file=" + fixture.resolve(node.name() + ".sql"));
    psql.environment().put("PGPASSWORD", config.deriveShardPassword(ClusterConfig.SUPERUSER_NAME));
    PostgresInstallation.runToCompletion(psql, "");
  }

  /** Stores the records as they are, except for the addresses. */
  private static void loadMetadata(Path fixture, ClusterConfig config) throws IOException {
    JsonNode records =
        Json.decode(Files.readAllBytes(fixture.resolve("metadata.json")), JsonNode.class);
    for (JsonNode shard : records.at("/routing/shards")) {
      NodeConfig node = config.getNode(shard.get("name").asText());
      ((ObjectNode) shard).putPOJO("nodes", List.of(config.createShardNode(node)));
    }
    List<NodeConfig> idServers = config.getNodes(Role.ID_SERVER);
    var holders = new ArrayList<JsonNode>();
    var newPorts = new HashMap<Integer, Integer>();
    for (NodeConfig server : idServers) {
      JsonNode holder = records.get("id-ceilings/" + holders.size()).get("holder");
      newPorts.put(holder.at("/address/port").asInt(), server.rpcPort());
      holders.add(holder);
    }
    // Each holder also has the addresses of its witnesses.
    holders.stream()
        .flatMap(holder -> holder.findParents("port").stream())
        .forEach(
            address ->
                ((ObjectNode) address).put("port", newPorts.get(address.get("port").asInt())));
    try (MetadataStore store = MetadataStore.connect(config)) {
      Polling.waitUntil("ZooKeeper is connected", store::isConnected);
      records.properties().forEach(entry -> store.createRecord(entry.getKey(), entry.getValue()));
    }
  }
}
