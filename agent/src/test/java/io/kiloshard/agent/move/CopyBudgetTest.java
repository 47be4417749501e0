package io.kiloshard.agent.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class CopyBudgetTest {
  private static final int CORE_COUNT = 8;

  private long nowNanos;
  private double clientCores;
  private double streamCount;
  private final CopyBudget budget =
      new CopyBudget(
          0.75, () -> Math.min(1, (clientCores + streamCount) / CORE_COUNT), () -> nowNanos);

  @Test
  void usesTheCoresThatClientsLeaveBelowTheTarget() {
    runSamples(2);
    assertThat(streamCount).isCloseTo(4, within(0.1));

    runSamples(5);
    assertThat(streamCount).isCloseTo(1, within(0.1));
  }

  @Test
  void runsOneAttemptAtATimeOnASaturatedHost() {
    runSamples(CORE_COUNT);

    assertThat(streamCount).isEqualTo(CopyBudget.MIN_STREAM_COUNT);
    assertThat(budget.tryStartAttempt(1)).isFalse();
    assertThat(budget.tryStartAttempt(0)).isTrue();
    assertThat(budget.tryStartAttempt(0)).isFalse();
  }

  @Test
  void discardsTheBudgetOfAnEarlierMove() {
    runSamples(0);
    nowNanos += 100 * CopyBudget.SAMPLE_INTERVAL_NANOS;
    clientCores = CORE_COUNT;

    assertThat(budget.getStreamCount()).isEqualTo(CopyBudget.MIN_STREAM_COUNT);
  }

  @Test
  void sharesTheBudgetAmongDeletionsOfSeveralShards() {
    runSamples(CORE_COUNT);

    assertThat(budget.chargeDeletion(1000)).isEqualTo(3000);
    assertThat(budget.chargeDeletion(1000)).isEqualTo(7000);
  }

  private void runSamples(double busyCores) {
    clientCores = busyCores;
    for (int index = 0; index < 20; index++) {
      nowNanos += CopyBudget.SAMPLE_INTERVAL_NANOS;
      streamCount = budget.getStreamCount();
    }
  }
}
