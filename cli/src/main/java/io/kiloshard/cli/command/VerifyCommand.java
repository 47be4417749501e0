package io.kiloshard.cli.command;

import io.kiloshard.bench.ScheduleOptions;
import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.bench.verify.FaultSource;
import io.kiloshard.bench.verify.VerificationReport;
import io.kiloshard.bench.verify.VerificationRound;
import io.kiloshard.cli.fault.FaultInjector;
import io.kiloshard.cli.fault.FaultKind;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A subcommand of {@code bench}. It is in this module because it controls the local nodes. */
@Command(
    name = "verify",
    description = "Record client histories under faults and check them against the promises.")
final class VerifyCommand implements Callable<Integer> {

  @Mixin ClusterOptions options;
  @Mixin ScheduleOptions schedule;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "Proxy URLs. Default: those of the cluster's configuration.")
  List<String> urls = new ArrayList<>();

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description =
          "Faults to inject into a local test cluster, which can destroy its data: ${COMPLETION-CANDIDATES}. Default: none.")
  Set<FaultKind> faultKinds = EnumSet.noneOf(FaultKind.class);

  @Option(
      names = "--roles",
      split = ",",
      paramLabel = "ROLE",
      defaultValue = "proxy,agent,agent,shard,shard,id-server,controller,metadata",
      description = "Roles that fail, repeated for more weight (default ${DEFAULT-VALUE}).")
  List<Role> roles;

  @Option(
      names = "--duration",
      defaultValue = "60",
      description = "Seconds of traffic (default ${DEFAULT-VALUE}).")
  int durationSeconds;

  @Option(
      names = "--round-duration",
      defaultValue = "60",
      description =
          "Seconds after which the history is checked and the tables are created again (default ${DEFAULT-VALUE}).")
  private int roundSeconds;

  @Option(
      names = "--clients",
      defaultValue = "4",
      description = "Clients for each workload (default ${DEFAULT-VALUE}).")
  int clientsPerWorkload;

  @Option(names = "--skip-schema-changes", description = "Omit the periodic DDL.")
  boolean skipsSchemaChanges;

  @Option(
      names = "--change-stream",
      description = "Also consume the change stream, and compare it with the writes.")
  boolean readsStream;

  @Option(names = "--seed", description = "Seed of the traffic and the faults. Default: random.")
  long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--history",
      paramLabel = "FILE",
      defaultValue = "verify-history.jsonl",
      description = "Receives the history of a round with a violation (default ${DEFAULT-VALUE}).")
  Path historyFile;

  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  @Override
  public Integer call() throws Exception {
    ClusterOptions.checkRange("--duration", durationSeconds, 1, Integer.MAX_VALUE);
    ClusterOptions.checkRange("--clients", clientsPerWorkload, 1, 1000);
    var random = new SplittableRandom(seed);
    FaultSource faults = createFaultSource(random.split());
    List<Endpoint> endpoints =
        (urls.isEmpty() ? options.readConfig().formatProxyUrls() : urls)
            .stream().map(Endpoint::parse).toList();
    var report = new VerificationReport();
    printProgress("seed " + seed);
    for (int remainingSeconds = durationSeconds;
        remainingSeconds > 0 && report.isSuccessful() && !schedule.isStopRequested();
        remainingSeconds -= Math.max(1, roundSeconds)) {
      var round =
          new VerificationRound(endpoints, random.split(), !skipsSchemaChanges, readsStream);
      round.createTables();
      printProgress("created the tables");
      if (remainingSeconds == durationSeconds) {
        schedule.waitForStart();
      }
      round.runRound(
          clientsPerWorkload,
          Duration.ofSeconds(Math.min(remainingSeconds, roundSeconds)),
          faults,
          report);
      printProgress("checked " + report.formatSummary());
      if (!report.isSuccessful()) {
        round.writeHistory(historyFile);
        printProgress("wrote " + historyFile);
      }
    }
    options
        .getOutput()
        .println(
            json
                ? Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(report)
                : report.formatDetails());
    return report.isSuccessful() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private FaultSource createFaultSource(SplittableRandom random) throws IOException {
    if (faultKinds.isEmpty()) {
      return (duration, _) -> schedule.waitForEnd(duration);
    }
    if (!urls.isEmpty() || !options.hasOption("--data-dir")) {
      throw new IllegalArgumentException("--faults requires an explicit --data-dir and no --url");
    }
    return new FaultInjector(
        options.getConfigFile(), faultKinds, roles, random, this::runCommand, this::printProgress);
  }

  private boolean runCommand(List<String> arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    var allArguments = new ArrayList<>(arguments);
    allArguments.add("--data-dir=" + options.dataDirectory);
    int exitCode =
        KiloshardCommand.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(allArguments.toArray(String[]::new));
    printProgress(
        String.join(" ", arguments)
            + ": "
            + output.toString().lines().reduce("", (_, line) -> line));
    return exitCode == ExitCode.OK;
  }

  private void printProgress(String message) {
    options
        .getProgressOutput()
        .println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
  }
}
