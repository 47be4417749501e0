package io.kiloshard.agent.health;

import io.kiloshard.core.cpu.ThreadTimes;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures how late a sleeping thread wakes. Load makes it wait in the kernel's run queue, or for
 * the garbage collector. For the rest of its lateness, the process or its machine did not run.
 */
final class PauseMeter implements Runnable {
  /** A pause is understated by up to this much. */
  private static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The sums since the thread's start. */
  record Totals(long elapsedNanos, long pausedNanos, long cpuWaitNanos) {}

  /** The excluded beans count the time of concurrent work. */
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(bean -> !bean.getName().endsWith("Cycles"))
          .toList();

  private volatile Totals totals = new Totals(0, 0, 0);

  Totals getTotals() {
    return totals;
  }

  /** Runs on a platform thread, until that is interrupted. */
  @Override
  public void run() {
    ThreadTimes start = ThreadTimes.sampleThread();
    long sleptNanos = 0;
    while (!Thread.currentThread().isInterrupted()) {
      long updateNanos = System.nanoTime() + UPDATE_INTERVAL_NANOS;
      do {
        LockSupport.parkNanos(SLEEP_NANOS);
        sleptNanos += SLEEP_NANOS;
      } while (System.nanoTime() - updateNanos < 0);
      ThreadTimes times = ThreadTimes.sampleThread();
      long elapsedNanos = times.sampleNanos() - start.sampleNanos();
      long lateNanos = elapsedNanos - sleptNanos - sumCollectionNanos();
      // A kernel that does not report the wait cannot prove a pause.
      long waitNanos = times.waitNanos() == 0 ? lateNanos : times.waitNanos() - start.waitNanos();
      totals = new Totals(elapsedNanos, lateNanos - waitNanos, waitNanos);
    }
  }

  private long sumCollectionNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum());
  }
}
