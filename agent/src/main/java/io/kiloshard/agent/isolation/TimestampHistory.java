package io.kiloshard.agent.isolation;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The rows and PostgreSQL transaction IDs of a shard's recent commits, by timestamp. Confined to
 * the event loop.
 */
public final class TimestampHistory {
  public static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_COMMIT_COUNT = 20_000;
  private static final long LONG_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * One PostgreSQL transaction.
   *
   * @param maxTimestamp at least the timestamps of this commit and of all recorded before it
   */
  private record Commit(
      long timestamp,
      long maxTimestamp,
      long beginNanos,
      WriteSet writes,
      CompletableFuture<Void> end) {}

  private final ShardClock clock;
  private final Deque<Commit> commits = new ArrayDeque<>();
  private final List<Commit> unfinishedCommits = new ArrayList<>();

  /** The history has every commit above this. */
  private long forgottenTimestamp;

  private final long[] activationTimestampsByBucket = new long[Buckets.COUNT];
  private BucketSet ownedBuckets = BucketSet.EMPTY;
  private long lastMoveTimestamp;
  private long longCommitEndTimestamp;
  private Runnable commitListener = () -> {};

  TimestampHistory(ShardClock clock) {
    this.clock = clock;
    forgottenTimestamp = clock.getLastTimestamp();
  }

  /** Sets what runs after the end of each commit. */
  public void setCommitListener(Runnable listener) {
    commitListener = listener;
  }

  /** Returns the lowest timestamp for which {@link #awaitXidsAfter} has a result. */
  public long getStartTimestamp() {
    return forgottenTimestamp;
  }

  /** Must precede a commit at {@code timestamp} that no snapshot can hide. */
  public void forgetCommits(long timestamp) {
    forgottenTimestamp = Math.max(forgottenTimestamp, timestamp);
  }

  /** Must be called at each step of a move, whose copies and deletions have no timestamps. */
  public void recordOwnership(BucketSet newOwnedBuckets) {
    lastMoveTimestamp = clock.issueTimestamp();
    clock.raiseHorizon(lastMoveTimestamp);
    newOwnedBuckets.subtract(ownedBuckets).stream()
        .forEach(bucket -> activationTimestampsByBucket[bucket] = lastMoveTimestamp);
    ownedBuckets = newOwnedBuckets;
  }

  public boolean hasMoveAfter(long timestamp) {
    return lastMoveTimestamp > timestamp;
  }

  /** Tests whether one of {@code buckets} has moved to the shard after {@code timestamp}. */
  public boolean hasActivationAfter(long timestamp, BucketSet buckets) {
    return hasMoveAfter(timestamp)
        && buckets.stream().anyMatch(bucket -> activationTimestampsByBucket[bucket] > timestamp);
  }

  /** Returns a timestamp up to which all commits have ended, except for undecided parts. */
  long findEndedTimestamp() {
    long timestamp = clock.getLastTimestamp();
    for (Commit commit : unfinishedCommits) {
      timestamp = Math.min(timestamp, commit.timestamp - 1);
    }
    return timestamp;
  }

  /**
   * Must be called as soon as the clock has issued or observed a commit's {@code timestamp}. The
   * result must run when the commit has ended, and {@code writes} has its transaction ID if it has
   * succeeded.
   */
  Runnable beginCommit(long timestamp, WriteSet writes) {
    var commit =
        new Commit(
            timestamp,
            clock.getLastTimestamp(),
            Environment.getNanos(),
            writes,
            new CompletableFuture<>());
    commits.add(commit);
    unfinishedCommits.add(commit);
    while (commits.size() > MAX_COMMIT_COUNT
        || commits.getFirst().maxTimestamp < commit.maxTimestamp - RETENTION_NANOS) {
      forgetCommits(commits.removeFirst().maxTimestamp);
    }
    return () -> {
      unfinishedCommits.remove(commit);
      if (clock.getLastTimestamp() - commit.maxTimestamp >= LONG_COMMIT_NANOS) {
        longCommitEndTimestamp = clock.getLastTimestamp();
      }
      commit.end.complete(null);
      commitListener.run();
    };
  }

