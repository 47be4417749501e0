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
  private static final long IDLE_MILLIS = 250;
  private static final long BOOST_MILLIS = 25;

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
    scheduleCheck(statement.reportCpuNanos);
  }

  /** Called before a known report reads rows. Its Bind keeps normal priority, as a cut may wait. */
  void startReport() {
    if (check != null) {
      check.cancel(false);
    }
    lowerPriority();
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
              if (hasUsedReportTime()) {
                lowerPriority();
              } else if (process.readCpuNanos() != 0) {
                scheduleCheck(Math.min(delayNanos * 5 / 4, MAX_CHECK_DELAY_NANOS));
              }
            },
            delayNanos,
            TimeUnit.NANOSECONDS);
  }

  private void lowerPriority() {
    process.lowerPriority();
    long cpuNanos = process.readCpuNanos();
    if (cpuNanos != 0) {
      check = loop.schedule(() -> preventStarvation(cpuNanos), IDLE_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** A saturated host leaves no idle CPU time. */
  private void preventStarvation(long previousCpuNanos) {
    long cpuNanos = process.readCpuNanos();
    if (cpuNanos - previousCpuNanos >= statement.reportCpuNanos) {
      lowerPriority();
    } else if (cpuNanos != 0) {
      process.restorePriority();
      check = loop.schedule(this::lowerPriority, BOOST_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private boolean hasUsedReportTime() {
    return process.readCpuNanos() - startCpuNanos >= statement.reportCpuNanos;
  }
}
