package io.kiloshard.agent.batch;

import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.Outcome;
import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.pacing.ShardMetrics;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Autocommit statements that run as one implicit transaction. The reads come first, so that none
 * sees a write that may yet be rolled back.
 */
final class Batch {
  private final List<PendingStatement> statements;
  private final List<Command> commands;
  private final int readCount;

  /**
   * The index in {@code commands} of each statement's own command, which follows its start times.
   */
  private final int[] commandIndexes;

  Batch(List<PendingStatement> reads, List<PendingStatement> writes) {
    readCount = reads.size();
    statements = reads;
    statements.addAll(writes);
    commands = new ArrayList<>(statements.size() + 1);
    commandIndexes = new int[statements.size()];
    for (int index = 0; index < statements.size(); index++) {
      PendingStatement statement = statements.get(index);
      statement.appendStartTimes(commands);
      commandIndexes[index] = commands.size();
      // A read has no effect, so it may be cancelled or time out while the shard is stalled.
      statement.running = statement.mayWrite();
      Command command = statement.createCommand();
      commands.add(
          statement.running ? command : command.withByteLimit(PendingStatement.MAX_REPLY_BYTES));
    }
    if (hasWrites()) {
      commands.add(CommitCounter.createMarkCommand());
    }
  }

  List<Command> getCommands() {
    return commands;
  }

  BucketSet getWrittenBuckets() {
    BucketSet buckets = BucketSet.EMPTY;
    for (int index = readCount; index < statements.size(); index++) {
      buckets = buckets.union(statements.get(index).request.buckets());
    }
    return buckets;
  }

  void recordLatencies(ShardMetrics metrics, long nowNanos) {
    for (PendingStatement statement : statements) {
      metrics.recordLatency(nowNanos - statement.receivedNanos);
    }
  }

  /** Returns how many writes succeeded before a failure rolled them back. */
  int countUndoneWrites(Outcome outcome) {
    int failedIndex = countCompletedStatements(outcome);
    return failedIndex < statements.size() ? Math.max(0, failedIndex - readCount) : 0;
  }

  /** Replies to the statements that have a result, and returns those to queue again. */
  List<PendingStatement> finishStatements(
      Outcome outcome, CommitCounter commitCounter, Consumer<PendingStatement> isolatedRunner) {
    SqlException error = outcome.error();
    int failedIndex = countCompletedStatements(outcome);
    long counter =
        error == null && hasWrites() ? commitCounter.recordCommit(commands.getLast()) : 0;
    var retries = new ArrayList<PendingStatement>();
    for (int index = 0; index < statements.size(); index++) {
      PendingStatement statement = statements.get(index);
      statement.running = false;
      if (error == null) {
        statement.completeWithReply(createReply(index, counter));
      } else if (failedIndex >= statements.size()) {
        isolatedRunner.accept(statement);
      } else if (index == failedIndex) {
        handleFailure(index, error, isolatedRunner);
      } else if (index < failedIndex && index < readCount) {
        statement.completeWithReply(createReply(index, 0));
      } else {
        retries.add(statement);
      }
    }
    return retries;
  }

  private int countCompletedStatements(Outcome outcome) {
    int count = statements.size();
    while (count > 0 && commandIndexes[count - 1] >= outcome.completedCount()) {
      count--;
    }
    return count;
  }

  private boolean hasWrites() {
    return statements.size() > readCount;
  }

  private ShardReply createReply(int index, long commitCounter) {
    Command command = commands.get(commandIndexes[index]);
    if (!command.hasOverflowed()) {
      return statements.get(index).createReply(command, index < readCount ? 0 : commitCounter);
    }
    return index < readCount
        ? new NotExecuted(Reason.NEEDS_PORTAL)
        : new Failed(PendingStatement.createOverflowError(SqlState.OUTCOME_UNKNOWN));
  }

  /** An error is final unless the batch's timeouts or its earlier writes can have caused it. */
  private void handleFailure(
      int index, SqlException error, Consumer<PendingStatement> isolatedRunner) {
    PendingStatement statement = statements.get(index);
    if (error.hasSqlState(SqlState.QUERY_CANCELED)) {
      statement.profile.recordBatchTimeout();
    }
    if (error.hasTimeoutSqlState() || index > readCount) {
      isolatedRunner.accept(statement);
    } else {
      statement.completeWithError(error);
    }
  }
}
