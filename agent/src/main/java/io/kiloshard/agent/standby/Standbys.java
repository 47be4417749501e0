package io.kiloshard.agent.standby;

import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.pacing.ShardMetrics;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.zone.Zones;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the standby that serves a shard's reads, and the next one after a failure. Confined to
 * the event loop.
 */
public final class Standbys {
  private static final Logger LOG = LoggerFactory.getLogger(Standbys.class);
  private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Why a read that prefers a standby has run on the primary. */
  public enum Fallback {
    UNAVAILABLE,
    NO_SNAPSHOT,
    QUERY_FAILED
  }

  private final ShardMetrics metrics;
  private final ShardRuntime runtime;
  private final BackendPool primaryPool;
  private @Nullable StandbySession session;
  private String nodeName = "";
  private int sessionCount;
  private long suspensionEndNanos = Environment.getNanos();
  private long nextLogNanos = suspensionEndNanos;
  private boolean isDraining;

  /** Whether the last suspension has left {@link #session} open. */
  private boolean isLagging;

  public Standbys(ShardRuntime runtime, BackendPool primaryPool, ShardMetrics metrics) {
    this.metrics = metrics;
    this.runtime = runtime;
    this.primaryPool = primaryPool;
    runtime.addCloseHook(() -> closeSession("the agent has stopped serving the shard"));
  }

  /** Returns null if a new read must run on the primary. */
  public @Nullable StandbySession findSession() {
    if (isDraining || !runtime.isOpen() || Environment.getNanos() - suspensionEndNanos < 0) {
      return null;
    }
    if (isLagging && session != null && !session.hasLease()) {
      // Another standby may be faster.
      closeSession("replay lags");
    }
    isLagging = false;
    if (session == null || !session.isOpen()) {
      List<ShardNode> nodes = listStandbysByZone();
      if (nodes.isEmpty()) {
        return null;
      }
      ShardNode node = nodes.get(Math.floorMod(sessionCount++, nodes.size()));
      nodeName = node.name();
      session = new StandbySession(runtime, primaryPool, node, this);
    }
    return session;
  }

  /** Every row passes through this agent, so the standbys in its zone come first. */
  private List<ShardNode> listStandbysByZone() {
    List<ShardNode> nodes = runtime.listStandbys();
    if (nodes.size() < 2) {
      return nodes;
    }
    Zones zones = Zones.from(runtime.getAgent().getReloadedConfig());
    String agentName = runtime.getAgent().getName();
    return nodes.stream()
        .sorted(Comparator.comparing(node -> !zones.isSameZone(node.name(), agentName)))
        .toList();
  }

  public void recordFallback(Fallback reason, @Nullable Throwable failure) {
    metrics
        .createCounter("standby.fallbacks", "reason", reason.name().toLowerCase(Locale.ROOT))
        .increment();
    // The message of a query's error can contain rows.
    if (reason == Fallback.NO_SNAPSHOT && failure != null) {
      logFailure(String.valueOf(SqlException.from(failure).getMessage()));
    }
  }

  public boolean isDraining() {
    return isDraining;
  }

  /** A drain ends the running reads, so that none delays a switchover. */
  public void setDraining(boolean value) {
    isDraining = value;
    if (value) {
      closeSession("the shard is draining");
    }
  }

  /** Sends new reads to the primary for a while, unless {@code failed} has been replaced. */
  void suspendReads(StandbySession failed, String reason) {
    if (!failed.equals(session)) {
      return;
    }
    suspensionEndNanos = Environment.getNanos() + SUSPENSION_NANOS;
    isLagging = failed.isOpen();
    logFailure(reason);
  }

  private void logFailure(String reason) {
    long nowNanos = Environment.getNanos();
    if (nowNanos - nextLogNanos >= 0) {
      nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
      LOG.info("The primary serves reads instead of {}: {}", nodeName, reason);
    }
  }

  /** The next session starts with the preferred standby again. */
  void closeIdleSession() {
    sessionCount = 0;
    closeSession("no read needs it");
  }

  /** Closes the session without a suspension. */
  private void closeSession(String reason) {
    StandbySession closed = session;
    session = null;
    if (closed != null) {
      closed.close(reason);
    }
  }
}
