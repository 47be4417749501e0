package io.kiloshard.proxy.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.proxy.transport.RetryState;
import io.kiloshard.proxy.transport.ShardClient;
import io.kiloshard.proxy.transport.ShardTransport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Takes cuts in two rounds: the shards report their clocks, and then take their snapshots at a
 * timestamp above all of them. Cuts need no order among themselves, so each event loop has its own
 * coordinator. A shard that is unavailable is left out, and refuses the cut's statements later. A
 * transaction cannot take its cut again, so it first waits for a change of primary or a restart.
 */
public final class CutCoordinator {
  /** Doubles with each attempt. A lost proxy holds commits for twice as long. */
  private static final int ROUND_TIMEOUT_MILLIS = 150;

  private static final int MAX_ROUND_TIMEOUT_MILLIS = 2400;
  private static final int MAX_ATTEMPT_COUNT = 10;

  /** Longer than an agent needs to find that a decision shard is unreachable. */
  private static final long SILENCE_MILLIS = 1000;

  private static final long PRIMARY_POLL_MILLIS = 50;

  private final ShardTransport transport;

  /** Since when each shard has been missing from the cuts of transactions. */
  private final Map<Integer, Long> refusalStartNanos = new HashMap<>();

  /** Each has left a request unanswered for a long time, and is left out until it answers. */
  private final Set<Integer> silentShardIds = new HashSet<>();

  private final List<CompletableFuture<Cut>> waitingTransactions = new ArrayList<>();
  private boolean isTakingSharedCut;

  public CutCoordinator(ShardTransport transport) {
    this.transport = transport;
  }

  public static CutCoordinator of(ShardClient client) {
    return client.getService(CutCoordinator.class, CutCoordinator::new);
  }

  public CompletableFuture<Cut> takeCut(CutRequest request) {
    return runAttempt(request, 0);
  }

  /** Returns a cut that begins after this call. Transactions that wait together share one. */
  public CompletableFuture<Cut> takeSharedCut(Supplier<Collection<Integer>> shardIds) {
    var cut = new CompletableFuture<Cut>();
    waitingTransactions.add(cut);
    serveTransactions(shardIds);
    return cut;
  }

  private void serveTransactions(Supplier<Collection<Integer>> shardIds) {
    if (isTakingSharedCut || waitingTransactions.isEmpty()) {
      return;
    }
    isTakingSharedCut = true;
    List<CompletableFuture<Cut>> readers = List.copyOf(waitingTransactions);
    waitingTransactions.clear();
    takeTransactionCut(shardIds)
        .whenComplete(
            (cut, failure) -> {
              if (failure != null) {
                readers.forEach(reader -> reader.completeExceptionally(failure));
              } else {
                readers.forEach(_ -> cut.addReader());
                readers.forEach(reader -> reader.complete(cut));
                cut.release();
              }
              isTakingSharedCut = false;
              serveTransactions(shardIds);
            });
  }

  private CompletableFuture<Cut> takeTransactionCut(Supplier<Collection<Integer>> shardIds) {
    CutRequest request = CutRequest.forTransaction(shardIds.get());
    return takeCut(request)
        .thenCompose(
            cut -> {
              var missingShardIds = new HashSet<>(request.shardIds());
              cut.getShardIds().forEach(missingShardIds::remove);
              missingShardIds.addAll(cut.refusedShardIds);
              refusalStartNanos.keySet().retainAll(missingShardIds);
              boolean isWaiting = false;
              for (int shardId : missingShardIds) {
                long startNanos =
                    refusalStartNanos.computeIfAbsent(shardId, _ -> transport.getNanos());
                isWaiting |=
                    (transport.expectsShortOutage(shardId)
                            || (cut.unavailableShardIds.contains(shardId)
                                && transport.mayBeRestarting(shardId)))
                        && transport.getNanos() - startNanos < RetryState.TIMEOUT_NANOS;
              }
              if (!isWaiting) {
                return completedFuture(cut);
              }
              cut.release();
              return transport
                  .scheduleDelay(PRIMARY_POLL_MILLIS)
                  .thenCompose(_ -> takeTransactionCut(shardIds));
            });
  }

