package io.kiloshard.bench;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.run.LoadRun;
import io.kiloshard.bench.run.OperationClass;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "ids", description = "Request IDs, and check their uniqueness and order.")
final class IdsCommand implements Callable<Integer> {
  @Mixin private ClientOptions clients;
  @Mixin private TimedRun timedRun;

  @Option(names = "--rate", description = "Requests per second. Default: a closed loop.")
  private double rate;

  @Option(names = "--batches", description = "Ask for 1,000 IDs in each request.")
  private boolean batches;

  @Override
  public Integer call() throws Exception {
    OperationClass operation = batches ? OperationClass.NEXT_ID_BATCH : OperationClass.NEXT_ID;
    // ID requests read no table, so the dataset need not be loaded.
    try (LoadRun run =
        clients.createRun(new Dataset(0, 100), rate, Map.of(operation, 1.0), false, false)) {
      return timedRun.measureLoad(run, rate, clients);
    }
  }
}
