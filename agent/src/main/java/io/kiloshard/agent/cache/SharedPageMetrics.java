package io.kiloshard.agent.cache;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.shard.ShardReply;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** Counts lease lapses, and the attempts at a shared page whose rows reach no client. */
final class SharedPageMetrics {
  /** The values of the {@code reason} label, which docs/paging.md describes. */
  enum FailureReason {
    NO_LEASE,
    LAPSE,
    REVOCATION,
    SLOW_SHARD,
    NEEDS_ALL_SHARDS,
    CROSS_SHARD_WRITE,
    LATER_COMMIT
  }

  private final Map<FailureReason, Counter> failuresByReason = new EnumMap<>(FailureReason.class);
  private final Counter lapses;

  SharedPageMetrics(MeterRegistry registry) {
    lapses = registry.counter("kiloshard.shared.page.lease.lapses");
    for (FailureReason reason : FailureReason.values()) {
      failuresByReason.put(
          reason,
          registry.counter(
              "kiloshard.shared.page.failed.attempts",
              "reason",
              reason.name().toLowerCase(Locale.ROOT)));
    }
  }

  void recordLapse() {
    lapses.increment();
  }

  void recordFailure(FailureReason reason) {
    requireNonNull(failuresByReason.get(reason)).increment();
  }

  /**
   * Counts {@code reply} if the proxy will not use it. {@code elapsedNanos} is the time since the
   * request's arrival, so a write during the round trip to the proxy is not counted.
   */
  void recordReply(ShardReply reply, long elapsedNanos) {
    if (reply instanceof ShardReply.PageDeclined declined) {
      recordFailure(
          declined.equals(PageRead.DECLINED)
              ? FailureReason.NEEDS_ALL_SHARDS
              : FailureReason.SLOW_SHARD);
    } else if (reply instanceof ShardReply.Page page) {
      if (page.crossShardAgeNanos() <= elapsedNanos) {
        recordFailure(FailureReason.CROSS_SHARD_WRITE);
      } else if (page.commitAgeNanos() == 0) {
        recordFailure(FailureReason.LATER_COMMIT);
      }
    }
  }
}
