package io.kiloshard.cli.command;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.bench.data.Loader;
import io.kiloshard.bench.run.LoadRun;
import io.kiloshard.bench.run.OperationClass;
import io.kiloshard.bench.run.RunOptions;
import io.kiloshard.bench.run.RunReport;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.routing.BucketSet;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = "Run checked order traffic on a temporary cluster while a shard is added.")
final class DemoCommand implements Callable<Integer> {
  private static final int LOADER_CONNECTION_COUNT = 4;
  private static final int CLIENT_CONNECTION_COUNT = 64;
  private static final int OPERATIONS_PER_SECOND_PER_CORE = 200;

  @Spec CommandSpec spec;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      defaultValue = "${env:KILOSHARD_DATA_DIR:-${sys:java.io.tmpdir}}",
      description = "Parent of the temporary data directory (default: ${DEFAULT-VALUE}).")
  Path parentDirectory;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Initial shards (default: ${DEFAULT-VALUE}).")
  int shardCount = 4;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Port of the first proxy (default: ${DEFAULT-VALUE}).")
  int port = 17_432;

  @Option(
      names = "--orders",
      paramLabel = "N",
      description = "Orders to load (default: ${DEFAULT-VALUE}).")
  int orderCount = 200_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Operations per second (default: ${DEFAULT-VALUE}).")
  int rate = OPERATIONS_PER_SECOND_PER_CORE * Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description =
          "Length of the warm-up, and of the traffic before and after the shard is added (default: ${DEFAULT-VALUE}).")
  int phaseSeconds = 5;

  @Override
  public Integer call() throws Exception {
    ClusterOptions.checkRange("--duration", phaseSeconds, 1, 3600);
    var dataset = new Dataset(ThreadLocalRandom.current().nextLong(), orderCount);
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "kiloshard-demo");
    try (var _ = new ExitCleanup(() -> deleteCluster(directory))) {
      printProgress("Starting %d PostgreSQL shards in %s".formatted(shardCount, directory));
      runCommand(directory, "up", "--shards=" + shardCount, "--port=" + port);
      List<Endpoint> endpoints =
          ConfigFile.readConfig(directory.resolve(ClusterOptions.CONFIG_FILE_NAME))
              .formatProxyUrls()
              .stream()
              .map(Endpoint::parse)
              .toList();
      printProgress("Loading %,d orders".formatted(orderCount));
      new Loader(endpoints, dataset, LOADER_CONNECTION_COUNT).loadDataset();
      RunReport report = runTrafficWhileAddingShard(directory, dataset, endpoints);
      PrintWriter output = spec.commandLine().getOut();
      output.print(report.formatTable());
      output.println(
          report.isSuccessful()
              ? "Grew from %d to %d shards under load; every answer and the end state are correct."
                  .formatted(shardCount, shardCount + 1)
              : "The run had errors or wrong answers.");
      return report.isSuccessful() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private RunReport runTrafficWhileAddingShard(
      Path directory, Dataset dataset, List<Endpoint> endpoints) throws Exception {
    Duration phaseDuration = Duration.ofSeconds(phaseSeconds);
    var options =
        new RunOptions(
            endpoints,
            CLIENT_CONNECTION_COUNT,
            /* spareConnectionCount= */ 0,
            RunOptions.getDefaultThreadCount(),
            rate,
            phaseDuration,
            OperationClass.getMainJobMix(),
            /* simpleProtocol= */ false,
            /* audited= */ true,
            /* runsReport= */ false,
            BucketSet.EMPTY);
    try (var run = new LoadRun(dataset, options)) {
      printProgress(
          "Running %,d operations per second through %d proxies".formatted(rate, endpoints.size()));
      run.start();
      Thread.sleep(options.warmUp().plus(phaseDuration));
      printProgress("Adding a shard under load");
      runCommand(directory, "shard", "add");
      Thread.sleep(phaseDuration);
      return run.finishRun();
    }
  }

  private void deleteCluster(Path directory) throws IOException {
    if (Files.exists(directory.resolve(ClusterOptions.CONFIG_FILE_NAME))) {
      runCommand(directory, "down");
    }
    DurableFiles.deleteTree(directory);
  }

  /** Runs another command, showing its progress and errors but not its result. */
  private void runCommand(Path directory, String... arguments) throws IOException {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.add("--data-dir=" + directory);
    int exitCode =
        KiloshardCommand.createCommandLine()
            .setOut(new PrintWriter(Writer.nullWriter()))
            .setErr(spec.commandLine().getErr())
            .execute(allArguments.toArray(String[]::new));
    if (exitCode != ExitCode.OK) {
      throw new IOException("'kiloshard " + String.join(" ", arguments) + "' failed");
    }
  }

  private void printProgress(String message) {
    spec.commandLine().getErr().println(message);
  }
}
