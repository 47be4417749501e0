package io.kiloshard.agent.backend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  private final OverloadDetector detector = new OverloadDetector(0);

  @Test
  void rejectsOnlyWhileALongBacklogIsSlow() {
    for (long now = 0; now <= 4 * SECOND; now += SECOND / 10) {
      detector.recordCompletion(1000, now);
    }
    assertThat(detector.isOverloaded(1000, SECOND)).isTrue();
    assertThat(detector.isOverloaded(1000, SECOND / 10)).isFalse();
    assertThat(detector.isOverloaded(100, SECOND)).isFalse();
    assertThat(detector.isOverloaded(1000, SECOND)).as("no second grace period").isTrue();

    detector.recordCompletion(0, 4 * SECOND);
    assertThat(detector.isOverloaded(1000, SECOND)).isFalse();
  }

  @Test
  void busyShardDrainsTheQueueOfAShortStallWithoutRejections() {
    for (long now = 0; now <= 10 * SECOND; now += SECOND / 100) {
      detector.recordCompletion(100, now);
      assertThat(detector.isOverloaded(100, SECOND / 50)).isFalse();
    }
    for (long now = 11 * SECOND - SECOND / 5; now <= 12 * SECOND; now += SECOND / 100) {
      assertThat(detector.isOverloaded(4000, SECOND * 4 / 5)).isFalse();
      detector.recordCompletion(4000, now);
    }
  }

  @Test
  void gracePeriodBeginsWhenCompilationEnds() {
    var coldDetector = new OverloadDetector(0, now -> now <= 12 * SECOND);
    for (long now = 0; now <= 20 * SECOND; now += SECOND / 10) {
      coldDetector.recordCompletion(1000, now);
      assertThat(coldDetector.isOverloaded(1000, SECOND)).isEqualTo(now > 15 * SECOND);
    }
  }

  @Test
  void doesNotRejectDuringOrAfterAStall() {
    assertThat(detector.isOverloaded(1000, 3 * SECOND)).isFalse();
    detector.recordCompletion(1000, 3 * SECOND);
    assertThat(detector.isOverloaded(1000, 3 * SECOND)).isFalse();
  }
}
