package io.kiloshard.bench;

import io.kiloshard.bench.run.LoadRun;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "run", description = "Run the order traffic and check every answer.")
final class RunCommand implements Callable<Integer> {
  @Mixin private WorkloadOptions workload;
  @Mixin private TimedRun timedRun;

  @Option(
      names = "--rate",
      description = "Operations per second of an open loop. Default: a closed loop.")
  private double rate;

  @Override
  public Integer call() throws Exception {
    try (LoadRun run = workload.createRun(rate)) {
      return timedRun.measureLoad(run, rate, workload.clients);
    }
  }
}
