package io.kiloshard.agent.server;

import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.protocol.StatementCoalescer;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Decides how long the replies of one connection to a backlogged agent wait for later ones, to
 * share a packet. See journal/many-proxies.md. Confined to the event loop.
 */
final class ReplyDelays {
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final BooleanSupplier needsCoalescing;
  private final LongSupplier nanoClock;
  private final Counter delayedReplies;
  private int pendingCount;
  private long previousLatencyNanos;

  ReplyDelays(BooleanSupplier needsCoalescing, LongSupplier nanoClock, MeterRegistry registry) {
    delayedReplies = registry.counter("kiloshard.agent.delayed.replies");
    this.nanoClock = nanoClock;
    this.needsCoalescing = needsCoalescing;
  }

  /** The result must be called once, for the reply, and returns its longest delay in ns. */
  LongSupplier startRequest(ShardRequest request) {
    if (!needsCoalescing.getAsBoolean() || !StatementCoalescer.isHoldable(request)) {
      return () -> 0;
    }
    pendingCount++;
    long startNanos = nanoClock.getAsLong();
    return () -> finishRequest(nanoClock.getAsLong() - startNanos);
  }

  private long finishRequest(long latencyNanos) {
    // One statement can be slow by itself.
    long queueingNanos =
        Math.min(latencyNanos, previousLatencyNanos) - StatementCoalescer.TOLERATED_DELAY_NANOS;
    previousLatencyNanos = latencyNanos;
    if (--pendingCount == 0 || queueingNanos <= 0) {
      return 0;
    }
    delayedReplies.increment();
    return Math.min(queueingNanos / 2, MAX_DELAY_NANOS);
  }
}
