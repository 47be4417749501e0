package io.kiloshard.agent.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ShardClockTest {
  private final AtomicLong physicalTime = new AtomicLong();
  private final ShardClock clock = new ShardClock(physicalTime::get, 100);

  @Test
  void issuesIncreasingTimestampsAtOrAbovePhysicalTime() {
    assertThat(clock.issueTimestamp()).isEqualTo(101);
    physicalTime.set(1L << 60);
    assertThat(clock.issueTimestamp()).isEqualTo(1L << 60);
    physicalTime.set(0);
    clock.observeTimestamp(5);
    assertThat(clock.issueTimestamp()).isEqualTo((1L << 60) + 1);
    clock.observeTimestamp((1L << 60) + 7);
    assertThat(clock.issueTimestamp()).isEqualTo((1L << 60) + 8);
  }

  @Test
  void tracksNewestCommitOfEachBucket() {
    assertThat(clock.getNewestTimestamp(BucketSet.of(3))).isEqualTo(100);
    clock.recordCommit(300, BucketSet.of(1, 2));
    clock.recordCommit(200, BucketSet.of(2, 3));
    assertThat(clock.getNewestTimestamp(BucketSet.of(2))).isEqualTo(300);
    assertThat(clock.getNewestTimestamp(BucketSet.of(3, 4))).isEqualTo(200);
    assertThat(clock.getNewestTimestamp(BucketSet.of(4))).isEqualTo(100);
    assertThat(clock.getNewestTimestamp(BucketSet.EMPTY)).isEqualTo(300);
    clock.recordCommit(250, BucketSet.EMPTY);
    assertThat(clock.getNewestTimestamp(BucketSet.of(4))).isEqualTo(250);
    assertThat(clock.getNewestTimestamp(BucketSet.ALL)).isEqualTo(300);
  }

  @Test
  void neverLowersHorizon() {
    assertThat(clock.getHorizon()).isEqualTo(100);
    clock.raiseHorizon(500);
    clock.raiseHorizon(400);
    assertThat(clock.getHorizon()).isEqualTo(500);
    assertThat(clock.issueTimestamp()).isEqualTo(501);
  }
}
