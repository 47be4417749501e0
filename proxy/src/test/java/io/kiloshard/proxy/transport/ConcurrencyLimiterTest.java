package io.kiloshard.proxy.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Simulates an event loop that serves one statement of every admitted client in each iteration. */
class ConcurrencyLimiterTest {
  private static final int CLIENT_COUNT = 2000;
  private static final Duration CHEAP = Duration.ofNanos(30_000);
  private static final Duration EXPENSIVE = Duration.ofMillis(1);

  private final ConcurrencyLimiter limiter = new ConcurrencyLimiter();
  private long nowNanos;
  private long lastDelayNanos;

  @Test
  void rejectsNothingInAClosedLoopWithAColdStartAndPauses() {
    assertThat(countRejections(EXPENSIVE, 8)).isZero();
    for (int pauseIndex = 0; pauseIndex < 5; pauseIndex++) {
      assertThat(countRejections(CHEAP, 5)).isZero();
      assertThat(countRejections(Duration.ofMillis(10), 1)).isZero();
    }
  }

  @Test
  void boundsTheDelayOfALastingOverloadAndLiftsTheLimitAfterwards() {
    countRejections(CHEAP, 5);

    assertThat(countRejections(EXPENSIVE, 20)).isPositive();
    assertThat(Duration.ofNanos(lastDelayNanos).toMillis()).isBetween(150L, 250L);

    countRejections(CHEAP, 5);
    assertThat(countRejections(CHEAP, 5)).isZero();
  }

  @Test
  void letsTheBacklogOfAColdStartDrain() {
    assertThat(countRejections(EXPENSIVE, 8)).isZero();
    assertThat(countRejections(Duration.ofNanos(150_000), 12)).isZero();
    assertThat(countRejections(CHEAP, 5)).isZero();

    assertThat(countRejections(EXPENSIVE, 8)).isPositive();
  }

  @Test
  void boundsAnOverloadThatBeginsCold() {
    assertThat(countRejections(EXPENSIVE, 45)).isPositive();
  }

  private int countRejections(Duration statementCost, int seconds) {
    int rejectionCount = 0;
    long endNanos = nowNanos + Duration.ofSeconds(seconds).toNanos();
    while (nowNanos < endNanos) {
      int activeCount = 0;
      while (activeCount < CLIENT_COUNT && limiter.permitsStart(activeCount)) {
        limiter.recordStart(++activeCount);
      }
      rejectionCount += CLIENT_COUNT - activeCount;
      lastDelayNanos = activeCount * statementCost.toNanos();
      nowNanos += lastDelayNanos;
      limiter.recordDelay(lastDelayNanos, nowNanos);
    }
    return rejectionCount;
  }
}
