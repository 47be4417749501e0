package io.kiloshard.tests.client;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcException;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCertificates;
import io.kiloshard.tests.harness.TestCluster;
import io.netty.handler.ssl.JdkSslContext;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Credentials, access levels, logs and shutdown, on a cluster with TLS and several users. */
class SecureClusterTest {
  private static final String PASSWORD = "pässword-for-tests";

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withAgents(1)
            .withStandbys(1)
            .withTls(TestCertificates.createCertificate(directory, "kiloshard"))
            .withUser("shop", PASSWORD, AccessLevel.APPLICATION)
            .withUser("analyst", PASSWORD, AccessLevel.READ_ONLY)
            .withSetting(Setting.SLOW_QUERY_MILLIS, 200)
            .withSetting(Setting.PROXY_DRAIN_MILLIS, 60_000)
            .start();
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection, "CREATE TABLE notes (id int PRIMARY KEY, note text) WITH (shard_key = 'id')");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void grantByAnotherRoleIsNotLoggedForNewShards() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      executeSql(connection, "SET ROLE kiloshard_read_only");
      assertSqlState("42501", connection, "GRANT ALL ON notes TO PUBLIC");
    }
  }

  @Test
  void rebuildsAndStreamsToStandbyOverTls() throws Exception {
    String standby = "shard-0-standby-0";
    cluster.crashNode(standby);
    DurableFiles.deleteTree(cluster.getConfig().getNodeDirectory(standby));
    Polling.waitUntil(
        "the shard is degraded", () -> cluster.getStatus().at("/shards/0/degraded").asBoolean());
    cluster.startNode(standby);
    Polling.waitUntil(
        "the standby is promotable",
        () -> cluster.getStatus().at("/shards/0/promotable_standbys").size() == 1);
  }

  @Test
  void proxyRequiresTlsAndThePassword() {
    assertLoginFails("28P01", Map.of("password", "wrong"));
    assertLoginFails("28P01", Map.of("user", "nobody"));
    assertLoginFails("28000", Map.of("sslmode", "disable"));
    assertLoginFails("0A000", Map.of("options", "-c synchronous_commit=off"));
  }

  @Test
  void noInternalPortServesWithoutCredentials() throws Exception {
    ClusterConfig config = cluster.getConfig();
    var wrongSecret =
        new ClusterConfig(
            config.version(),
            "x".repeat(32),
            config.dataDirectory(),
            config.tls(),
            config.users(),
            Map.of(),
            Map.of(),
            config.nodes());
    try (var client = new ControlClient(RpcSecurity.from(wrongSecret))) {
      for (NodeConfig node : config.nodes()) {
        if (node.role() == Role.SHARD) {
          String url = "jdbc:postgresql://%s:%d/kiloshard".formatted(node.host(), node.port());
          assertThatThrownBy(() -> DriverManager.getConnection(url, "shop", PASSWORD))
              .hasMessageContaining("authentication failed");
          assertThatThrownBy(
                  () -> DriverManager.getConnection(url, ClusterConfig.SUPERUSER_NAME, "wrong"))
              .hasMessageContaining("authentication failed");
        } else {
          assertThat(readMetrics(node, "wrong").statusCode()).isEqualTo(401);
          assertThatThrownBy(
                  () -> client.call(node.getRpcAddress(), "any", new Empty(), Empty.class))
              .isInstanceOfSatisfying(
                  RpcException.class, error -> assertThat(error.wasSent()).isFalse());
        }
      }
    }
    try (var zooKeeper = new ZooKeeper(config.getMetadataConnectString(), 10_000, _ -> {})) {
      assertThatThrownBy(() -> zooKeeper.getData("/kiloshard/routing", false, null))
          .isInstanceOf(KeeperException.class)
          .isNotInstanceOf(KeeperException.NoNodeException.class);
    }
  }

  @Test
  void accessLevelsLimitWhatUsersMayDo() throws SQLException {
    try (Connection shop = connectAs("shop");
        Connection analyst = connectAs("analyst")) {
      executeSql(shop, "INSERT INTO notes VALUES (1), (2), (3), (4)");
      assertThat(queryLong(analyst, "SELECT count(*) FROM notes WHERE id < 5")).isEqualTo(4);
      assertSqlState("42501", analyst, "DELETE FROM notes");
      assertSqlState("42501", analyst, "SET ROLE shop");
      for (String sql :
          List.of(
              "CREATE TABLE other (id int)",
              "DROP TABLE notes",
              "TRUNCATE notes",
              "CREATE INDEX CONCURRENTLY ON notes (note)",
              "SET ROLE kiloshard")) {
        assertSqlState("42501", shop, sql);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_read_file('PG_VERSION')",
        "SELECT * FROM pg_authid",
        "COPY notes TO PROGRAM 'true'",
        "ALTER SYSTEM SET fsync = off",
        "ALTER ROLE kiloshard SET synchronous_commit = off",
        "SET ROLE kiloshard_admin",
        "SET SESSION AUTHORIZATION kiloshard_admin",
        "DELETE FROM kiloshard.decisions",
        "DROP TABLE kiloshard.catalog",
        "CREATE TABLE kiloshard.extra (id int)",
        "SELECT kiloshard.take_mark()",
        "SELECT kiloshard.record_decision('', ARRAY[gen_random_uuid()], '{}', '{}', '{}')",
        "/* kiloshard internal */ SELECT kiloshard.record_decision('', ARRAY[gen_random_uuid()], '{}', '{}', '{}')",
        "SELECT 1;/* kiloshard internal */ SELECT kiloshard.record_commit('1 commit 5')",
        "SELECT kiloshard.log_and_mark('1 commit 5')",
        "SELECT pg_logical_emit_message(true, 'kiloshard.timestamp', '1 commit 5')",
        "BEGIN; PREPARE TRANSACTION 'mine'",
        "SET synchronous_commit = off",
        "SET \"SYNCHRONOUS_COMMIT\" = local",
        "SET session_replication_role = replica",
        "SELECT set_config('synchronous_commit', 'off', false)",
        "SELECT query_to_xml('SELECT 1', true, true, '')",
        "CREATE TABLE indirect (x xml DEFAULT query_to_xml('SELECT 1', true, true, '')); INSERT INTO indirect DEFAULT VALUES",
        "UPDATE pg_settings SET setting = 'off' WHERE name = 'synchronous_commit'",
        "CREATE UNLOGGED TABLE volatile_rows (id int)"
      })
  void migrationUserCannotReachInternalsOrWeakenDurability(String sql) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      assertThatThrownBy(() -> executeSql(connection, sql), "%s", sql)
          .isInstanceOfSatisfying(
              SQLException.class,
              error ->
                  assertThat(error.getSQLState()).as("%s: %s", sql, error).isIn("42501", "0A000"));
    }
  }

  /** Calls on the shard itself, so the result also holds for SQL that no proxy has inspected. */
  @Test
  void clientRolesCanWriteNoBookkeeping() throws SQLException {
    try (Connection shard = cluster.openShardConnection("shard-0")) {
      executeSql(shard, "SET SESSION AUTHORIZATION kiloshard");
      assertThat(
              queryRows(
                  shard,
                  """
                  SELECT relname FROM pg_class WHERE relnamespace = 'kiloshard'::regnamespace
                     AND CASE relkind WHEN 'S' THEN has_sequence_privilege(oid, 'USAGE, UPDATE')
                         ELSE has_table_privilege(oid, 'INSERT, UPDATE, DELETE, TRUNCATE, TRIGGER') END
                  """))
          .isEmpty();
      List<List<String>> calls =
          queryRows(
              shard,
              """
              SELECT format('kiloshard.%I(%s)', proname,
                            (SELECT string_agg('NULL::' || type::regtype, ', ') FROM unnest(proargtypes) type))
                FROM pg_proc
               WHERE pronamespace = 'kiloshard'::regnamespace AND prosecdef AND provolatile = 'v'
                 AND prorettype <> 'trigger'::regtype
              """);
      assertThat(calls).contains(List.of("kiloshard.record_commit(NULL::text)"));
      for (List<String> call : calls) {
        assertSqlState("42501", shard, "SELECT " + call.getFirst());
      }
      assertSqlState("42501", shard, "SELECT pg_logical_emit_message(true, 'prefix', 'content')");
    }
  }

  @Test
  void slowQueriesAreLoggedAndCountedWithoutSecrets() throws Exception {
    try (Connection connection = connectAs("shop")) {
      executeSql(connection, "SELECT pg_sleep(0.3), '" + PASSWORD + "' AS secret");
    }
    ClusterConfig config = cluster.getConfig();
    assertThat(cluster.readLog("proxy-0")).contains("user=shop", "SELECT pg_sleep(?), ? AS secret");
    assertThat(readMetrics(config.getNode("proxy-0"), PASSWORD).body())
        .containsPattern("kiloshard_proxy_statement_seconds_count [1-9]")
        .contains("kiloshard_proxy_connections");
    for (NodeConfig node : config.nodes()) {
      String commandLine =
          ProcessHandle.of(cluster.getPid(node.name()))
              .orElseThrow()
              .info()
              .commandLine()
              .orElseThrow();
      assertThat(commandLine + cluster.readLog(node.name()))
          .doesNotContain(
              PASSWORD,
              cluster.getUser().password(),
              config.secret(),
              config.deriveSecret("bookkeeping"),
              config.deriveShardPassword("shop"),
              config.deriveShardPassword(ClusterConfig.SUPERUSER_NAME));
    }
    assertThat(Files.getPosixFilePermissions(cluster.getConfigFile()))
        .allMatch(permission -> permission.name().startsWith("OWNER"));
  }

  @Test
  void stoppingProxyLetsOpenTransactionsCommit() throws Exception {
    try (Connection idle = cluster.openConnection(1);
        Connection writer = cluster.openConnection(1);
        Connection reader = cluster.openConnection(0)) {
      executeSql(writer, "BEGIN", "INSERT INTO notes VALUES (101), (102), (103)");
      var stopped = CompletableFuture.runAsync(() -> cluster.stopNode("proxy-1"));
      Polling.waitUntil("the idle connection is closed", () -> !idle.isValid(30));
      executeSql(writer, "COMMIT");
      stopped.join();
      assertThat(queryLong(reader, "SELECT count(*) FROM notes WHERE id > 100")).isEqualTo(3);
    } finally {
      cluster.startNode("proxy-1");
      cluster.waitUntilReady();
    }
  }

  private static String getCertificateFile() {
    return directory.resolve("kiloshard.crt").toString();
  }

  private static Connection connectAs(String user) throws SQLException {
    return openConnection(
        Map.of(
            "user",
            user,
            "password",
            PASSWORD,
            "sslmode",
            "verify-full",
            "sslrootcert",
            getCertificateFile()));
  }

  private static Connection openConnection(Map<String, String> overrides) throws SQLException {
    var properties = new Properties();
    properties.putAll(overrides);
    return cluster.openConnection(0, properties);
  }

  private static void assertLoginFails(String expectedSqlState, Map<String, String> overrides) {
    assertThatThrownBy(() -> openConnection(overrides))
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getSQLState()).isEqualTo(expectedSqlState));
  }

  private static HttpResponse<String> readMetrics(NodeConfig node, String password)
      throws Exception {
    var tls = (JdkSslContext) cluster.getConfig().tls().createInternalClientContext();
    try (var client = HttpClient.newBuilder().sslContext(tls.context()).build()) {
      var request =
          HttpRequest.newBuilder(
                  URI.create("https://%s:%d/metrics".formatted(node.host(), node.httpPort())))
              .header(
                  "Authorization",
                  "Basic "
                      + Base64.getEncoder().encodeToString(("shop:" + password).getBytes(UTF_8)));
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
