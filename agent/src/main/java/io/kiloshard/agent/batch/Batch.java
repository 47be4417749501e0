package io.kiloshard.agent.batch;

import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.Outcome;
import io.kiloshard.agent.cache.ReplyFence;
import io.kiloshard.agent.cache.WrittenKeys;
import io.kiloshard.agent.commit.CommitPipeline.OpenTransaction;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.agent.pacing.ShardMetrics;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TableSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Autocommit statements that run as one transaction. The reads come first, so that none sees a
 * write that may yet be rolled back. Writes that often fail come last, each under a savepoint.
 */
final class Batch {
  private static final ShardStatement BEGIN = Command.createStatement("BEGIN");
  private static final ShardStatement SAVEPOINT = Command.createStatement("SAVEPOINT batch");
  private static final ShardStatement ROLLBACK_TO_SAVEPOINT =
      Command.createStatement("ROLLBACK TO batch");

  /** Their commands come first. Their reads are not in {@code statements}. */
  private final List<ReadGroup> groups;

  private final List<PendingStatement> statements;
  private final List<Command> commands;
  private final int readCount;

  /** The index in {@code commands} of the first group's command. */
  private final int firstGroupIndex;

  /**
   * The index in {@code commands} of each statement's own command, which follows its start times.
   */
  private final int[] commandIndexes;

  /** The index of the first statement with a savepoint, which all later ones have too. */
  private final int guardedIndex;

  final long startNanos = Environment.getNanos();

  /** The count of the first {@code statements} that were answered before the commit. */
  private int finishedCount;

  /** The combined reads to queue again. Null until the groups are finished. */
  private @Nullable List<PendingStatement> groupRetries;

  private ReplyFence.@Nullable Commit fencedCommit;
  private long commitTimestamp;
  private long commitCounter;

  Batch(List<PendingStatement> reads, List<PendingStatement> writes, boolean combinesReads) {
    for (PendingStatement read : reads) {
      read.beginWait(WaitReason.POSTGRESQL, startNanos);
    }
    groups = combinesReads ? ReadGroup.extractGroups(reads) : List.of();
    readCount = reads.size();
    statements = reads;
    var guardedWrites = new ArrayList<PendingStatement>(0);
    for (PendingStatement write : writes) {
      (writes.size() > 1 && write.profile.violatesConstraintsOften() ? guardedWrites : statements)
          .add(write);
    }
    guardedIndex = statements.size();
    statements.addAll(guardedWrites);
    commands = new ArrayList<>(statements.size());
    commandIndexes = new int[statements.size()];
    if (hasGuardedWrites()) {
      commands.add(new Command(BEGIN));
    }
    firstGroupIndex = commands.size();
    groups.forEach(group -> commands.add(group.command()));
    for (int index = 0; index < statements.size(); index++) {
      if (index >= guardedIndex) {
        appendSavepoint(/* followsGuardedWrite= */ index > guardedIndex);
      }
      appendStatement(index);
    }
    if (hasGuardedWrites()) {
      appendSavepoint(/* followsGuardedWrite= */ true);
    }
  }

  boolean isEmpty() {
    return commands.isEmpty();
  }

  /**
   * Runs the statements, and leaves {@code backend} outside a transaction. Writes commit in a
   * second exchange, because their timestamp must follow those of all commits that they have read.
   * The reads are answered between the two exchanges.
   */
  CompletableFuture<Outcome> runCommands(
      ShardResources shard, Backend backend, BucketSet writtenBuckets) {
    if (!hasWrites()) {
      return backend.runExchange(commands);
    }
    return (hasGuardedWrites() ? backend.runExchange(commands) : backend.runOpenExchange(commands))
        .thenCompose(
            outcome ->
                (hasGuardedWrites() ? backend.isInValidTransaction() : outcome.error() == null)
                    ? commitWrites(shard, backend, writtenBuckets)
                    : backend.rollBack().thenApply(_ -> outcome));
  }

