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

  private static List<Assignment> createShards(int count) {
    return IntStream.range(0, count).mapToObj(id -> new Assignment(id, BucketSet.of(id))).toList();
  }
}