  /** Completes when the present commits up to {@code timestamp} on {@code rows} have ended. */
  CompletableFuture<Void> awaitCommitsUpTo(long timestamp, Footprint rows) {
    return awaitEnds(
        unfinishedCommits.stream()
            .filter(commit -> commit.timestamp <= timestamp && commit.writes.mayChange(rows))
            .toList());
  }

  /** Tests whether {@code rows} may have a commit above {@code timestamp}. */
  public boolean mayHaveCommitAfter(long timestamp, Footprint rows) {
    return timestamp < forgottenTimestamp || !listCommitsAfter(timestamp, rows).isEmpty();
  }

  /**
   * Returns how long ago the first commit above {@code timestamp} on {@code rows} began, or nothing
   * if there is none, or some are forgotten.
   */
  public OptionalLong findAgeOfCommitsAfter(long timestamp, Footprint rows) {
    long nowNanos = Environment.getNanos();
    return timestamp < forgottenTimestamp
        ? OptionalLong.empty()
        : listCommitsAfter(timestamp, rows).stream()
            .mapToLong(commit -> nowNanos - commit.beginNanos)
            .max();
  }

  /**
   * Returns the transaction IDs of all commits above {@code timestamp} on {@code rows} that can be
   * visible now, or nothing if some are forgotten. An ID is known only when its commit has ended.
   */
  public CompletableFuture<Optional<long[]>> awaitXidsAfter(long timestamp, Footprint rows) {
    if (timestamp < forgottenTimestamp) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    List<Commit> later = listCommitsAfter(timestamp, rows);
    return awaitEnds(later)
        .thenApply(
            _ ->
                Optional.of(
                    later.stream()
                        .mapToLong(commit -> commit.writes.getXid())
                        .filter(xid -> xid != 0)
                        .toArray()));
  }

  /**
   * Returns transaction IDs of commits up to {@code timestamp} on {@code rows}, among them all that
   * were still in progress at that timestamp. Returns nothing if a commit around it has been long.
   */
  public Optional<List<Long>> listRecentXidsUpTo(long timestamp, Footprint rows) {
    long startTimestamp = timestamp - LONG_COMMIT_NANOS;
    if (timestamp <= longCommitEndTimestamp
        || startTimestamp < forgottenTimestamp
        || unfinishedCommits.stream().anyMatch(commit -> commit.maxTimestamp <= startTimestamp)) {
      return Optional.empty();
    }
    return Optional.of(
        commits.reversed().stream()
            .takeWhile(commit -> commit.maxTimestamp > startTimestamp)
            .filter(commit -> commit.timestamp <= timestamp && commit.writes.mayChange(rows))
            .map(commit -> commit.writes.getXid())
            .filter(xid -> xid != 0)
            .toList());
  }

  boolean mayHaveChangeBetween(long lowTimestamp, long highTimestamp) {
    return lowTimestamp < forgottenTimestamp
        || hasMoveAfter(lowTimestamp)
        || listCommitsAfter(lowTimestamp, Footprint.ALL).stream()
            .anyMatch(commit -> commit.timestamp <= highTimestamp);
  }

  private List<Commit> listCommitsAfter(long timestamp, Footprint rows) {
    return commits.reversed().stream()
        .takeWhile(commit -> commit.maxTimestamp > timestamp)
        .filter(commit -> commit.timestamp > timestamp && commit.writes.mayChange(rows))
        .toList();
  }

  private static CompletableFuture<Void> awaitEnds(List<Commit> awaited) {
    return CompletableFuture.allOf(
        awaited.stream().map(Commit::end).toArray(CompletableFuture<?>[]::new));
  }
}
