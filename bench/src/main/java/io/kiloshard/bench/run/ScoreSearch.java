package io.kiloshard.bench.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the score: the highest open-loop rate that meets the objective. Short trials rule out
 * rates, and only a full-length trial can establish one.
 */
public final class ScoreSearch {
  private static final double MAX_P99_MILLIS = 25;

  /** A short trial has few samples of the rarest class, so a near miss rules out no rate. */
  private static final double MAX_SHORT_TRIAL_P99_MILLIS = 30;

  private static final double MAX_ERROR_SHARE = 0.0001;

  /** Arrivals that were never sent have no latency, so they get half of the 1% above p99. */
  private static final double MAX_UNSENT_SHARE = 0.005;

  /** Shares of the closed-loop rate. Unlike in a bisection, one stall costs only one step. */
  private static final double[] RATE_SHARES = {
    0.95, 0.9, 0.85, 0.8, 0.75, 0.7, 0.65, 0.6, 0.55, 0.5, 0.4, 0.3, 0.2, 0.1
  };

  /** Runs the workload at {@code rate}, or in a closed loop if it is 0. */
  public interface TrialRunner {
    RunReport runTrial(double rate, Duration duration) throws InterruptedException;
  }

  /** One measurement at an offered rate. */
  public record Trial(double rate, boolean meetsObjective, RunReport report) {}

  /**
   * The outcome of a search.
   *
   * @param score the full-length trial that met the objective, or null if none did
   * @param closedLoop the throughput without a latency limit
   */
  public record Outcome(@Nullable RunReport score, RunReport closedLoop, List<Trial> trials) {}

  private final TrialRunner runner;
  private final Consumer<Trial> progressListener;
  private final List<Trial> trials = new ArrayList<>();

  public ScoreSearch(TrialRunner runner, Consumer<Trial> progressListener) {
    this.runner = runner;
    this.progressListener = progressListener;
  }

  /** With {@code triesAllRates}, short trials go on below the score. */
  public Outcome findScore(Duration stepDuration, Duration fullDuration, boolean triesAllRates)
      throws InterruptedException {
    RunReport closedLoop = runTrial(0, stepDuration.multipliedBy(2)).report;
    RunReport score = null;
    for (double share : RATE_SHARES) {
      double rate = share * closedLoop.operationsPerSecond();
      if (rate == 0 || score != null && !triesAllRates) {
        break;
      }
      if (meetsObjective(runTrial(rate, stepDuration).report, MAX_SHORT_TRIAL_P99_MILLIS)
          && score == null) {
        Trial trial = runTrial(rate, fullDuration);
        score = trial.meetsObjective ? trial.report : null;
      }
    }
    return new Outcome(score, closedLoop, trials);
  }

  private Trial runTrial(double rate, Duration duration) throws InterruptedException {
    RunReport report = runner.runTrial(rate, duration).requireCorrectAnswers();
    var trial = new Trial(rate, meetsObjective(report, MAX_P99_MILLIS), report);
    trials.add(trial);
    progressListener.accept(trial);
    return trial;
  }

  private static boolean meetsObjective(RunReport report, double maxP99Millis) {
    double operationCount = report.operationsPerSecond() * report.seconds();
    return report.getErrorCount() < MAX_ERROR_SHARE * operationCount
        && report.unsentCount() <= MAX_UNSENT_SHARE * operationCount
        && report.getWorstP99Millis() <= maxP99Millis;
  }
}
