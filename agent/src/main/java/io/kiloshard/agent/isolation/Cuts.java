package io.kiloshard.agent.isolation;

import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.core.shard.ShardRequest.RetainSnapshot;
import io.kiloshard.core.shard.TableSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The cuts of one shard and the commits that they hold. A commit waits only for cuts that were
 * reserved before it arrived, so overlapping cuts cannot starve it.
 */
public final class Cuts {
  private static final CompletableFuture<Void> RELEASED = CompletableFuture.allOf();

  private record HeldCommit(
      WriteSet writes, TableSet remoteTables, long timestamp, CompletableFuture<Void> release) {}

  private final Map<Long, Cut> cutsById = new HashMap<>();
  private final List<Cut> holdingCuts = new ArrayList<>();
  private final List<HeldCommit> heldCommits = new ArrayList<>();

  Cut createCut(ReserveCut request, Object origin) {
    var cut = new Cut(request, origin);
    cutsById.put(request.cutId(), cut);
    return cut;
  }

  @Nullable Cut findCut(long cutId) {
    return cutsById.get(cutId);
  }

  /**
   * Registers a retained snapshot, which holds no commit. Statements can read it after {@link
   * Cut#adoptSnapshot}.
   */
  public Cut createRetention(RetainSnapshot request, Object origin) {
    Cut cut =
        createCut(
            new ReserveCut(
                request.shardId(),
                request.cutId(),
                TableSet.ALL,
                /* holdsAllCommits= */ request.isForTransaction(),
                /* ordersAllCommits= */ false,
                /* exportsSnapshot= */ true,
                /* timeoutMillis= */ 0,
                /* isSerializable= */ false,
                /* isDeferrable= */ false),
            origin);
    cut.endHold();
    return cut;
  }

  /**
   * Called once the transaction of {@code cutId} has imported its snapshot. A running CREATE INDEX
   * CONCURRENTLY may wait only for the exporter, and would then omit rows that the importer sees.
   */
  public void recordImport(long cutId, BooleanSupplier mayBuildIndex) {
    Cut cut = findCut(cutId);
    if (cut != null
        && cut.lease != null
        && cut.request.isSerializable()
        && !mayBuildIndex.getAsBoolean()) {
      cut.lease.endExport();
    }
  }

  public boolean hasCut(long cutId) {
    return cutsById.containsKey(cutId);
  }

  /** Whether a transaction would lose its snapshot if the server stopped. */
  public boolean hasTransactionCut() {
    return cutsById.values().stream().anyMatch(cut -> isForTransaction(cut.request));
  }

  public boolean hasTransactionCutBefore(long limitNanos) {
    return cutsById.values().stream()
        .anyMatch(cut -> isForTransaction(cut.request) && cut.creationNanos - limitNanos < 0);
  }

  /** Whether {@code request} is for the snapshot of REPEATABLE READ, which any table may need. */
  static boolean isForTransaction(ReserveCut request) {
    return request.exportsSnapshot()
        && request.holdsAllCommits()
        && request.tables().equals(TableSet.ALL);
  }

  void startHold(Cut cut, long minTimestamp) {
    cut.minTimestamp = minTimestamp;
    cut.reservedTimestamp = minTimestamp - 1;
    holdingCuts.add(cut);
    cut.holdEnd.thenRun(
        () -> {
          holdingCuts.remove(cut);
          cut.newCommitHoldEnd.complete(null);
          releaseCommits();
        });
  }

  /** Lets the commits below the cut's final timestamp continue. */
  void setTimestamp(Cut cut, long timestamp) {
    cut.minTimestamp = timestamp;
    releaseCommits();
  }

  /** From now on, the cut holds only the transactions that its reader could see in part. */
  void endOrderHold(Cut cut) {
    if (!cut.request.holdsAllCommits() && cut.newCommitHoldEnd.complete(null)) {
      releaseCommits();
    }
  }

  public void releaseCut(Cut cut) {
    if (!cut.isReleased) {
      cut.isReleased = true;
      cutsById.remove(cut.request.cutId());
      cut.endHold();
      if (cut.lease != null) {
        cut.lease.release();
      }
    }
  }

  /** Releases the cuts of a connection that has closed. */
  public void releaseCuts(Object origin) {
    cutsById.values().stream()
        .filter(cut -> cut.origin.equals(origin))
        .toList()
        .forEach(this::releaseCut);
  }

  /** Completes when a commit that has no timestamp yet may start. */
  CompletableFuture<Void> awaitStart(TableSet tables) {
    return holdingCuts.isEmpty()
        ? RELEASED
        : CompletableFuture.allOf(
            holdingCuts.stream()
                .filter(Cut::holdsNewCommits)
                .filter(cut -> cut.request.tables().intersects(tables))
                .map(cut -> cut.newCommitHoldEnd)
                .toArray(CompletableFuture<?>[]::new));
  }

  /** Completes when a part with {@code timestamp} may become visible. */
  CompletableFuture<Void> awaitTurn(WriteSet writes, TableSet remoteTables, long timestamp) {
    if (holdingCuts.isEmpty()) {
      return RELEASED;
    }
    var commit = new HeldCommit(writes, remoteTables, timestamp, new CompletableFuture<>());
    if (!isHeld(commit)) {
      return RELEASED;
    }
    heldCommits.add(commit);
    return commit.release();
  }

  private boolean isHeld(HeldCommit commit) {
    return holdingCuts.stream()
        .anyMatch(
            cut ->
                commit.timestamp() >= cut.minTimestamp
                    && cut.orders(commit.writes(), commit.remoteTables()));
  }

  private void releaseCommits() {
    var released = new ArrayList<HeldCommit>();
    heldCommits.removeIf(commit -> !isHeld(commit) && released.add(commit));
    released.forEach(commit -> commit.release().complete(null));
  }
}
