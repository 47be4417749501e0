package io.kiloshard.agent.admission;

import io.kiloshard.core.routing.BucketSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Limits how many transactions run their first write on one bucket at once, so that the waiters for
 * a hot row do not take all backends of its shard. A queued transaction holds no row lock, so it
 * cannot be part of a deadlock. See journal/hot-rows.md. Confined to the event loop.
 */
public final class HotBucketQueue {
  static final int MAX_RUNNING_COUNT = 12;

  /** A statement stops counting after this, so that one long lock does not block other rows. */
  private static final long STALLED_PERMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The same while the queue advances. PostgreSQL does not serve a row's waiters in order. */
  private static final long MAX_PERMIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MAX_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Waiter(PendingStatement statement, Runnable action) {}

  private final Map<BucketSet, BucketQueue> queues = new HashMap<>();

  /** Runs {@code action}, which must finish {@code statement}, unless that is aborted first. */
  public void runWithPermit(PendingStatement statement, Runnable action) {
    BucketSet buckets = statement.request.buckets();
    // Only PostgreSQL applies lock_timeout.
    if (!statement.mayWrite()
        || buckets.size() != 1
        || statement.request.settings().getValues().containsKey("lock_timeout")) {
      action.run();
      return;
    }
    BucketQueue queue = queues.computeIfAbsent(buckets, _ -> new BucketQueue());
    queue.waiters.add(new Waiter(statement, action));
    queue.startWaiters();
  }

  /** Whether the queue for {@code buckets} advances, but more slowly than it grows. */
  public boolean isOverloaded(BucketSet buckets) {
    BucketQueue queue = queues.get(buckets);
    Waiter oldest = queue == null ? null : queue.waiters.peek();
    return oldest != null
        && oldest.statement().waitStartNanos - oldest.statement().receivedNanos > MAX_BACKLOG_NANOS;
  }

  public void removeExpired(long nowNanos) {
    List.copyOf(queues.values()).forEach(queue -> queue.removeExpired(nowNanos));
    queues.values().removeIf(queue -> queue.running.isEmpty());
  }

  private static final class BucketQueue {
    final List<PendingStatement> running = new ArrayList<>(1);
    final Queue<Waiter> waiters = new ArrayDeque<>(1);
    boolean hasProgressed;

    /** Statements that are rejected at once would otherwise start each other recursively. */
    boolean isStarting;

    void startWaiters() {
      if (isStarting) {
        return;
      }
      isStarting = true;
      while (running.size() < MAX_RUNNING_COUNT && !waiters.isEmpty()) {
        Waiter waiter = waiters.remove();
        PendingStatement statement = waiter.statement();
        if (!statement.isFinished()) {
          running.add(statement);
          statement.waitStartNanos = System.nanoTime();
          statement.permitRelease = () -> releasePermit(statement);
          waiter.action().run();
        }
      }
      isStarting = false;
    }

    void releasePermit(PendingStatement statement) {
      running.remove(statement);
      hasProgressed = true;
      startWaiters();
    }

    void removeExpired(long nowNanos) {
      waiters.removeIf(waiter -> waiter.statement().isFinished());
      if (hasProgressed) {
        // Like a lock wait in PostgreSQL, a wait in a queue that advances has no timeout.
        waiters.forEach(waiter -> waiter.statement().waitStartNanos = nowNanos);
      }
      long permitNanos = hasProgressed ? MAX_PERMIT_NANOS : STALLED_PERMIT_NANOS;
      hasProgressed = false;
      running.removeIf(statement -> nowNanos - statement.waitStartNanos > permitNanos);
      startWaiters();
    }
  }
}
