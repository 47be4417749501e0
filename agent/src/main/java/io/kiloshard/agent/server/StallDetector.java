package io.kiloshard.agent.server;

import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.RequestRegistry;
import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.durability.CommitMarker;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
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
  private static final int REFUSAL_INTERVAL_COUNT = 2;

  private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * Intervals are counted instead of time, so that a pause of the agent is not attributed to the
   * server.
   */
  private static final int MAX_SILENT_INTERVAL_COUNT = 13;

  /** Ending the epoch frees these connections, but leaves the outcomes of their writes unknown. */
  private static final int MAX_BLOCKED_REQUEST_COUNT = 4;

  /** Fewer requests wait longer, but their transactions may hold locks on other shards. */
  private static final int MAX_LIGHT_LOAD_INTERVAL_COUNT = 35;

  private static final int MAX_COPY_INTERVAL_COUNT = 240;

  private record Probe(boolean commits, long deadlineNanos) {}

  private final ShardRuntime runtime;
  private final RequestRegistry requests;
  private volatile @Nullable Probe probe;
  private int silentIntervalCount;
  private long lastProgressCount;

  StallDetector(ShardRuntime runtime, RequestRegistry requests) {
    this.runtime = runtime;
    this.requests = requests;
  }

  void startChecks() {
    var timer =
        runtime
            .getEventLoop()
            .scheduleWithFixedDelay(
                this::checkProgress, INTERVAL_NANOS, INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    runtime.addCloseHook(() -> timer.cancel(false));
  }

  /** Returns the reply that replaces the execution of {@code request}, or null to execute it. */
  @Nullable ShardReply findRefusal(ShardRequest request) {
    Probe current = probe;
    if (current == null
        || Environment.getNanos() - current.deadlineNanos() < 0
        || !isNewWork(request)) {
      return null;
    }
    if (!current.commits()) {
      return silentIntervalCount < REFUSAL_INTERVAL_COUNT
          ? null
          : new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE);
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
        yield (transaction == null || transaction.mayBegin()) && execute.call().copyData() == null;
      }
      case ShardRequest.Describe describe -> describe.transaction() == null;
      case ReserveCut _, ShardRequest.RetainSnapshot _, ShardRequest.LeaseHistory _ -> true;
      default -> false;
    };
  }

  private void checkProgress() {
    long nowNanos = Environment.getNanos();
    Probe current = probe;
    if (current != null) {
      // On a saturated host the probe can starve while other backends answer.
      long progressCount = countProgress();
      silentIntervalCount = progressCount == lastProgressCount ? silentIntervalCount + 1 : 0;
      lastProgressCount = progressCount;
      requests.findRequests(_ -> true).forEach(this::refuseIfWithoutEffect);

      if (!current.commits() && hasWaitedTooLong()) {
        runtime.restart("the server does not respond");
      }
    } else if (!runtime.getLease().isLimited()
        && !requests
            .findRequests(request -> nowNanos - request.receivedNanos > INTERVAL_NANOS)
            .isEmpty()) {
      silentIntervalCount = 0;
      lastProgressCount = countProgress();
      probe = new Probe(false, nowNanos);
      runtime.startThread("stall-probe", this::runProbe);
    }
  }

  private boolean hasWaitedTooLong() {
    int blockedCount = requests.findRequests(request -> !isCopy(request)).size();
    return blockedCount > MAX_BLOCKED_REQUEST_COUNT
        ? silentIntervalCount >= MAX_SILENT_INTERVAL_COUNT
        : blockedCount > 0
            ? silentIntervalCount >= MAX_LIGHT_LOAD_INTERVAL_COUNT
            : requests.getRequestCount() > 0 && silentIntervalCount >= MAX_COPY_INTERVAL_COUNT;
  }

  private long countProgress() {
    return requests.completedStatementCount
        + runtime.getService(CommitCounter.class).countCommits();
  }

  /** A bulk load loses more by a rollback than by waiting. */
  private static boolean isCopy(PendingRequest request) {
    return request instanceof PendingStatement statement && statement.isCopy();
  }

  private void refuseIfWithoutEffect(PendingRequest request) {
    if (request instanceof PendingStatement statement
        && statement.request.transaction() == null
        && !statement.isRunning()
        && statement.abortHandler == null) {
      ShardReply refusal = findRefusal(statement.request);
      if (refusal != null) {
        // Queues skip a statement that has this error.
        statement.abortError = runtime.createClosedError();
        statement.completeWithReply(refusal);
      }
    }
  }

  private void runProbe() {
    try {
      runtime.withConnection(
          connection -> Queries.queryValue(connection, Integer.class, "SELECT 1"));
      probe = new Probe(true, Environment.getNanos() + COMMIT_TIMEOUT_NANOS);
      CommitMarker.commitMark(runtime);
    } catch (SQLException | SqlException e) {
      LOG.debug("The probe of {} failed: {}", runtime.getInfo().name(), e.getMessage());
    } finally {
      probe = null;
    }
  }
}
