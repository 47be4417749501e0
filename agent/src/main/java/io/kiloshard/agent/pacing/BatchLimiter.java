package io.kiloshard.agent.pacing;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Limits how many batches of one event loop's shards run at once. Queues take turns, and their
 * batches grow while they wait. See journal/batch-limit.md. Confined to the event loop.
 */
public final class BatchLimiter {
  /** A batch that runs longer waits for a disk or a stalled shard, and so occupies no CPU. */
  static final long PERMIT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long TIMEOUT_CHECK_MILLIS = 1;
  private static final int MEAN_WAIT_SAMPLE_COUNT = 32;

  /** One turn of a queue. A permit that is never released times out. */
  public final class Permit {
    private final Consumer<Permit> holder;

    /** The time of the request, and later that of the grant. */
    private long startNanos = loop.ticker().nanoTime();

    private boolean isExpedited;
    private boolean isHeld;

    private Permit(Consumer<Permit> holder) {
      this.holder = holder;
    }

    /** Grants this permit regardless of the limit, unless it has been granted. */
    public void expedite() {
      if (!isExpedited && waitingPermits.removeLastOccurrence(this)) {
        isExpedited = true;
        waitingPermits.addFirst(this);
        scheduleGrants();
      }
    }

    public void release() {
      if (isHeld) {
        isHeld = false;
        heldCount--;
        scheduleGrants();
      }
    }
  }

  private final EventExecutor loop;
  private final long maxWaitNanos;
  private final ArrayDeque<Permit> waitingPermits = new ArrayDeque<>();

  /** Oldest first. Released permits stay until they are the oldest. */
  private final ArrayDeque<Permit> grantedPermits = new ArrayDeque<>();

  private final Runnable grantTask = this::grantPermits;
  private int limit;
  private int heldCount;
  private long deferralCount;
  private long meanWaitNanos;
  private boolean isGrantScheduled;
  private boolean isTimeoutCheckScheduled;

  BatchLimiter(EventExecutor loop, int limit, long maxWaitNanos) {
    this.loop = loop;
    this.limit = limit;
    this.maxWaitNanos = maxWaitNanos;
  }

  /** Calls {@code holder} in a later task, so after the loop has read every ready socket. */
  public Permit requestPermit(Consumer<Permit> holder) {
    var permit = new Permit(holder);
    waitingPermits.add(permit);
    scheduleGrants();
    return permit;
  }

  public long getMeanWaitNanos() {
    return meanWaitNanos;
  }

  /** Returns how often the limit has left a request waiting. */
  long getDeferralCount() {
    return deferralCount;
  }

  void setLimit(int newLimit) {
    limit = newLimit;
  }

  private void scheduleGrants() {
    if (!isGrantScheduled && !waitingPermits.isEmpty()) {
      isGrantScheduled = true;
      loop.execute(grantTask);
    }
  }

  private void grantPermits() {
    long nowNanos = loop.ticker().nanoTime();
    while (!grantedPermits.isEmpty() && hasEnded(grantedPermits.element(), nowNanos)) {
      grantedPermits.remove().release();
    }
    isGrantScheduled = false;
    while (!waitingPermits.isEmpty() && isDue(waitingPermits.element(), nowNanos)) {
      Permit permit = waitingPermits.remove();
      meanWaitNanos += (nowNanos - permit.startNanos - meanWaitNanos) / MEAN_WAIT_SAMPLE_COUNT;
      permit.startNanos = nowNanos;
      permit.isHeld = true;
      heldCount++;
      grantedPermits.add(permit);
      permit.holder.accept(permit);
    }
    if (!waitingPermits.isEmpty()) {
      deferralCount++;
      scheduleTimeoutCheck();
    }
  }

  private static boolean hasEnded(Permit permit, long nowNanos) {
    return !permit.isHeld || nowNanos - permit.startNanos >= PERMIT_TIMEOUT_NANOS;
  }

  private boolean isDue(Permit permit, long nowNanos) {
    return heldCount < limit || permit.isExpedited || nowNanos - permit.startNanos >= maxWaitNanos;
  }

  private void scheduleTimeoutCheck() {
    if (!isTimeoutCheckScheduled) {
      isTimeoutCheckScheduled = true;
      loop.schedule(
          () -> {
            isTimeoutCheckScheduled = false;
            scheduleGrants();
          },
          TIMEOUT_CHECK_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }
}
