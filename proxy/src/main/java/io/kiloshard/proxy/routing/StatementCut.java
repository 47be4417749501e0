package io.kiloshard.proxy.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.proxy.routing.ReadSet.WritePattern;
import io.kiloshard.proxy.transaction.Cut;
import io.kiloshard.proxy.transaction.CutCoordinator;
import io.kiloshard.proxy.transaction.CutExport;
import io.kiloshard.proxy.transaction.CutRequest;
import io.kiloshard.proxy.transaction.ReadPlan;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes, narrows and releases the cut of one attempt. Without a {@link ReadPlan}, it has none. */
final class StatementCut {
  private final ShardClient client;
  private final @Nullable ReadPlan plan;
  private @Nullable CompletableFuture<Cut> cut;

  /** See {@link ReadPlan#exportsHeldCut}. */
  private @Nullable CompletableFuture<Cut> exportedCut;

  private boolean isAbandoned;

  /**
   * Whether the cut can consist of snapshots on the shards that the transaction has not written.
   * The transaction must not import them, so a later round opens its portals there outside it.
   */
  private boolean mayImportSnapshots;

  StatementCut(ShardClient client, @Nullable ReadPlan plan) {
    this.client = client;
    this.plan = plan;
  }

  boolean mayImportSnapshots() {
    return mayImportSnapshots;
  }

  boolean expectsReadAfterWrite() {
    return plan != null && plan.readsAfterWrite();
  }

  boolean holdsAcrossWrites() {
    return cut != null && plan != null && plan.heldWriteMillis() > 0;
  }

  /**
   * Needs a plan.
   *
   * @param preparation starts what must complete before any commit is held
   */
  void takeCut(Round firstRound, Supplier<CompletableFuture<Void>> preparation) {
    ReadPlan current = requireNonNull(plan);
    Transaction transaction = firstRound.transaction;
    Collection<Integer> shardIds =
        current.hasSeveralRounds() || firstRound.shardIds.isEmpty()
            ? client.listOwnerShardIds()
            : firstRound.shardIds;
    mayImportSnapshots = !firstRound.staysInTransaction && !current.writes();
    Set<Integer> heldShardIds =
        shardIds.stream()
            .filter(id -> !mayImportSnapshots || transaction != null && transaction.hasWritten(id))
            .collect(Collectors.toSet());
    var request =
        new CutRequest(
            shardIds,
            current.tables(),
            heldShardIds,
            current.hasSeveralRounds() && !heldShardIds.isEmpty(),
            current.holdMillis());
    cut = preparation.get().thenCompose(_ -> CutCoordinator.of(client).takeCut(request));
    if (current.exportsHeldCut()) {
      List<Integer> availableShardIds =
          shardIds.stream().filter(id -> client.getOutageNanos(id) < 0).toList();
      CompletableFuture<Cut> exported =
          cut.thenCompose(
              held -> CutExport.exportCut(client, held, availableShardIds, current.tables()));
      exportedCut = exported;
      // No write may end the hold before the export.
      cut = cut.thenCombine(exported, (held, _) -> held);
    }
  }

  /** Whether the plan has foreseen the last round of {@code reads}, or no longer applies. */
  boolean coversRound(ReadSet reads, boolean writes) {
    return plan == null
        || isAbandoned
        || (cut != null || !writes && exportedCut != null) && fitsPlan(reads, writes);
  }

  /** Whether there is a plan, and its cut would allow the last round of {@code reads}. */
  boolean fitsPlan(ReadSet reads, boolean writes) {
    WritePattern pattern = reads.getWritePattern();
    return plan != null
        && (!pattern.includes(WritePattern.WRITE_AFTER_WRITE) || plan.heldWriteMillis() > 0)
        && plan.tables().containsAll(reads.getTables())
        && (reads.getRoundCount() == 1 || plan.hasSeveralRounds())
        && (!writes || plan.writes())
        && (!pattern.includes(WritePattern.READ_AFTER_WRITE) || plan.readsAfterWrite());
  }

  /** Whether the shards may release the held commits once a round has its snapshot. */
  boolean isLastStep(boolean writes) {
    return plan == null || !plan.hasSeveralRounds() || writes && plan.heldWriteMillis() == 0;
  }

  /** Returns the ID of the cut that {@code round} reads after {@code start}, or 0 for none. */
  CompletableFuture<Long> joinRound(
      Round round, int shardId, boolean writes, CompletableFuture<Void> start) {
    round.importsSnapshot = !writes && exportedCut != null;
    CompletableFuture<Cut> source = round.importsSnapshot ? exportedCut : cut;
    if (writes && isLastStep(writes) && cut != null) {
      // The write can wait for a transaction whose commit another shard holds.
      List<Integer> writtenShardIds = round.shardIds.isEmpty() ? List.of(shardId) : round.shardIds;
      start = start.thenAcceptBoth(cut, (_, held) -> held.retainShards(writtenShardIds));
    }
    return start.thenCombine(
        source == null ? completedFuture(0L) : source.thenApply(Cut::getId), (_, id) -> id);
  }

  /**
   * A slow write probably waits for a held commit. The later rounds then read the current state.
   */
  void limitWriteDuration(Round write, Runnable releaseAll) {
    if (cut == null || plan == null || plan.heldWriteMillis() == 0) {
      return;
    }
    int limitMillis = plan.heldWriteMillis();
    cut.thenCompose(_ -> client.scheduleDelay(limitMillis))
        .thenRun(
            () -> {
              if (!write.end.isDone() && cut != null) {
                isAbandoned = true;
                releaseAll.run();
              }
            });
  }

  void releaseHold() {
    if (cut != null) {
      cut.thenAccept(Cut::release);
      cut = null;
    }
  }

  void releaseCut() {
    releaseHold();
    if (exportedCut != null) {
      exportedCut.thenAccept(Cut::release);
      exportedCut = null;
    }
  }

  /** Must follow {@link #releaseCut}, and lets a later round take another cut. */
  void resetCut() {
    isAbandoned = false;
    mayImportSnapshots = false;
  }
}
