package io.kiloshard.agent.pacing;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Limits on how many of an event loop's shards one report runs at a time, while there is other
 * traffic. Idle priority is not enough: a backend that wakes on a report's CPU waits for the next
 * scheduler tick. Reports never wait for each other here. See journal/report-class.md. Confined to
 * the event loop.
 */
public final class ReportQueue {
  private static final class Report {
    final Queue<Permit> waiters = new ArrayDeque<>();
    int runningCount;
  }

  private final int permitCount;
  private final BooleanSupplier hasTraffic;
  private final Map<Long, Report> reportsByQueryId = new HashMap<>();

  ReportQueue(int permitCount, BooleanSupplier hasTraffic) {
    this.permitCount = permitCount;
    this.hasTraffic = hasTraffic;
  }

  public Permit requestPermit(long queryId) {
    Report report = reportsByQueryId.computeIfAbsent(queryId, _ -> new Report());
    var permit = new Permit(queryId, report);
    report.waiters.add(permit);
    grantPermits(report);
    return permit;
  }

  private void grantPermits(Report report) {
    while (!report.waiters.isEmpty()
        && (report.runningCount < permitCount || !hasTraffic.getAsBoolean())) {
      report.runningCount++;
      report.waiters.remove().grant.complete(true);
    }
  }

  /** The right to run one exchange of a report. */
  public final class Permit {
    /** Is false if the permit was released first. */
    public final CompletableFuture<Boolean> grant = new CompletableFuture<>();

    private final long queryId;
    private final Report report;
    private boolean isReleased;

    private Permit(long queryId, Report report) {
      this.queryId = queryId;
      this.report = report;
    }

    /** Is idempotent. */
    public void release() {
      if (isReleased) {
        return;
      }
      isReleased = true;
      if (report.waiters.remove(this)) {
        grant.complete(false);
        return;
      }
      report.runningCount--;
      grantPermits(report);
      if (report.runningCount == 0) {
        reportsByQueryId.remove(queryId, report);
      }
    }
  }
}
