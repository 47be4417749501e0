package io.kiloshard.agent.admission;

import io.kiloshard.agent.isolation.Cut;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.TableSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The first step of a statement: it passes the fences or finds its cut. One instance serves the
 * statements of a transaction, and another all statements outside one. Confined to the event loop.
 */
public final class IsolationCheck {
  public static final ShardReply SNAPSHOT_LOST =
      new ShardReply.NotExecuted(ShardReply.Reason.SNAPSHOT_LOST);

  private final ShardIsolation isolation;

  /** The rows that a transaction's own snapshot cannot serve. Null before it is taken. */
  private @Nullable List<WriteSet> unresolvedWrites;

  /** A time before the transaction's own snapshot. */
  private long snapshotNanos;

  private final List<Runnable> snapshotReleases = new ArrayList<>(0);

  public IsolationCheck(ShardIsolation isolation) {
    this.isolation = isolation;
  }

  /** Runs {@code action}, or finishes the statement instead. */
  public void admitStatement(PendingStatement statement, Runnable action) {
    Participation participation = statement.request.transaction();
    ReadScope scope = statement.request.readScope();
    if (statement.timestampRead != null) {
      admitTimestampRead(statement, statement.timestampRead, action);
    } else if (participation != null && participation.cutId() != 0) {
      // Writes and their constraint checks act on the newest rows.
      if (adoptCut(statement, participation.cutId())) {
        awaitFile(statement, () -> passFences(statement, statement.mayWrite(), action));
      }
    } else if (scope != null && scope.cutId() != 0) {
      if (adoptCut(statement, scope.cutId())) {
        awaitFile(statement, action);
      }
    } else if (participation != null
        && participation.isolation() != Isolation.READ_COMMITTED
        && statement.takesSnapshot()) {
      passFences(statement, true, () -> checkOwnSnapshot(statement, action));
    } else {
      passFences(statement, true, action);
    }
  }

  /** Tests whether the statement's snapshot can be older than the placement of a table it uses. */
  boolean predatesPlacement(PendingStatement statement, PlacementChanges changes) {
    Cut cut = statement.cut;
    if (cut != null) {
      return changes.hasChangeAfter(
          statement.getFootprint().tables(), cut.creationNanos, cut.getMaxTimestamp());
    }
    return unresolvedWrites != null
        && changes.hasChangeAfter(statement.getFootprint().tables(), snapshotNanos, Long.MAX_VALUE);
  }

  /** Must be called when the transaction has ended. */
  public void releaseSnapshots() {
    snapshotReleases.forEach(Runnable::run);
    snapshotReleases.clear();
  }

  private void admitTimestampRead(
      PendingStatement statement, TimestampReads.Attempt attempt, Runnable action) {
    attempt.admitStatement(
        statement,
        () -> {
          if (statement.request.transaction() != null) {
            snapshotReleases.add(attempt.keepSnapshot());
          }
          action.run();
        });
  }

  private boolean adoptCut(PendingStatement statement, long cutId) {
    statement.cut = isolation.findCut(cutId, statement.getFootprint());
    if (statement.cut == null) {
      statement.completeWithReply(SNAPSHOT_LOST);
    }
    return statement.cut != null;
  }

  /** The name of a file that was not written may still have the content of an earlier snapshot. */
  private static void awaitFile(PendingStatement statement, Runnable action) {
    CompletableFuture<Boolean> isWritten = Objects.requireNonNull(statement.cut).awaitFile();
    statement.runAfter(
        isWritten.thenRun(() -> {}),
        () -> {
          if (isWritten.join()) {
            action.run();
          } else {
            statement.completeWithReply(SNAPSHOT_LOST);
          }
        });
  }

  private void passFences(PendingStatement statement, boolean readsNewestRows, Runnable action) {
    Footprint footprint =
        readsNewestRows && isolation.hasAnyFence() ? findFencedRows(statement) : null;
    if (footprint != null && isolation.hasFence(footprint)) {
      statement.runAfter(isolation.passFences(footprint, statement::isFinished), action);
    } else {
      action.run();
    }
  }

  /** An acknowledged part also holds the locks of its foreign key checks, which its fence omits. */
  public static Footprint findFencedRows(PendingStatement statement) {
    Footprint footprint = statement.getFootprint();
    return statement.profile.statement.effects().hasFlag(Effects.Flag.OBSERVES_LOCKS)
        ? new Footprint(TableSet.ALL, footprint.buckets(), ShardCall.ANY_KEY)
        : footprint;
  }

  /** Later statements read the first one's snapshot, so that one passes every fence. */
  private void checkOwnSnapshot(PendingStatement statement, Runnable action) {
    List<WriteSet> unresolved = unresolvedWrites;
    if (unresolved == null) {
      snapshotNanos = Environment.getNanos();
      statement.runAfter(
          isolation.passAllFences().thenAccept(writes -> unresolvedWrites = writes), action);
    } else if (unresolved.stream().anyMatch(writes -> writes.overlaps(statement.getFootprint()))) {
      statement.completeWithReply(SNAPSHOT_LOST);
    } else {
      action.run();
    }
  }
}
