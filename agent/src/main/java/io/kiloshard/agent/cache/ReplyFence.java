package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.ShardCall;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Delays each reply that may reveal a write until all caches have that write, or know that it is
 * pending. Otherwise a page could lack a row that an earlier read has returned. Confined to the
 * event loop.
 */
public final class ReplyFence {
  /**
   * A slower commit may wait for a lock of a client whose reply it delays. It becomes a pending
   * write, which delays pages instead.
   */
  private static final long COMMIT_TIMEOUT_MILLIS = 100;

  /**
   * A batch waits for no lock, so it is slow only on a slow shard, and a pending write would send
   * that shard a query for every page of the cluster.
   */
  private static final long BATCH_TIMEOUT_MILLIS = 1_000;

  private static final long MAX_BATCH_TIMEOUT_MILLIS = 3_000;

  /** Both follow the commits of batches, whose duration shows the shard's speed and no lock. */
  private final AdaptiveTimeout commitTimeout =
      new AdaptiveTimeout(COMMIT_TIMEOUT_MILLIS, BATCH_TIMEOUT_MILLIS);

  private final AdaptiveTimeout batchTimeout =
      new AdaptiveTimeout(BATCH_TIMEOUT_MILLIS, MAX_BATCH_TIMEOUT_MILLIS);

  private final EventLoop loop;
  private final List<Commit> commits = new ArrayList<>();
  private final Map<Long, CompletableFuture<Void>> deliveriesByKey = new HashMap<>();

  /** The deliveries of writes without a single shard key. */
  private final List<CompletableFuture<Void>> keylessDeliveriesByBucket =
      new ArrayList<>(Collections.nCopies(Buckets.COUNT, Deliveries.DELIVERED));

  private final List<CompletableFuture<Void>> deliveriesByBucket =
      new ArrayList<>(Collections.nCopies(Buckets.COUNT, Deliveries.DELIVERED));
  private int deliveryCount;
  private boolean isCheckScheduled;

  /** Writes that PostgreSQL may already show, although the agent has not published them. */
  public final class Commit {
    private final WrittenKeys keys;
    private final boolean isBatch;
    private final Function<BucketSet, Runnable> overdueMarker;
    private final long startNanos = loop.ticker().nanoTime();
    private @Nullable CompletableFuture<Void> publication;
    private @Nullable Runnable markRemoval;

    private Commit(WrittenKeys keys, boolean isBatch, Function<BucketSet, Runnable> overdueMarker) {
      this.keys = keys;
      this.isBatch = isBatch;
      this.overdueMarker = overdueMarker;
    }

    /** Must be called once the {@link CommitObserver} has the outcome of every write. */
    public void finish() {
      if (isBatch) {
        long nowNanos = loop.ticker().nanoTime();
        commitTimeout.recordDuration(startNanos, nowNanos);
        batchTimeout.recordDuration(startNanos, nowNanos);
      }
      if (markRemoval != null) {
        markRemoval.run();
      }
      releaseReplies();
    }

    private void releaseReplies() {
      commits.remove(this);
      if (publication != null) {
        publication.complete(null);
      }
    }

    private CompletableFuture<Void> awaitPublication() {
      if (publication == null) {
        publication = new CompletableFuture<>();
        scheduleCheck();
      }
      return publication;
    }
  }

  ReplyFence(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code overdueMarker} publishes pending writes, and returns the action that removes them. */
  Commit beginCommit(
      WrittenKeys keys, boolean isBatch, Function<BucketSet, Runnable> overdueMarker) {
    var commit = new Commit(keys, isBatch, overdueMarker);
    if (!keys.getBuckets().isEmpty()) {
      commits.add(commit);
    }
    return commit;
  }

  void addDelivery(WrittenKeys keys, CompletableFuture<Void> delivery) {
    if (delivery.isDone()) {
      return;
    }
    deliveryCount++;
    delivery.thenRun(() -> deliveryCount--);
    addToBuckets(deliveriesByBucket, keys.getBuckets(), delivery);
    addToBuckets(keylessDeliveriesByBucket, keys.getKeylessBuckets(), delivery);
    keys.visitKeys(
        keyHash -> {
          CompletableFuture<Void> combined =
              deliveriesByKey.merge(keyHash, delivery, Deliveries::combine);
          combined.thenRun(() -> deliveriesByKey.remove(keyHash, combined));
        });
  }

  private static void addToBuckets(
      List<CompletableFuture<Void>> deliveries,
      BucketSet buckets,
      CompletableFuture<Void> delivery) {
    for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
      deliveries.set(bucket, Deliveries.combine(deliveries.get(bucket), delivery));
    }
  }

  /**
   * Runs {@code reply} once every write that is visible now is delivered, within {@code buckets}
   * and the shard key of {@code keyHash}.
   */
  void runAfterVisibleWrites(BucketSet buckets, long keyHash, Runnable reply) {
    CompletableFuture<Void> publications = Deliveries.DELIVERED;
    for (Commit commit : commits) {
      if (commit.keys.overlaps(buckets, keyHash)) {
        publications = Deliveries.combine(publications, commit.awaitPublication());
      }
    }
    Deliveries.runAfter(
        publications, () -> Deliveries.runAfter(awaitDeliveries(buckets, keyHash), reply));
  }

  private CompletableFuture<Void> awaitDeliveries(BucketSet buckets, long keyHash) {
    CompletableFuture<Void> deliveries = Deliveries.DELIVERED;
    if (deliveryCount > 0) {
      var awaited = keyHash == ShardCall.ANY_KEY ? deliveriesByBucket : keylessDeliveriesByBucket;
      deliveries = deliveriesByKey.getOrDefault(keyHash, deliveries);
      for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
        deliveries = Deliveries.combine(deliveries, awaited.get(bucket));
      }
    }
    return deliveries;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      loop.schedule(this::markOverdueCommits, COMMIT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void markOverdueCommits() {
    isCheckScheduled = false;
    long nowNanos = loop.ticker().nanoTime();
    for (Commit commit : List.copyOf(commits)) {
      if (commit.publication == null || commit.publication.isDone()) {
        continue;
      }
      AdaptiveTimeout timeout = commit.isBatch ? batchTimeout : commitTimeout;
      if (nowNanos - commit.startNanos < timeout.computeTimeoutNanos(nowNanos)) {
        scheduleCheck();
      } else {
        commit.markRemoval = commit.overdueMarker.apply(commit.keys.getBuckets());
        commit.releaseReplies();
      }
    }
  }
}
