package io.kiloshard.agent.cache;

import io.kiloshard.core.shard.ChangeBatch;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the local cache and the subscribers about this agent's {@link IndexLags}. Confined to the
 * event loop.
 */
final class IndexLagPublisher {
  private static final class Lag {
    final long watchHash;
    CompletableFuture<Void> delivery = Deliveries.DELIVERED;
    int referenceCount;

    Lag(long watchHash) {
      this.watchHash = watchHash;
    }
  }

  private final ChangePublisher publisher;
  private final Map<Long, Lag> lagsByPartition = new HashMap<>();

  IndexLagPublisher(ChangePublisher publisher) {
    this.publisher = publisher;
  }

  /** Adds a reference to the partition's lag. Completes once its watchers know of it. */
  CompletableFuture<Void> retainLag(int tableSlot, long partitionHash) {
    Lag lag =
        lagsByPartition.computeIfAbsent(
            partitionHash, _ -> new Lag(IndexLags.getWatchHash(tableSlot, partitionHash)));
    if (lag.referenceCount++ == 0) {
      publisher.localCache.indexLags.beginLag(partitionHash);
      lag.delivery = publishLag(lag, partitionHash, true);
    }
    return lag.delivery;
  }

  void releaseLag(long partitionHash) {
    Lag lag = Objects.requireNonNull(lagsByPartition.get(partitionHash));
    if (--lag.referenceCount == 0) {
      lagsByPartition.remove(partitionHash);
      publisher.localCache.indexLags.endLag(partitionHash);
      publishLag(lag, partitionHash, false);
    }
  }

  /** Sends a new watcher the lags that have already begun. */
  void replayLags(Subscription subscription, long watchHash) {
    lagsByPartition.forEach(
        (partitionHash, lag) -> {
          if (lag.watchHash == watchHash) {
            lag.delivery =
                Deliveries.combine(
                    lag.delivery,
                    subscription.publishChange(new ChangeBatch.IndexLag(partitionHash, true)));
          }
        });
  }

  private CompletableFuture<Void> publishLag(Lag lag, long partitionHash, boolean isLagging) {
    CompletableFuture<Void> delivery = Deliveries.DELIVERED;
    for (Subscription subscription : publisher.getWatchers(lag.watchHash)) {
      delivery =
          Deliveries.combine(
              delivery,
              subscription.publishChange(new ChangeBatch.IndexLag(partitionHash, isLagging)));
    }
    return delivery;
  }
}
