package io.kiloshard.agent.execution;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import java.util.concurrent.TimeUnit;

/** Decides the shortest time between two batches of one queue. */
final class BatchPacer {
  private final long intervalNanos;
  private final boolean mixesReadsAndWrites;

  BatchPacer(ClusterConfig config) {
    intervalNanos = TimeUnit.MICROSECONDS.toNanos(config.getLong(Setting.BATCH_INTERVAL_MICROS));
    mixesReadsAndWrites = config.getBoolean(Setting.BATCH_READS_WITH_WRITES);
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  boolean mixesReadsAndWrites() {
    return mixesReadsAndWrites;
  }
}
