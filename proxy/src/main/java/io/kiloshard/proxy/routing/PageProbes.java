package io.kiloshard.proxy.routing;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Chooses the shards for which a declined page waits. A stalled caching agent names all shards for
 * every page, and so many probes would overload the slowest shard, which prolongs the stall.
 */
final class PageProbes {
  static final int MAX_SHARD_COUNT = 4;

  private PageProbes() {}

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
