package io.kiloshard.agent.admission;

import io.kiloshard.agent.pacing.ReportQueue;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Failed;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that has no reply yet. Confined to the event loop. */
public sealed class PendingRequest permits PendingStatement {
  /** Identifies the connection that the request came from. */
  public final Object origin;

  public final long queryId;
  public final long receivedNanos = Environment.getNanos();
  int registryIndex = -1;

  /** The size of the SQL, parameters and COPY data. */
  long inputBytes;

  /** Whether it counts against the registry's limits for the waiters for rows. */
  boolean waitsForRow;

  /** Ends the request's current wait or execution early. */
  public @Nullable Runnable abortHandler;

  public @Nullable Runnable finishListener;
  public @Nullable SqlException abortError;

  /** Is released at the latest with the reply, since a lost backend's exchange never ends. */
  public ReportQueue.@Nullable Permit reportPermit;

  private final RequestRegistry registry;
  private final Consumer<ShardReply> replySink;
  private boolean finished;
  private boolean isRunning;

  /** Null until the first wait. Each wait lasts until the next begins, or until the reply. */
  private @Nullable WaitReason waitReason;

  /** The time up to which the registry's statistics contain the waits. */
  private long accountedNanos = receivedNanos;

  /** The start of the waits that the queue timeout applies to. */
  long queueStartNanos = receivedNanos;

  public PendingRequest(
      RequestRegistry registry, Object origin, long queryId, Consumer<ShardReply> replySink) {
    this.registry = registry;
    this.origin = origin;
    this.queryId = queryId;
    this.replySink = replySink;
  }

  /** A finished request may still be in a queue, which then skips it. */
  public final boolean isFinished() {
    return finished;
  }

  public final @Nullable WaitReason getWaitReason() {
    return waitReason;
  }

  /** Ends the current wait. The first wait begins on arrival, so it needs no clock reading. */
  public final void beginWait(WaitReason reason) {
    if (reason != waitReason) {
      beginWait(reason, waitReason == null ? accountedNanos : Environment.getNanos());
    }
  }

  /** The same, for callers that share one clock reading among requests. */
  public final void beginWait(WaitReason reason, long nowNanos) {
    if (reason != waitReason && !finished) {
      endWait(nowNanos);
      waitReason = reason;
      registry.waits.countWait(reason);
    }
  }

  /** May directly precede the reply, which otherwise reads the clock itself. */
  public final void endWait(long nowNanos) {
    accountWait(nowNanos);
    if (waitReason == WaitReason.ADVISORY_LOCK) {
      queueStartNanos = nowNanos;
    }
    waitReason = null;
  }

  /** Adds the current wait so far to the statistics. */
  final void accountWait(long nowNanos) {
    if (waitReason != null) {
      registry.waits.addDuration(waitReason, nowNanos - accountedNanos);
    }
    accountedNanos = nowNanos;
  }

  /** Whether the request can have an effect. Only the end of its execution may then finish it. */
  public final boolean isRunning() {
    return isRunning;
  }

  public final void beginExecution(WaitReason reason) {
    isRunning = true;
    beginWait(reason);
  }

  /** Called when the execution has ended. A request that does not finish then had no effect. */
  public final void endExecution() {
    isRunning = false;
  }

  /** As {@link #endExecution}, for a request that queues again with a new timeout. */
  public final void restartQueueing() {
    endExecution();
    queueStartNanos = Environment.getNanos();
  }

  public final void completeWithReply(ShardReply reply) {
    if (finished) {
      return;
    }
    if (waitReason != null) {
      endWait(Environment.getNanos());
    }
    finished = true;
    registry.removeRequest(this);
    if (this instanceof PendingStatement && reply instanceof ShardReply.Completed) {
      registry.completedStatementCount++;
    }
    releaseResources();
    replySink.accept(annotateReply(reply));
    if (reportPermit != null) {
      reportPermit.release();
    }
    if (finishListener != null) {
      finishListener.run();
    }
  }

  public final void completeWithError(SqlException error) {
    completeWithReply(new Failed(error));
  }

  /** Fails the request with {@code error}, unless it is too late to prevent its effect. */
  public final void abort(SqlException error) {
    if (finished || abortError != null) {
      return;
    }
    abortError = error;
    if (abortHandler != null) {
      abortHandler.run();
    } else if (!isRunning) {
      completeWithError(error);
    }
  }

  /** Adds what depends on the time at which the request ends. */
  ShardReply annotateReply(ShardReply reply) {
    return reply;
  }

  /** Called once, before the reply is sent. */
  void releaseResources() {}

  /** Returns the reply for the case that the shard's runtime closes now. */
  public ShardReply createShutdownReply(SqlException cause) {
    return new Failed(cause.withField('C', SqlState.OUTCOME_UNKNOWN));
  }
}
