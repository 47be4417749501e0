package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.core.shard.WrittenRow;
import io.kiloshard.pgwire.value.RowComparator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One query's cached rows. Its version for an assignment of its group is the cache's clock at the
 * last write to those buckets that can have affected it. The buckets may have moved since the rows
 * were read. It receives no writes after its eviction. Confined to the event loop.
 */
final class Listing {
  private static final int OVERHEAD_BYTES = 768;
  private static final int CHANGE_OVERHEAD_BYTES = 64;
  private static final int MIN_CHANGE_CAPACITY = 128;
  private static final int MAX_CHANGE_CAPACITY = 2048;
  private static final int CHANGE_CAPACITY_PER_SHARD = 8;

  /**
   * A shared listing keeps more changes, as of a slow refresh or a stall, until its own size
   * reaches this.
   */
  private static final int MAX_BACKLOG_BYTES = 4 << 20;

  /** Each segment adds to the cost of applying changes. */
  private static final int MAX_SEGMENT_COUNT = 16;

  /**
   * Everything other than the stored rows and the schema that decides the result of a prefix query.
   */
  record Key(
      PageQuery.Prefix prefix,
      List<SortKey> sortKeys,
      Parameters parameters,
      SessionSettings settings,
      ShardGroup group) {
    static Key of(ShardRequest.ReadPage cacheable) {
      return new Key(
          Objects.requireNonNull(cacheable.call().query().prefix()),
          cacheable.call().query().sortKeys(),
          Objects.requireNonNull(cacheable.call().lookup()).parameters(),
          cacheable.settings(),
          cacheable.group());
    }

    Key withGroup(ShardGroup newGroup) {
      return new Key(prefix, sortKeys, parameters, settings, newGroup);
    }

    /** Compares everything except the group. */
    boolean matchesQuery(Key other) {
      return prefix.equals(other.prefix)
          && sortKeys.equals(other.sortKeys)
          && settings.equals(other.settings)
          && Arrays.equals(parameters.formats(), other.parameters.formats())
          && Arrays.deepEquals(parameters.values(), other.parameters.values())
          && Arrays.equals(parameters.resultFormats(), other.parameters.resultFormats());
    }
  }

  /**
   * Rows, and for each shard of the group the version at or after which it was read.
   *
   * @param commitStartNanos the start of the newest commit that the rows may show
   */
  record Snapshot(SortedRows rows, long[] versions, long commitStartNanos) {}

  /** A query that concurrent readers of the same version share. */
  record PendingQuery(
      long version, int limit, CompletableFuture<RowBatch> rows, PageQueries owner) {}

  /** A page in progress that needs the listing's writes one by one. */
  interface WriteObserver {
    /** {@code row} is null if the written rows of the shard that has {@code bucket} are unknown. */
    void recordWrite(int bucket, @Nullable WrittenRow row, long startNanos);
  }

  /** The only difference between two versions of a shard's rows. */
  private record Change(
      int bucket, long oldVersion, long newVersion, byte[] row, long commitStartNanos) {}

  final Key key;

  /** Null unless written rows can be applied. */
  private @Nullable RowFormat format;

  final int tableSlot;

  /** {@link #writeTimes} include the {@link Invalidations} up to this time. */
  long invalidationTime;

  /** For each shard, the time of the last write to the partition, or of the listing's creation. */
  final long[] writeTimes;

  /** The newest query of each shard, while it is in flight. */
  final @Nullable PendingQuery[] pendingQueries;

  /** How many rows readers have needed, with a margin. */
  int maxRowCount;

  /** The readers that will store a snapshot. */
  int refreshCount;

  /** Whether those are shared, so that one runs at a time and all pages wait for it. */
  boolean hasSharedRefreshes;

  /** Whether the newest of those keeps the rows of some shards, and so adds no depth. */
  boolean isLastRefreshPartial;

  /** Completes when the newest of those readers has stored its snapshot or has failed. */
  CompletableFuture<?> lastRefresh = CompletableFuture.completedFuture(true);

  /** The batches with its changes that other agents have sent since the last read. */
  int unreadBatchCount;

  /** The writes since its creation, which bound how far a cursor has been displaced. */
  long writeCount;

  final List<WriteObserver> writeObservers = new ArrayList<>(0);

  long chargedBytes;
  boolean isEvicted;

  private final byte @Nullable [] partitionValue;
  private final Deque<Change> changes = new ArrayDeque<>(1);

