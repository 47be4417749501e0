package io.kiloshard.agent.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FeedSlotsTest {
  @Test
  void givesEachLocalShardItsOwnSlot() {
    assertThat(IntStream.range(0, 64).mapToLong(id -> FeedSlots.computeOffsetMillis(id, 64)))
        .doesNotHaveDuplicates()
        .allMatch(offset -> offset < 192);
  }

  @Test
  void sendersOfOneCycleShareTwoSlots() {
    assertThat(
            LongStream.range(0, 192)
                .map(nowMillis -> nowMillis + FeedSlots.computeDelayMillis(10, 64, nowMillis))
                .distinct())
        .containsExactly(30L, 222L);
  }

  @Test
  void agentWithOneShardWaitsUnderTwoSlots() {
    assertThat(LongStream.range(0, 10).map(now -> FeedSlots.computeDelayMillis(41, 1, now)))
        .containsOnly(3L, 4L, 5L);
  }
}
