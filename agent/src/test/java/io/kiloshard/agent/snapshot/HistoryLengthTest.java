package io.kiloshard.agent.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HistoryLengthTest {
  private long nowNanos;
  private final HistoryLength length = new HistoryLength(() -> nowNanos);

  @Test
  void ignoresPromptReadsAndThoseBeyondTheKeptCommits() {
    length.recordReadAge(MILLISECONDS.toNanos(100));
    length.recordReadAge(SECONDS.toNanos(60));

    assertThat(length.getBacklogNanos()).isZero();
  }

  @Test
  void coversTwiceTheLargestReadAgeUpToTheKeptCommits() {
    length.recordReadAge(MILLISECONDS.toNanos(800));
    length.recordReadAge(MILLISECONDS.toNanos(200));
    assertThat(length.getBacklogNanos()).isEqualTo(MILLISECONDS.toNanos(1_600));

    length.recordReadAge(SECONDS.toNanos(2));
    assertThat(length.getBacklogNanos()).isEqualTo(SECONDS.toNanos(3));
  }

  @Test
  void forgetsALateReadAfterFiveToTenSeconds() {
    nowNanos = SECONDS.toNanos(4);
    length.recordReadAge(SECONDS.toNanos(1));
    nowNanos = SECONDS.toNanos(9);
    assertThat(length.getBacklogNanos()).isEqualTo(SECONDS.toNanos(2));

    nowNanos = SECONDS.toNanos(10);
    assertThat(length.getBacklogNanos()).isZero();
  }
}