  /** The older changes, which only the snapshot of a refresh in progress can still need. */
  private final Deque<Change> appliedChanges = new ArrayDeque<>(0);

  private @Nullable Snapshot snapshot;

  /**
   * The ends of earlier snapshots, which refreshes have cut off, newest first. Each is exact from
   * its first row on, for the shards whose version is current. It gets the changes but no refresh,
   * so a page queries the other shards from its cursor. See journal/cheap-page-fallbacks.md.
   */
  final List<Snapshot> segments = new ArrayList<>(0);

  /** The size without the snapshot and the segments. */
  private long ownBytes;

  Listing(Key key, byte @Nullable [] partitionValue, long creationTime) {
    this.key = key;
    this.partitionValue = partitionValue;
    format = createFormat(key, 0);
    tableSlot = Invalidations.getTableSlot(key.prefix().table());
    invalidationTime = creationTime;
    writeTimes = new long[key.group().getAssignments().size()];
    Arrays.fill(writeTimes, creationTime);
    pendingQueries = new PendingQuery[writeTimes.length];
    ownBytes =
        OVERHEAD_BYTES
            + 3L * Long.BYTES * writeTimes.length
            + key.prefix().statement().sql().length();
    for (byte[] value : key.parameters().values()) {
      ownBytes += value == null ? 0 : 2L * value.length;
    }
  }

  @Nullable RowFormat getFormat(long catalogVersion) {
    if (format != null && format.catalogVersion() != catalogVersion) {
      format = createFormat(key, catalogVersion);
    }
    return format;
  }

  int getMaxChangeCount() {
    // A listing is deep because it gets many writes, also during one refresh.
    return Math.max(
        Math.clamp(maxRowCount / 8, MIN_CHANGE_CAPACITY, MAX_CHANGE_CAPACITY),
        CHANGE_CAPACITY_PER_SHARD * writeTimes.length);
  }

  long estimateHeapBytes() {
    long byteCount = ownBytes + (snapshot == null ? 0 : snapshot.rows().estimateHeapBytes());
    for (Snapshot segment : segments) {
      byteCount += segment.rows().estimateHeapBytes();
    }
    return byteCount;
  }

  @Nullable Snapshot getSnapshot() {
    return snapshot;
  }

  void setSnapshot(Snapshot newSnapshot) {
    Snapshot old = snapshot;
    snapshot = newSnapshot;
    if (old != null && hasSharedRefreshes && format != null) {
      SortedRows rows = ListingDepth.selectSegmentRows(old.rows(), newSnapshot.rows());
      if (rows != null) {
        segments.addFirst(new Snapshot(rows, old.versions(), old.commitStartNanos()));
      }
      segments.removeIf(
          segment ->
              newSnapshot.rows().isComplete()
                  || findStaleBuckets(segment, writeTimes).equals(key.group().getBuckets()));
      trimSegments(newSnapshot.rows().getRowCount());
    }
    // A refresh stores the versions from its start, and needs the changes again.
    while (!appliedChanges.isEmpty()) {
      changes.addFirst(appliedChanges.removeLast());
    }
  }

  /** Drops the deepest rows once the listing has an eighth more than {@link #maxRowCount}. */
  private void trimSegments(int snapshotRowCount) {
    int remainingCount = maxRowCount - snapshotRowCount;
    for (int index = 0; index < segments.size(); index++) {
      Snapshot segment = segments.get(index);
      int rowCount = segment.rows().getRowCount();
      if (remainingCount <= 0 || index == MAX_SEGMENT_COUNT) {
        segments.subList(index, segments.size()).clear();
      } else if (rowCount > remainingCount + maxRowCount / 8) {
        SortedRows rows = segment.rows().copyRange(0, remainingCount);
        segments.set(index, new Snapshot(rows, segment.versions(), segment.commitStartNanos()));
      }
      remainingCount -= rowCount;
    }
  }

  /**
   * Whether pages wait for a refresh. If the listing lost changes meanwhile, all shards would be
   * stale at its end, and the next refresh would take even longer.
   */
  boolean isAwaitingRefresh() {
    return hasSharedRefreshes && refreshCount > 0;
  }

  boolean isRefreshingSomeShards() {
    return isAwaitingRefresh() && isLastRefreshPartial;
  }

  /** Returns the buckets whose rows were not read at {@code versions} or later. */
  BucketSet findStaleBuckets(long[] versions) {
    return snapshot == null ? key.group().getBuckets() : findStaleBuckets(snapshot, versions);
  }

