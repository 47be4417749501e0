package io.kiloshard.id;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.metadata.MetadataServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A metadata member or an ID server with a settable wall clock, in a child process. */
final class NodeProcess implements AutoCloseable {
  private final NodeConfig node;
  private final Process process;

  NodeProcess(ClusterConfig config, String nodeName, long clockErrorMillis, String... jvmOptions)
      throws IOException {
    Path configFile = Files.createTempFile(Path.of(config.dataDirectory()), nodeName, ".yaml");
    ConfigFile.writeConfig(configFile, config);
    node = config.getNode(nodeName);
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms64m",
                "-Xmx128m",
                "-XX:+PerfDisableSharedMem",
                "-Dio.netty.leakDetection.level=disabled",
                "-XX:+UseSerialGC",
                "-XX:MetaspaceSize=64m",
                "-XX:ReservedCodeCacheSize=240m",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                NodeProcess.class.getName(),
                configFile.toString(),
                nodeName,
                String.valueOf(clockErrorMillis))
            .redirectError(Path.of(configFile + ".log").toFile());
    builder.command().addAll(1, List.of(jvmOptions));
    process = builder.start();
  }

  /** Runs the node until standard input ends. */
  public static void main(String[] arguments) throws IOException {
    ClusterConfig config = ConfigFile.readConfig(Path.of(arguments[0]));
    String nodeName = arguments[1];
    if (config.getNode(nodeName).role() == Role.METADATA) {
      MetadataServer server = MetadataServer.start(config, nodeName);
      while (IO.readln() != null) {
        IO.println(server.isLeader());
      }
    } else {
      var errorMillis = new AtomicLong(Long.parseLong(arguments[2]));
      IdServer.start(config, nodeName, () -> System.currentTimeMillis() + errorMillis.get());
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        errorMillis.set(Long.parseLong(line));
      }
    }
    System.exit(0);
  }

  void setClockError(long errorMillis) throws IOException {
    process.outputWriter().append(errorMillis + "\n").flush();
  }

  boolean isLeader() throws IOException {
    process.outputWriter().append("\n").flush();
    return Boolean.parseBoolean(process.inputReader().readLine());
  }

  boolean isReady() throws IOException {
    var url = URI.create("http://" + node.host() + ":" + node.httpPort() + "/ready").toURL();
    return ((HttpURLConnection) url.openConnection()).getResponseCode()
        == HttpURLConnection.HTTP_OK;
  }

  void sendSignal(String signal) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start().waitFor();
  }

  /** Sends SIGKILL and waits for the exit. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
