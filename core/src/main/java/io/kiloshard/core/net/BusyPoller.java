package io.kiloshard.core.net;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.LoopPinner;
import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Polls instead of sleeping while an event loop serves one client in quick succession, because
 * waking an idle CPU takes longer than the request. See journal/one-client-latency.md. Confined to
 * the event loop.
 */
public final class BusyPoller implements SelectStrategy {
  /** With several clients, the work of one overlaps the wake-ups of the others. */
  private static final int MIN_CONSECUTIVE_REQUEST_COUNT = 32;

  /** A wait within the timeout earns one credit. Polling needs more than a longer wait costs. */
  private static final int LONG_WAIT_COST = 8;

  private static final int MAX_CREDIT = 3 * LONG_WAIT_COST;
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
  private int lastClientHash;
  private long consecutiveRequestCount;
  private int credit;
  private boolean hasNewRequest;
  private long lastRequestNanos;

  BusyPoller(long timeoutNanos, LongSupplier nanoClock) {
    this.timeoutNanos = timeoutNanos;
    this.nanoClock = nanoClock;
  }

  /** Lets {@code loop} poll, unless the host has no CPU to spare for that. */
  public static void install(EventExecutor loop, ClusterConfig config) {
    long timeoutNanos = TimeUnit.MICROSECONDS.toNanos(config.getLong(Setting.BUSY_POLL_MICROS));
    if (LoopPinner.isHostLarge()) {
      loop.execute(() -> CURRENT.set(new BusyPoller(timeoutNanos, System::nanoTime)));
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
      return selectNow.get();
    }
    if (!shouldPoll()) {
      return SELECT;
    }
    // Linux often queues the receiver of a message on its sender's CPU.
    Thread.yield();
    return selectNow.get();
  }

  private boolean shouldPoll() {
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
