package io.kiloshard.bench;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.KeyType;
import picocli.CommandLine.Option;

/** The options that determine the data. A run needs those of the load. */
final class DatasetOptions {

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

  @Option(names = "--merchants", description = "Merchants at most (default ${DEFAULT-VALUE}).")
  private int merchantCount = Dataset.DEFAULT_MERCHANT_COUNT;

  @Option(names = "--key-type", description = "Type of buyer_id: bigint (default), text or uuid.")
  private KeyType keyType = KeyType.BIGINT;

  Dataset createDataset() {
    return new Dataset(seed, orderCount, merchantCount, keyType);
  }
}
