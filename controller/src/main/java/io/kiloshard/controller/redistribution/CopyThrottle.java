package io.kiloshard.controller.redistribution;

import io.kiloshard.core.placement.PlacementPlan;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the statements of a copy within the streams that each shard's agent allows to bucket moves.
 * Thread-safe.
 */
final class CopyThrottle {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(2);

  /** A statement that takes longer has mostly waited, as for a lock or a standby. */
  private static final long MAX_BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ControlClient client;
  private final Map<InetSocketAddress, Budget> budgetsByAgent = new ConcurrentHashMap<>();

  CopyThrottle(ControlClient client) {
    this.client = client;
  }

  private final class Budget {
    private final InetSocketAddress agent;
    private double streamCount = 0.25;
    private long nextSampleNanos = System.nanoTime();
    private long freeNanos = System.nanoTime();

    Budget(InetSocketAddress agent) {
      this.agent = agent;
    }

    synchronized void charge(long elapsedNanos) {
      long busyNanos = Math.min(elapsedNanos, MAX_BUSY_NANOS);
      freeNanos =
          System.nanoTime()
              + Math.max(freeNanos - System.nanoTime(), -busyNanos)
              + (long) (busyNanos / streamCount);
    }

    synchronized long getDelayNanos() {
      if (System.nanoTime() - nextSampleNanos >= 0) {
        nextSampleNanos = System.nanoTime() + SAMPLE_INTERVAL_NANOS;
        var _ =
            client
                .callAsync(
                    agent,
                    PlacementPlan.STREAM_COUNT_METHOD,
                    new Empty(),
                    Double.class,
                    SAMPLE_TIMEOUT)
                .thenAccept(this::setStreamCount);
      }
      return freeNanos - System.nanoTime();
    }

    private synchronized void setStreamCount(double count) {
      streamCount = count;
    }
  }

  /** Records a statement on {@code shard} that has just ended. */
  void chargeStatement(ShardInfo shard, long elapsedNanos) {
    getBudget(shard).charge(elapsedNanos);
  }

  /**
   * Waits until all agents have capacity, since a range of rows goes to every shard. Returns false
   * if {@code deadlineNanos} comes first.
   */
  boolean waitForCapacity(long deadlineNanos) throws InterruptedException {
    while (true) {
      long delayNanos =
          budgetsByAgent.values().stream().mapToLong(Budget::getDelayNanos).max().orElse(0);
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (delayNanos <= 0 || remainingNanos <= 0) {
        return remainingNanos > 0;
      }
      TimeUnit.NANOSECONDS.sleep(
          Math.min(delayNanos, Math.min(remainingNanos, SAMPLE_INTERVAL_NANOS)));
    }
  }

  private Budget getBudget(ShardInfo shard) {
    return budgetsByAgent.computeIfAbsent(
        shard.getPrimaryNode().agentAddress().toSocketAddress(), Budget::new);
  }
}
