package io.kiloshard.bench;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Starts and ends the traffic of a command together with that of other processes. */
public final class ScheduleOptions {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "Finish the set-up at once, and start the traffic at this time.")
  private @Nullable Long startEpochSeconds;

  @Option(
      names = "--stop-file",
      paramLabel = "FILE",
      description = "End the traffic before --duration has passed, once this file exists.")
  private @Nullable Path stopFile;

  public void waitForStart() throws InterruptedException {
    if (startEpochSeconds == null) {
      return;
    }
    Duration delay = Duration.between(Instant.now(), Instant.ofEpochSecond(startEpochSeconds));
    if (delay.isNegative()) {
      throw new IllegalStateException(
          "--start-at passed %d ms before the set-up was complete".formatted(-delay.toMillis()));
    }
    Thread.sleep(delay);
  }

  /** Returns after {@code duration}, or earlier once the stop file exists. */
  public void waitForEnd(Duration duration) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    while (deadlineNanos - System.nanoTime() > 0 && !isStopRequested()) {
      TimeUnit.NANOSECONDS.sleep(Math.min(POLL_INTERVAL_NANOS, deadlineNanos - System.nanoTime()));
    }
  }

  public boolean isStopRequested() {
    return stopFile != null && Files.exists(stopFile);
  }
}
