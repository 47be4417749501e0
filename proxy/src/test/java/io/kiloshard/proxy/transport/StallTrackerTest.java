package io.kiloshard.proxy.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StallTrackerTest {
  private long nowMillis;
  private int probeCount;
  private CompletableFuture<Void> probe = CompletableFuture.allOf();
  private final StallTracker tracker =
      new StallTracker(
          () -> {
            probeCount++;
            probe = new CompletableFuture<>();
            return probe;
          },
          () -> TimeUnit.MILLISECONDS.toNanos(nowMillis));

  @Test
  void onlyASecondStallIsARepetition() {
    runResponsively(6_000);
    assertThat(probeCount).isZero();
    assertThat(countRepeatedMillis(2_000)).isZero();
    runResponsively(200);

    assertThat(countRepeatedMillis(200)).isGreaterThan(150);
  }

  @Test
  void rareOrShortStallsAreNoRepetitions() {
    runResponsively(6_000);
    for (int round = 0; round < 5; round++) {
      assertThat(countRepeatedMillis(200)).isZero();
      runResponsively(700);
      assertThat(countRepeatedMillis(60)).isZero();
      runResponsively(20);
    }
  }

  @Test
  void stallsOfANewConnectionAreNoRepetitions() {
    for (int round = 0; round < 10; round++) {
      assertThat(countRepeatedMillis(200)).isZero();
      runResponsively(200);
    }
  }

  @Test
  void lockWaitsAreNoStalls() {
    runResponsively(6_000);
    for (int millis = 0; millis < 1_000; millis++) {
      nowMillis++;
      tracker.recordRequest();
      if (!probe.isDone()) {
        answerProbe();
      }
      assertThat(tracker.hasRecentStall() || tracker.isStalled()).isFalse();
    }
    assertThat(probeCount).isPositive();
  }

  private void runResponsively(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      nowMillis++;
      tracker.recordRequest();
      tracker.recordReply();
    }
  }

  /** Stalls the agent, and returns for how long that counted as a repetition. */
  private int countRepeatedMillis(int stallMillis) {
    int repeatedMillis = 0;
    for (int millis = 0; millis < stallMillis; millis++) {
      nowMillis++;
      tracker.recordRequest();
      repeatedMillis += tracker.hasRecentStall() && tracker.isStalled() ? 1 : 0;
    }
    answerProbe();
    return repeatedMillis;
  }

  private void answerProbe() {
    tracker.recordReply();
    probe.complete(null);
  }
}
