package io.kiloshard.bench;

import io.kiloshard.bench.run.LoadRun;
import io.kiloshard.bench.run.RunRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one warm-up and one measurement, alone or together with other generators. */
final class TimedRun {
  /** Covers the clock differences between hosts that stop at the same time. */
  private static final Duration SHARED_AUDIT_DELAY = Duration.ofSeconds(2);

  @Mixin private ScheduleOptions schedule;
  @Mixin private OutputOptions output;

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description = "Save the raw results for 'bench merge', which then performs the audit.")
  private @Nullable Path recordFile;

  /** Prints the report, and returns the exit code. */
  int measureLoad(LoadRun run, double rate, ClientOptions clients)
      throws SQLException, InterruptedException, IOException {
    run.connectClients();
    schedule.waitForStart();
    run.startPhase(rate, clients.getWarmUp());
    Thread.sleep(clients.getWarmUp());
    schedule.waitForEnd(clients.getDuration());
    if (recordFile == null) {
      return output.printReport(run.finishRun());
    }
    RunRecord record = run.stopPhase();
    Thread.sleep(SHARED_AUDIT_DELAY);
    run.auditRun(record).writeFile(recordFile);
    return output.printReport(record.createPartialReport());
  }
}
