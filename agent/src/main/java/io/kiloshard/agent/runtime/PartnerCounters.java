package io.kiloshard.agent.runtime;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The highest commit counter of each shard that a cross-shard commit depends on. Thread-safe. */
public final class PartnerCounters {
  private final Map<Integer, Long> counters = new ConcurrentHashMap<>();

  /** Returns 0 if no commit is known to depend on the shard. */
  public long getCounter(int shardId) {
    return counters.getOrDefault(shardId, 0L);
  }

  public void addCounter(int shardId, long counter) {
    counters.merge(shardId, counter, Math::max);
  }

  public Map<Integer, Long> copyCounters() {
    return Map.copyOf(counters);
  }
}
