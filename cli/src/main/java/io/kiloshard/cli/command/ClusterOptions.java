package io.kiloshard.cli.command;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that select a cluster, and the output streams of the command that has them. */
final class ClusterOptions {
  static final String CONFIG_FILE_NAME = "cluster.yaml";

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      defaultValue = "${env:KILOSHARD_DATA_DIR:-.kiloshard}",
      description = "Directory of a local cluster (default: KILOSHARD_DATA_DIR, or .kiloshard).")
  Path dataDirectory;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Configuration of a cluster on many hosts.")
  @Nullable Path configFile;

  Path getConfigFile() {
    if (configFile != null && hasOption("--data-dir")) {
      throw new IllegalArgumentException("--data-dir and --config cannot be combined");
    }
    return (configFile == null ? dataDirectory.resolve(CONFIG_FILE_NAME) : configFile)
        .toAbsolutePath()
        .normalize();
  }

  LocalCluster openCluster() throws IOException {
    return LocalCluster.open(getExistingConfigFile());
  }

  /** Does nothing with --config, whose file only the operator edits. */
  Closeable lockTopology() throws IOException {
    return configFile == null ? openCluster().lockTopology() : () -> {};
  }

  ClusterConfig readConfig() throws IOException {
    return ConfigFile.readConfig(getExistingConfigFile());
  }

  boolean hasOption(String name) {
    return spec.commandLine().getParseResult().hasMatchedOption(name);
  }

  /** Returns standard output, for results. */
  PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }

  /** Returns standard error, for progress. */
  PrintWriter getProgressOutput() {
    return spec.commandLine().getErr();
  }

  static void checkRange(String option, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be in %d..%d, but is %d".formatted(option, minimum, maximum, value));
    }
  }

  Path getExistingConfigFile() throws IOException {
    Path file = getConfigFile();
    if (Files.notExists(file)) {
      throw new IOException(
          file
              + " does not exist"
              + (configFile == null ? "; 'kiloshard up' creates a cluster" : ""));
    }
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory; did you mean --data-dir?");
    }
    return file;
  }
}
