package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.StatementProfile;
import io.kiloshard.agent.backend.BackendProcess;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Watches a backend while its transaction only reads, and gives it idle priority once it has used
 * the CPU time of a report. It measures CPU time, so that a stalled host cannot turn short
 * statements into reports. See journal/report-class.md. Confined to the event loop.
 */
final class ReportMonitor {
  private static final long REPORT_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_CHECK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ScheduledExecutorService loop;
  private final BackendProcess process;
  private final StatementProfile profile;
  private final long startCpuNanos;
  private @Nullable Future<?> check;

  /** {@code profile} belongs to the transaction's first statement. */
  ReportMonitor(
      ScheduledExecutorService loop,
      BackendProcess process,
      StatementProfile profile,
      boolean isKnownReport) {
    this.loop = loop;
    this.process = process;
    this.profile = profile;
    startCpuNanos = process.readCpuNanos();
    if (isKnownReport) {
      process.lowerPriority();
    } else {
      scheduleCheck(REPORT_CPU_NANOS);
    }
  }

  /** Called at the transaction's end or first write, whose locks others could wait for. */
  void stop() {
    if (check != null) {
      check.cancel(false);
    }
    if (hasUsedReportTime()) {
      profile.recordReportRun();
    }
    process.restorePriority();
  }

  private void scheduleCheck(long delayNanos) {
    check =
        loop.schedule(
            () -> {
              if (hasUsedReportTime()) {
                process.lowerPriority();
              } else if (process.readCpuNanos() != 0) {
                scheduleCheck(Math.min(delayNanos * 5 / 4, MAX_CHECK_DELAY_NANOS));
              }
            },
            delayNanos,
            TimeUnit.NANOSECONDS);
  }

  private boolean hasUsedReportTime() {
    return process.readCpuNanos() - startCpuNanos >= REPORT_CPU_NANOS;
  }
}
