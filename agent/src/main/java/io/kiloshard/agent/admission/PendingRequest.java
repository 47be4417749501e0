package io.kiloshard.agent.admission;

import io.kiloshard.agent.pacing.ReportQueue;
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

  /** Whether a backend has the request. Only the end of that exchange may then finish it. */
  public boolean running;

  /** Ends the request's current wait or execution early. */
  public @Nullable Runnable abortHandler;

  public @Nullable Runnable finishListener;
  public @Nullable SqlException abortError;

  /** Is released at the latest with the reply, since a lost backend's exchange never ends. */
  public ReportQueue.@Nullable Permit reportPermit;

  private final RequestRegistry registry;
  private final Consumer<ShardReply> replySink;
  private boolean finished;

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

  public final void completeWithReply(ShardReply reply) {
    if (finished) {
      return;
    }
    finished = true;
    registry.removeRequest(this);
    if (this instanceof PendingStatement && reply instanceof ShardReply.Completed) {
      registry.completedStatementCount++;
io.kiloshard.core.concurrent.Experiment.count("batch");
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
    } else if (!running) {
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
