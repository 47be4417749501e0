package io.kiloshard.proxy.transaction;

import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.LeaseHistory;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's leases on the shards' recent history. A REPEATABLE READ transaction cannot
 * change its timestamp, so every shard that it may use later must be ready before it has one. Only
 * the first transaction after an idle period waits for that, and no commit does.
 */
final class HistoryLeases {
  /** Transactions then begin without the shard, as a cut would. */
  private static final long SILENCE_MILLIS = 1000;

  private final ShardClient client;
  private final Map<Integer, Lease> leasesByShardId = new HashMap<>();

  private HistoryLeases(ShardClient client) {
    this.client = client;
  }

  static HistoryLeases of(ShardClient client) {
    return client.getService(HistoryLeases.class, HistoryLeases::new);
  }

  /**
   * Completes with false if a shard cannot read at a timestamp, or is about to return from an
   * outage, for which a cut waits.
   */
  CompletableFuture<Boolean> acquireLeases() {
    List<Lease> missing = new ArrayList<>(0);
    for (int shardId : client.listOwnerShardIds()) {
      Lease lease = leasesByShardId.get(shardId);
      if (lease == null || lease.hasEnded) {
        lease = new Lease(shardId);
        leasesByShardId.put(shardId, lease);
      }
      lease.isUsed = true;
      if (!lease.isGranted()) {
        missing.add(lease);
      }
    }
    return CompletableFuture.allOf(
            missing.stream()
                .map(lease -> lease.answerOrTimeout)
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> missing.stream().allMatch(Lease::allowsTimestamps));
  }

  /**
   * Completes with whether every shard with a standby answers now. A lease outlasts the start of
   * its host's silence, and the next primary has no history.
   */
  CompletableFuture<Boolean> probeReplicatedShards() {
    List<Integer> shardIds =
        client.listOwnerShardIds().stream().filter(client::expectsShortOutage).toList();
    CompletableFuture<Boolean> isAnswered =
        Futures.mapConcurrently(
                shardIds, id -> client.sendRequest(new LeaseHistory(id, /* awaitsEnd= */ false)))
            .thenApply(
                replies -> replies.stream().allMatch(ShardReply.Completed.class::isInstance));
    if (!isAnswered.isDone()) {
      client.scheduleDelay(SILENCE_MILLIS).thenRun(() -> isAnswered.complete(false));
    }
    return isAnswered;
  }

  private final class Lease {
    final CompletableFuture<?> answerOrTimeout;
    boolean isUsed;
    boolean hasEnded;

    private final int shardId;
    private @Nullable ShardReply lastReply;

    Lease(int shardId) {
      this.shardId = shardId;
      answerOrTimeout =
          CompletableFuture.anyOf(
              sendRequest(/* awaitsEnd= */ false), client.scheduleDelay(SILENCE_MILLIS));
    }

    boolean isGranted() {
      return lastReply instanceof ShardReply.Completed && !client.hasLostAgent(shardId);
    }

    boolean allowsTimestamps() {
      ShardReply reply = lastReply;
      if (reply == null || reply instanceof ShardReply.Completed) {
        return isGranted() || !client.expectsShortOutage(shardId);
      }
      return !SnapshotRetention.hasReason(reply, ShardReply.Reason.NO_TIMESTAMP_READS)
          && !client.expectsShortOutage(shardId)
          && !client.mayBeRestarting(shardId);
    }

    private CompletableFuture<Void> sendRequest(boolean awaitsEnd) {
      return client
          .sendRequest(new LeaseHistory(shardId, awaitsEnd))
          .thenAccept(
              reply -> {
                lastReply = reply;
                hasEnded = !(reply instanceof ShardReply.Completed) || awaitsEnd && !isUsed;
                if (!hasEnded) {
                  isUsed = false;
                  sendRequest(/* awaitsEnd= */ true);
                }
              });
    }
  }
}
