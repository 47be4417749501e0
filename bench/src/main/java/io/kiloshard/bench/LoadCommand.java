package io.kiloshard.bench;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.Loader;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "load", description = "Create and fill the tables orders and accounts.")
final class LoadCommand implements Callable<Integer> {
  @Mixin private DatasetOptions data;

  @Option(
      names = "--connections",
      defaultValue = "8",
      description = "Concurrent COPY streams (default ${DEFAULT-VALUE}).")
  private int connectionCount;

  @Option(names = "--replace", description = "Drop existing tables of these names.")
  private boolean replace;

  @Override
  public Integer call() throws Exception {
    Dataset dataset = data.createDataset();
    var loader = new Loader(data.getEndpoints(), dataset, connectionCount);
    if (!replace && loader.hasExistingTables()) {
      throw new IllegalStateException(
          "table orders or accounts already exists; pass --replace to drop it");
    }
    long startNanos = System.nanoTime();
    loader.loadDataset();
    System.out.printf(
        "Loaded %,d orders in %.1f s%n",
        dataset.getOrderCount(), (System.nanoTime() - startNanos) / 1e9);
    return 0;
  }
}
