package io.kiloshard.tests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.local.NodeProbe;
import io.kiloshard.cli.local.ProcessIdentity;
import io.kiloshard.cli.node.Signals;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.PortBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.locks.LockSupport;

/**
 * A cluster of real processes on loopback. Closing it deletes its data and keeps its logs in
 * target/cluster-logs. Nodes are named proxy-0, agent-0, shard-0, shard-0-standby-0, id-server-0,
 * controller-0, metadata-0 and so on.
 */
public final class TestCluster implements AutoCloseable {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(90);
  private static TestCluster sharedCluster;

  private final PortBlock ports;
  private final Path directory;

  TestCluster(PortBlock ports, Path directory) {
    this.ports = ports;
    this.directory = directory;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /**
   * Returns this JVM's cluster with the builder's defaults. Its test classes run one after another.
   * They use distinct table names, move back each bucket that they move, and inject no fault.
   */
  public static synchronized TestCluster getShared() {
    if (sharedCluster == null) {
      sharedCluster = builder().start();
    }
    return sharedCluster;
  }

  /** Configures a private cluster, which the caller closes. */
  public static TestClusterBuilder builder() {
    return new TestClusterBuilder();
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getConfigFile() {
    return directory.resolve("cluster.yaml");
  }

  public ClusterConfig getConfig() {
    return openLocalCluster().getConfig();
  }

  /** Returns a libpq URL with credentials for each proxy. */
  public List<String> getUrls() {
    return getConfig().formatProxyUrls();
  }

  /** Returns the migration user "kiloshard". */
  public UserConfig getUser() {
    return getConfig().users().getFirst();
  }

  /** Returns a proxy's JDBC URL, without credentials. */
  public String getJdbcUrl(int proxyIndex) {
    return formatJdbcUrl(getConfig().getNodes(Role.PROXY).get(proxyIndex));
  }

  public Connection openConnection() throws SQLException {
    return openConnection(0);
  }

  public Connection openConnection(int proxyIndex) throws SQLException {
    return openConnection(proxyIndex, new Properties());
  }

  /** Connects as {@link #getUser}, unless {@code overrides} has other credentials. */
  public Connection openConnection(int proxyIndex, Properties overrides) throws SQLException {
    UserConfig user = getUser();
    var properties = new Properties();
    properties.setProperty("user", user.name());
    properties.setProperty("password", user.password());
    properties.setProperty("socketTimeout", "120");
    properties.putAll(overrides);
    return DriverManager.getConnection(getJdbcUrl(proxyIndex), properties);
  }

  /** Connects directly to a shard node as its superuser. */
  public Connection openShardConnection(String nodeName) throws SQLException {
    ClusterConfig config = getConfig();
    Properties properties = config.createSuperuserProperties();
    // Tests name the tables of schema public without their schema.
    properties.remove("options");
    return DriverManager.getConnection(formatJdbcUrl(config.getNode(nodeName)), properties);
  }

  /** Runs a query directly on every shard node, and returns all of their rows. */
  public List<List<String>> queryShards(String sql, Object... parameters) throws SQLException {
    var rows = new ArrayList<List<String>>();
    for (NodeConfig node : getConfig().getNodes(Role.SHARD)) {
      try (Connection connection = openShardConnection(node.name())) {
        rows.addAll(Sql.queryRows(connection, sql, parameters));
      }
    }
    return rows;
  }

  /** Tests whether a backend of some shard waits for a lock. */
  public boolean hasLockWaiter() throws SQLException {
    return !queryShards("SELECT FROM pg_locks WHERE NOT granted").isEmpty();
  }

  /**
   * Waits until the shards have deleted the rows of all earlier moves. That deletion starts a
   * second after a move, and writes to every table that exists by then. A test's table lock would
   * block it, and with it each move back to that shard.
   */
  public void waitUntilMovedRowsAreDeleted() {
    Polling.waitUntil(
        "no shard has foreign rows",
        () -> queryShards("SELECT FROM kiloshard.ownership WHERE has_foreign_rows").isEmpty());
  }

  /** Runs a {@code kiloshard} command with this cluster's --data-dir. */
  public CommandResult tryCommand(String... arguments) {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.add("--data-dir=" + directory);
    return CommandResult.executeCommand(allArguments.toArray(String[]::new));
  }

  /** Like {@link #tryCommand}, but asserts success and returns standard output. */
  public String runCommand(String... arguments) {
    CommandResult result = tryCommand(arguments);
    assertThat(result.exitCode()).as("%s: %s", List.of(arguments), result.errorOutput()).isZero();
    return result.output();
  }

  /**
   * Runs a client program such as pg_dump against the first proxy, or a later --dbname, and returns
   * its output.
   */
  public String runPostgresProgram(String name, String input, String... arguments)
      throws IOException {
    var command = new ArrayList<String>();
    command.add(PostgresInstallation.findInstallation().getProgram(name).toString());
    command.add("--dbname=" + getUrls().getFirst());
    command.addAll(List.of(arguments));
    return PostgresInstallation.runToCompletion(new ProcessBuilder(command), input);
  }

  /** Returns the output of {@code status --json}. */
  public JsonNode getStatus() {
    return Json.decode(
        runCommand("status", "--json").getBytes(StandardCharsets.UTF_8), JsonNode.class);
  }

  public long getPid(String nodeName) {
    return getProcess(nodeName).pid();
  }

  /** Sends SIGKILL to the node's processes. The supervisor restarts the node. */
  public void killNode(String nodeName) {
    ProcessIdentity process = getProcess(nodeName);
    Signals.signalProcessTree("KILL", process.pid());
    Polling.waitUntil(nodeName + " exits", () -> !process.isAlive());
  }

  /** Sends SIGKILL to the main process of a node or of "_supervisor", but not to its children. */
  public void killProcess(String name) {
    ProcessIdentity process = getProcess(name);
    Signals.sendSignal("KILL", List.of(process.pid()));
    Polling.waitUntil(name + " exits", () -> !process.isAlive());
  }

  /** Sends SIGKILL to the node's processes and keeps it down until {@link #startNode}. */
  public void crashNode(String nodeName) throws IOException {
    openLocalCluster().markStopped(List.of(getConfig().getNode(nodeName)));
    killNode(nodeName);
  }

  /** Stops the node gracefully and keeps it down until {@link #startNode}. */
  public void stopNode(String nodeName) {
    runCommand("node", "stop", nodeName);
  }

  /** Starts the node without waiting for its readiness. */
  public void startNode(String nodeName) throws IOException {
    openLocalCluster().startNodes(List.of(getConfig().getNode(nodeName)));
    getProcess(nodeName);
  }

  /**
   * Returns once the node has stopped. SIGSTOP goes to a JVM's main thread, and the other threads
   * keep serving requests until that one is scheduled.
   */
  public void pauseNode(String nodeName) {
    long pid = getPid(nodeName);
    Signals.signalProcessTree("STOP", pid);
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    // The interval of Polling would lengthen the pause.
    while (isRunning(pid)) {
      assertThat(System.nanoTime() - deadlineNanos).as("%s stops", nodeName).isNegative();
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Returns false for a process that has stopped or exited. */
  private static boolean isRunning(long pid) {
    try {
      String statistics = Files.readString(Path.of("/proc/" + pid + "/stat"));
      return "RSD".indexOf(statistics.charAt(statistics.lastIndexOf(')') + 2)) >= 0;
    } catch (IOException exited) {
      return false;
    }
  }

  public void resumeNode(String nodeName) {
    Signals.signalProcessTree("CONT", getPid(nodeName));
  }

  public boolean isReady(String nodeName) {
    ClusterConfig config = getConfig();
    return NodeProbe.findUnreadyNodes(config, List.of(config.getNode(nodeName))).isEmpty();
  }

  /** Waits until every node that is not kept down is ready. */
  public void waitUntilReady() {
    LocalCluster cluster = openLocalCluster();
    for (NodeConfig node : cluster.getLocalNodes()) {
      if (!cluster.getRunDirectory().isStopped(node.name())) {
        Polling.waitUntil(node.name() + " is ready", () -> isReady(node.name()));
      }
    }
  }

  public String readMetrics(String nodeName) throws IOException, InterruptedException {
    UserConfig user = getUser();
    byte[] credentials = (user.name() + ":" + user.password()).getBytes(StandardCharsets.UTF_8);
    int port = getConfig().getNode(nodeName).httpPort();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/metrics"))
            .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  /** Returns the sum of the metric {@code name} over all labels and all nodes with {@code role}. */
  public double sumMetric(Role role, String name) throws IOException, InterruptedException {
    double sum = 0;
    for (NodeConfig node : getConfig().getNodes(role)) {
      sum +=
          readMetrics(node.name())
              .lines()
              .filter(line -> line.startsWith(name))
              .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
              .sum();
    }
    return sum;
  }

  public String readLog(String nodeName) throws IOException {
    return Files.readString(openLocalCluster().getRunDirectory().getLogFile(nodeName));
  }

  @Override
  public synchronized void close() {
    try (ports) {
      if (Files.exists(getConfigFile())) {
        runCommand("down");
        saveLogs();
      }
      DurableFiles.deleteTree(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void saveLogs() throws IOException {
    Path outputDirectory =
        Files.createDirectories(Path.of("target", "cluster-logs").resolve(directory.getFileName()));
    try (var logFiles = Files.newDirectoryStream(directory.resolve("logs"))) {
      for (Path logFile : logFiles) {
        Files.move(logFile, outputDirectory.resolve(logFile.getFileName()));
      }
    }
  }

  /** Waits for the process, since the supervisor may be about to restart it. */
  private ProcessIdentity getProcess(String nodeName) {
    var runDirectory = openLocalCluster().getRunDirectory();
    Polling.waitUntil(nodeName + " runs", () -> runDirectory.findProcess(nodeName).isPresent());
    return runDirectory.findProcess(nodeName).orElseThrow();
  }

  private LocalCluster openLocalCluster() {
    try {
      return LocalCluster.open(getConfigFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String formatJdbcUrl(NodeConfig node) {
    return "jdbc:postgresql://%s:%d/%s"
        .formatted(node.host(), node.port(), ClusterConfig.DATABASE_NAME);
  }
}
