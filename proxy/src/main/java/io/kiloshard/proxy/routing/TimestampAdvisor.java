package io.kiloshard.proxy.routing;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** What one event loop has learned from its reads at a timestamp. It affects only their cost. */
final class TimestampAdvisor {
  private static final int MAX_STATEMENT_COUNT = 512;
  private static final long MIN_SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A period in which no read asks a shard for a timestamp. */
  private record Suspension(long startNanos, long durationNanos) {
    long getElapsedNanos() {
      return Environment.getNanos() - startNanos;
    }

    boolean isActive() {
      return getElapsedNanos() < durationNanos;
    }
  }

  /** Keyed by hash code, so that no large statement is retained. */
  private final LinkedHashMap<Integer, TimestampMargin> margins =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private final TimestampMargin sharedMargin = new TimestampMargin(null);
  private final Map<Integer, Suspension> suspensionsByShardId = new HashMap<>();

  static TimestampAdvisor of(ShardClient client) {
    return client.getService(TimestampAdvisor.class, _ -> new TimestampAdvisor());
  }

  /** Returns the margin of the client statements whose first call is {@code first}. */
  TimestampMargin getMargin(ShardStatement first) {
    if (margins.size() > MAX_STATEMENT_COUNT) {
      margins.pollFirstEntry();
    }
    return margins.computeIfAbsent(first.sql().hashCode(), _ -> new TimestampMargin(sharedMargin));
  }

  /**
   * Records that a shard has no clock, or constructs no snapshots. The suspension doubles while
   * that recurs.
   */
  void suspendShard(int shardId) {
    Suspension last = suspensionsByShardId.get(shardId);
    if (last == null || !last.isActive()) {
      suspensionsByShardId.put(
          shardId,
          new Suspension(
              Environment.getNanos(),
              last != null && last.getElapsedNanos() < 2 * MAX_SUSPENSION_NANOS
                  ? Math.min(2 * last.durationNanos(), MAX_SUSPENSION_NANOS)
                  : MIN_SUSPENSION_NANOS));
    }
  }

  /** Records that a shard has constructed a snapshot. */
  void resumeShard(int shardId) {
    suspensionsByShardId.remove(shardId);
  }

  boolean hasSuspendedShard(List<Integer> shardIds) {
    return !suspensionsByShardId.isEmpty()
        && shardIds.stream()
            .map(suspensionsByShardId::get)
            .anyMatch(suspension -> suspension != null && suspension.isActive());
  }
}
