package io.kiloshard.agent.cache;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Interner;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.ReadLimiter;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.core.shard.WrittenRow;
import io.kiloshard.pgwire.value.RowComparator;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of recently listed partitions, merged over the agent's shards. A listing has a
 * version for each shard, which every write that can affect it raises. A reader notes the versions
 * before it queries a shard, so rows that raced with a write are never taken as current. Confined
 * to the event loop.
 */
public final class PageCache {
  /** Bounds the work of a write. */
  private static final int MAX_LISTINGS_PER_PARTITION = 16;

  /** Receives the partition of a listing. */
  interface PartitionVisitor {
    void visitPartition(long partitionHash, int tableSlot);
  }

  final EventLoop loop;
  final RowCaptures captures = new RowCaptures();
  final PendingWrites pendingWrites;
  private static final long REFILL_PERMIT_MILLIS = 50;

  final ReadLimiter refills;
  final DeepPage.QueryBudget deepPageBudget;
  final IndexLags indexLags = new IndexLags();

  final long maxBytes;
  private final LinkedHashMap<Long, List<Listing>> listingsByPartition =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final Invalidations invalidations = new Invalidations();
  private PartitionVisitor creationListener = (_, _) -> {};

  /** Listings share equal groups, which are larger than most listings' rows. */
  private final Interner<ShardGroup> groups = Interner.newWeakInterner();

  private long byteCount;

  /** Counts writes and new listings. */
  private long clock;

  PageCache(EventLoop loop, long maxBytes) {
    this.loop = loop;
    pendingWrites = new PendingWrites(loop);
    refills = new ReadLimiter(loop, REFILL_PERMIT_MILLIS);
    deepPageBudget = new DeepPage.QueryBudget(loop.ticker());
    this.maxBytes = maxBytes;
  }

  /** Must be called when a shard has committed a schema change. */
  public void adoptCatalog(Catalog catalog) {
    captures.adoptCatalog(catalog);
  }

  boolean isEnabled() {
    return maxBytes > 0;
  }

  boolean isEmpty() {
    return listingsByPartition.isEmpty();
  }

  long getByteCount() {
    return byteCount;
  }

  long getClock() {
    return clock;
  }

  /** Sets what runs for a new listing before its first query. */
  void setCreationListener(PartitionVisitor listener) {
    creationListener = listener;
  }

  /** Keeps the {@code maxCount} most recently used partitions, and visits them. */
  void retainPartitions(int maxCount, PartitionVisitor visitor) {
    while (listingsByPartition.size() > maxCount) {
      evictOldestPartition();
    }
    listingsByPartition.forEach(
        (hash, listings) ->
            listings.forEach(listing -> visitor.visitPartition(hash, listing.tableSlot)));
  }

  /** Returns the listing with its written rows applied. Its group may differ from the key's. */
  @Nullable Listing findListing(PageCall.Lookup lookup, Listing.Key key, RowComparator comparator) {
    for (Listing listing : listingsByPartition.getOrDefault(lookup.partitionHash(), List.of())) {
      if (listing.key.matchesQuery(key)) {
        listing.unreadBatchCount = 0;
        applyInvalidations(listing);
        if (listing.applyChanges(comparator)) {
          updateSize(listing);
        }
        return listing.isEvicted ? null : listing;
      }
    }
    return null;
  }

  /** Returns a listing of any query that gets the partition's writes in {@code buckets}. */
  @Nullable Listing findAnyListing(long partitionHash, TableName table, BucketSet buckets) {
    return listingsByPartition.getOrDefault(partitionHash, List.of()).stream()
        .filter(
            listing ->
                listing.key.prefix().table().equals(table)
                    && listing.key.group().getBuckets().containsAll(buckets))
        .findFirst()
        .orElse(null);
  }

  /**
   * Replaces {@code old} by a listing for {@code group}. A move changes no row, so a shard is stale
   * only if one of its buckets was stale or absent before, or has a pending write. The old group
   * can have split that write's shard over two assignments, of which only one shows the write.
   */
  Listing regroupListing(Listing old, PageCall.Lookup lookup, ShardGroup group) {
    Listing.Snapshot snapshot = old.getSnapshot();
    applyInvalidations(old);
    requireNonNull(listingsByPartition.get(lookup.partitionHash())).remove(old);
    evictListing(old);
    Listing listing = addListing(lookup, old.key.withGroup(group));
    listing.maxRowCount = old.maxRowCount;
    listing.writeCount = old.writeCount;
    if (snapshot == null) {
      return listing;
    }
    BucketSet pendingBuckets = pendingWrites.findBuckets(old.tableSlot, lookup.partitionHash());
    listing.setSnapshot(regroupSnapshot(snapshot, old, listing, pendingBuckets));
    old.segments.forEach(
        segment -> listing.segments.add(regroupSnapshot(segment, old, listing, pendingBuckets)));
    updateSize(listing);
    return listing;
  }

  private static Listing.Snapshot regroupSnapshot(
      Listing.Snapshot snapshot, Listing old, Listing listing, BucketSet pendingBuckets) {
    ShardGroup group = listing.key.group();
    BucketSet oldBuckets = old.key.group().getBuckets();
    BucketSet currentBuckets =
        oldBuckets
            .subtract(old.findStaleBuckets(snapshot, old.writeTimes))
            .subtract(pendingBuckets);
    // A version of 0 precedes the listing's creation, so its shard is stale.
    long[] versions = new long[listing.writeTimes.length];
    for (int index = 0; index < versions.length; index++) {
      if (currentBuckets.containsAll(group.getAssignments().get(index).buckets())) {
        versions[index] = listing.writeTimes[index];
      }
    }
    BucketSet removedBuckets = oldBuckets.subtract(group.getBuckets());
    return new Listing.Snapshot(
        removedBuckets.isEmpty()
            ? snapshot.rows()
            : snapshot.rows().withoutBuckets(removedBuckets, /* retainsLastRow= */ false),
        versions,
        snapshot.commitStartNanos());
  }

