package io.kiloshard.proxy.routing;

import java.util.concurrent.TimeUnit;

/**
 * Limits the requests for one page to agents, after which the proxy queries all shards. Those
 * queries cost more, and leases lapse more often, the more shards there are. See
 * journal/pages-under-overload.md.
 */
final class PageRetryBudget {
  private static final int MIN_ATTEMPT_COUNT = 3;

  /** Each lapse of a lease rejects up to two attempts, and an attempt is only one message. */
  private static final int MIN_SHARED_ATTEMPT_COUNT = 6;

  /**
   * A lease that has lapsed under load returns soon, and querying all shards would add to that
   * load.
   */
  private static final int MIN_PROBE_COUNT = 7;

  /** After this many attempts that may show commits out of order, the statement starts again. */
  private static final int MAX_UNORDERED_ATTEMPT_COUNT = 3;

  /** Beyond the minimums, a shared page is requested again only until it is this old. */
  private static final long MAX_EXTENSION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final boolean isShared;
  private final int shardCount;
  private final long startNanos;

  /** Omits the attempts that found a shard unavailable, such as during a failover. */
  private int rejectionCount;

  private int unorderedCount;
  private int probeCount;

  PageRetryBudget(boolean isShared, int shardCount, long startNanos) {
    this.isShared = isShared;
    this.shardCount = shardCount;
    this.startNanos = startNanos;
  }

  boolean isUnused() {
    return rejectionCount + probeCount == 0;
  }

  /** Counts a rejected attempt, and returns whether another one is allowed. */
  boolean tryConsumeAttempt(long nowNanos) {
    return ++rejectionCount < (isShared ? MIN_SHARED_ATTEMPT_COUNT : MIN_ATTEMPT_COUNT)
        || isCheaperThanFallback(nowNanos);
  }

  /**
   * Must precede {@link #tryConsumeAttempt} if the attempt may show commits out of order. A shared
   * page's other rejections do not count, because a slow shard's lapses cause many.
   */
  boolean tryConsumeUnorderedAttempt() {
    unorderedCount++;
    return (isShared ? unorderedCount : rejectionCount + 1) < MAX_UNORDERED_ATTEMPT_COUNT;
  }

  /** Counts a declined attempt, and returns whether a probe and another attempt are allowed. */
  boolean tryConsumeProbe(long nowNanos) {
    return ++probeCount <= MIN_PROBE_COUNT || isCheaperThanFallback(nowNanos);
  }

  /** A declined attempt and its probe are at least two messages. */
  private boolean isCheaperThanFallback(long nowNanos) {
    return isShared
        && rejectionCount + 2 * probeCount < shardCount
        && nowNanos - startNanos < MAX_EXTENSION_NANOS;
  }
}
