package io.kiloshard.controller.replication;

import java.util.Optional;

/** Decides when one shard leaves a slow primary. Does no I/O, and is not thread-safe. */
final class SlowPrimaryPolicy {
  /** Each attempt pauses the shard, and a long transaction can make all of them fail. */
  private static final long MIN_RETRY_MILLIS = 15_000;

  private static final long MAX_RETRY_MILLIS = 32 * MIN_RETRY_MILLIS;

  private long attemptMillis;
  private long retryMillis;

  /** Returns the standby to which the caller must now attempt a switchover, if any. */
  Optional<String> chooseSuccessor(long nowMillis, ReplicationState state, ShardHealth health) {
    if (!health.slowNodes().contains(state.primary())
        || (retryMillis > 0 && nowMillis - attemptMillis < retryMillis)) {
      return Optional.empty();
    }
    Optional<String> successor =
        state.promotable().keySet().stream()
            .filter(health.healthyNodes()::contains)
            .min(String::compareTo);
    if (successor.isPresent()) {
      boolean isRepeated = nowMillis - attemptMillis < 2 * MAX_RETRY_MILLIS;
      retryMillis =
          Math.clamp(isRepeated ? 2 * retryMillis : 0, MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
      attemptMillis = nowMillis;
    }
    return successor;
  }
}
