package io.kiloshard.agent.isolation;

import io.kiloshard.core.routing.BucketSet;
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

    boolean spansSteps(Footprint read, ReadScope scope) {
      return tables.intersects(read.tables()) && tables.intersects(scope.earlierTables());
    }

    boolean spansShards(Footprint read, ReadScope scope) {
      return tables.intersects(read.tables()) && remoteTables.intersects(scope.tables());
    }
  }

  /** A commit that may become visible at any time until it is finished. */
  public final class Commit {
    private final Kind kind;
    private final BucketSet buckets;
    private final BucketSet remoteBuckets;
    private long startTime;
    private boolean mayBeVisible;
    private int activeIndex = activeCommits.size();
    private @Nullable CompletableFuture<Void> end;

    private Commit(Kind kind, BucketSet buckets, BucketSet remoteBuckets, long startTime) {
      this.startTime = startTime;
      this.remoteBuckets = remoteBuckets;
      this.kind = kind;
      this.buckets = buckets;
    }

    /** Must be set before PostgreSQL gets the commit. Only then does it count for a commit age. */
    public void setMayBeVisible(boolean value) {
      mayBeVisible = value;
    }

    /** For a write that has yet to read rows, which later commits may change. */
    public void deferStartUntilEnd() {
      startTime = Long.MAX_VALUE;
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
      recordCommit(this);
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

  /** Times are relative to {@code startNanos}. */
  private final Map<Kind, CommitTimes> commitTimes = new HashMap<>();

  private long unknownCommitTime;

  CommitHistory(LongSupplier clock) {
    this.clock = clock;
    startNanos = clock.getAsLong();
  }

  /** {@code startTime} is the value of {@link #getTime} when the shard was asked to commit. */
  Commit beginCommit(
      Footprint written, TableSet remoteTables, BucketSet remoteBuckets, long startTime) {
    var commit =
        new Commit(
            new Kind(written.tables(), remoteTables), written.buckets(), remoteBuckets, startTime);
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
      if ((commit.kind.spansSteps(read, scope)
              || commit.kind.spansShards(read, scope)
                  && commit.remoteBuckets.intersects(scope.buckets()))
          && commit.buckets.intersects(buckets)) {
        return 0;
      }
    }
    long lastTime = unknownCommitTime;
    for (Map.Entry<Kind, CommitTimes> entry : commitTimes.entrySet()) {
      if (entry.getKey().spansSteps(read, scope)) {
        lastTime = Math.max(lastTime, entry.getValue().findLastTime(buckets));
      } else if (entry.getKey().spansShards(read, scope)) {
        lastTime = Math.max(lastTime, entry.getValue().findLastTime(buckets, scope.buckets()));
      }
    }
    return getTime() - lastTime;
  }

  /** Returns the time since the start of the newest commit that {@code read} can have seen. */
  long measureCommitAgeNanos(Footprint read) {
    long lastTime = unknownCommitTime;
    for (Commit commit : activeCommits) {
      if (commit.mayBeVisible
          && commit.startTime > lastTime
          && commit.kind.tables().intersects(read.tables())
          && commit.buckets.intersects(read.buckets())) {
        lastTime = commit.startTime;
      }
    }
    for (Map.Entry<Kind, CommitTimes> entry : commitTimes.entrySet()) {
      if (entry.getKey().tables().intersects(read.tables())) {
        lastTime = Math.max(lastTime, entry.getValue().findLastStartTime(read.buckets()));
      }
    }
    return Math.max(0, getTime() - lastTime);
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

  private void recordCommit(Commit commit) {
    if (commitTimes.size() == MAX_KIND_COUNT && !commitTimes.containsKey(commit.kind)) {
      mergeKinds();
    }
    long time = getTime();
    commitTimes
        .computeIfAbsent(commit.kind, _ -> new CommitTimes())
        .addCommit(Math.min(commit.startTime, time), time, commit.buckets, commit.remoteBuckets);
  }

  private void mergeKinds() {
    var merged = new CommitTimes();
    commitTimes.values().forEach(merged::addAll);
    commitTimes.clear();
    commitTimes.put(Kind.ANY, merged);
  }

  long getTime() {
    return clock.getAsLong() - startNanos;
  }
}
