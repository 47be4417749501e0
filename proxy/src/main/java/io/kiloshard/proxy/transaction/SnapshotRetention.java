package io.kiloshard.proxy.transaction;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.ReleaseCut;
import io.kiloshard.core.shard.ShardRequest.RetainSnapshot;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the state at one timestamp readable for any time. A shard's history is short, so a reader
 * that outlasts a delay asks all shards to retain that state, without waiting for their replies.
 * See journal/repeatable-read-at-a-timestamp.md.
 */
public final class SnapshotRetention {
  /** Most readers end sooner, and so reach only the shards that they use. */
  private static final long DELAY_MILLIS = 100;

  /** An unavailable shard has lost the history of the timestamp after this many delays. */
  private static final int MAX_ROUND_COUNT = 10;

  /** The other shards must get a transaction's timestamp within their history of 750 ms. */
  private static final long MAX_TIMESTAMP_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final int MAX_TIMESTAMP_COUNT = 3;

  private final ShardClient client;
  private final boolean isForTransaction;
  private final long id = Environment.getRandom().nextLong(1, Long.MAX_VALUE);
  private final Map<Integer, CompletableFuture<ShardReply>> repliesByShardId =
      new LinkedHashMap<>();
  private long timestamp;
  private boolean isReleased;

  private SnapshotRetention(ShardClient client, long timestamp, boolean isForTransaction) {
    this.client = client;
    this.timestamp = timestamp;
    this.isForTransaction = isForTransaction;
  }

  /**
   * Keeps {@code timestamp} readable for a statement's calls with that timestamp as their scope.
   */
  public static SnapshotRetention start(ShardClient client, long timestamp) {
    var retention = new SnapshotRetention(client, timestamp, /* isForTransaction= */ false);
    retention.scheduleRound(DELAY_MILLIS, 1);
    return retention;
  }

  /**
   * Takes the snapshot of a transaction, at a timestamp that {@code firstShardId} chooses. The
   * result is empty if the transaction needs a cut instead.
   */
  public static CompletableFuture<Optional<SnapshotRetention>> takeSnapshot(
      ShardClient client, int firstShardId) {
    return HistoryLeases.of(client)
        .acquireLeases()
        .thenCompose(
            isLeased ->
                isLeased
                    ? requestTimestamp(client, firstShardId, 1)
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  /** The same after a first query that says nothing about the shards that the transaction uses. */
  static CompletableFuture<Optional<SnapshotRetention>> takeSnapshotOnAnyShard(ShardClient client) {
    return HistoryLeases.of(client)
        .probeReplicatedShards()
        .thenCompose(
            isAnswered ->
                isAnswered
                    ? takeSnapshot(client, client.chooseShard())
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  private static CompletableFuture<Optional<SnapshotRetention>> requestTimestamp(
      ShardClient client, int shardId, int attemptCount) {
    var retention = new SnapshotRetention(client, RetainSnapshot.NOW, /* isForTransaction= */ true);
    long startNanos = client.getNanos();
    return retention
        .retainShard(shardId)
        .thenCompose(
            reply -> {
              // The timestamp may be as old as the request.
              long ageNanos = client.getNanos() - startNanos;
              if (reply instanceof ShardReply.Completed completed
                  && ageNanos <= MAX_TIMESTAMP_AGE_NANOS) {
                retention.timestamp = completed.timestamp();
                retention
                    .scheduleRound(DELAY_MILLIS - TimeUnit.NANOSECONDS.toMillis(ageNanos), 1)
                    .thenRun(() -> retention.confirmRound(shardId));
                return CompletableFuture.completedFuture(Optional.of(retention));
              }
              retention.release();
              return (reply instanceof ShardReply.Completed
                          || hasReason(reply, ShardReply.Reason.SNAPSHOT_LOST))
                      && attemptCount < MAX_TIMESTAMP_COUNT
                  ? requestTimestamp(client, shardId, attemptCount + 1)
                  : CompletableFuture.completedFuture(Optional.empty());
            });
  }

  /** Returns a transaction's snapshot at {@code timestamp}, which another reader has retained. */
  static SnapshotRetention importSnapshot(ShardClient client, long timestamp) {
    return new SnapshotRetention(client, timestamp, /* isForTransaction= */ true);
  }

  public long getTimestamp() {
    return timestamp;
  }

  /** Asks all shards at once. Completes with whether each has retained the snapshot. */
  public CompletableFuture<Boolean> retainAllShards() {
    return Futures.mapConcurrently(client.getView().getCatalog().shardIds(), this::retainShard)
        .thenApply(replies -> replies.stream().allMatch(ShardReply.Completed.class::isInstance));
  }

  /** Returns the cut ID by which a statement names the snapshot, after {@link #retainShard}. */
  long getId() {
    return id;
  }

  /** Completes when the shard has retained the snapshot, or has refused to. */
  CompletableFuture<ShardReply> retainShard(int shardId) {
    if (isReleased) {
      return CompletableFuture.completedFuture(
          new ShardReply.NotExecuted(ShardReply.Reason.SNAPSHOT_LOST));
    }
    CompletableFuture<ShardReply> reply = repliesByShardId.get(shardId);
    if (reply == null || reply.isDone() && hasReason(reply.join(), ShardReply.Reason.UNAVAILABLE)) {
      reply = client.sendRequest(new RetainSnapshot(shardId, id, timestamp, isForTransaction));
      repliesByShardId.put(shardId, reply);
    }
    return reply;
  }

  /** An agent that misses this releases the snapshot when the connection closes. */
  public void release() {
    if (!isReleased) {
      isReleased = true;
      repliesByShardId.keySet().forEach(shardId -> client.sendRequest(new ReleaseCut(shardId, id)));
    }
  }

  /** Tells the shard that has chosen the timestamp that it need not relay it to the others. */
  private void confirmRound(int firstShardId) {
    if (!isReleased) {
      client.sendRequest(new RetainSnapshot(firstShardId, id, timestamp, isForTransaction));
    }
  }

  /** Completes when the round's requests have been sent. */
  private CompletableFuture<Void> scheduleRound(long delayMillis, int roundCount) {
    return client
        .scheduleDelay(Math.max(0, delayMillis))
        .thenRun(
            () -> {
              if (!isReleased) {
                retainAllShards();
                if (roundCount < MAX_ROUND_COUNT) {
                  scheduleRound(DELAY_MILLIS, roundCount + 1);
                }
              }
            });
  }

  static boolean hasReason(ShardReply reply, ShardReply.Reason reason) {
    return reply instanceof ShardReply.NotExecuted refusal && refusal.reason() == reason;
  }
}
