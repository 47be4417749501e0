package io.kiloshard.agent.cache;

import io.kiloshard.agent.cache.ObservedWrite.Change;
import io.kiloshard.core.catalog.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one shard's part of a transaction will change when it commits. Confined to the event loop.
 */
final class ObservedTransaction {
  /** Further changes are recorded by table, which bounds the memory and the pending writes. */
  private static final int MAX_PARTITION_CHANGE_COUNT = 256;

  private static final int MAX_CHANGE_COUNT = 1024;

  final List<Change> changes = new ArrayList<>(2);

  final PinnedLags pinnedLags;

  /** The pending writes of a two-phase or overdue commit in progress. */
  final List<PendingWrites.Entry> commitMarks = new ArrayList<>(0);

  /** The pending writes that stand for its exclusive table locks. */
  final Map<TableName, PendingWrites.Entry> lockMarks = new HashMap<>();

  /** The shard keys on which a statement can see its writes or take its locks. */
  final WrittenKeys keys = new WrittenKeys();

  /**
   * Null until its commit has pending writes. Tests for a table that it wrote on several shards.
   */
  @Nullable Predicate<TableName> isSpannedTable;

  /** Whether it may have changed any row of the shard. */
  boolean changesAnyTable;

  /** The tables that it may have written in an earlier agent epoch. */
  List<TableName> inheritedTables = List.of();

  boolean changesCatalog;

  /** Null until its last step begins. It holds the locks of its rows until then. */
  @Nullable CommitOrder commitOrder;

  ObservedTransaction(IndexBacklog backlog) {
    pinnedLags = new PinnedLags(backlog);
  }

  /** The marks of a two-phase commit make pages wait, so replies need not. */
  boolean needsReplyFence() {
    return isSpannedTable == null && (changesAnyTable || !changes.isEmpty());
  }

  /** Tests whether {@link #changes} are all that it does, and have no pending writes yet. */
  boolean hasOnlyUnmarkedChanges() {
    return isSpannedTable == null && !changesAnyTable && !changesCatalog;
  }

  /** Without a last step, as after a lost backend, its locks may have ended at any time. */
  CommitOrder findCommitOrder(Change change, long nowNanos) {
    return commitOrder != null
        ? commitOrder
        : new CommitOrder(nowNanos, change.write().startTime(), CommitOrder.NO_TIMESTAMP);
  }

  /** Makes the changes so far only invalidate, since they may have been rolled back. */
  void discardRows() {
    changes.replaceAll(
        change -> new Change(change.write(), change.table(), change.partitionHash(), null));
  }

  void addChange(Change change) {
    changesAnyTable |= change.table() == null;
    if (changesAnyTable || changes.size() == MAX_CHANGE_COUNT) {
      changesAnyTable = true;
      changes.clear();
    } else if (changes.size() < MAX_PARTITION_CHANGE_COUNT && change.partitionHash() != null) {
      changes.add(change);
      pinnedLags.pinLag(change);
    } else if (changes.stream().noneMatch(other -> coversTableChange(other, change))) {
      changes.add(new Change(change.write(), change.table(), null, null));
    }
  }

  /** An earlier statement's plan is outdated whenever a later one's is. */
  private static boolean coversTableChange(Change earlier, Change later) {
    return earlier.partitionHash() == null
        && Objects.equals(earlier.table(), later.table())
        && earlier.write().changesCatalog() == later.write().changesCatalog()
        && earlier.write().request().catalogVersion() == later.write().request().catalogVersion()
        && earlier.write().startSchemaVersion() == later.write().startSchemaVersion()
        && earlier.write().request().buckets().equals(later.write().request().buckets());
  }
}
