package io.kiloshard.bench;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.Endpoint;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that name the endpoints and the data. A run needs those of the load. */
final class DatasetOptions {
  @Option(
      names = "--url",
      split = ",",
      required = true,
      defaultValue = "${env:KILOSHARD_URL}",
      paramLabel = "URL",
      description =
          "postgresql://user:password@host:port/database; repeatable. Default: $KILOSHARD_URL.")
  private List<String> urls;

  @Option(
      names = "--orders",
      defaultValue = "1000000",
      description = "Loaded orders (default ${DEFAULT-VALUE}).")
  private int orderCount;

  @Option(
      names = "--seed",
      defaultValue = "1",
      description = "Seed of the loaded data (default ${DEFAULT-VALUE}).")
  private long seed;

  List<Endpoint> getEndpoints() {
    return urls.stream().map(Endpoint::parse).toList();
  }

  Dataset createDataset() {
    return new Dataset(seed, orderCount);
  }
}
