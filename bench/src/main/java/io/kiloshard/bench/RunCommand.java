package io.kiloshard.bench;

import io.kiloshard.bench.run.LoadRun;
import io.kiloshard.bench.run.OperationClass;
import io.kiloshard.bench.run.RunOptions;
import io.kiloshard.bench.run.RunReport;
import io.kiloshard.core.json.Json;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "run", description = "Run the order traffic and check every answer.")
final class RunCommand implements Callable<Integer> {
  @Mixin private DatasetOptions data;

  @Option(
      names = "--connections",
      defaultValue = "64",
      description = "Client connections (default ${DEFAULT-VALUE}).")
  private int connectionCount;

  @Option(names = "--threads", description = "Generator threads (default ${DEFAULT-VALUE}).")
  private int threadCount = RunOptions.getDefaultThreadCount();

  @Option(
      names = "--rate",
      description = "Operations per second of an open loop. Default: a closed loop.")
  private double rate;

  @Option(
      names = "--warm-up",
      defaultValue = "30",
      description = "Seconds before measuring (default ${DEFAULT-VALUE}).")
  private int warmUpSeconds;

  @Option(
      names = "--duration",
      defaultValue = "60",
      description = "Measured seconds (default ${DEFAULT-VALUE}).")
  private int durationSeconds;

  @Option(
      names = "--mix",
      split = ",",
      paramLabel = "OPERATION=WEIGHT",
      description = "Replaces the main job's shares, as in get_order=9,transfer=1.")
  private Map<OperationClass, Double> mix = OperationClass.getMainJobMix();

  @Option(names = "--simple-protocol", description = "Send statements with inlined literals.")
  private boolean simpleProtocol;

  @Option(
      names = "--skip-audit",
      description = "Skip the table totals, when other clients write too.")
  private boolean skipAudit;

  @Option(names = "--json", description = "Print the results as JSON.")
  private boolean json;

  @Override
  public Integer call() throws Exception {
    var options =
        new RunOptions(
            data.getEndpoints(),
            connectionCount,
            threadCount,
            rate,
            Duration.ofSeconds(warmUpSeconds),
            mix,
            simpleProtocol,
            !skipAudit);
    try (var run = new LoadRun(data.createDataset(), options)) {
      run.start();
      Thread.sleep(options.warmUp().plusSeconds(durationSeconds));
      RunReport report = run.finish();
      System.out.print(json ? Json.MAPPER.writeValueAsString(report) + "\n" : report.formatTable());
      return report.isSuccessful() ? 0 : 1;
    }
  }
}
