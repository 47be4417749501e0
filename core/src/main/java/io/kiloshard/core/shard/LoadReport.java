package io.kiloshard.core.shard;

import java.util.Map;

/** An agent's reply to {@link #METHOD}: one entry for each shard that it is serving. */
public record LoadReport(Map<Integer, ShardLoad> loadByShard) {
  public static final String METHOD = "shard.report_load";

  /**
   * Counters of received statements. A restart may reset them.
   *
   * @param countsByBucket the statements confined to one bucket, and a quarter of the pages and
   *     changes of the listings that its owner caches
   */
  public record ShardLoad(
      long statementCount, Map<Integer, Long> countsByBucket, ShardCapacity capacity) {
    public long getCount(int bucket) {
      return countsByBucket.getOrDefault(bucket, 0L);
    }
  }
}
