package io.kiloshard.bench;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.KeyType;
import io.kiloshard.bench.data.Variant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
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

  @Option(
      names = "--merchants",
      description = "Merchants at most (default 10,000; 2 million with a long tail).")
  private @Nullable Integer merchantCount;

  @Option(
      names = "--variant",
      description = "One of ${COMPLETION-CANDIDATES} (default ${DEFAULT-VALUE}).")
  private Variant variant = Variant.STANDARD;

  @Option(
      names = "--hot-products",
      description = "Products that get half of the orders in hot-stock (default ${DEFAULT-VALUE}).")
  private int hotProductCount = Dataset.DEFAULT_HOT_PRODUCT_COUNT;

  @Option(names = "--key-type", description = "Type of buyer_id: bigint (default), text or uuid.")
  private KeyType keyType = KeyType.BIGINT;

  Dataset createDataset() {
    int defaultMerchantCount =
        variant.hasLongTail() ? Dataset.LONG_TAIL_MERCHANT_COUNT : Dataset.DEFAULT_MERCHANT_COUNT;
    return new Dataset(
        seed,
        orderCount,
        Objects.requireNonNullElse(merchantCount, defaultMerchantCount),
        keyType,
        variant,
        hotProductCount);
  }
}
