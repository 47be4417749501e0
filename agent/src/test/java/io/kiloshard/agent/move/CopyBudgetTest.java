package io.kiloshard.agent.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.kiloshard.agent.server.AgentLoad.StatementCounts;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopyBudgetTest {
  private static final int CORE_COUNT = 8;

  private long nowNanos;
  private double clientCores;
  private double streamCount;
  private StatementCounts counts = new StatementCounts(0, 0);
  private final LatencyLimit latencyLimit = new LatencyLimit(() -> counts);
  private final CopyBudget budget =
      new CopyBudget(
          () -> 0.75,
          () -> Math.min(1, (clientCores + streamCount) / CORE_COUNT),
          latencyLimit,
          () -> nowNanos);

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

  @Test
  void staysBelowTheStreamsThatSaturateADisk() {
    int delayedSampleCount = 0;
    double streamSum = 0;
    for (int index = 0; index < 1000; index++) {
      delayedSampleCount += streamCount > 2 ? 1 : 0;
      runStatements(streamCount > 2 ? 300 : 0);
      streamSum += streamCount;
    }

    assertThat(delayedSampleCount).isBetween(1, 20);
    assertThat(streamSum / 1000).isBetween(1.2, 2.0);
  }

  @Test
  void countsALongStallOnce() {
    IntStream.range(0, 50).forEach(_ -> runStatements(0));
    IntStream.range(0, 10).forEach(_ -> runStatements(1000));
    assertThat(streamCount).isEqualTo(CopyBudget.MIN_STREAM_COUNT);

    IntStream.range(0, 3).forEach(_ -> runStatements(0));
    assertThat(streamCount).isCloseTo(3, within(0.2));
  }

  @Test
  void ignoresStatementsThatWereLateBeforeTheMove() {
    IntStream.range(0, 50).forEach(_ -> runStatements(100));

    assertThat(streamCount).isCloseTo(6, within(0.1));
  }

  @Test
  void ignoresBurstsAtTheRateFromBeforeTheMove() {
    runStatements(50);
    runBursts(500);
    assertThat(streamCount).isCloseTo(6, within(0.1));

    IntStream.range(0, 10).forEach(_ -> runStatements(1000));
    assertThat(streamCount).isEqualTo(CopyBudget.MIN_STREAM_COUNT);
  }

  @Test
  void newAgentAdoptsTheBaselineOfItsSource() {
    runSample();
    latencyLimit.adoptBaseline(0.05);
    runBursts(500);

    assertThat(streamCount).isCloseTo(6, within(0.1));
  }

  @Test
  void servingAgentKeepsItsOwnBaseline() {
    runStatements(0);
    latencyLimit.adoptBaseline(0.05);
    runBursts(500);

    assertThat(streamCount).isEqualTo(CopyBudget.MIN_STREAM_COUNT);
  }

  @Test
  void limitsOfAnEmptyHostFallAsTheBucketsArrive() {
    assertThat(CopyBudget.computeTargetUtilization(0.6, 1)).isCloseTo(0.95, within(0.001));
    assertThat(CopyBudget.computeTargetUtilization(0.6, 1.0 / 14)).isCloseTo(0.625, within(0.001));
    assertThat(CopyBudget.computeTargetUtilization(0.6, 0)).isEqualTo(0.6);
    assertThat(CopyBudget.computeTargetUtilization(1, 1)).isEqualTo(1);
    assertThat(CopyBudget.computeMinImportStreamCount(1)).isEqualTo(1);
    assertThat(CopyBudget.computeMinImportStreamCount(0)).isEqualTo(CopyBudget.MIN_STREAM_COUNT);
  }

  @Test
  void guaranteesAShareToTheMovesFromAnOverloadedSource() {
    runSamples(CORE_COUNT);

    assertThat(CopyBudget.computeExportShare(streamCount, 2, false)).isEqualTo(0.125);
    assertThat(CopyBudget.computeExportShare(streamCount, 2, true)).isEqualTo(0.5);
    assertThat(CopyBudget.computeImportShare(streamCount, 1, false)).isEqualTo(0.25);
    assertThat(CopyBudget.computeImportShare(streamCount, 1, true)).isEqualTo(0.5);
    assertThat(CopyBudget.computeImportShare(streamCount, 4, true)).isEqualTo(0.25);
  }

  @Test
  void guaranteedShareDoesNotLowerALargerBudget() {
    assertThat(CopyBudget.computeExportShare(6, 2, true)).isEqualTo(3);
    assertThat(CopyBudget.computeImportShare(6, 2, true)).isEqualTo(3);
  }

  @Test
  void keepsItsLimitWhileNoStatementFollowsADelay() {
    runStatements(0);
    runStatements(1000);
    runSamples(0);

    assertThat(streamCount).isLessThan(0.5);
  }

  @Test
  void ignoresSingleLateStatementsOfLightTraffic() {
    for (int index = 0; index < 100; index++) {
      counts = new StatementCounts(20L * index, index / 10);
      runSample();
    }

    assertThat(streamCount).isCloseTo(6, within(0.1));
  }

  @Test
  void ignoresTheCpusWithATargetOfOne() {
    var unlimited =
        new CopyBudget(() -> 1, () -> 1, new LatencyLimit(() -> counts), () -> nowNanos);

    assertThat(unlimited.getStreamCount()).isEqualTo(CopyBudget.MAX_STREAM_COUNT);
  }

  /** Every tenth sample has late statements. */
  private void runBursts(int lateCountPerThousand) {
    IntStream.rangeClosed(1, 200)
        .forEach(number -> runStatements(number % 10 == 0 ? lateCountPerThousand : 0));
  }

  private void runStatements(int lateCountPerThousand) {
    counts =
        new StatementCounts(counts.totalCount() + 1000, counts.lateCount() + lateCountPerThousand);
    runSample();
  }

  private void runSample() {
    nowNanos += CopyBudget.SAMPLE_INTERVAL_NANOS;
    streamCount = budget.getStreamCount();
  }

  private void runSamples(double busyCores) {
    clientCores = busyCores;
    for (int index = 0; index < 20; index++) {
      runSample();
    }
  }
}
