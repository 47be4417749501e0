package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.escrow.EscrowPart;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Step;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs everything that a transaction's commit can wait for, before the transaction gets its
 * timestamp. The commit itself cannot be cancelled. Confined to the event loop.
 */
final class CommitChecks {
  private final ShardResources shard;
  private final PinnedBackend backend;
  private final EscrowPart escrow;
  private final WriteSet writes;
  private boolean hasCheckedConstraints;

  CommitChecks(ShardResources shard, PinnedBackend backend, EscrowPart escrow, WriteSet writes) {
    this.shard = shard;
    this.backend = backend;
    this.escrow = escrow;
    this.writes = writes;
  }

  /**
   * Completes with the error that prevents the commit, if any.
   *
   * @param end null for an autocommit statement, which has applied its reservations
   */
  CompletableFuture<@Nullable SqlException> runChecks(
      PendingRequest request,
      @Nullable End end,
      boolean changesCatalog,
      BucketGate.@Nullable Ticket ticket) {
    CompletableFuture<@Nullable SqlException> checked =
        end == null || !escrow.isUsed()
            ? checkConstraints(request, changesCatalog, ticket)
            : escrow
                .prepareCommit(
                    request,
                    end.step() != Step.PREPARE && end.decisionShardIds().contains(end.shardId()))
                .thenCompose(
                    error ->
                        error == null && request.abortError == null
                            ? checkConstraints(request, changesCatalog, ticket)
                            : CompletableFuture.completedFuture(error));
    return checked.thenCompose(error -> probeWaiters(request).thenApply(_ -> error));
  }

  private CompletableFuture<Void> probeWaiters(PendingRequest request) {
    CompletableFuture<Void> probed = shard.snapshotProbes().probeBeforeCommit(writes.getUnion());
    if (probed.isDone()) {
      return probed;
    }
    request.beginExecution(WaitReason.SNAPSHOT_PROBE);
    return probed.thenRun(() -> request.beginWait(WaitReason.COMMIT));
  }

  /** Deferred checks can wait for locks and read later commits. */
  private CompletableFuture<@Nullable SqlException> checkConstraints(
      PendingRequest request, boolean changesCatalog, BucketGate.@Nullable Ticket ticket) {
    boolean hasChecks =
        shard
            .deferrableTables()
            .find(shard.runtime().getCatalog())
            .intersects(writes.getUnion().tables());
    boolean needsCheck = !hasCheckedConstraints && (hasChecks || changesCatalog);
    hasCheckedConstraints |= needsCheck;
    return needsCheck
        ? backend
            .checkConstraints(request)
            .thenApply(
                error ->
                    error == null
                        ? null
                        : ForeignKeyErrors.translateFailure(new Failed(error), shard, ticket)
                            .error())
        : CompletableFuture.completedFuture(null);
  }
}
