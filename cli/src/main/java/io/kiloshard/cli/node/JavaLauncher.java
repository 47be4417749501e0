package io.kiloshard.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Builds the commands of child JVMs, which use this process's JDK and class path. */
public final class JavaLauncher {
  private static final String MAIN_CLASS = "io.kiloshard.cli.Main";
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");
  private static final List<String> CONTROL_PATH_OPTIONS =
      List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms32m", "-Xmx512m");

  private JavaLauncher() {}

  /**
   * Returns the command that runs {@code node}. KILOSHARD_ROLE_JAVA_OPTIONS, with ROLE such as
   * PROXY or ID_SERVER, appends JVM options.
   */
  public static ProcessBuilder prepareNodeProcess(
      Path configFile, ClusterConfig config, NodeConfig node) {
    List<String> options = new ArrayList<>(getRoleOptions(config, node));
    Path aotCache = findJarDirectory().resolve(node.role() + ".aot");
    if (Files.isReadable(aotCache)) {
      // A JVM ignores a cache of another JDK, other jars or other options, and logs the reason.
      options.add("-XX:AOTCache=" + aotCache);
    }
    WHITESPACE
        .splitAsStream(
            System.getenv().getOrDefault("KILOSHARD_" + node.role().name() + "_JAVA_OPTIONS", ""))
        .filter(option -> !option.isEmpty())
        .forEach(option -> addOption(options, option));
    return prepareProcess(
        options,
        "run",
        node.role().toString(),
        "--config",
        configFile.toString(),
        "--node",
        node.name());
  }

  public static ProcessBuilder prepareSupervisorProcess(Path configFile) {
    return prepareProcess(CONTROL_PATH_OPTIONS, "supervise", "--config", configFile.toString());
  }

  /** Returns the directory in which bin/train-aot-cache stores its files. */
  private static Path findJarDirectory() {
    String firstEntry = System.getProperty("java.class.path").split(File.pathSeparator, 2)[0];
    return Path.of(firstEntry).toAbsolutePath().resolveSibling("");
  }

  private static List<String> getRoleOptions(ClusterConfig config, NodeConfig node) {
    long heapMegabytes =
        HostResources.detectResources().memoryMegabytes() / 8 / config.countColocatedNodes(node);
    // Each JVM optimizes the same code again, which starves the event loops of so many.
    boolean isOversubscribed =
        config.countColocatedNodes(node) > 2L * HostResources.detectResources().coreCount();
    // A proxy's pauses depend on its statements in progress, so a larger generation makes them
    // rarer.
    long youngMegabytes = Math.clamp(heapMegabytes / 8, 16, 256);
    return switch (node.role()) {
      case PROXY ->
          readOptions(
              "proxy",
              "-XX:TieredStopAtLevel=" + (isOversubscribed ? 1 : 4),
              isOversubscribed ? "-XX:-UseTransparentHugePages" : "-XX:+UseTransparentHugePages",
              "-Xmn" + youngMegabytes + "m",
              "-Xms" + (youngMegabytes + 32) + "m",
              "-Xmx" + Math.clamp(heapMegabytes, 80, 2048) + "m");
      case AGENT -> readOptions("agent", "-Xmx" + Math.clamp(heapMegabytes, 512, 4096) + "m");
      case ID_SERVER -> readOptions("id-server");
      case CONTROLLER, METADATA, SHARD -> CONTROL_PATH_OPTIONS;
    };
  }

  /** Returns the options in bin/lib/jvm, which bin/kiloshard also reads, and {@code overrides}. */
  private static List<String> readOptions(String name, String... overrides) {
    try (InputStream input =
        requireNonNull(JavaLauncher.class.getResourceAsStream("/jvm/" + name + ".options"))) {
      return Stream.concat(
              new String(input.readAllBytes(), UTF_8).lines().filter(line -> line.startsWith("-")),
              Stream.of(overrides))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A later option overrides an earlier one, except that the JVM rejects two collectors. */
  private static void addOption(List<String> options, String option) {
    String collectorPattern = "-XX:\\+Use\\w+GC";
    if (option.matches(collectorPattern)) {
      options.removeIf(existing -> existing.matches(collectorPattern));
    }
    options.add(option);
  }

  private static ProcessBuilder prepareProcess(List<String> options, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(readOptions("common"));
    command.addAll(options);
    command.add(MAIN_CLASS);
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }
}
