package io.kiloshard.agent.isolation;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.TableSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * When each kind of transaction last committed in each bucket. A read whose statement began after
 * the last commit that concerns it sees every such transaction whole, because of the fences.
 */
public final class CommitHistory {
  private static final int MAX_KIND_COUNT = 64;

  /** The tables that a transaction wrote on this shard, and those that it wrote on others. */
  private record Kind(TableSet tables, TableSet remoteTables) {
    static final Kind ANY = new Kind(TableSet.ALL, TableSet.ALL);

    boolean concerns(Footprint read, ReadScope scope) {
      return tables.intersects(read.tables())
          && (remoteTables.intersects(scope.tables()) || tables.intersects(scope.earlierTables()));
    }
  }

  /** A commit that may become visible at any time until it is finished. */
  public final class Commit {
    private final Kind kind;
    private final BucketSet buckets;
    private int activeIndex = activeCommits.size();
    private @Nullable CompletableFuture<Void> end;

    private Commit(Kind kind, BucketSet buckets) {
      this.kind = kind;
      this.buckets = buckets;
    }

    /** Must also be called after a failure. It may be called more than once. */
    public void finish() {
      if (activeIndex < 0) {
        return;
      }
      Commit last = activeCommits.removeLast();
      if (last.activeIndex != activeIndex) {
        last.activeIndex = activeIndex;
        activeCommits.set(activeIndex, last);
      }
      activeIndex = -1;
      recordCommit(kind, buckets);
      if (end != null) {
        end.complete(null);
      }
    }

    CompletableFuture<Void> awaitEnd() {
      if (end == null) {
        end = activeIndex < 0 ? CompletableFuture.allOf() : new CompletableFuture<>();
      }
      return end;
    }
  }

  private final LongSupplier clock;
  private final long startNanos;
  private final List<Commit> activeCommits = new ArrayList<>();

  /** Times since {@code startNanos}, by bucket. */
  private final Map<Kind, long[]> commitTimes = new HashMap<>();

  private long unknownCommitTime;

  CommitHistory(LongSupplier clock) {
    this.clock = clock;
    startNanos = clock.getAsLong();
  }

  Commit beginCommit(Footprint written, TableSet remoteTables) {
    var commit = new Commit(new Kind(written.tables(), remoteTables), written.buckets());
    activeCommits.add(commit);
    return commit;
  }

  /** Records that the shard may now show commits of which it knows neither time nor timestamp. */
  void recordUnknownCommits() {
    unknownCommitTime = getTime();
  }

  /** The shard's activation counts too. */
  long getNanosSinceUnknownCommits() {
    return getTime() - unknownCommitTime;
  }

  /** Returns the time since the last commit that {@code read} could see only partly. */
  long measureQuietNanos(Footprint read, ReadScope scope) {
    BucketSet buckets = read.buckets();
    for (Commit commit : activeCommits) {
      if (commit.kind.concerns(read, scope) && commit.buckets.intersects(buckets)) {
        return 0;
      }
    }
    long lastTime = unknownCommitTime;
    for (Map.Entry<Kind, long[]> entry : commitTimes.entrySet()) {
      if (entry.getKey().concerns(read, scope)) {
        for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
          lastTime = Math.max(lastTime, entry.getValue()[bucket]);
        }
      }
    }
    return getTime() - lastTime;
  }

  /**
   * Completes when the present commits that wrote {@code tables} on this shard alone have ended.
   */
  CompletableFuture<Void> awaitLocalCommits(TableSet tables) {
    return CompletableFuture.allOf(
        activeCommits.stream()
            .filter(commit -> commit.kind.remoteTables().isEmpty())
            .filter(commit -> commit.kind.tables().intersects(tables))
            .map(Commit::awaitEnd)
            .toArray(CompletableFuture<?>[]::new));
  }

  private void recordCommit(Kind kind, BucketSet buckets) {
    long[] times = commitTimes.get(kind);
    if (times == null) {
      if (commitTimes.size() == MAX_KIND_COUNT) {
        mergeKinds();
      }
      times = commitTimes.computeIfAbsent(kind, _ -> new long[Buckets.COUNT]);
    }
    long time = getTime();
    for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
      times[bucket] = time;
    }
  }

  private void mergeKinds() {
    long[] merged = new long[Buckets.COUNT];
    for (long[] times : commitTimes.values()) {
      for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
        merged[bucket] = Math.max(merged[bucket], times[bucket]);
      }
    }
    commitTimes.clear();
    commitTimes.put(Kind.ANY, merged);
  }

  private long getTime() {
    return clock.getAsLong() - startNanos;
  }
}