  private CompletableFuture<Outcome> commitWrites(
      ShardResources shard, Backend backend, BucketSet writtenBuckets) {
    long nowNanos = Environment.getNanos();
    finishReads(shard.metrics(), nowNanos);
    var keys = new WrittenKeys();
    setWritesMayBeVisible(true);
    TableSet tables = TableSet.EMPTY;
    BucketSet buckets = writtenBuckets;
    for (PendingStatement write : statements.subList(readCount, statements.size())) {
      write.beginWait(WaitReason.COMMIT, nowNanos);
      keys.addKey(write.request.buckets(), write.request.call().keyHash());
      tables = tables.union(write.profile.writtenTables);
      buckets = write.request.buckets().isEmpty() ? BucketSet.ALL : buckets;
    }
    fencedCommit = shard.writes().beginBatch(keys);
    var writes = new WriteSet();
    writes.addRows(new Footprint(tables, buckets, ShardCall.ANY_KEY));
    return shard
        .isolation()
        .commitLocally(
            writes,
            timestamp ->
                shard.commits().commit(new OpenTransaction(backend), timestamp, List.of(), writes))
        .thenApply(
            reply -> {
              if (reply instanceof Failed(SqlException error)) {
                return new Outcome(commands.size(), error);
              }
              commitCounter = ((Completed) reply).commitCounter();
              commitTimestamp = ((Completed) reply).timestamp();
              return new Outcome(commands.size(), null);
            });
  }

  /** The reads ran before the writes, so their results hold whether or not those commit. */
  private void finishReads(ShardMetrics metrics, long nowNanos) {
    recordLatencies(metrics, nowNanos, readCount);
    groupRetries = finishGroups(new Outcome(commands.size(), null), metrics);
    for (; finishedCount < readCount; finishedCount++) {
      statements.get(finishedCount).completeWithReply(createReply(finishedCount));
    }
  }

  /** Releases the replies that may reveal the writes. Must follow {@link #finishStatements}. */
  void finishCommit() {
    if (fencedCommit != null) {
      fencedCommit.finish();
    }
  }

  private void appendStatement(int index) {
    PendingStatement statement = statements.get(index);
    statement.appendStartTimes(commands);
    commandIndexes[index] = commands.size();
    // A read has no effect, so it may be cancelled or time out while the shard is stalled.
    if (statement.mayWrite()) {
      statement.beginWait(WaitReason.POSTGRESQL, startNanos);
      statement.beginExecution(WaitReason.POSTGRESQL);
    }
    Command command = statement.createCommand();
    commands.add(
        statement.mayWrite() ? command : command.withByteLimit(PendingStatement.MAX_REPLY_BYTES));
  }

  /**
   * After an error PostgreSQL skips the SAVEPOINT, so ROLLBACK TO undoes the preceding write if
   * that has failed, and nothing otherwise. Before the first savepoint it fails, as does all that
   * follows.
   */
  private void appendSavepoint(boolean followsGuardedWrite) {
    commands.add(new Command(SAVEPOINT).withSync(followsGuardedWrite));
    commands.add(new Command(ROLLBACK_TO_SAVEPOINT));
  }

  private boolean hasGuardedWrites() {
    return guardedIndex < statements.size();
  }

  /** Sets whether reads can see the writes. The batch's own reads cannot. */
  void setWritesMayBeVisible(boolean value) {
    for (PendingStatement write : statements.subList(readCount, statements.size())) {
      if (write.batchedCommit != null) {
        write.batchedCommit.setMayBeVisible(value);
      }
    }
  }

  BucketSet getWrittenBuckets() {
    BucketSet buckets = BucketSet.EMPTY;
    for (int index = readCount; index < statements.size(); index++) {
      buckets = buckets.union(statements.get(index).request.buckets());
    }
    return buckets;
  }

