package io.kiloshard.proxy.transport;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.netty.channel.EventLoop;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Decides which statements of one event loop fail early, so that the others keep their latency. See
 * journal/overload.md. Confined to that loop.
 */
public final class LoadShedder {
  /** Long enough for a limit to be lifted. */
  private static final int TRAILING_TICK_COUNT = 60;

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Shorter than the queue of an overloaded shard, which therefore stays busy. */
  private static final long SCATTER_BACKOFF_MILLIS = 100;

  private static final int MAX_LONG_WAIT_COUNT = 2;

  /** A small pool would be occupied within milliseconds anyway, so all of it may wait. */
  private static final int MIN_OUTAGE_WAIT_COUNT = 32;

  private final int outageWaitPercent;
  private final ConcurrencyLimiter limiter = new ConcurrencyLimiter();
  private final BitSet overloadedShardIds = new BitSet();
  private final EventLoop loop;
  private final LongConsumer agentProber;
  private int remainingTickCount;
  private int sessionCount;
  private int busySessionCount;
  private long lastTickNanos = Environment.getNanos();
  private long longWaitPeriodStartNanos = lastTickNanos - RetryState.TIMEOUT_NANOS;
  private int longWaitCount;

  LoadShedder(EventLoop loop, int outageWaitPercent, LongConsumer agentProber) {
    this.outageWaitPercent = outageWaitPercent;
    this.loop = loop;
    this.agentProber = agentProber;
  }

  /** Counts a session that opens (1) or closes (-1). */
  public void addSessions(int delta) {
    sessionCount += delta;
  }

  /** Counts a session that starts (1) or stops (-1) waiting for the result of a message. */
  public void addBusySessions(int delta) {
    busySessionCount += delta;
    if (busySessionCount >= ConcurrencyLimiter.MIN_LIMIT) {
      if (remainingTickCount == 0) {
        scheduleTick();
      }
      remainingTickCount = TRAILING_TICK_COUNT;
    }
  }

  private void scheduleTick() {
    lastTickNanos = Environment.getNanos();
    loop.schedule(this::measureDelays, TICK_NANOS, TimeUnit.NANOSECONDS);
  }

  /** The lateness of a periodic tick is the queueing delay of the event loop. */
  private void measureDelays() {
    long nowNanos = Environment.getNanos();
    limiter.recordDelay(nowNanos - lastTickNanos - TICK_NANOS, nowNanos);
    agentProber.accept(nowNanos);
    if (--remainingTickCount > 0) {
      scheduleTick();
    }
  }

  /** Fails with 53300 if this event loop cannot take another transaction. */
  public void admitTransaction() {
    if (!limiter.permitsStart(busySessionCount)) {
      throw createOverloadError("the proxy");
    }
    limiter.recordStart(busySessionCount);
  }

  /**
   * Each shard rejects on its own, so without a common backoff few scatters would pass them all.
   */
  public void recordRejectedScatter(int shardId) {
    if (!overloadedShardIds.get(shardId)) {
      overloadedShardIds.set(shardId);
      loop.schedule(
          () -> overloadedShardIds.clear(shardId), SCATTER_BACKOFF_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  public boolean admitsScatter(int shardId) {
    return !overloadedShardIds.get(shardId);
  }

  boolean admitsRequest(AgentLoad agent) {
    return agent.permitsStatement() || busySessionCount < ConcurrencyLimiter.MIN_LIMIT;
  }

  /**
   * Returns whether a statement may wait for a failover. Once it may, it keeps that right. The
   * others fail, so that clients have connections left for the other shards.
   */
  boolean permitsFailoverWait(WaitPermit permit) {
    permit.awaitsFailover |=
        busySessionCount <= Math.max(MIN_OUTAGE_WAIT_COUNT, sessionCount * outageWaitPercent / 100);
    return permit.awaitsFailover;
  }

  /**
   * Returns whether {@code statement} keeps waiting for an unavailable shard. Waiting statements
   * soon occupy every client connection, so only a few wait once no restart or failover is
   * expected.
   */
  boolean permitsWaiting(WaitPermit permit, long outageNanos, long expectedNanos) {
    if (outageNanos > RetryState.TIMEOUT_NANOS) {
      return false;
    }
    if (outageNanos <= expectedNanos || permit.isGranted) {
      return true;
    }
    long nowNanos = Environment.getNanos();
    if (nowNanos - longWaitPeriodStartNanos >= RetryState.TIMEOUT_NANOS - expectedNanos) {
      longWaitPeriodStartNanos = nowNanos;
      longWaitCount = 0;
    }
    permit.isGranted = longWaitCount++ < MAX_LONG_WAIT_COUNT;
    return permit.isGranted;
  }

  public static SqlException createOverloadError(String nodeDescription) {
    return new SqlException(SqlState.OVERLOADED, nodeDescription + " is overloaded");
  }

  /** Records what a statement may wait for: a failover, or a shard whose outage has lasted. */
  public static final class WaitPermit {
    private boolean isGranted;
    private boolean awaitsFailover;
  }
}
