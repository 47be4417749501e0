package io.kiloshard.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ScoreSearchTest {
  private static final double CLOSED_LOOP_RATE = 1000;
  private static final Duration FULL_DURATION = Duration.ofSeconds(10);

  /** Adds a simulated system's failures at one rate to a trial that has none. */
  private interface FailureModel {
    void addFailures(Recorder recorder, double rate, Duration duration);
  }

  @Test
  void limitsScoreBySlowestClass() throws InterruptedException {
    var outcome = findScore((recorder, rate, _) -> recordTransfer(recorder, rate > 750));
    assertThat(outcome.score().operationsPerSecond()).isBetween(700.0, 750.0);
  }

  @Test
  void lowersRateThatOnlyShortTrialsSustain() throws InterruptedException {
    var outcome =
        findScore(
            (recorder, rate, duration) ->
                recordTransfer(recorder, duration.equals(FULL_DURATION) && rate > 880));
    assertThat(outcome.score().operationsPerSecond()).isBetween(850.0, 880.0);
  }

  @Test
  void runsFullTrialAfterNearMiss() throws InterruptedException {
    var outcome =
        findScore(
            (recorder, _, duration) -> recordTransfer(recorder, !duration.equals(FULL_DURATION)));
    assertThat(outcome.score().operationsPerSecond()).isBetween(950.0, 951.0);
  }

  @Test
  void givesNoScoreWithErrorsOrBacklog() throws InterruptedException {
    assertThat(findScore((recorder, _, _) -> recorder.errorCounts.put("53300", 2L)).score())
        .isNull();
    assertThat(findScore((recorder, _, _) -> recorder.unsentCount = 100).score()).isNull();
  }

  @Test
  void failsOnWrongAnswer() {
    assertThatThrownBy(() -> findScore((recorder, _, _) -> recorder.recordWrongAnswer("stale row")))
        .hasMessageContaining("stale row");
  }

  private static void recordTransfer(Recorder recorder, boolean slow) {
    recorder.getLatencies(OperationClass.TRANSFER).recordNanos(slow ? 26_000_000 : 24_000_000);
  }

  private static ScoreSearch.Outcome findScore(FailureModel model) throws InterruptedException {
    ScoreSearch.TrialRunner runner =
        (offeredRate, duration) -> {
          double rate = offeredRate == 0 ? CLOSED_LOOP_RATE : offeredRate;
          double seconds = duration.toMillis() / 1e3;
          var recorder = new Recorder();
          for (int index = 0; index < rate * seconds; index++) {
            recorder.getLatencies(OperationClass.GET_ORDER).recordNanos(1_000_000);
          }
          model.addFailures(recorder, rate, duration);
          return RunReport.create(recorder, seconds);
        };
    return new ScoreSearch(runner, _ -> {}).findScore(Duration.ofSeconds(1), FULL_DURATION, true);
  }
}
