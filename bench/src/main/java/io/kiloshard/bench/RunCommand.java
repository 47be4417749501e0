package io.kiloshard.bench;

import io.kiloshard.bench.run.LoadRun;
import io.kiloshard.bench.run.RunRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "run", description = "Run the order traffic and check every answer.")
final class RunCommand implements Callable<Integer> {
  /** Covers the clock differences between hosts that stop at the same time. */
  private static final Duration SHARED_AUDIT_DELAY = Duration.ofSeconds(2);

  @Mixin private WorkloadOptions workload;
  @Mixin private OutputOptions output;

  @Option(
      names = "--rate",
      description = "Operations per second of an open loop. Default: a closed loop.")
  private double rate;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "Start the warm-up at this time, together with other generators.")
  private @Nullable Long startEpochSeconds;

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description = "Save the raw results for 'bench merge', which then performs the audit.")
  private @Nullable Path recordFile;

  @Override
  public Integer call() throws Exception {
    try (LoadRun run = workload.createRun(rate)) {
      run.connectClients();
      if (startEpochSeconds != null) {
        sleepUntil(Instant.ofEpochSecond(startEpochSeconds));
      }
      Duration warmUp = workload.clients.getWarmUp();
      run.startPhase(rate, warmUp);
      Thread.sleep(warmUp.plus(workload.clients.getDuration()));
      if (recordFile == null) {
        return output.printReport(run.finishRun());
      }
      RunRecord record = run.stopPhase();
      Thread.sleep(SHARED_AUDIT_DELAY);
      run.auditRun(record).writeFile(recordFile);
      return output.printReport(record.createPartialReport());
    }
  }

  private static void sleepUntil(Instant startTime) throws InterruptedException {
    Duration delay = Duration.between(Instant.now(), startTime);
    if (delay.isNegative()) {
      throw new IllegalStateException(
          "--start-at passed %d ms before all clients were connected".formatted(-delay.toMillis()));
    }
    Thread.sleep(delay);
  }
}
