package io.kiloshard.agent.isolation;

import io.kiloshard.agent.isolation.IsolationHost.SnapshotLease;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.core.shard.TableSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a cut: a state that has exactly the cross-shard transactions below the cut's
 * timestamp. It is kept in an exported snapshot or, for a statement that cannot import one, by
 * holding later commits.
 */
public final class Cut {
  final ReserveCut request;
  final Object origin;

  public final long creationNanos = Environment.getNanos();

  /** Completes when the cut stops holding commits. */
  final CompletableFuture<Void> holdEnd = new CompletableFuture<>();

  /** Completes with {@link #holdEnd}, or earlier if only {@code ordersAllCommits} holds them. */
  final CompletableFuture<Void> newCommitHoldEnd = new CompletableFuture<>();

  /** The prepared parts whose decision shard did not answer. Their rows cannot be read. */
  final List<WriteSet> unresolvedWrites = new ArrayList<>();

  /** The lowest commit timestamp that the cut may exclude. */
  long minTimestamp = Long.MAX_VALUE;

  /** The shard's last timestamp when the hold began, or 0. */
  long reservedTimestamp;

  CompletableFuture<Void> earlierLocalCommits = CompletableFuture.allOf();
  @Nullable SnapshotLease lease;
  @Nullable String snapshotName;

  /** The {@link CommitHistory#getTime} at which the hold began. */
  long holdStartTime;

  boolean isTaken;
  boolean isReleased;

  Cut(ReserveCut request, Object origin) {
    this.request = request;
    this.origin = origin;
  }

  /** Makes the cut release {@code newLease}, at once if the cut is released already. */
  public void adoptLease(SnapshotLease newLease) {
    if (isReleased) {
      newLease.release();
    } else {
      lease = newLease;
    }
  }

  /** Makes a retained snapshot readable, except for the rows of {@code unresolved}. */
  public void adoptSnapshot(String name, long timestamp, List<WriteSet> unresolved) {
    minTimestamp = timestamp + 1;
    snapshotName = name;
    unresolvedWrites.addAll(unresolved);
    isTaken = true;
  }

  /**
   * Returns the timestamp up to which the cut has all commits that had ended before its creation.
   * The exported copy of a held cut is taken at the lowest timestamp, and still has those.
   */
  public long getMaxTimestamp() {
    return Math.max(minTimestamp - 1, reservedTimestamp);
  }

  /** Completes when {@link #getSnapshotName} can be imported, or with false. */
  public CompletableFuture<Boolean> awaitFile() {
    return lease == null ? CompletableFuture.completedFuture(true) : lease.awaitFile();
  }

  /** Returns null if the cut is kept by holding commits. */
  public @Nullable String getSnapshotName() {
    return snapshotName;
  }

  /**
   * Whether a snapshot that PostgreSQL has taken by now, since the cut was taken, equals the cut.
   */
  public boolean isHolding() {
    return !holdEnd.isDone();
  }

  public void endHold() {
    holdEnd.complete(null);
  }

  public boolean maySeeForeignRows() {
    return lease != null && lease.maySeeForeignRows();
  }

  /** Whether the cut knows the state of {@code footprint}. */
  boolean covers(Footprint footprint) {
    return isTaken
        && (lease == null ? isHolding() : !lease.predatesActivation(footprint.buckets()))
        && unresolvedWrites.stream().noneMatch(writes -> writes.overlaps(footprint));
  }

  /** Whether a statement on this cut could tell if it has a part of such a transaction. */
  boolean orders(WriteSet writes, TableSet remoteTables) {
    return writes.getUnion().tables().intersects(request.tables())
        && (holdsNewCommits() || remoteTables.intersects(request.tables()));
  }

  boolean holdsNewCommits() {
    return request.holdsAllCommits() || (request.ordersAllCommits() && !newCommitHoldEnd.isDone());
  }
}
