package io.kiloshard.proxy.transaction;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.PartState;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.RetryState;
import io.kiloshard.proxy.transport.ShardTransport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Commits one transaction on the shards that it wrote. It stores nothing. */
public final class CommitCoordinator {
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long RETRY_TIMEOUT_MILLIS =
      TimeUnit.NANOSECONDS.toMillis(RetryState.TIMEOUT_NANOS);

  private static final long REDELIVERY_DELAY_MILLIS = 1000;
  private static final int MAX_REDELIVERY_COUNT = 600;

  private final ShardTransport transport;
  private final TransactionId transactionId;
  private final CommitPlan plan;
  private final List<Integer> preparedShardIds;
  private @Nullable CompletableFuture<Void> retryTimeout;

  /** The commit counters of the previous step's shards, which the next step stores as a witness. */
  private final Map<Integer, Long> partnerCounters = new HashMap<>();

  /** The highest proposal of the prepared parts, and then the commit timestamp. */
  private long timestamp;

  public CommitCoordinator(ShardTransport transport, TransactionId transactionId, CommitPlan plan) {
    this.transport = transport;
    this.transactionId = transactionId;
    this.plan = plan;
    preparedShardIds = plan.listPreparedShardIds();
  }

  /**
   * Succeeds once every part has committed, so that no shard needs another to recover it. After a
   * timeout, a part on an unavailable shard may still be prepared behind its fence. It fails with
   * class 08 if any part may have committed, and with another class only if none ever will.
   */
  public CompletableFuture<Void> commit() {
io.kiloshard.core.concurrent.Experiment.count("protocol");
    if (preparedShardIds.isEmpty()) {
      return sendStep(getDecisionShardId(), Step.COMMIT).thenCompose(this::finishLocalCommit);
    }
    return sendToPreparedShards(shardId -> sendStep(shardId, Step.PREPARE))
        .thenCompose(plan.isOneRound() ? this::finishOneRound : this::sendDecision);
  }

  private CompletableFuture<Void> finishLocalCommit(ShardReply reply) {
    if (reply instanceof Completed) {
      return CompletableFuture.completedFuture(null);
    }
    return reply.isOutcomeUnknown()
        ? CompletableFuture.failedFuture(createUnknownOutcomeError())
        : abortTransaction(reply);
  }

  private CompletableFuture<Void> sendDecision(List<ShardReply> replies) {
    for (ShardReply reply : replies) {
      if (!(reply instanceof Completed)) {
        return abortTransaction(reply);
      }
    }
    recordPreparedParts(replies);
    return sendStep(getDecisionShardId(), Step.COMMIT_WITH_DECISION)
        .thenCompose(
            reply -> {
              if (reply instanceof Completed decision) {
                return applyDecision(decision);
              }
              return reply.isOutcomeUnknown() ? resolveDecision() : abortTransaction(reply);
            });
  }

  private CompletableFuture<Void> resolveDecision() {
    return sendUntilCompleted(getDecisionShardId(), Step.RESOLVE)
        .thenCompose(
            reply -> {
              if (hasState(reply, PartState.COMMITTED)) {
                return applyDecision((Completed) reply);
              }
              // A missing decision row proves nothing here: while this proxy was paused, the agents
              // may have committed every part and collected the row.
              throw createUnknownOutcomeError();
            });
  }

  private CompletableFuture<Void> applyDecision(Completed decision) {
    timestamp = decision.timestamp();
    partnerCounters.clear();
    partnerCounters.put(getDecisionShardId(), decision.commitCounter());
    return commitPreparedShards();
  }

  /** A part whose reply was lost may be prepared, so that alone allows no rollback. */
  private CompletableFuture<Void> finishOneRound(List<ShardReply> replies) {
    boolean isComplete = true;
    for (ShardReply reply : replies) {
      if (reply.isOutcomeUnknown()) {
        isComplete = false;
      } else if (!(reply instanceof Completed)) {
        return abortTransaction(reply);
      }
    }
    if (!isComplete) {
      return withdrawParts(listShardsWithoutReply(replies));
    }
    recordPreparedParts(replies);
    return commitPreparedShards();
  }

  /**
   * One withdrawn part is enough, because no shard commits before it knows that all are prepared.
   */
  private CompletableFuture<Void> withdrawParts(List<Integer> silentShardIds) {
    var shardIds = new ArrayList<>(preparedShardIds);
    shardIds.removeAll(silentShardIds);
    return Futures.mapConcurrently(shardIds, shardId -> sendStep(shardId, Step.WITHDRAW))
        .thenCompose(
            replies ->
                replies.stream()
                    .filter(PartState::isWithdrawal)
                    .findFirst()
                    .map(this::abortTransaction)
                    .orElseGet(this::resolveOneRound));
  }

