package io.kiloshard.proxy.routing;

import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.proxy.transaction.Cut;
import io.kiloshard.proxy.transaction.CutCoordinator;
import io.kiloshard.proxy.transaction.CutRequest;
import io.kiloshard.proxy.transport.CutReason;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rounds of a slow attempt one state without holding commits between them. The first
 * round on a busy table, the anchor, takes a cut. The rows of each round that cannot read that cut
 * must have no commit from the attempt's start until both the round and the cut have their
 * snapshots. A write can instead pass a {@link TargetRowCheck}.
 */
final class AnchoredReads {
  private record Source(int shardId, TableSet tables) {}

  private final SessionGateway session;
  private final TableSet busyTables;
  private final TableSet cutTables;
  private final boolean alwaysExportsCut;
  private final CommitOrderCheck commitCheck;

  /** The calls before the anchor. */
  private final Map<Source, CommitOrderCheck.Read> earlierReads = new HashMap<>();

  /** Completes once the cut is taken and {@link #earlierReads} are verified. */
  private @Nullable CompletableFuture<ReadScope> anchorScope;

  private @Nullable CompletableFuture<Cut> exportedCut;
  private TableSet exportedTables = TableSet.EMPTY;

  /**
   * Must be called when the attempt starts.
   *
   * @param busyTables those that had commits during earlier attempts
   * @param cutTables all that the earlier attempts have accessed
   * @param alwaysExportsCut whether the cut is exported even if the anchor cannot read it
   */
  AnchoredReads(
      SessionGateway session, TableSet busyTables, TableSet cutTables, boolean alwaysExportsCut) {
    this.alwaysExportsCut = alwaysExportsCut;
    this.session = session;
    this.busyTables = busyTables;
    this.cutTables = cutTables;
    commitCheck = new CommitOrderCheck(session);
  }

  /** Returns an instance for rounds that need not agree with the earlier ones. */
  AnchoredReads createSuccessor() {
    return new AnchoredReads(session, busyTables, cutTables, alwaysExportsCut);
  }

  /**
   * Returns the scope of {@code round}, which accesses {@code tables}.
   *
   * @param earlierRounds completes when all earlier rounds have ended
   * @param heldCutTaker is null if the round can read an exported snapshot. Otherwise it takes a
   *     cut that holds commits until the round has its snapshot
   */
  CompletableFuture<ReadScope> startRound(
      Round round,
      TableSet tables,
      CompletableFuture<Void> earlierRounds,
      @Nullable Supplier<CompletableFuture<ReadScope>> heldCutTaker) {
    // This scope counts every commit on the call's rows.
    var currentState = new ReadScope(tables, tables, 0, true);
    if (anchorScope == null) {
      if (!tables.intersects(busyTables)) {
        round.precedesAnchor = true;
        return CompletableFuture.completedFuture(currentState);
      }
      if (heldCutTaker != null && !alwaysExportsCut) {
        anchorScope = verifyEarlierReads(earlierRounds.thenCompose(_ -> heldCutTaker.get()));
        return anchorScope;
      }
      exportedTables = cutTables.union(tables);
      anchorScope = verifyEarlierReads(exportCut(earlierRounds));
    }
    boolean hasExport = exportedCut != null && exportedTables.containsAll(tables);
    round.importsSnapshot = hasExport && heldCutTaker == null;
    return round.importsSnapshot
        ? anchorScope
        : anchorScope.thenApply(
            exportScope -> {
              round.exportScope = hasExport ? exportScope : null;
              return currentState;
            });
  }

  /** Must precede each call of a round before the anchor. */
  void recordEarlierRead(CommitOrderCheck.Read read) {
    earlierReads.merge(
        new Source(read.shardId(), read.effects().getAccessedTables()),
        read,
        (first, _) ->
            new CommitOrderCheck.Read(
                read.shardId(), first.buckets().union(read.buckets()), read.effects()));
  }

  boolean hasExportedCut() {
    return !exportedTables.isEmpty();
  }

  void releaseCut() {
    if (exportedCut != null) {
      exportedCut.thenAccept(Cut::release);
      exportedCut = null;
    }
  }

  private CompletableFuture<ReadScope> exportCut(CompletableFuture<Void> earlierRounds) {
    TableSet tables = exportedTables;
    ShardClient client = session.getClient();
    client.getView().recordCut(CutReason.SLOW_STATEMENT);
    var request = new CutRequest(client.listOwnerShardIds(), tables, Set.of(), false, 0);
    exportedCut = earlierRounds.thenCompose(_ -> CutCoordinator.of(client).takeCut(request));
    return exportedCut.thenApply(
        cut -> new ReadScope(tables, tables, cut.getId(), false, BucketSet.ALL, null));
  }

  private CompletableFuture<ReadScope> verifyEarlierReads(CompletableFuture<ReadScope> cutScope) {
    ReadValidator validator = session.getStatement().reads;
    return cutScope.thenCompose(scope -> probeEarlierReads(validator).thenApply(_ -> scope));
  }

  private CompletableFuture<?> probeEarlierReads(ReadValidator validator) {
    return Futures.mapConcurrently(
        List.copyOf(earlierReads.values()),
        read ->
            commitCheck
                .probeShard(read)
                .thenAccept(
                    isUnchanged -> {
                      if (!isUnchanged) {
                        validator.recordConflict(read);
                        throw new ReadConflictException();
                      }
                    }));
  }
}
