package io.kiloshard.agent.execution;

import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.Outcome;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs the autocommit reads, or the autocommit writes, of one role and one set of settings. A batch
 * is whatever has queued, sent as one implicit transaction: one round trip and one commit.
 * PostgreSQL's own timeouts end a statement that would delay the others; it then runs alone.
 * Confined to the event loop.
 */
final class StatementBatcher {
  static final long STATEMENT_TIMEOUT_MILLIS = 50;

  private static final Map<String, String> BATCH_SETTINGS =
      Map.of("statement_timeout", Long.toString(STATEMENT_TIMEOUT_MILLIS), "lock_timeout", "2");
  private static final int MAX_BATCH_SIZE = 64;
  private static final int MAX_CONCURRENT_BATCHES = 6;

  /** How long running batches may delay the queue before it gets another backend. */
  private static final long SPILL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final ShardResources shard;
  private final SessionSettings settings;
  private final boolean writes;
  private final Consumer<PendingStatement> isolatedRunner;
  private final Deque<PendingStatement> queue = new ArrayDeque<>();
  private final Runnable dispatchTask = this::resumeDispatch;

  /** Concurrent write batches have disjoint buckets, so they never wait for each other's rows. */
  private BucketSet busyBuckets = BucketSet.EMPTY;

  private int runningCount;
  private int nextBatchLimit = MAX_BATCH_SIZE;
  private long lastSendNanos;
  private boolean dispatchPending;
  private boolean spillScheduled;

  StatementBatcher(
      ShardResources shard,
      SessionSettings settings,
      boolean writes,
      Consumer<PendingStatement> isolatedRunner) {
    this.shard = shard;
    this.settings = settings.withValues(BATCH_SETTINGS);
    this.writes = writes;
    this.isolatedRunner = isolatedRunner;
  }

  void addStatement(PendingStatement statement) {
    queue.add(statement);
    scheduleDispatch();
  }

  void removeFinished() {
    queue.removeIf(PendingRequest::isFinished);
  }

  boolean isIdle() {
    return queue.isEmpty() && runningCount == 0 && !dispatchPending;
  }

  /** Dispatches after the event loop has read every ready socket. */
  private void scheduleDispatch() {
    if (!dispatchPending && !queue.isEmpty()) {
      dispatchPending = true;
      shard.runtime().getEventLoop().execute(dispatchTask);
    }
  }

  private void resumeDispatch() {
    dispatchPending = false;
    if (queue.isEmpty() || runningCount == MAX_CONCURRENT_BATCHES || !shard.runtime().isOpen()) {
      return;
    }
    if (runningCount > 0
        && queue.size() < MAX_BATCH_SIZE
        && System.nanoTime() - lastSendNanos < SPILL_DELAY_NANOS) {
      scheduleSpill();
      return;
    }
    dispatchPending = true;
    shard.restartOnFailure(
        shard
            .pool()
            .acquireBackend(BackendPool.Purpose.SHARED, settings)
            .handle(
                (backend, failure) -> {
                  if (failure == null) {
                    shard.barrier().runWhenLowered(() -> sendBatch(backend));
                  } else {
                    failQueue(SqlException.from(failure));
                  }
                  return backend;
                }));
  }

  private void scheduleSpill() {
    if (!spillScheduled) {
      spillScheduled = true;
      shard
          .runtime()
          .getEventLoop()
          .schedule(
              () -> {
                spillScheduled = false;
                scheduleDispatch();
              },
              SPILL_DELAY_NANOS,
              TimeUnit.NANOSECONDS);
    }
  }

  private void failQueue(SqlException error) {
    dispatchPending = false;
    while (!queue.isEmpty()) {
      queue.remove().fail(error);
    }
  }

  private void sendBatch(Backend backend) {
    dispatchPending = false;
    List<PendingStatement> batch = takeBatch();
    if (batch.isEmpty()) {
      shard.pool().releaseBackend(BackendPool.Purpose.SHARED, backend);
      return;
    }
    var commands = new ArrayList<Command>(batch.size() + 1);
    for (PendingStatement statement : batch) {
      // A read has no effect, so it may be cancelled or time out while the shard is stalled.
      statement.running = writes;
      Command command = statement.createCommand();
      if (writes) {
        busyBuckets = busyBuckets.union(statement.request.buckets());
      } else {
        command.withByteLimit(PendingStatement.MAX_REPLY_BYTES);
      }
      commands.add(command);
    }
    if (writes) {
      commands.add(CommitCounter.createXidCommand());
    }
    runningCount++;
    lastSendNanos = System.nanoTime();
    shard.barrier().beginBatch();
    shard.restartOnFailure(
        backend
            .runExchange(commands)
            .thenAccept(
                outcome -> {
                  endBatch(backend, batch);
                  if (writes) {
                    finishWrites(batch, commands, outcome);
                  } else {
                    finishReads(batch, commands, outcome);
                  }
                  shard.barrier().endBatch();
                  scheduleDispatch();
                }));
    scheduleDispatch();
  }

