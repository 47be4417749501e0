package io.kiloshard.agent.execution;

import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses new work while a shard's server or disk does not respond, so that client connections do
 * not accumulate behind it. A slow request may be waiting for a lock, so it only triggers a probe.
 * On a replicated shard the read lease has this effect. Confined to the event loop, except the
 * probe.
 */
final class StallDetector {
  private static final Logger LOG = LoggerFactory.getLogger(StallDetector.class);
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Proxies retry this refusal, on another shard if any will do. */
  private static final long READ_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(450);

  private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * Intervals are counted instead of time, so that a pause of the agent is not blamed on the
   * server.
   */
  private static final int MAX_SILENT_INTERVAL_COUNT = 13;

  /** Ending the epoch frees these connections, but leaves the outcomes of their writes unknown. */
  private static final int MAX_BLOCKED_REQUEST_COUNT = 4;

  private record Probe(boolean commits, long deadlineNanos) {}

  private final ShardRuntime runtime;
  private final RequestRegistry requests;
  private volatile @Nullable Probe probe;
  private int silentIntervalCount;
  private long lastCommitCount;

  private StallDetector(ShardRuntime runtime, RequestRegistry requests) {
    this.runtime = runtime;
    this.requests = requests;
  }

  static void install(ShardRuntime runtime, RequestRegistry requests) {
    var detector = new StallDetector(runtime, requests);
    runtime.putService(StallDetector.class, detector);
    var timer =
        runtime
            .getEventLoop()
            .scheduleWithFixedDelay(
                detector::checkProgress, INTERVAL_NANOS, INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    runtime.addCloseHook(() -> timer.cancel(false));
  }

  /** Returns the reply that replaces the execution of {@code request}, or null to execute it. */
  @Nullable ShardReply findRefusal(ShardRequest request) {
    Probe current = probe;
    if (current == null || System.nanoTime() - current.deadlineNanos() < 0 || !isNewWork(request)) {
      return null;
    }
    if (!current.commits()) {
      return new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE);
    }
    return request instanceof ShardRequest.Execute execute
            && execute.call().statement().access() != Access.READ
        ? new ShardReply.Failed(
            new SqlException(
                SqlState.UNAVAILABLE,
                "the disk of " + runtime.getInfo().name() + " does not complete commits"))
        : null;
  }

  private static boolean isNewWork(ShardRequest request) {
    return switch (request) {
      case ShardRequest.Execute execute -> {
        Participation transaction = execute.transaction();
        yield transaction == null || transaction.mayBegin();
      }
      case ShardRequest.Describe describe -> describe.transaction() == null;
      default -> false;
    };
  }

  private void checkProgress() {
    long nowNanos = System.nanoTime();
    Probe current = probe;
    if (current != null) {
      requests.findRequests(_ -> true).forEach(this::refuseIfWithoutEffect);
      long commitCount = runtime.getService(CommitCounter.class).countCommits();
      silentIntervalCount = commitCount == lastCommitCount ? silentIntervalCount + 1 : 1;
      lastCommitCount = commitCount;
      if (!current.commits()
          && silentIntervalCount >= MAX_SILENT_INTERVAL_COUNT
          && requests.getRequestCount() > MAX_BLOCKED_REQUEST_COUNT) {
        runtime.restart("the server does not respond");
      }
    } else if (!runtime.getLease().isLimited()
        && !requests
            .findRequests(request -> nowNanos - request.receivedNanos > INTERVAL_NANOS)
            .isEmpty()) {
      silentIntervalCount = 0;
      probe = new Probe(false, nowNanos + READ_TIMEOUT_NANOS);
      runtime.startThread("stall-probe", this::runProbe);
    }
  }

  private void refuseIfWithoutEffect(PendingRequest request) {
    if (request instanceof PendingStatement statement
        && statement.request.transaction() == null
        && !statement.running
        && statement.abortHandler == null) {
      ShardReply refusal = findRefusal(statement.request);
      if (refusal != null) {
        // Queues skip a statement that has this error.
        statement.abortError = runtime.createClosedError();
        statement.finish(refusal);
      }
    }
  }

  private void runProbe() {
    try {
      runtime.withConnection(
          connection -> Queries.queryValue(connection, Integer.class, "SELECT 1"));
      probe = new Probe(true, System.nanoTime() + COMMIT_TIMEOUT_NANOS);
      CommitMarker.commitMark(runtime);
    } catch (SQLException | SqlException e) {
      LOG.debug("The probe of {} failed: {}", runtime.getInfo().name(), e.getMessage());
    } finally {
      probe = null;
    }
  }
}