  void recordLatencies(ShardMetrics metrics, long nowNanos) {
    recordLatencies(metrics, nowNanos, statements.size());
  }

  private void recordLatencies(ShardMetrics metrics, long nowNanos, int endIndex) {
    for (ReadGroup group : groupRetries == null ? groups : List.<ReadGroup>of()) {
      group.reads().forEach(read -> recordLatency(metrics, read, nowNanos));
    }
    for (PendingStatement statement : statements.subList(finishedCount, endIndex)) {
      recordLatency(metrics, statement, nowNanos);
    }
  }

  private static void recordLatency(
      ShardMetrics metrics, PendingStatement statement, long nowNanos) {
    statement.endWait(nowNanos);
    metrics.recordLatency(nowNanos - statement.receivedNanos);
  }

  /** Returns how many writes succeeded before a failure rolled them back. */
  int countUndoneWrites(Outcome outcome) {
    int failedIndex = countCompletedStatements(outcome);
    return failedIndex < statements.size() ? Math.max(0, failedIndex - readCount) : 0;
  }

  /** Replies to the combined reads that have a result, and returns those to queue again. */
  List<PendingStatement> finishGroups(Outcome outcome, ShardMetrics metrics) {
    if (groupRetries != null) {
      return groupRetries;
    }
    var retries = new ArrayList<PendingStatement>();
    int completedCount = outcome.completedCount() - firstGroupIndex;
    for (int index = 0; index < groups.size(); index++) {
      ReadGroup group = groups.get(index);
      if (index == completedCount) {
        group.policy().recordFailure();
      }
      if (index < completedCount && group.completeReads()) {
        metrics.combinedReads.increment(group.reads().size());
      } else {
        retries.addAll(group.reads());
      }
    }
    return retries;
  }

  /** Replies to the other statements that have a result, and returns those to queue again. */
  List<PendingStatement> finishStatements(
      Outcome outcome, Consumer<PendingStatement> isolatedRunner) {
    SqlException error = outcome.error();
    int failedIndex = countCompletedStatements(outcome);
    var retries = new ArrayList<PendingStatement>();
    for (int index = finishedCount; index < statements.size(); index++) {
      PendingStatement statement = statements.get(index);
      statement.endExecution();
      if (error == null) {
        finishCommitted(index, isolatedRunner);
      } else if (!groups.isEmpty() && outcome.completedCount() < firstGroupIndex + groups.size()) {
        retries.add(statement);
      } else if (failedIndex >= statements.size()) {
        isolatedRunner.accept(statement);
      } else if (index == failedIndex) {
        handleFailure(index, error, isolatedRunner);
      } else if (index < failedIndex && index < readCount) {
        statement.completeWithReply(createReply(index));
      } else {
        retries.add(statement);
      }
    }
    return retries;
  }

  private void finishCommitted(int index, Consumer<PendingStatement> isolatedRunner) {
    SqlException error =
        index < guardedIndex ? null : commands.get(commandIndexes[index] + 1).getSegmentError();
    PendingStatement statement = statements.get(index);
    if (error == null) {
      statement.completeWithReply(createReply(index));
    } else if (error.isConstraintViolation()
        && !error.hasSqlState(SqlState.FOREIGN_KEY_VIOLATION)) {
      // The earlier writes that can have caused it have committed. But PostgreSQL checks an
      // unchanged foreign key only in a row that the same transaction has written.
      statement.completeWithError(error);
    } else {
      isolatedRunner.accept(statement);
    }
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

  private ShardReply createReply(int index) {
    statements.get(index).profile.recordBatchedRun();
    Command command = commands.get(commandIndexes[index]);
    if (!command.hasOverflowed()) {
      return index < readCount
          ? statements.get(index).createReply(command, 0)
          : new Completed(
                  command.getRows(),
                  command.getCommandTag(),
                  0,
                  command.getNotices(),
                  commitCounter)
              .withTimestamp(commitTimestamp);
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
