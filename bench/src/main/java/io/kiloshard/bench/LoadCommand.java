package io.kiloshard.bench;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.Loader;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "load", description = "Create and fill the workload's tables.")
final class LoadCommand implements Callable<Integer> {
  @Mixin private EndpointOptions target;
  @Mixin private DatasetOptions data;
  @Mixin private OutputOptions output;

  @Option(
      names = "--connections",
      defaultValue = "8",
      description = "Concurrent COPY streams (default ${DEFAULT-VALUE}).")
  private int connectionCount;

  @Option(names = "--replace", description = "Drop existing tables of these names.")
  private boolean replace;

  @Option(
      names = "--modulo-shards",
      description =
          "Treat each URL as one shard of a peer that routes by key modulo the URL count.")
  private boolean moduloShards;

  @Option(names = "--escrow", description = "On Kiloshard, declare stock.quantity with escrow.")
  private boolean usesEscrow;

  @Override
  public Integer call() throws Exception {
    Dataset dataset = data.createDataset();
    var loader = new Loader(target.getEndpoints(), dataset, connectionCount);
    if (!replace && loader.hasExistingTables()) {
      throw new IllegalStateException(
          "one of the tables " + Loader.TABLE_NAMES + " already exists; pass --replace to drop it");
    }
    long startNanos = System.nanoTime();
    if (moduloShards) {
      loader.loadModuloShards();
    } else {
      loader.loadDataset();
      if (usesEscrow) {
        loader.declareEscrow();
      }
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    output.printResult(
        Map.of("seconds", seconds),
        "Loaded %,d orders in %.1f s%n".formatted(dataset.getOrderCount(), seconds));
    return ExitCode.OK;
  }
}