  private CompletableFuture<Void> resolveOneRound() {
    return sendToPreparedShards(shardId -> sendUntilCompleted(shardId, Step.RESOLVE))
        .thenCompose(
            replies -> {
              if (replies.stream().anyMatch(reply -> hasState(reply, PartState.COMMITTED))
                  || replies.stream().allMatch(reply -> hasState(reply, PartState.PREPARED))) {
                recordPreparedParts(replies);
                return commitPreparedShards();
              }
              if (replies.stream().noneMatch(reply -> hasState(reply, PartState.ABSENT))) {
                throw createUnknownOutcomeError();
              }
              return confirmRollback();
            });
  }

  /** See {@link PartState#ABSENT}. */
  private CompletableFuture<Void> confirmRollback() {
    return sendToPreparedShards(shardId -> sendStep(shardId, Step.RESOLVE))
        .thenCompose(
            replies ->
                abortTransaction(
                    replies.stream()
                        .filter(reply -> hasState(reply, PartState.PREPARED))
                        .findFirst()
                        .orElseThrow(this::createUnknownOutcomeError)));
  }

  private void recordPreparedParts(List<ShardReply> replies) {
    for (int index = 0; index < replies.size(); index++) {
      if (replies.get(index) instanceof Completed part) {
        timestamp = Math.max(timestamp, part.timestamp());
        partnerCounters.put(preparedShardIds.get(index), part.commitCounter());
      }
    }
  }

  private CompletableFuture<Void> commitPreparedShards() {
    return sendToPreparedShards(shardId -> sendUntilCompleted(shardId, Step.COMMIT_PREPARED))
        .thenAccept(
            replies -> {
              List<Integer> missingShardIds = listShardsWithoutReply(replies);
              missingShardIds.forEach(shardId -> redeliverCommit(shardId, MAX_REDELIVERY_COUNT));
              // Only a committed part is evidence that another shard's old disk lacks a PREPARE.
              if (missingShardIds.size() == plan.tablesByShard().size()
                  || plan.changesCatalog() && !missingShardIds.isEmpty()) {
                throw createUnknownOutcomeError();
              }
            });
  }

  private List<Integer> listShardsWithoutReply(List<ShardReply> replies) {
    return IntStream.range(0, replies.size())
        .filter(index -> !(replies.get(index) instanceof Completed))
        .mapToObj(preparedShardIds::get)
        .toList();
  }

  /** Lets a shard that returns finish its part, even if the other shards are down by then. */
  private void redeliverCommit(int shardId, int remainingCount) {
    transport
        .scheduleDelay(REDELIVERY_DELAY_MILLIS)
        .thenCompose(_ -> sendStep(shardId, Step.COMMIT_PREPARED))
        .thenAccept(
            reply -> {
              if (!(reply instanceof Completed) && remainingCount > 1) {
                redeliverCommit(shardId, remainingCount - 1);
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
    return Futures.mapConcurrently(List.copyOf(plan.tablesByShard().keySet()), this::rollbackPart)
        .thenCompose(_ -> CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<ShardReply> rollbackPart(int shardId) {
    CompletableFuture<ShardReply> rollback = sendStep(shardId, Step.ROLLBACK);
    return preparedShardIds.contains(shardId)
        ? rollback.thenCompose(_ -> sendStep(shardId, Step.ROLLBACK_PREPARED))
        : rollback;
  }

  private CompletableFuture<List<ShardReply>> sendToPreparedShards(
      Function<Integer, CompletableFuture<ShardReply>> sender) {
    return Futures.mapConcurrently(preparedShardIds, sender);
  }

  private CompletableFuture<ShardReply> sendUntilCompleted(int shardId, Step step) {
    return sendStep(shardId, step)
        .thenCompose(
            reply ->
                reply instanceof Completed || hasRetryTimedOut()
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
        new End(
            shardId,
            step,
            transactionId,
            plan.decisionShardIds(),
            timestamp,
            plan.findRemoteTables(shardId),
            plan.findRemoteBuckets(shardId),
            Map.copyOf(partnerCounters)));
  }

  private int getDecisionShardId() {
    return plan.decisionShardIds().getFirst();
  }

  private static boolean hasState(ShardReply reply, PartState state) {
    return reply instanceof Completed completed && PartState.fromReply(completed) == state;
  }

  private SqlException createUnknownOutcomeError() {
    return new SqlException(
            SqlState.OUTCOME_UNKNOWN,
            "a shard became unavailable during the commit of transaction " + transactionId)
        .withHint(
            "The transaction ends with all of its writes or none. Read the data to learn which.");
  }
}
