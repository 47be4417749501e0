package io.kiloshard.bench.run;

import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.core.routing.BucketSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The parameters of one run.
 *
 * @param spareConnectionCount further connections, used only while all others are busy
 * @param rate operations per second of an open loop with Poisson arrivals, or 0 for a closed loop
 * @param mix the relative weight of each operation class
 * @param audited whether to check the table totals, which is only valid without other writers
 * @param runsReport whether one more connection repeats the report
 * @param affectedBuckets operations that need one of them are reported in a separate timeline
 */
public record RunOptions(
    List<Endpoint> endpoints,
    int connectionCount,
    int spareConnectionCount,
    int threadCount,
    double rate,
    Duration warmUp,
    Map<OperationClass, Double> mix,
    boolean simpleProtocol,
    boolean audited,
    boolean runsReport,
    BucketSet affectedBuckets) {
  public RunOptions {
    if (connectionCount < 1 || threadCount < 1 || rate < 0 || spareConnectionCount < 0) {
      throw new IllegalArgumentException(
          "connections and threads must be positive, and the rate and spare connections must not be negative");
    }
    if (mix.values().stream().anyMatch(weight -> weight < 0)
        || mix.values().stream().noneMatch(weight -> weight > 0)) {
      throw new IllegalArgumentException(
          "the mix needs a positive weight and no negative one: " + mix);
    }
    threadCount = Math.min(threadCount, connectionCount);
  }

  public static int getDefaultThreadCount() {
    return Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
  }
}
