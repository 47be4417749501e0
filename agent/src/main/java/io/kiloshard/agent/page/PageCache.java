package io.kiloshard.agent.page;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardGroup;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of recently listed partitions, merged over the agent's shards. An entry has a
 * version for each shard, which every write that can affect it raises. A reader notes the versions
 * before it queries a shard, so rows that raced with a write are never taken as current. Confined
 * to the event loop.
 */
public final class PageCache {
  /** Everything other than the stored rows that decides the result of a prefix query. */
  record Key(
      PageQuery.Prefix prefix,
      Parameters parameters,
      SessionSettings settings,
      ShardGroup group,
      long catalogVersion) {
    boolean matchesKey(Key other) {
      return catalogVersion == other.catalogVersion
          && prefix.equals(other.prefix)
          && settings.equals(other.settings)
          && group.equals(other.group)
          && Arrays.equals(parameters.formats(), other.parameters.formats())
          && Arrays.deepEquals(parameters.values(), other.parameters.values())
          && Arrays.equals(parameters.resultFormats(), other.parameters.resultFormats());
    }
  }

  /** Rows, and for each shard of the group the version at or after which it was read. */
  record Snapshot(SortedRows rows, long[] versions) {}

  /** A query that concurrent readers of the same version share. */
  record PendingQuery(long version, int limit, CompletableFuture<RowBatch> rows) {}

  /** One query's cached rows. It receives no invalidations after its eviction. */
  static final class Entry {
    private final Key key;
    private final long[] writeCounts;
    private @Nullable Snapshot snapshot;
    private long byteCount;
    private long rowBytes;
    private boolean isEvicted;

    /** How many rows readers have needed, with a margin. */
    int maxRowCount;

    /** The newest query of each shard, while it is in flight. */
    final @Nullable PendingQuery[] pendingQueries;

    private Entry(Key key) {
      this.key = key;
      writeCounts = new long[key.group().getAssignments().size()];
      pendingQueries = new PendingQuery[writeCounts.length];
    }

    @Nullable Snapshot getSnapshot() {
      return snapshot;
    }
  }

  /** Bounds the work of an invalidation. */
  private static final int MAX_ENTRIES_PER_PARTITION = 16;

  /**
   * Tables share write counters by hash, so that the counters of dropped tables need no removal.
   */
  private static final int TABLE_SLOT_COUNT = 1021;

  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private final long maxBytes;
  private final LinkedHashMap<Long, List<Entry>> entriesByPartition =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final IntObjectHashMap<long[]> tableWriteCountsByShard = new IntObjectHashMap<>();
  private long byteCount;

  public PageCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  boolean isEnabled() {
    return maxBytes > 0;
  }

  long getByteCount() {
    return byteCount;
  }

  @Nullable Entry findEntry(long partitionHash, Key key) {
    for (Entry entry : entriesByPartition.getOrDefault(partitionHash, List.of())) {
      if (entry.key.matchesKey(key)) {
        return entry;
      }
    }
    return null;
  }

  Entry createEntry(long partitionHash, Key key) {
    List<Entry> entries =
        entriesByPartition.computeIfAbsent(partitionHash, _ -> new ArrayList<>(1));
    if (entries.size() == MAX_ENTRIES_PER_PARTITION) {
      evictEntry(entries.removeLast());
    }
    var entry = new Entry(key);
    entries.addFirst(entry);
    long keyBytes = ENTRY_OVERHEAD_BYTES + 2L * Long.BYTES * entry.writeCounts.length;
    for (byte[] value : key.parameters().values()) {
      keyBytes += value == null ? 0 : value.length;
    }
    resizeEntry(entry, keyBytes + key.prefix().statement().sql().length());
    return entry;
  }

  /** Returns the current version of the entry's rows on each shard of its group. */
  long[] readVersions(Entry entry) {
    List<ShardGroup.Assignment> assignments = entry.key.group().getAssignments();
    int tableSlot = getTableSlot(entry.key.prefix().table());
    long[] versions = entry.writeCounts.clone();
    for (int index = 0; index < versions.length; index++) {
      versions[index] += getTableWriteCounts(assignments.get(index).shardId())[tableSlot];
    }
    return versions;
  }

  void storeSnapshot(Entry entry, Snapshot snapshot) {
    if (!entry.isEvicted) {
      long oldBytes = entry.rowBytes;
      entry.snapshot = snapshot;
      entry.rowBytes = snapshot.rows().estimateHeapBytes();
      resizeEntry(entry, entry.rowBytes - oldBytes);
    }
  }

  void invalidatePartition(int shardId, long partitionHash) {
    for (Entry entry : entriesByPartition.getOrDefault(partitionHash, List.of())) {
      List<ShardGroup.Assignment> assignments = entry.key.group().getAssignments();
      for (int index = 0; index < assignments.size(); index++) {
        entry.writeCounts[index] += assignments.get(index).shardId() == shardId ? 1 : 0;
      }
    }
  }

  void invalidateTable(int shardId, TableName table) {
    getTableWriteCounts(shardId)[getTableSlot(table)]++;
  }

  /** Invalidates everything that was read from the shard. */
  public void invalidateShard(int shardId) {
    long[] writeCounts = getTableWriteCounts(shardId);
    for (int slot = 0; slot < TABLE_SLOT_COUNT; slot++) {
      writeCounts[slot]++;
    }
  }

  private long[] getTableWriteCounts(int shardId) {
    long[] writeCounts = tableWriteCountsByShard.get(shardId);
    if (writeCounts == null) {
      writeCounts = new long[TABLE_SLOT_COUNT];
      tableWriteCountsByShard.put(shardId, writeCounts);
    }
    return writeCounts;
  }

  private static int getTableSlot(TableName table) {
    return Math.floorMod(table.hashCode(), TABLE_SLOT_COUNT);
  }

  private void resizeEntry(Entry entry, long addedBytes) {
    entry.byteCount += addedBytes;
    byteCount += addedBytes;
    while (byteCount > maxBytes) {
      entriesByPartition.pollFirstEntry().getValue().forEach(this::evictEntry);
    }
  }

  private void evictEntry(Entry entry) {
    entry.isEvicted = true;
    entry.snapshot = null;
    byteCount -= entry.byteCount;
  }
}