  Listing createListing(PageCall.Lookup lookup, Listing.Key key) {
    Listing listing = addListing(lookup, key);
    creationListener.visitPartition(lookup.partitionHash(), listing.tableSlot);
    return listing;
  }

  private Listing addListing(PageCall.Lookup lookup, Listing.Key key) {
    List<Listing> listings =
        listingsByPartition.computeIfAbsent(lookup.partitionHash(), _ -> new ArrayList<>(1));
    if (listings.size() == MAX_LISTINGS_PER_PARTITION) {
      evictListing(listings.removeLast());
    }
    var listing =
        new Listing(key.withGroup(groups.intern(key.group())), lookup.partitionValue(), ++clock);
    listings.addFirst(listing);
    updateSize(listing);
    return listing;
  }

  /** Returns the current version of the listing's rows for each assignment of its group. */
  long[] readVersions(Listing listing) {
    applyInvalidations(listing);
    return listing.writeTimes.clone();
  }

  /** Must follow each change of the listing's snapshot. */
  void updateSize(Listing listing) {
    if (!listing.isEvicted) {
      chargeBytes(listing, listing.estimateHeapBytes() - listing.chargedBytes);
      evictExcess();
    }
  }

  void invalidatePartition(BucketSet buckets, long partitionHash) {
    recordWrite(buckets, partitionHash, null, loop.ticker().nanoTime());
  }

  /** Raises the partition's version. Without {@code row}, the buckets must be queried again. */
  void recordWrite(
      BucketSet buckets, long partitionHash, @Nullable WrittenRow row, long commitStartNanos) {
    clock++;
    for (Listing listing : listingsByPartition.getOrDefault(partitionHash, List.of())) {
      applyInvalidations(listing);
      listing.writeCount++;
      ShardGroup group = listing.key.group();
      for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
        int index = group.findIndex(bucket);
        if (index < 0 || listing.writeTimes[index] == clock) {
          continue;
        }
        WrittenRow bucketRow = buckets.size() == 1 ? row : null;
        for (Listing.WriteObserver observer : listing.writeObservers) {
          observer.recordWrite(bucket, bucketRow, commitStartNanos);
        }
        if (bucketRow != null && listing.acceptsRow(bucketRow)) {
          chargeBytes(
              listing,
              listing.addChange(
                  bucket, listing.writeTimes[index], clock, bucketRow.data(), commitStartNanos));
        }
        listing.writeTimes[index] = clock;
      }
    }
    evictExcess();
  }

  /**
   * Counts a batch from another agent, and evicts the listings whose updates have cost more than
   * reading them again would. Returns true if the partition has no listing afterwards.
   */
  boolean evictUnreadListings(long partitionHash) {
    List<Listing> listings = listingsByPartition.getOrDefault(partitionHash, List.of());
    for (int index = listings.size() - 1; index >= 0; index--) {
      Listing listing = listings.get(index);
      if (!listing.isAwaitingRefresh()
          && ++listing.unreadBatchCount > listing.getMaxChangeCount()) {
        evictListing(listings.remove(index));
      }
    }
    if (listings.isEmpty()) {
      listingsByPartition.remove(partitionHash);
    }
    return listings.isEmpty();
  }

  void evictPartition(long partitionHash) {
    List<Listing> listings = listingsByPartition.remove(partitionHash);
    if (listings != null) {
      listings.forEach(this::evictListing);
    }
  }

  void invalidateTable(BucketSet buckets, TableName table) {
    invalidations.recordWrite(Invalidations.getTableSlot(table), buckets, ++clock);
  }

  void invalidateBuckets(BucketSet buckets) {
    if (!buckets.isEmpty()) {
      invalidations.recordWrite(Invalidations.ALL_TABLES, buckets, ++clock);
    }
  }

  boolean isInvalidatedAfter(BucketSet buckets, TableName table, long time) {
    return invalidations.findLastTime(Invalidations.getTableSlot(table), buckets) > time;
  }

  private void applyInvalidations(Listing listing) {
    if (invalidations.getLastTime(listing.tableSlot) <= listing.invalidationTime) {
      return;
    }
    listing.invalidationTime = clock;
    List<ShardGroup.Assignment> assignments = listing.key.group().getAssignments();
    for (int index = 0; index < assignments.size(); index++) {
      long time = invalidations.findLastTime(listing.tableSlot, assignments.get(index).buckets());
      listing.writeTimes[index] = Math.max(listing.writeTimes[index], time);
    }
  }

  private void chargeBytes(Listing listing, long addedBytes) {
    listing.chargedBytes += addedBytes;
    byteCount += addedBytes;
  }

  private void evictExcess() {
    while (byteCount > maxBytes) {
      evictOldestPartition();
    }
  }

  private void evictOldestPartition() {
    listingsByPartition.pollFirstEntry().getValue().forEach(this::evictListing);
  }

  private void evictListing(Listing listing) {
    listing.isEvicted = true;
    byteCount -= listing.chargedBytes;
  }
}
