package io.kiloshard.agent.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import org.junit.jupiter.api.Test;

class CommitTimesTest {
  private static final BucketSet LOCAL = BucketSet.of(1);
  private static final BucketSet READ = BucketSet.of(2);
  private static final BucketSet UNREAD = BucketSet.of(3);

  private final CommitTimes times = new CommitTimes();

  @Test
  void ignoresCommitsWhoseOtherPartsAreNotRead() {
    times.addCommit(0, 10, LOCAL, READ);
    times.addCommit(0, 20, LOCAL, UNREAD);

    assertThat(times.findLastTime(LOCAL, READ)).isEqualTo(10);
    assertThat(times.findLastTime(LOCAL)).isEqualTo(20);
  }

  @Test
  void stillReportsCommitsThatWereEvictedOrMerged() {
    times.addCommit(0, 10, LOCAL, READ);
    for (int index = 0; index < CommitTimes.MAX_RECENT_COUNT; index++) {
      times.addCommit(0, 20 + index, LOCAL, UNREAD);
    }
    var merged = new CommitTimes();
    merged.addAll(times);

    assertThat(times.findLastTime(LOCAL, READ)).isEqualTo(10);
    assertThat(merged.findLastTime(LOCAL, READ)).isGreaterThanOrEqualTo(10);
  }
}
