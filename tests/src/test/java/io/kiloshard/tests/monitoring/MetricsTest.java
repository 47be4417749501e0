package io.kiloshard.tests.monitoring;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The metrics that the files in deploy/ use, and those of the stock exporter. */
class MetricsTest {
  private static final Pattern METRIC_NAME = Pattern.compile("kiloshard_\\w+");
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder().withShards(1).withAgents(1).withProxies(1).withStandbys(1).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"prometheus/alerts.yaml", "grafana/kiloshard.json"})
  void exportsEveryMetricOfTheFile(String fileName) throws Exception {
    try (Connection connection = cluster.openConnection()) {
      assertSqlState("22012", connection, "SELECT 1 / 0");
    }
    Set<String> expected = findNames(Files.readString(Path.of("../deploy", fileName)));
    assertThat(expected).hasSizeGreaterThan(10);
    // Some metrics appear with their first sample.
    try {
      Polling.waitUntil("all are exported", () -> listExportedNames().containsAll(expected));
    } finally {
      assertThat(listExportedNames()).containsAll(expected);
    }
  }

  @Test
  void reportsStandbyThatLagsOrIsMissing() throws Exception {
    NodeConfig standby = cluster.getConfig().getNodes(Role.SHARD).getLast();
    try (Connection server = cluster.openShardConnection(standby.name());
        Connection client = cluster.openConnection()) {
      executeSql(server, "SELECT pg_wal_replay_pause()");
      executeSql(client, "CREATE TABLE lagging (id int)");
      waitForMetric("replication_lag_bytes", true);
      executeSql(server, "SELECT pg_wal_replay_resume()");
    }
    cluster.stopNode(standby.name());
    try {
      waitForMetric("missing_standbys", true);
    } finally {
      cluster.startNode(standby.name());
    }
    waitForMetric("missing_standbys", false);
  }

  @Test
  void reportsUnresolvedTransaction() throws SQLException {
    try (Connection shard = cluster.openShardConnection("shard-0")) {
      executeSql(shard, "BEGIN", "PREPARE TRANSACTION 'unresolved'");
      try {
        waitForMetric("unresolved_transactions", true);
        waitForMetric("oldest_prepared_seconds", true);
      } finally {
        executeSql(shard, "ROLLBACK PREPARED 'unresolved'");
      }
    }
  }

  @Test
  void postgresExporterScrapesWithoutError() throws Exception {
    Optional<Path> program =
        Stream.of(System.getenv("PATH").split(":", -1))
            .map(directory -> Path.of(directory, "prometheus-postgres-exporter"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(program.isPresent(), "prometheus-postgres-exporter is installed");
    String address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + socket.getLocalPort();
    }
    var builder =
        new ProcessBuilder(program.orElseThrow().toString(), "--web.listen-address=" + address);
    builder
        .environment()
        .put("DATA_SOURCE_NAME", cluster.getUrls().getFirst() + "?sslmode=disable");
    Process exporter = builder.inheritIO().start();
    try {
      Polling.waitUntil("the exporter listens", () -> !readPage(address).isEmpty());
      assertThat(readPage(address))
          .contains(
              "pg_exporter_last_scrape_error 0",
              "pg_stat_activity_count{",
              "pg_locks_count{",
              "pg_stat_database_xact_commit{")
          .doesNotContainPattern("pg_scrape_collector_success.* 0");
    } finally {
      exporter.destroy();
    }
  }

  private static String readPage(String address) {
    try (InputStream page = URI.create("http://" + address + "/metrics").toURL().openStream()) {
      return new String(page.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException notListening) {
      return "";
    }
  }

  private static void waitForMetric(String name, boolean isPositive) {
    Polling.waitUntil(
        name + (isPositive ? " is positive" : " is 0"),
        () -> cluster.sumMetric(Role.AGENT, "kiloshard_agent_" + name) > 0 == isPositive);
  }

  private static Set<String> listExportedNames() throws IOException, InterruptedException {
    var names = new HashSet<String>();
    for (NodeConfig node : cluster.getConfig().nodes()) {
      if (node.role() != Role.SHARD) {
        names.addAll(findNames(cluster.readMetrics(node.name())));
      }
    }
    return names;
  }

  private static Set<String> findNames(String text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
  }
}