  /** The same for {@code source}, which is the snapshot or a segment. */
  BucketSet findStaleBuckets(Snapshot source, long[] versions) {
    BucketSet stale = BucketSet.EMPTY;
    for (int index = 0; index < versions.length; index++) {
      if (source.versions()[index] < versions[index]) {
        stale = stale.union(key.group().getAssignments().get(index).buckets());
      }
    }
    return stale;
  }

  /** Returns the buckets of the shards with a pending query, or none if all shards have one. */
  BucketSet findSlowBuckets() {
    BucketSet slow = BucketSet.EMPTY;
    for (int index = 0; index < pendingQueries.length; index++) {
      if (pendingQueries[index] != null) {
        slow = slow.union(key.group().getAssignments().get(index).buckets());
      }
    }
    return slow.equals(key.group().getBuckets()) ? BucketSet.EMPTY : slow;
  }

  /** Tests whether {@code row} has this listing's partition and columns. */
  boolean acceptsRow(WrittenRow row) {
    return format != null
        && row.format().hasSameColumns(format)
        && Arrays.equals(row.partitionValue(), partitionValue);
  }

  /** Keeps {@code row} as the change between the two versions, and returns the added bytes. */
  long addChange(int bucket, long oldVersion, long newVersion, byte[] row, long commitStartNanos) {
    long oldBytes = ownBytes;
    changes.add(new Change(bucket, oldVersion, newVersion, row, commitStartNanos));
    ownBytes += CHANGE_OVERHEAD_BYTES + row.length;
    removeChanges(getMaxChangeCount(), /* keepsBacklog= */ hasSharedRefreshes);
    return ownBytes - oldBytes;
  }

  /**
   * Updates the rows of each shard whose writes are all among the kept changes. Applying only some
   * could show a part of a transaction. Returns false if there are no changes.
   */
  boolean applyChanges(RowComparator comparator) {
    if (snapshot == null || changes.isEmpty()) {
      return false;
    }
    snapshot = applyChanges(snapshot, comparator, /* isSegment= */ false);
    segments.replaceAll(segment -> applyChanges(segment, comparator, /* isSegment= */ true));
    trimSegments(snapshot.rows().getRowCount());
    appliedChanges.addAll(changes);
    changes.clear();
    removeChanges(
        refreshCount == 0 ? 0 : getMaxChangeCount(), /* keepsBacklog= */ isAwaitingRefresh());
    return true;
  }

  private Snapshot applyChanges(Snapshot target, RowComparator comparator, boolean isSegment) {
    SortedRows rows = target.rows();
    long[] versions = target.versions().clone();
    for (Change change : changes) {
      int shardIndex = key.group().findIndex(change.bucket());
      if (versions[shardIndex] == change.oldVersion()) {
        versions[shardIndex] = change.newVersion();
      }
    }
    long commitStartNanos = target.commitStartNanos();
    long[] oldVersions = target.versions();
    Arrays.setAll(
        versions,
        index -> versions[index] == writeTimes[index] ? versions[index] : oldVersions[index]);
    for (Change change : changes) {
      int shardIndex = key.group().findIndex(change.bucket());
      if (change.oldVersion() >= oldVersions[shardIndex]
          && change.newVersion() <= versions[shardIndex]
          && !(isSegment && rows.startsAfter(change.row(), comparator))) {
        rows.putRow(change.row(), change.bucket(), comparator, maxRowCount);
        commitStartNanos = CommitStarts.selectLater(commitStartNanos, change.commitStartNanos());
      }
    }
    return new Snapshot(rows, versions, commitStartNanos);
  }

  private void removeChanges(int remainingCount, boolean keepsBacklog) {
    while (appliedChanges.size() + changes.size() > remainingCount
        && !(keepsBacklog && ownBytes <= MAX_BACKLOG_BYTES)) {
      Change oldest = (appliedChanges.isEmpty() ? changes : appliedChanges).removeFirst();
      ownBytes -= CHANGE_OVERHEAD_BYTES + oldest.row().length;
    }
  }

  static @Nullable RowFormat createFormat(Key key, long catalogVersion) {
    PageQuery.Projection projection = key.prefix().projection();
    return projection == null
        ? null
        : new RowFormat(
            key.prefix().table(),
            projection,
            IntStream.range(0, projection.columns().size())
                .mapToObj(key.parameters()::getResultFormat)
                .toList(),
            key.settings(),
            catalogVersion);
  }
}
