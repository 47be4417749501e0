package io.kiloshard.proxy.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageProbesTest {
  private final Random random = new Random(1);

  @Test
  void probesEachOfAFewShards() {
    assertThat(PageProbes.selectBuckets(createShards(3), _ -> true, random))
        .isEqualTo(BucketSet.of(0, 1, 2));
  }

  @Test
  void probesTheUnresponsiveShardAndASampleOfManyOthers() {
    BucketSet allProbed = BucketSet.EMPTY;
    for (int round = 0; round < 500; round++) {
      BucketSet probed = PageProbes.selectBuckets(createShards(64), id -> id != 40, random);
      assertThat(probed.size()).isEqualTo(PageProbes.MAX_SHARD_COUNT);
      assertThat(probed.contains(40)).isTrue();
      allProbed = allProbed.union(probed);
    }
    assertThat(allProbed.size()).isEqualTo(64);
  }

  @Test
  void omitsAShardOnlyIfItHasAnsweredTheSameProbeDuringALongAttempt() {
    long secondNanos = 1_000_000_000;
    List<Assignment> shards = createShards(3);
    var probes = new PageProbes();
    probes.recordSuccess(0, "page", secondNanos - 1);
    probes.recordSuccess(1, "page", secondNanos + 1);
    probes.recordSuccess(2, "other page", secondNanos + 1);

    assertThat(probes.omitAnsweredShards(shards, "page", secondNanos, 2 * secondNanos))
        .containsExactly(shards.get(0), shards.get(2));
    assertThat(probes.omitAnsweredShards(shards, "page", secondNanos, secondNanos + 2))
        .isEqualTo(shards);
  }

  private static List<Assignment> createShards(int count) {
    return IntStream.range(0, count).mapToObj(id -> new Assignment(id, BucketSet.of(id))).toList();
  }
}
