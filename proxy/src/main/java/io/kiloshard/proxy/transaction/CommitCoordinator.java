package io.kiloshard.proxy.transaction;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.RetryState;
import io.kiloshard.proxy.transport.ShardTransport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Commits one transaction on the shards that it wrote. It stores nothing. */
public final class CommitCoordinator {
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long RETRY_TIMEOUT_MILLIS =
      TimeUnit.NANOSECONDS.toMillis(RetryState.TIMEOUT_NANOS);

  private final ShardTransport transport;
  private final TransactionId transactionId;
  private final Map<Integer, TableSet> tablesByShard;
  private final int decisionShardId;
  private final List<Integer> preparedShardIds;
  private @Nullable CompletableFuture<Void> retryTimeout;

  /** The commit counters of the previous step's shards, which the next step stores as a witness. */
  private Map<Integer, Long> partnerCounters = new HashMap<>();

  /** The highest clock among the prepared parts, and then the commit timestamp. */
  private long timestamp;

  /**
   * Creates a coordinator. {@code tablesByShard} has the written tables, with the decision shard
   * first.
   */
  public CommitCoordinator(
      ShardTransport transport,
      TransactionId transactionId,
      SequencedMap<Integer, TableSet> tablesByShard) {
    this.tablesByShard = tablesByShard;
    List<Integer> writtenShardIds = List.copyOf(tablesByShard.keySet());
    this.transport = transport;
    this.transactionId = transactionId;
    decisionShardId = writtenShardIds.getFirst();
    preparedShardIds = writtenShardIds.subList(1, writtenShardIds.size());
  }

  /**
   * Succeeds once every part is visible. It fails with class 08 if any part may have committed, and
   * with another class only if none ever will.
   */
  public CompletableFuture<Void> commit() {
    if (preparedShardIds.isEmpty()) {
      return sendStep(decisionShardId, Step.COMMIT).thenCompose(this::finishLocalCommit);
    }
    return sendToPreparedShards(this::prepareShard)
        .thenCompose(
            failure ->
                failure.isPresent()
                    ? abortTransaction(failure.get())
                    : sendStep(decisionShardId, Step.COMMIT_WITH_DECISION)
                        .thenCompose(this::applyDecision));
  }

  private CompletableFuture<ShardReply> prepareShard(int shardId) {
    return sendStep(shardId, Step.PREPARE)
        .thenApply(
            reply -> {
              if (reply instanceof ShardReply.Completed completed) {
                timestamp = Math.max(timestamp, completed.timestamp());
                partnerCounters.put(shardId, completed.commitCounter());
              }
              return reply;
            });
  }

  private CompletableFuture<Void> finishLocalCommit(ShardReply reply) {
    if (reply instanceof ShardReply.Completed) {
      return CompletableFuture.completedFuture(null);
    }
    return reply.isOutcomeUnknown()
        ? CompletableFuture.failedFuture(createUnknownOutcomeError())
        : abortTransaction(reply);
  }

  private CompletableFuture<Void> applyDecision(ShardReply reply) {
    if (reply instanceof ShardReply.Completed completed) {
      return commitPreparedShards(completed);
    }
    return reply.isOutcomeUnknown() ? resolveDecision() : abortTransaction(reply);
  }

  private CompletableFuture<Void> resolveDecision() {
    return sendUntilCompleted(decisionShardId, Step.RESOLVE)
        .thenCompose(
            reply -> {
              if (reply instanceof ShardReply.Completed completed
                  && completed.commandTag().equals("COMMIT")) {
                return commitPreparedShards(completed);
              }
              // A missing decision row proves nothing here: while this proxy was paused, the agents
              // may have committed every part and collected the row.
              throw createUnknownOutcomeError();
            });
  }

  private CompletableFuture<Void> commitPreparedShards(ShardReply.Completed decision) {
    timestamp = decision.timestamp();
    partnerCounters = Map.of(decisionShardId, decision.commitCounter());
    return sendToPreparedShards(shardId -> sendUntilCompleted(shardId, Step.COMMIT_PREPARED))
        .thenAccept(
            failure -> {
              if (failure.isPresent()) {
                throw createUnknownOutcomeError();
              }
            });
  }

  /** Rolls back a transaction that cannot commit any more. The agents finish what this misses. */
  private CompletableFuture<Void> abortTransaction(ShardReply cause) {
    SqlException error =
        cause instanceof ShardReply.Failed failed && !cause.isOutcomeUnknown()
            ? failed.error()
            : new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "the transaction was rolled back because a shard became unavailable");
    CompletableFuture<ShardReply> rollback = sendStep(decisionShardId, Step.ROLLBACK);
    return sendToPreparedShards(
            shardId ->
                sendStep(shardId, Step.ROLLBACK)
                    .thenCompose(_ -> sendStep(shardId, Step.ROLLBACK_PREPARED)))
        .thenCompose(_ -> rollback)
        .thenCompose(_ -> CompletableFuture.failedFuture(error));
  }

  /** Waits for all replies, and returns the first that is not a success. */
  private CompletableFuture<Optional<ShardReply>> sendToPreparedShards(
      Function<Integer, CompletableFuture<ShardReply>> sender) {
    return Futures.mapConcurrently(preparedShardIds, sender)
        .thenApply(
            replies ->
                replies.stream()
                    .filter(reply -> !(reply instanceof ShardReply.Completed))
                    .findFirst());
  }

  private CompletableFuture<ShardReply> sendUntilCompleted(int shardId, Step step) {
    return sendStep(shardId, step)
        .thenCompose(
            reply ->
                reply instanceof ShardReply.Completed || hasRetryTimedOut()
                    ? CompletableFuture.completedFuture(reply)
                    : transport
                        .scheduleDelay(RETRY_DELAY_MILLIS)
                        .thenCompose(_ -> sendUntilCompleted(shardId, step)));
  }

  private boolean hasRetryTimedOut() {
    if (retryTimeout == null) {
      retryTimeout = transport.scheduleDelay(RETRY_TIMEOUT_MILLIS);
    }
    return retryTimeout.isDone();
  }

  private CompletableFuture<ShardReply> sendStep(int shardId, Step step) {
    return transport.sendRequest(
        new ShardRequest.End(
            shardId,
            step,
            transactionId,
            decisionShardId,
            timestamp,
            findRemoteTables(shardId),
            Map.copyOf(partnerCounters)));
  }

  private TableSet findRemoteTables(int shardId) {
    TableSet tables = TableSet.EMPTY;
    for (Map.Entry<Integer, TableSet> part : tablesByShard.entrySet()) {
      tables = part.getKey() == shardId ? tables : tables.union(part.getValue());
    }
    return tables;
  }

  private SqlException createUnknownOutcomeError() {
    return new SqlException(
            SqlState.OUTCOME_UNKNOWN,
            "a shard became unavailable during the commit of transaction " + transactionId)
        .withHint(
            "The transaction ends with all of its writes or none. Read the data to learn which.");
  }
}