  private List<PendingStatement> takeBatch() {
    var batch = new ArrayList<PendingStatement>(Math.min(queue.size(), nextBatchLimit));
    var blocked = new ArrayList<PendingStatement>();
    while (batch.size() < nextBatchLimit
        && blocked.size() < 4 * MAX_BATCH_SIZE
        && !queue.isEmpty()) {
      PendingStatement statement = queue.remove();
      if (statement.abortError != null) {
        statement.fail(statement.abortError);
      } else if (shard.barrier().isStale(statement)) {
        statement.finish(new NotExecuted(Reason.STALE_CATALOG));
      } else if (!busyBuckets.isEmpty() && busyBuckets.intersects(statement.request.buckets())) {
        blocked.add(statement);
      } else {
        batch.add(statement);
      }
    }
    requeueStatements(blocked);
    nextBatchLimit = MAX_BATCH_SIZE;
    return batch;
  }

  private void endBatch(Backend backend, List<PendingStatement> batch) {
    runningCount--;
    shard.pool().releaseBackend(BackendPool.Purpose.SHARED, backend);
    for (PendingStatement statement : batch) {
      statement.running = false;
      busyBuckets =
          runningCount == 0 ? BucketSet.EMPTY : busyBuckets.subtract(statement.request.buckets());
    }
  }

  private void finishReads(List<PendingStatement> batch, List<Command> commands, Outcome outcome) {
    int failedIndex = outcome.completedCount();
    SqlException error = outcome.error();
    if (error != null && failedIndex == batch.size()) {
      batch.forEach(isolatedRunner);
      return;
    }
    for (int index = 0; index < failedIndex; index++) {
      PendingStatement statement = batch.get(index);
      Command command = commands.get(index);
      statement.finish(
          command.hasOverflowed()
              ? new NotExecuted(Reason.NEEDS_PORTAL)
              : statement.createReply(command, 0));
    }
    if (error != null) {
      requeueStatements(batch.subList(failedIndex + 1, batch.size()));
      handleFailure(batch.get(failedIndex), error, true);
    }
  }

  private void finishWrites(List<PendingStatement> batch, List<Command> commands, Outcome outcome) {
    int failedIndex = outcome.completedCount();
    SqlException error = outcome.error();
    if (error == null) {
      long commitCounter = shard.commitCounter().recordCommit(commands.getLast());
      for (int index = 0; index < batch.size(); index++) {
        PendingStatement statement = batch.get(index);
        Command command = commands.get(index);
        statement.finish(
            command.hasOverflowed()
                ? new Failed(PendingStatement.createOverflowError(SqlState.OUTCOME_UNKNOWN))
                : statement.createReply(command, commitCounter));
      }
    } else if (failedIndex >= batch.size()) {
      batch.forEach(isolatedRunner);
    } else {
      requeueStatements(batch.subList(failedIndex + 1, batch.size()));
      requeueStatements(batch.subList(0, failedIndex));
      if (failedIndex > 0) {
        // The statements that succeeded replay by themselves, so later failures cannot starve them.
        nextBatchLimit = failedIndex;
      }
      handleFailure(batch.get(failedIndex), error, failedIndex == 0);
    }
  }

  /** {@code independent} is false if the statement saw writes that have now been rolled back. */
  private void handleFailure(PendingStatement statement, SqlException error, boolean independent) {
    boolean timedOut = error.hasSqlState(SqlState.QUERY_CANCELED);
    statement.profile.slow |= timedOut;
    if (independent && !timedOut && !error.hasSqlState(SqlState.LOCK_NOT_AVAILABLE)) {
      statement.fail(error);
    } else {
      isolatedRunner.accept(statement);
    }
  }

  private void requeueStatements(List<PendingStatement> statements) {
    for (int index = statements.size() - 1; index >= 0; index--) {
      queue.addFirst(statements.get(index));
    }
  }
}
