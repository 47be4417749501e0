package io.kiloshard.bench;

import io.kiloshard.bench.run.LoadRun;
import io.kiloshard.bench.run.OperationClass;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that send order traffic. */
final class WorkloadOptions {
  @Mixin ClientOptions clients;
  @Mixin private DatasetOptions data;

  @Option(
      names = "--mix",
      split = ",",
      paramLabel = "OPERATION=WEIGHT",
      description = "Replaces the main job's shares, as in get_order=9,transfer=1.")
  private Map<OperationClass, Double> mix = new HashMap<>();

  @Option(
      names = "--skip-audit",
      description = "Skip the table totals, when other clients write too.")
  private boolean skipAudit;

  LoadRun createRun(double rate) {
    return clients.createRun(
        data.createDataset(),
        rate,
        mix.isEmpty() ? OperationClass.getMainJobMix() : mix,
        !skipAudit);
  }
}
