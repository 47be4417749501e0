package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.move.DdlHoldMarker;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes new schema changes wait once they have kept restarting one source's attempts. The hold
 * lasts across attempts, because a change that began between two would restart the second. It only
 * serves progress: an attempt still checks the catalog. Thread-safe.
 */
final class DdlHold {
  private static final Logger LOG = LoggerFactory.getLogger(DdlHold.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Without an attempt for this long, the failed one is no longer requested. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private static final int MIN_RESTART_COUNT = 3;

  /** The hold ends after so many failures without a schema change, whose remedy may be DDL. */
  private static final int MAX_FAILURE_COUNT = 3;

  private final ShardRuntime runtime;
  private final long restartTimeoutNanos;
  private int attemptCount;
  private long baseVersion;
  private int restartCount;
  private long firstRestartNanos;
  private int failureCount;
  private long idleDeadlineNanos = Environment.getNanos();
  private boolean isActive;

  DdlHold(ShardRuntime runtime) {
    this.runtime = runtime;
    restartTimeoutNanos =
        Duration.ofMillis(runtime.getAgent().getConfig().getLong(Setting.MOVE_DDL_RESTART_MILLIS))
            .toNanos();
  }

  synchronized void beginAttempt() {
    countRestart();
    if (isIdle()) {
      restartCount = 0;
    }
    attemptCount++;
    if (!isActive
        && restartCount >= MIN_RESTART_COUNT
        && Environment.getNanos() - firstRestartNanos >= restartTimeoutNanos) {
      isActive = true;
      failureCount = 0;
      LOG.warn(
          "Schema changes have restarted the moves from {} {} times, and now wait for them",
          runtime.getInfo().name(),
          restartCount);
      runtime.startThread("ddl-hold", this::keepMarker);
    }
  }

  /** {@code hasFailed} is false for an attempt that has completed or was cancelled. */
  synchronized void endAttempt(boolean hasFailed) {
    attemptCount--;
    idleDeadlineNanos = Environment.getNanos() + (hasFailed ? IDLE_TIMEOUT.toNanos() : 0);
    if (hasFailed) {
      failureCount++;
      countRestart();
    } else {
      restartCount = 0;
    }
  }

  synchronized boolean isActive() {
    return isActive;
  }

  private void countRestart() {
    long version = runtime.getCatalog().getRowHistory().baseVersion();
    if (version != baseVersion) {
      baseVersion = version;
      failureCount = 0;
      if (restartCount++ == 0) {
        firstRestartNanos = Environment.getNanos();
      }
    }
  }

  private boolean isIdle() {
    return attemptCount == 0 && Environment.getNanos() - idleDeadlineNanos >= 0;
  }

  private synchronized boolean isNeeded() {
    return !isIdle() && failureCount < MAX_FAILURE_COUNT;
  }

  private synchronized void deactivate() {
    isActive = false;
    restartCount = 0;
  }

  private void keepMarker() {
    try (Connection connection = runtime.openMoverConnection()) {
      Queries.execute(connection, DdlHoldMarker.SET_SQL);
      while (isNeeded()) {
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (SQLException | InterruptedException e) {
      LOG.warn(
          "The hold of schema changes on {} has ended: {}", runtime.getInfo().name(), e.toString());
    } finally {
      deactivate();
    }
  }
}
