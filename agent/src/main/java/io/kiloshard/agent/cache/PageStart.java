package io.kiloshard.agent.cache;

import io.kiloshard.core.clock.TimeInterval;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import io.netty.util.concurrent.Ticker;
import org.jspecify.annotations.Nullable;

/**
 * Bounds, on the event loop's ticker, of the instant at which all parts of a page start. The page
 * must have each commit that was visible before that instant, and none that began after it.
 */
record PageStart(long earliestNanos, long latestNanos) {
  /** The ticker's rate differs from that of cluster time by at most 1 in this many. */
  private static final int RATE_TOLERANCE_DIVISOR = 10;

  /** Returns null if other agents have parts of the page, and a cluster clock is missing. */
  static @Nullable PageStart computeBounds(ReadPage request, PageSource source, Ticker ticker) {
    long beforeNanos = ticker.nanoTime();
    if (request.group().getBuckets().size() == Buckets.COUNT) {
      return new PageStart(beforeNanos, beforeNanos);
    }
    TimeInterval start = request.startTime();
    TimeInterval now = source.readClusterTime();
    if (!start.isKnown() || !now.isKnown() || now.latest() < start.earliest()) {
      return null;
    }
    long maxElapsedNanos = now.latest() - start.earliest();
    long minElapsedNanos = Math.max(0, now.earliest() - start.latest());
    return new PageStart(
        beforeNanos - maxElapsedNanos - maxElapsedNanos / RATE_TOLERANCE_DIVISOR,
        ticker.nanoTime() - minElapsedNanos + minElapsedNanos / RATE_TOLERANCE_DIVISOR);
  }
}
