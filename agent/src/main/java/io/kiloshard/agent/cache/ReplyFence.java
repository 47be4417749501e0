package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays each reply that may reveal a write until other agents' caches have that write. Otherwise a
 * page could lack a row that an earlier read has returned. Confined to the event loop.
 */
public final class ReplyFence {
  /** A commit that takes this long waits for a disk or a standby, and is not visible yet. */
  private static final long COMMIT_TIMEOUT_MILLIS = 250;

  private final EventLoop loop;
  private final List<Commit> commits = new ArrayList<>();
  private final List<CompletableFuture<Void>> deliveriesByBucket =
      new ArrayList<>(Collections.nCopies(Buckets.COUNT, Deliveries.DELIVERED));

  /** Writes that PostgreSQL may already show, although the agent has not published them. */
  public final class Commit {
    private final BucketSet buckets;
    private @Nullable CompletableFuture<Void> publication;

    private Commit(BucketSet buckets) {
      this.buckets = buckets;
    }

    /** Must be called once the {@link CommitObserver} has the outcome of every write. */
    public void finish() {
      commits.remove(this);
      if (publication != null) {
        publication.complete(null);
      }
    }

    private CompletableFuture<Void> awaitPublication() {
      if (publication == null) {
        publication = new CompletableFuture<>();
        var timeout = loop.schedule(this::finish, COMMIT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        publication.thenRun(() -> timeout.cancel(false));
      }
      return publication;
    }
  }

  ReplyFence(EventLoop loop) {
    this.loop = loop;
  }

  Commit beginCommit(BucketSet buckets) {
    var commit = new Commit(buckets);
    commits.add(commit);
    return commit;
  }

  void addDelivery(BucketSet buckets, CompletableFuture<Void> delivery) {
    for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
      deliveriesByBucket.set(bucket, Deliveries.combine(deliveriesByBucket.get(bucket), delivery));
    }
  }

  /** Runs {@code reply} once every write to {@code buckets} that is visible now is delivered. */
  void runAfterVisibleWrites(BucketSet buckets, Runnable reply) {
    CompletableFuture<Void> publications = Deliveries.DELIVERED;
    for (Commit commit : commits) {
      if (commit.buckets.intersects(buckets)) {
        publications = Deliveries.combine(publications, commit.awaitPublication());
      }
    }
    Deliveries.runAfter(publications, () -> Deliveries.runAfter(awaitDeliveries(buckets), reply));
  }

  private CompletableFuture<Void> awaitDeliveries(BucketSet buckets) {
    CompletableFuture<Void> deliveries = Deliveries.DELIVERED;
    for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
      deliveries = Deliveries.combine(deliveries, deliveriesByBucket.get(bucket));
    }
    return deliveries;
  }
}
