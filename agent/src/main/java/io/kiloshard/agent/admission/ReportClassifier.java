package io.kiloshard.agent.admission;

import java.util.concurrent.TimeUnit;

/**
 * Decides from the recent executions of a read on one shard whether it is a report. See
 * journal/report-class.md. Confined to the event loop.
 */
public final class ReportClassifier {
  private static final long REPORT_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A new backend needs almost this much for its first key lookup. */
  private static final long MIN_REPORT_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_RUN_COUNT = 16;

  /** The recently finished executions, and how many of them used the CPU time of a report. */
  private int runCount;

  private int reportRunCount;
  private boolean needsProbe;
  private long nextProbeNanos;

  ReportClassifier(long nowNanos) {
    nextProbeNanos = nowNanos;
  }

  /** Returns the CPU time on each shard that makes a read of {@code shardCount} shards a report. */
  static long computeReportCpuNanos(int shardCount) {
    return Math.max(REPORT_CPU_NANOS / Math.max(shardCount, 1), MIN_REPORT_CPU_NANOS);
  }

  boolean isReport() {
    return reportRunCount > 0 && 2 * reportRunCount >= runCount;
  }

  /** Whether this execution must run alone, since a batch hides a statement's CPU time. */
  boolean startProbe() {
    boolean isProbe = needsProbe;
    needsProbe = false;
    return isProbe;
  }

  void recordRun() {
    if (++runCount == MAX_RUN_COUNT) {
      runCount /= 2;
      reportRunCount /= 2;
    }
  }

  /** Records a scatter whose elapsed time would allow it to be a report. */
  void recordSlowScatter(long nowNanos) {
    if (nowNanos - nextProbeNanos >= 0) {
      needsProbe = true;
      nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    }
  }

  public void recordReportRun() {
    reportRunCount++;
    needsProbe = true;
  }
}
