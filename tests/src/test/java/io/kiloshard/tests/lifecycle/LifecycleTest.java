package io.kiloshard.tests.lifecycle;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.cli.local.NodeProbe;
import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class LifecycleTest {
  private static final String SUPERVISOR = "_supervisor";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withAgents(1)
            .withProxies(1)
            .start();
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE numbers (number bigint PRIMARY KEY) WITH (shard_key = 'number')",
          IntStream.rangeClosed(1, 1000)
              .mapToObj(number -> "(" + number + ")")
              .collect(joining(",", "INSERT INTO numbers VALUES ", "")));
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void reportsEveryNodeAndBucket() {
    JsonNode status = cluster.getStatus();

    assertThat(
            status
                .get("nodes")
                .valueStream()
                .collect(groupingBy(node -> node.get("role").asText(), counting())))
        .isEqualTo(
            Map.of(
                "proxy",
                1L,
                "agent",
                1L,
                "shard",
                2L,
                "id-server",
                3L,
                "controller",
                2L,
                "metadata",
                3L));
    assertThat(status.get("nodes").findValuesAsText("state")).containsOnly("up");
    assertThat(status.get("nodes").findValuesAsText("pid")).doesNotHaveDuplicates();
    assertThat(
            status.get("shards").findValues("buckets").stream()
                .flatMap(JsonNode::valueStream)
                .map(JsonNode::asInt))
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 1024).boxed().toList());
    assertThat(status.get("urls").valueStream().map(JsonNode::asText)).isEqualTo(cluster.getUrls());
    assertThat(status.get("routing_version").asLong()).isPositive();
  }

  @Test
  void keepsDataAcrossDownAndUpWithoutSupervisor() throws Exception {
    cluster.killProcess(SUPERVISOR);
    ClusterConfig config = cluster.getConfig();
    // A running node must stop even if its entry is gone.
    ConfigFile.writeConfig(
        cluster.getConfigFile(),
        config.withNodes(config.nodes().subList(1, config.nodes().size())));
    cluster.runCommand("down");
    ConfigFile.writeConfig(cluster.getConfigFile(), config);

    NodeProbe.checkPortsFree(cluster.getConfig().nodes());
    assertThat(cluster.getStatus().get("nodes").findValuesAsText("state")).containsOnly("down");

    assertThat(cluster.runCommand("up").lines()).isEqualTo(cluster.getUrls());
    assertThat(hasAllRows()).isTrue();
  }

  @Test
  void restartsKilledNodesButNotStoppedOnes() {
    cluster.stopNode("id-server-2");
    List<String> names =
        List.of("proxy-0", "agent-0", "shard-1", "id-server-0", "controller-0", "metadata-0");
    List<Long> oldPids = names.stream().map(cluster::getPid).toList();

    names.forEach(cluster::killNode);
    cluster.waitUntilReady();

    assertThat(names.stream().map(cluster::getPid)).doesNotContainAnyElementsOf(oldPids);
    waitUntil("all rows are readable", LifecycleTest::hasAllRows);
    assertThat(cluster.isReady("id-server-2")).isFalse();

    cluster.runCommand("node", "start", "id-server-2");
    cluster.waitUntilReady();
    assertThat(cluster.isReady("id-server-2")).isTrue();
  }

  @Test
  void adoptsNodesOfKilledSupervisor() {
    long proxyPid = cluster.getPid("proxy-0");
    cluster.killProcess(SUPERVISOR);

    cluster.runCommand("up");
    assertThat(cluster.getPid("proxy-0")).isEqualTo(proxyPid);

    cluster.killNode("proxy-0");
    cluster.waitUntilReady();
    assertThat(cluster.getPid("proxy-0")).isNotEqualTo(proxyPid);
  }

  @Test
  void addsAndRemovesShard() throws SQLException {
    assertThat(cluster.runCommand("shard", "add")).isEqualToIgnoringNewLines("shard-2");

    assertThat(cluster.getStatus().get("shards").findValues("buckets"))
        .extracting(JsonNode::size)
        .containsExactlyInAnyOrder(341, 341, 342);
    assertThat(hasAllRows()).isTrue();

    cluster.runCommand("shard", "remove", "shard-2");

    assertThat(cluster.getStatus().findValuesAsText("name")).doesNotContain("shard-2");
    assertThat(cluster.getDirectory().resolve("shard-2")).doesNotExist();
    assertThat(hasAllRows()).isTrue();
  }

  @Test
  void attachesOperatorsServerOnlyIfSuitable() throws Exception {
    try (TestPostgres postgres =
        TestPostgres.start(
            "max_prepared_transactions = 0",
            "intervalstyle = iso_8601",
            "gin_fuzzy_search_limit = 1",
            "pg_trgm.similarity_threshold = 0.9",
            "shared_preload_libraries = pg_stat_statements",
            "pg_stat_statements.track = all")) {
      try (Connection connection = postgres.openConnection()) {
        executeSql(connection, "ALTER ROLE ALL SET shop.region = north");
      }
      String[] command = {
        "shard", "add", "--attach", postgres.getUrl(), "--name=shard-2", "--agent=agent-0"
      };
      assertThat(cluster.tryCommand(command).errorOutput())
          .contains(
              "fsync is off, but must be on",
              "max_prepared_transactions is 0",
              "shop.region is set")
          .doesNotContain("pg_trgm", "pg_stat_statements");
      String[] tlsCommand = command.clone();
      tlsCommand[3] += "?sslmode=require";
      assertThat(cluster.tryCommand(tlsCommand).errorOutput()).contains("needs tls.internal");
      try (Connection connection = postgres.openConnection()) {
        executeSql(
            connection,
            "ALTER ROLE ALL RESET shop.region",
            "ALTER SYSTEM SET fsync = on",
            "ALTER SYSTEM SET max_prepared_transactions = 500",
            "ALTER SYSTEM SET max_connections = 500");
      }
      postgres.stopServer();
      postgres.startServer();

      cluster.runCommand(command);

      assertThat(cluster.getStatus().at("/shards/2/buckets")).hasSize(341);
      assertThat(hasAllRows()).isTrue();
      try (Connection connection = cluster.openConnection()) {
        executeSql(
            connection,
            "CREATE TABLE spans (id int) WITH (shard_key = 'id')",
            "INSERT INTO spans SELECT generate_series(1, 50)");
        assertThat(Sql.queryRows(connection, "SELECT interval '1 day'::text FROM spans"))
            .containsOnly(List.of("1 day"));
        executeSql(
            connection,
            "CREATE TABLE posts (id int, tags int[]) WITH (shard_key = 'id')",
            "CREATE INDEX ON posts USING gin (tags) WITH (fastupdate = off)",
            "INSERT INTO posts SELECT generate_series(1, 900), '{1}'",
            "SET enable_seqscan = off");
        assertThat(Sql.queryLong(connection, "SELECT count(*) FROM posts WHERE tags @> '{1}'"))
            .isEqualTo(900);
        executeSql(connection, "CREATE EXTENSION pg_trgm");
        assertThat(
                Sql.queryLong(
                    connection,
                    "SELECT count(*) FROM posts WHERE 'market' % ('markets' || left(id::text, 0))"))
            .isEqualTo(900);
      }
      assertThat(cluster.runCommand("shard", "add", "--no-rebalance"))
          .isEqualToIgnoringNewLines("shard-3");
      cluster.runCommand("shard", "remove", "shard-3");
      cluster.runCommand("shard", "remove", "shard-2");
    }
    assertThat(hasAllRows()).isTrue();
  }

  @Test
  void attachesServerUnderAnyNameOnceItsRolesAndWalRetentionAreSuitable() throws Exception {
    try (TestPostgres postgres =
            TestPostgres.start(
                "fsync = on", "max_prepared_transactions = 500", "max_connections = 500");
        Connection server = postgres.openConnection()) {
      executeSql(
          server,
          "CREATE ROLE reporter",
          "SELECT pg_create_physical_replication_slot('operator_slot')");
      ClusterConfig config = cluster.getConfig();
      Path otherFile = cluster.getDirectory().resolve("other-user.yaml");
      ConfigFile.writeConfig(
          otherFile,
          ClusterConfig.createLocal(
              config.secret(),
              cluster.getDirectory(),
              List.of(
                  cluster.getUser(), new UserConfig("reporter", "secret", AccessLevel.READ_ONLY)),
              config.nodes()));
      String command =
          "shard add --no-rebalance --name=external --agent=agent-0 --attach=" + postgres.getUrl();
      assertThat(
              CommandResult.executeCommand((command + " --config=" + otherFile).split(" "))
                  .errorOutput())
          .contains("role reporter must not exist", "max_slot_wal_keep_size is -1");
      executeSql(server, "SELECT pg_drop_replication_slot('operator_slot')");

      cluster.runCommand(command.split(" "));

      assertThat(Sql.queryString(server, "SHOW max_slot_wal_keep_size")).isEqualTo("8GB");
      cluster.runCommand("bucket", "move", "5", "--to", "external");
      assertThat(hasAllRows()).isTrue();
      // Archiving creates this slot.
      executeSql(server, "SELECT pg_create_physical_replication_slot('kiloshard_backup', true)");
      cluster.runCommand("shard", "remove", "external");
      assertThat(Sql.queryRows(server, "SELECT slot_name FROM pg_replication_slots")).isEmpty();
    }
    assertThat(hasAllRows()).isTrue();
  }

  @Test
  void runsNodeByName() {
    assertThat(cluster.tryCommand("run", "controller-0").errorOutput())
        .contains(
            "cannot listen on http_port " + cluster.getConfig().getNode("controller-0").httpPort());
    assertThat(cluster.runCommand("run", "id-server-0", "--print-role")).isEqualTo("id-server\n");
    assertThat(cluster.tryCommand("run", "controller-9").errorOutput())
        .contains("is not one of the roles");
  }

  @Test
  void cancelsPausedRemovalAndResumesMoves() throws SQLException {
    cluster.runCommand("moves", "pause");
    var removal =
        CompletableFuture.supplyAsync(() -> cluster.tryCommand("shard", "remove", "shard-1"));
    waitUntil(
        "the drain is planned",
        () -> cluster.getStatus().at("/plan/targets_by_bucket").size() == 512);

    cluster.runCommand("moves", "cancel");

    assertThat(removal.join().errorOutput()).contains("cancelled");
    assertThat(cluster.getStatus().at("/shards/1/state").asText()).isEqualTo("active");
    assertThat(cluster.getStatus().at("/shards/1/buckets")).hasSize(512);

    cluster.runCommand("moves", "resume");
    cluster.runCommand(
        "bucket", "move", cluster.getStatus().at("/shards/1/buckets/0").asText(), "--to=shard-0");

    assertThat(cluster.runCommand("rebalance", "--dry-run"))
        .endsWith("shard-0 -> shard-1\nBuckets to move: 1\n");
    assertThat(cluster.getStatus().at("/shards/1/buckets")).hasSize(511);
    cluster.runCommand("rebalance");
    assertThat(cluster.getStatus().at("/shards/1/buckets")).hasSize(512);
    assertThat(hasAllRows()).isTrue();
  }

  @Test
  void rejectsUnknownNames() {
    for (CommandResult result :
        List.of(
            cluster.tryCommand("node", "stop", "shard-9"),
            cluster.tryCommand("shard", "remove", "shard-9"),
            cluster.tryCommand("bucket", "move", "1", "--to", "shard-9"))) {
      assertThat(result.exitCode()).isOne();
      assertThat(result.errorOutput()).contains("shard-9").hasLineCount(1);
    }
  }

  private static boolean hasAllRows() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      return queryRows(connection, "SELECT count(*), sum(number) FROM numbers")
          .equals(List.of(List.of("1000", "500500")));
    }
  }
}
