package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingStatement;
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
  private static final long MAX_CHECK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ScheduledExecutorService loop;
  private final BackendProcess process;
  private final PendingStatement statement;
  private final long startCpuNanos;
  private @Nullable Future<?> check;

  /** {@code statement} is the transaction's first. */
  ReportMonitor(ScheduledExecutorService loop, BackendProcess process, PendingStatement statement) {
    this.loop = loop;
    this.process = process;
    this.statement = statement;
    startCpuNanos = process.readCpuNanos();
    if (!statement.isReport || !process.lowerPriority()) {
      scheduleCheck(statement.reportCpuNanos);
    }
  }

  /** Called at the transaction's end or first write, whose locks others could wait for. */
  void stop() {
    if (check != null) {
      check.cancel(false);
    }
    if (hasUsedReportTime()) {
      statement.profile.reportClassifier.recordReportRun();
    }
    process.restorePriority();
  }

  private void scheduleCheck(long delayNanos) {
    check =
        loop.schedule(
            () -> {
              boolean isLowered = hasUsedReportTime() && process.lowerPriority();
              if (!isLowered && process.readCpuNanos() != 0) {
                scheduleCheck(Math.min(delayNanos * 5 / 4, MAX_CHECK_DELAY_NANOS));
              }
            },
            delayNanos,
            TimeUnit.NANOSECONDS);
  }

  private boolean hasUsedReportTime() {
    return process.readCpuNanos() - startCpuNanos >= statement.reportCpuNanos;
  }
}
