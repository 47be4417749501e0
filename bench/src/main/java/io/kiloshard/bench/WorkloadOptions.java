package io.kiloshard.bench;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.Variant;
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

  @Option(
      names = "--skip-report",
      description = "Omit the report of marketplace, when another generator runs it.")
  private boolean skipReport;

  LoadRun createRun(double rate) {
    Dataset dataset = data.createDataset();
    return clients.createRun(
        dataset,
        rate,
        mix.isEmpty() ? OperationClass.getMainJobMix() : mix,
        !skipAudit,
        dataset.getVariant() == Variant.MARKETPLACE && !skipReport);
  }
}
