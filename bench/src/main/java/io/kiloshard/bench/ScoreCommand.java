package io.kiloshard.bench;

import io.kiloshard.bench.run.LoadRun;
import io.kiloshard.bench.run.RunRecord;
import io.kiloshard.bench.run.RunReport;
import io.kiloshard.bench.run.ScoreSearch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "score",
    description = "Find the highest rate at which every operation class has p99 at or under 25 ms.")
final class ScoreCommand implements Callable<Integer> {
  private static final Duration TRIAL_WARM_UP = Duration.ofSeconds(1);

  @Mixin private WorkloadOptions workload;
  @Mixin private OutputOptions output;

  @Option(
      names = "--step-duration",
      defaultValue = "5",
      description = "Seconds of each trial of the search (default ${DEFAULT-VALUE}).")
  private int stepSeconds;

  @Option(names = "--all-rates", description = "Also try the rates below the score, for a plot.")
  private boolean triesAllRates;

  @Override
  public Integer call() throws Exception {
    try (LoadRun run = workload.createRun(0)) {
      run.connectClients();
      RunRecord warmUp = runTrial(run, 0, workload.clients.getWarmUp());
      ScoreSearch.Outcome outcome =
          new ScoreSearch(
                  (rate, duration) -> runTrial(run, rate, duration).createPartialReport(),
                  this::printTrial)
              .findScore(
                  Duration.ofSeconds(stepSeconds), workload.clients.getDuration(), triesAllRates);
      RunRecord.mergeRecords(List.of(run.auditRun(warmUp))).requireCorrectAnswers();
      output.printResult(
          outcome,
          outcome.score() == null
              ? "No rate met the objective. Closed loop:\n" + outcome.closedLoop().formatTable()
              : outcome.score().formatTable());
      return ExitCode.OK;
    }
  }

  private static RunRecord runTrial(LoadRun run, double rate, Duration duration)
      throws InterruptedException {
    run.startPhase(rate, TRIAL_WARM_UP);
    Thread.sleep(TRIAL_WARM_UP.plus(duration));
    return run.stopPhase();
  }

  private void printTrial(ScoreSearch.Trial trial) {
    RunReport report = trial.report();
    output.printProgress(
        "%s loop, %.0f s: %,.0f ops/s, worst p99 %.1f ms, %d errors"
            .formatted(
                trial.rate() == 0 ? "closed" : "open",
                report.seconds(),
                report.operationsPerSecond(),
                report.getWorstP99Millis(),
                report.getErrorCount()));
  }
}
