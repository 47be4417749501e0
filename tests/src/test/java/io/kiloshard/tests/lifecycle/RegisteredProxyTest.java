package io.kiloshard.tests.lifecycle;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.cli.node.Signals;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.proxy.activity.SessionActivity;
import io.kiloshard.proxy.registry.RegisteredProxy;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.MetadataRecords;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A proxy without an entry in the configuration. Its own process is started for each test. */
class RegisteredProxyTest {
  private static final String HOST = "127.0.0.1";
  private static TestCluster cluster;

  private final PortBlock ports = PortBlock.reserve();
  private final String name =
      RegisteredProxy.createNode(HOST, ports.getPort(0), ports.getPort(1)).name();
  private Process process;
  private Connection client;
  private Connection operator;
  private long pid;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .withShards(2)
            .withProxies(1)
            .withSetting(Setting.PROXY_DRAIN_MILLIS, 60_000)
            .start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startProxy() throws IOException, SQLException {
    process =
        CommandResult.startProcess(
            "run",
            "proxy",
            "--host=" + HOST,
            "--port=" + ports.getPort(0),
            "--rpc-port=" + ports.getPort(1),
            "--config=" + cluster.getConfigFile());
    Thread.startVirtualThread(() -> process.errorReader().lines().forEach(System.err::println));
    Polling.waitUntil("status shows the proxy as up", () -> findState().equals("up"));
    client =
        DriverManager.getConnection(
            "jdbc:postgresql://%s:%d/kiloshard".formatted(HOST, ports.getPort(0)),
            cluster.getUser().name(),
            cluster.getUser().password());
    operator = cluster.openConnection();
    pid = queryLong(client, "SELECT pg_backend_pid()");
  }

  @AfterEach
  void stopProxy() throws InterruptedException, SQLException {
    process.destroyForcibly().waitFor();
    Polling.waitUntil("the registration has ended", () -> findState().isEmpty());
    client.abort(Runnable::run);
    operator.close();
    ports.close();
  }

  @Test
  void servesClientsWhoseSessionsOtherProxiesListAndEnd() throws SQLException {
    executeSql(
        client,
        "CREATE TABLE items (id int PRIMARY KEY) WITH (shard_key = 'id')",
        "INSERT INTO items SELECT generate_series(1, 20)");
    assertThat(queryLong(operator, "SELECT count(*) FROM items")).isEqualTo(20);
    waitUntilListed();
    Polling.waitUntil(
        "query list shows the session",
        () -> cluster.tryCommand("query", "list", "--all").output().contains(pid + " " + name));

    executeSql(
        operator,
        "SET idle_in_transaction_session_timeout = 0",
        "BEGIN",
        "DELETE FROM items WHERE id = 1");
    var blockedDelete =
        CompletableFuture.supplyAsync(
            () -> tryExecuteSql(client, "DELETE FROM items WHERE id = 1"),
            Thread::startVirtualThread);
    Polling.waitUntil(
        "the statement is cancelled",
        () -> {
          queryRows(operator, "SELECT pg_cancel_backend(" + pid + ")");
          return blockedDelete.isDone();
        });
    assertThat(blockedDelete.join()).isEqualTo("57014");
  }

  @Test
  void dropsTemporaryTablesBeforeItStops() throws IOException, SQLException {
    String countSql = "SELECT count(*) FROM kiloshard.tables WHERE table_name = 'scratch'";
    executeSql(client, "CREATE TEMPORARY TABLE scratch (id int)");
    Polling.waitUntil("the table is listed", () -> queryLong(operator, countSql) == 1);

    Signals.sendSignal("TERM", List.of(process.pid()));

    Polling.waitUntil("the proxy has exited", () -> !process.isAlive());
    Polling.waitUntil("the table is dropped", () -> queryLong(operator, countSql) == 0);
  }

  @Test
  void registersAgainAfterAPause() throws IOException, SQLException {
    pauseUntilRegistrationExpires();
    Signals.sendSignal("CONT", List.of(process.pid()));

    waitUntilListed();
    assertThat(queryLong(client, "SELECT pg_backend_pid()")).isEqualTo(pid);
  }

  @Test
  void exitsIfAnotherProxyHasTakenItsIndex() throws Exception {
    int index = SessionActivity.findProxyIndex((int) pid);
    client.close();
    pauseUntilRegistrationExpires();
    try (var metadata = MetadataStore.connect(cluster.getConfig())) {
      Polling.waitUntil("ZooKeeper is connected", metadata::isConnected);
      var other = new RegisteredProxy(index, HOST, ports.getPort(10), ports.getPort(11));
      assertThat(metadata.createRecord("proxies/" + index, other)).isTrue();
      Signals.sendSignal("CONT", List.of(process.pid()));

      Polling.waitUntil("the proxy has exited", () -> !process.isAlive());
      assertThat(process.exitValue()).isEqualTo(1);
    } finally {
      MetadataRecords.deleteRecord(cluster.getConfig(), "proxies/" + index);
    }
  }

  @Test
  void refusesOtherRolesAndAPublicAddressWithoutTls() {
    assertThat(cluster.tryCommand("run", "agent", "--host=" + HOST, "--print-role").errorOutput())
        .contains("--host needs the role proxy");
    assertThat(
            cluster
                .tryCommand("run", "proxy", "--host=proxy.invalid", "--print-role")
                .errorOutput())
        .contains("must be a loopback address");
  }

  private void pauseUntilRegistrationExpires() throws IOException {
    Signals.sendSignal("STOP", List.of(process.pid()));
    try (var metadata = MetadataStore.connect(cluster.getConfig())) {
      Polling.waitUntil("ZooKeeper is connected", metadata::isConnected);
      Polling.waitUntil(
          "the registration has expired", () -> metadata.listRecords("proxies").isEmpty());
    }
    Polling.waitUntil("status omits the proxy", () -> findState().isEmpty());
  }

  private void waitUntilListed() {
    Polling.waitUntil(
        "pg_stat_activity has the session",
        () ->
            queryRows(operator, "SELECT proxy FROM pg_stat_activity WHERE pid = " + pid)
                .equals(List.of(List.of(name))));
  }

  /** Returns "" if {@code status} does not list the proxy. */
  private String findState() {
    return cluster
        .getStatus()
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("name").asText().equals(name))
        .map(node -> node.get("state").asText())
        .findAny()
        .orElse("");
  }
}
