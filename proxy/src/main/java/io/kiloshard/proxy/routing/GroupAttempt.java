package io.kiloshard.proxy.routing;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.RepeatedCalls;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.RoutingIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the calls of consecutive statements to all their shards at once, and finds how many results
 * equal those of running the statements in order. No call is retried. See journal/pipelines.md.
 */
final class GroupAttempt {
  private static final long MAX_RESULT_BYTES = 4 << 20;

  private static final class Slot {
    final RoutedCall routed;
    @Nullable Result result;

    /** Whether no commit on the call's rows overlapped the attempt. */
    boolean isQuiet;

    Slot(RoutedCall routed) {
      this.routed = routed;
    }
  }

  private final SessionGateway session;
  private final List<List<Slot>> slotsByStatement = new ArrayList<>();
  private final Map<Integer, List<Slot>> slotsByShard = new LinkedHashMap<>();
  private final Map<Integer, List<ShardCall>> callsByShard = new HashMap<>();
  private boolean needsTransaction;
  private long startNanos;
  private long resultBytes;
  private boolean hasFailedCall;

  GroupAttempt(SessionGateway session, List<RoutedStatement> statements) {
    this.session = session;
    Transaction transaction = session.getTransaction();
    RoutingIndex routing = session.getClient().getView().getRouting();
    for (RoutedStatement statement : statements) {
      var slots = new ArrayList<Slot>(statement.calls().size());
      for (RoutedCall routed : statement.calls()) {
        int shardId =
            routed.bucket() == RoutedCall.ANY_SHARD
                ? session.getClient().chooseShard()
                : routing.getOwner(routed.bucket());
        needsTransaction |=
            !routed.isRead() || transaction != null && transaction.hasWritten(shardId);
        var slot = new Slot(routed);
        slots.add(slot);
        slotsByShard.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(slot);
      }
      slotsByStatement.add(slots);
    }
  }

  /** Whether some call runs in the session's transaction, which a rejected result then spoils. */
  boolean needsTransaction() {
    return needsTransaction;
  }

  Set<Integer> getShardIds() {
    return slotsByShard.keySet();
  }

  /** Returns the most requests that one shard gets in sequence if the calls need a transaction. */
  int countRoundTrips() {
    return slotsByShard.keySet().stream()
        .mapToInt(shardId -> getCalls(shardId).size())
        .max()
        .orElse(0);
  }

  /** Completes when no call is in progress. The future never fails. */
  CompletableFuture<?> sendCalls(SessionSettings settings) {
    startNanos = Environment.getNanos();
    var dispatcher = new Dispatcher(session, session.getTransaction(), settings, null);
    var replies = new ArrayList<CompletableFuture<Void>>();
    slotsByShard.forEach(
        (shardId, slots) -> {
          if (needsTransaction) {
            replies.add(sendInOrder(dispatcher, shardId, slots));
            return;
          }
          for (Slot slot : slots) {
            replies.add(sendCall(dispatcher, shardId, List.of(slot), slot.routed.call()));
          }
        });
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns the results of the statements before the first that has none. */
  List<Result> listResults() {
    var results = new ArrayList<Result>(slotsByStatement.size());
    for (List<Slot> slots : slotsByStatement) {
      var callResults = new ArrayList<Result>(slots.size());
      for (Slot slot : slots) {
        if (slot.result == null) {
          return results;
        }
        callResults.add(slot.result);
      }
      results.add(RoutedStatement.combineResults(callResults));
    }
    return results;
  }

  /**
   * Returns the results that are valid in the order of the statements. A quiet result is valid at
   * the start of the attempt, and a locked one at its end. One other result fits between them.
   */
  List<Result> listOrderedResults() {
    List<Result> results = listResults();
    if (needsTransaction && slotsByShard.size() == 1) {
      return results;
    }
    int count = 0;
    while (count < results.size()
        && slotsByStatement.get(count).stream().allMatch(slot -> slot.isQuiet)) {
      count++;
    }
    count = Math.min(count + 1, results.size());
    while (count < results.size()
        && slotsByStatement.get(count).stream().allMatch(GroupAttempt::isLocked)) {
      count++;
    }
    return results.subList(0, count);
  }

  private static boolean isLocked(Slot slot) {
    return slot.result != null && slot.routed.isLockedResult(slot.result);
  }

  private List<ShardCall> getCalls(int shardId) {
    return callsByShard.computeIfAbsent(
        shardId,
        _ ->
            RepeatedCalls.combineRuns(
                Objects.requireNonNull(slotsByShard.get(shardId)).stream()
                    .map(slot -> slot.routed.call())
                    .toList()));
  }

  private CompletableFuture<Void> sendInOrder(
      Dispatcher dispatcher, int shardId, List<Slot> slots) {
    CompletableFuture<Void> chain = CompletableFuture.allOf();
    int startIndex = 0;
    for (ShardCall call : getCalls(shardId)) {
      List<Slot> run = slots.subList(startIndex, startIndex + call.executionCount());
      startIndex += run.size();
      chain =
          chain.thenCompose(
              _ ->
                  hasFailedCall
                      ? CompletableFuture.allOf()
                      : sendCall(dispatcher, shardId, run, call));
    }
    return chain;
  }

  private CompletableFuture<Void> sendCall(
      Dispatcher dispatcher, int shardId, List<Slot> slots, ShardCall call) {
    int bucket = slots.getFirst().routed.bucket();
    BucketSet buckets =
        slots.size() > 1
            ? BucketSet.of(slots.stream().mapToInt(slot -> slot.routed.bucket()).toArray())
            : bucket == RoutedCall.ANY_SHARD ? BucketSet.EMPTY : BucketSet.of(bucket);
    return Futures.callSafely(() -> dispatcher.sendOnce(shardId, buckets, call))
        .handle(
            (reply, _) -> {
              recordReply(shardId, slots, reply);
              return null;
            });
  }

  /** A portal, a notice or an error is left to an execution of the statement by itself. */
  private void recordReply(int shardId, List<Slot> slots, @Nullable ShardReply reply) {
    if (!(reply instanceof ShardReply.Completed completed)
        || completed.portalId() != 0
        || !completed.notices().isEmpty()
        || resultBytes + completed.rows().length() > MAX_RESULT_BYTES) {
      hasFailedCall = true;
      return;
    }
    resultBytes += completed.rows().length();
    session.getStatistics().recordReply(shardId, completed);
    boolean isQuiet =
        ReadScope.precedesStart(completed.quietNanos(), Environment.getNanos() - startNanos);
    List<Result> results =
        RepeatedCalls.splitResult(new Result(completed.rows(), completed.commandTag(), null));
    for (int index = 0; index < slots.size(); index++) {
      slots.get(index).result = results.get(index);
      slots.get(index).isQuiet = isQuiet;
    }
  }
}
