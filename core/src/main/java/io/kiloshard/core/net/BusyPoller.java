package io.kiloshard.core.net;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.LoopPinner;
import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Polls instead of sleeping, because waking an idle CPU takes longer than a request. An event loop
 * polls while it serves one client in quick succession, and within a {@link PollWindow} while it
 * has a CPU to itself. See journal/one-client-latency.md. Confined to the event loop.
 */
public final class BusyPoller implements SelectStrategy {
  /** With several clients, the work of one overlaps the wake-ups of the others. */
  private static final int MIN_CONSECUTIVE_REQUEST_COUNT = 32;

  /** A wait within the timeout earns one credit. Polling needs more than a longer wait costs. */
  private static final int LONG_WAIT_COST = 8;

  private static final int MAX_CREDIT = 3 * LONG_WAIT_COST;
  private static final long MAX_WINDOW_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private static final FastThreadLocal<BusyPoller> CURRENT = new FastThreadLocal<>();

  /** Delegates to the poller of the calling loop, if it has one. */
  static final SelectStrategy STRATEGY =
      (selectNow, hasTasks) -> {
        BusyPoller poller = CURRENT.getIfExists();
        if (poller != null) {
          return poller.calculateStrategy(selectNow, hasTasks);
        }
        return hasTasks ? selectNow.get() : SELECT;
      };

  private final long timeoutNanos;
  private final LongSupplier nanoClock;
  private final PollWindow window;
  private int lastClientHash;
  private long consecutiveRequestCount;
  private int credit;
  private boolean hasNewRequest;
  private long lastRequestNanos;

  BusyPoller(long timeoutNanos, LongSupplier nanoClock, PollWindow window) {
    this.window = window;
    this.timeoutNanos = timeoutNanos;
    this.nanoClock = nanoClock;
  }

  /**
   * Lets {@code loop} poll, unless the host has no CPU to spare for that.
   *
   * @param hasOwnCpu tells, on the loop, whether polling would take no other process's CPU time
   */
  public static void install(EventExecutor loop, ClusterConfig config, BooleanSupplier hasOwnCpu) {
    long timeoutNanos = TimeUnit.MICROSECONDS.toNanos(config.getLong(Setting.BUSY_POLL_MICROS));
    if (timeoutNanos > 0 && LoopPinner.isHostSuitable()) {
      var window =
          new PollWindow(Math.min(timeoutNanos, MAX_WINDOW_NANOS), System::nanoTime, hasOwnCpu);
      long clientTimeoutNanos = LoopPinner.isHostLarge() ? timeoutNanos : 0;
      loop.execute(() -> CURRENT.set(new BusyPoller(clientTimeoutNanos, System::nanoTime, window)));
    }
  }

  /** Must be called on the loop for each request that arrives from {@code client}. */
  public static void reportRequest(Object client) {
    BusyPoller poller = CURRENT.getIfExists();
    if (poller != null) {
      poller.recordRequest(client);
    }
  }

  void recordRequest(Object client) {
    // A reference would retain the buffers of a closed connection.
    int clientHash = System.identityHashCode(client);
    consecutiveRequestCount = clientHash == lastClientHash ? consecutiveRequestCount + 1 : 0;
    lastClientHash = clientHash;
    hasNewRequest = true;
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // The yield only affects latency.
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    if (hasTasks) {
      window.recordWork();
      return selectNow.get();
    }
    if (!shouldPollForClient() && !window.shouldPoll()) {
      return SELECT;
    }
    // Linux often queues the receiver of a message on its sender's CPU.
    Thread.yield();
    int eventCount = selectNow.get();
    if (eventCount > 0) {
      window.recordWork();
    }
    return eventCount;
  }

  private boolean shouldPollForClient() {
    if (consecutiveRequestCount < MIN_CONSECUTIVE_REQUEST_COUNT) {
      return false;
    }
    long nowNanos = nanoClock.getAsLong();
    if (hasNewRequest) {
      hasNewRequest = false;
      boolean isShortWait = nowNanos - lastRequestNanos < timeoutNanos;
      credit = Math.clamp(credit + (isShortWait ? 1L : -LONG_WAIT_COST), 0, MAX_CREDIT);
      lastRequestNanos = nowNanos;
    }
    return credit > LONG_WAIT_COST && nowNanos - lastRequestNanos < timeoutNanos;
  }
}
