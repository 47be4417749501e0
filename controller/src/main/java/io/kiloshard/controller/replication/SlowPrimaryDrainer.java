package io.kiloshard.controller.replication;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one shard leaves a slow primary, and drains it. The drain runs in the background,
 * because a slow machine often turns silent, and the failover must not wait. Not thread-safe.
 */
final class SlowPrimaryDrainer {
  private static final Logger LOG = LoggerFactory.getLogger(SlowPrimaryDrainer.class);

  /** Each drain pauses the shard, and long transactions can make all of them fail. */
  private static final long MIN_RETRY_MILLIS = 15_000;

  private static final long MAX_RETRY_MILLIS = 32 * MIN_RETRY_MILLIS;

  /** A drain that the agent has declined has paused nothing. */
  private static final long DECLINED_RETRY_MILLIS = 1000;

  /** The agent admits work again 3 s after a drain. */
  private static final long MAX_DRAIN_AGE_MILLIS = 2000;

  private record Reply(boolean isDrained, long millis) {}

  private record Attempt(long term, long startMillis, CompletableFuture<Reply> reply) {}

  private final ReplicaSet replicas;
  private @Nullable Attempt attempt;
  private boolean wasDeclined;
  private long nextAttemptMillis = Long.MIN_VALUE;
  private long drainMillis;
  private long retryMillis;

  SlowPrimaryDrainer(ReplicaSet replicas) {
    this.replicas = replicas;
  }

  /**
   * Returns the standby for which the caller must now stop the drained primary, if any.
   *
   * @param servableNames the promotable standbys that have just answered, and whose agents run
   */
  Optional<String> runRound(ReplicationState state, Set<String> servableNames, ShardHealth health) {
    long nowMillis = replicas.getMonotonicMillis();
    Optional<String> successor =
        servableNames.stream().filter(health.healthyNodes()::contains).min(String::compareTo);
    if (attempt == null
        && successor.isPresent()
        && health.slowNodes().contains(state.primary())
        && nowMillis >= nextAttemptMillis) {
      if (!wasDeclined) {
        LOG.warn(
            "Switching from {}, whose machine is slow, to {}", state.primary(), successor.get());
      }
      attempt =
          new Attempt(
              state.term(),
              nowMillis,
              replicas
                  .tryDrainAgent(state.primary())
                  .thenApply(isDrained -> new Reply(isDrained, replicas.getMonotonicMillis())));
    }
    Attempt current = attempt;
    if (current == null || !current.reply().isDone()) {
      return Optional.empty();
    }
    attempt = null;
    return finishAttempt(current, state, nowMillis) ? successor : Optional.empty();
  }

  /** Schedules the next attempt, and returns whether the current primary is still drained. */
  private boolean finishAttempt(Attempt finished, ReplicationState state, long nowMillis) {
    if (finished.reply().isCompletedExceptionally()) {
      LOG.warn("The slow primary did not drain: {}", finished.reply().exceptionNow().getMessage());
      recordDrain(finished.startMillis());
      return false;
    }
    Reply reply = finished.reply().resultNow();
    if (!reply.isDrained()) {
      if (!wasDeclined) {
        LOG.warn(
            "{} stays the primary until its old transactions and session-level advisory locks end",
            state.primary());
      }
      wasDeclined = true;
      nextAttemptMillis = nowMillis + DECLINED_RETRY_MILLIS;
      return false;
    }
    recordDrain(finished.startMillis());
    return finished.term() == state.term() && nowMillis - reply.millis() < MAX_DRAIN_AGE_MILLIS;
  }

  private void recordDrain(long startMillis) {
    boolean isRepeated = startMillis - drainMillis < 2 * MAX_RETRY_MILLIS;
    retryMillis = Math.clamp(isRepeated ? 2 * retryMillis : 0, MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
    drainMillis = startMillis;
    nextAttemptMillis = startMillis + retryMillis;
    wasDeclined = false;
  }
}
