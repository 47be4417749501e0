package io.kiloshard.proxy.routing;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Chooses the shards for which a declined page waits. A stalled caching agent names all shards for
 * every page, and so many probes would overload the slowest shard, which prolongs the stall.
 * Confined to the event loop.
 */
final class PageProbes {
  static final int MAX_SHARD_COUNT = 4;

  /** After a shorter attempt, only the probe keeps the repetitions apart. */
  private static final long MIN_ATTEMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MAX_RECORDED_COUNT = 4096;

  private record Probe(int shardId, String sql) {}

  private final Map<Probe, Long> successNanosByProbe = new HashMap<>();

  void recordSuccess(int shardId, String sql, long nowNanos) {
    if (successNanosByProbe.size() == MAX_RECORDED_COUNT) {
      successNanosByProbe.clear();
    }
    successNanosByProbe.put(new Probe(shardId, sql), nowNanos);
  }

  /**
   * Omits the {@code declined} shards that have answered another page's probe of {@code sql} during
   * the attempt that began at {@code startNanos}. Those are slow, but neither down nor locked.
   */
  List<Assignment> omitAnsweredShards(
      List<Assignment> declined, String sql, long startNanos, long nowNanos) {
    if (nowNanos - startNanos < MIN_ATTEMPT_NANOS) {
      return declined;
    }
    return declined.stream()
        .filter(
            shard -> {
              Long successNanos = successNanosByProbe.get(new Probe(shard.shardId(), sql));
              return successNanos == null || successNanos - startNanos <= 0;
            })
        .toList();
  }

  /** Returns the buckets of some {@code declined} shards, and prefers the unresponsive ones. */
  static BucketSet selectBuckets(
      List<Assignment> declined, IntPredicate isResponsive, RandomGenerator random) {
    var shards = new ArrayList<>(declined);
    if (shards.size() > MAX_SHARD_COUNT) {
      Collections.shuffle(shards, random);
      shards.sort(Comparator.comparing(shard -> isResponsive.test(shard.shardId())));
    }
    return shards.stream()
        .limit(MAX_SHARD_COUNT)
        .map(Assignment::buckets)
        .reduce(BucketSet.EMPTY, BucketSet::union);
  }
}