  private CompletableFuture<Cut> runAttempt(CutRequest request, int attemptIndex) {
    if (attemptIndex == MAX_ATTEMPT_COUNT) {
      return CompletableFuture.failedFuture(
          new SqlException(SqlState.UNAVAILABLE, "the shards did not take a snapshot in time")
              .withHint("The statement was not applied. Retry it later."));
    }
    List<Integer> shardIds =
        request.shardIds().stream().filter(shardId -> !silentShardIds.contains(shardId)).toList();
    var attempt =
        new Attempt(
            new Cut(transport, shardIds),
            Math.min(ROUND_TIMEOUT_MILLIS << attemptIndex, MAX_ROUND_TIMEOUT_MILLIS));
    return attempt
        .takeCut(request, shardIds)
        .thenCompose(
            isTaken -> {
              if (isTaken) {
                return completedFuture(attempt.cut);
              }
              // No commit is held while the slow shards are awaited.
              attempt.cut.release();
              return attempt
                  .findSilentShards()
                  .thenCompose(_ -> runAttempt(request, attemptIndex + 1));
            });
  }

  private final class Attempt {
    final Cut cut;

    private final int timeoutMillis;
    private final long startNanos = transport.getNanos();
    private final Map<Integer, CompletableFuture<?>> requests = new HashMap<>();

    Attempt(Cut cut, int timeoutMillis) {
      this.cut = cut;
      this.timeoutMillis = timeoutMillis;
    }

    CompletableFuture<Boolean> takeCut(CutRequest request, List<Integer> shardIds) {
      return runRound(
              shardIds,
              shardId -> request.createReservation(shardId, cut.getId(), 2 * timeoutMillis))
          .thenCompose(clocks -> clocks.map(this::takeSnapshots).orElse(completedFuture(false)));
    }

    private CompletableFuture<Boolean> takeSnapshots(Map<Integer, Completed> reservations) {
      long elapsedNanos = transport.getNanos() - startNanos;
      long timestamp = 0;
      for (Completed reservation : reservations.values()) {
        // After a restart or a move, a clock can be below the timestamps of the shard's rows.
        if (!ReadScope.precedesStart(reservation.quietNanos(), elapsedNanos)) {
          return completedFuture(false);
        }
        timestamp = Math.max(timestamp, reservation.timestamp() + 1);
      }
      long cutTimestamp = timestamp;
      return runRound(
              reservations.keySet(),
              shardId -> new ShardRequest.TakeCut(shardId, cut.getId(), cutTimestamp))
          .thenApply(replies -> replies.isPresent() && replies.get().size() == reservations.size());
    }

    /** Returns the successful replies, or nothing if some shard has not answered in time. */
    private CompletableFuture<Optional<Map<Integer, Completed>>> runRound(
        Collection<Integer> shardIds, IntFunction<ShardRequest> requestFactory) {
      var replies = new LinkedHashMap<Integer, Completed>();
      for (int shardId : shardIds) {
        CompletableFuture<ShardReply> reply = transport.sendRequest(requestFactory.apply(shardId));
        requests.put(
            shardId,
            reply.thenAccept(
                received -> {
                  if (received instanceof Completed completed) {
                    replies.put(shardId, completed);
                  } else {
                    cut.refusedShardIds.add(shardId);
                    if (received.isOutcomeUnknown()
                        || (received instanceof ShardReply.NotExecuted refusal
                            && refusal.reason() == ShardReply.Reason.UNAVAILABLE)) {
                      cut.unavailableShardIds.add(shardId);
                    }
                  }
                }));
      }
      return awaitRequests(timeoutMillis)
          .thenApply(isComplete -> isComplete ? Optional.of(replies) : Optional.empty());
    }

    CompletableFuture<Void> findSilentShards() {
      return awaitRequests(SILENCE_MILLIS)
          .thenRun(
              () ->
                  requests.forEach(
                      (shardId, request) -> {
                        silentShardIds.add(shardId);
                        request.thenRun(() -> silentShardIds.remove(shardId));
                      }));
    }

    private CompletableFuture<Boolean> awaitRequests(long limitMillis) {
      CompletableFuture<Void> all =
          CompletableFuture.allOf(requests.values().toArray(CompletableFuture<?>[]::new));
      return CompletableFuture.anyOf(all, transport.scheduleDelay(limitMillis))
          .thenApply(_ -> all.isDone());
    }
  }
}
