package io.kiloshard.agent.page;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.core.shard.WrittenRow;
import io.kiloshard.pgwire.value.RowComparator;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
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

  /** Tables share write times by hash, so that those of dropped tables need no removal. */
  private static final int TABLE_SLOT_COUNT = 1021;

  final RowCaptures captures = new RowCaptures();

  private final long maxBytes;
  private final LinkedHashMap<Long, List<Listing>> listingsByPartition =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final IntObjectHashMap<long[]> tableWriteTimesByShard = new IntObjectHashMap<>();
  private long byteCount;

  /** Counts writes and new listings. */
  private long clock;

  public PageCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  boolean isEnabled() {
    return maxBytes > 0;
  }

  long getByteCount() {
    return byteCount;
  }

  long getClock() {
    return clock;
  }

  /** Returns the listing with its written rows applied. */
  @Nullable Listing findListing(PageCall.Lookup lookup, Listing.Key key, RowComparator comparator) {
    for (Listing listing : listingsByPartition.getOrDefault(lookup.partitionHash(), List.of())) {
      if (listing.key.matchesQuery(key)) {
        listing.unreadWriteCount = 0;
        if (listing.applyChanges(comparator)) {
          updateSize(listing);
        }
        return listing.key.group().equals(key.group())
            ? listing
            : regroupListing(listing, lookup, key);
      }
    }
    return null;
  }

  /**
   * Replaces a listing after a bucket move, and keeps the current rows of each shard whose buckets
   * are unchanged. Otherwise every cutover would empty the cache.
   */
  private @Nullable Listing regroupListing(Listing old, PageCall.Lookup lookup, Listing.Key key) {
    if (old.isEvicted) {
      return null;
    }
    requireNonNull(listingsByPartition.get(lookup.partitionHash())).remove(old);
    evictListing(old);
    Listing.Snapshot snapshot = old.getSnapshot();
    if (snapshot == null) {
      return null;
    }
    Listing listing = createListing(lookup, key);
    long[] oldVersions = readVersions(old);
    int[] newIndexes = new int[oldVersions.length];
    // A version of 0 precedes the listing's creation, so its shard is stale.
    long[] versions = new long[listing.writeTimes.length];
    for (int index = 0; index < newIndexes.length; index++) {
      newIndexes[index] =
          snapshot.versions()[index] == oldVersions[index]
              ? key.group().getAssignments().indexOf(old.key.group().getAssignments().get(index))
              : -1;
      if (newIndexes[index] >= 0) {
        versions[newIndexes[index]] = listing.writeTimes[newIndexes[index]];
      }
    }
    listing.maxRowCount = old.maxRowCount;
    listing.setSnapshot(new Listing.Snapshot(snapshot.rows().renumberShards(newIndexes), versions));
    updateSize(listing);
    return listing;
  }

  Listing createListing(PageCall.Lookup lookup, Listing.Key key) {
    List<Listing> listings =
        listingsByPartition.computeIfAbsent(lookup.partitionHash(), _ -> new ArrayList<>(1));
    if (listings.size() == MAX_LISTINGS_PER_PARTITION) {
      evictListing(listings.removeLast());
    }
    var listing = new Listing(key, lookup.partitionValue(), ++clock);
    listings.addFirst(listing);
    updateSize(listing);
    return listing;
  }

  /** Returns the current version of the listing's rows on each shard of its group. */
  long[] readVersions(Listing listing) {
    int tableSlot = getTableSlot(listing.key.prefix().table());
    long[] versions = new long[listing.writeTimes.length];
    Arrays.setAll(versions, index -> readVersion(listing, index, tableSlot));
    return versions;
  }

  /** Must follow each change of the listing's snapshot. */
  void updateSize(Listing listing) {
    if (!listing.isEvicted) {
      chargeBytes(listing, listing.estimateHeapBytes() - listing.chargedBytes);
      evictExcess();
    }
  }

  /** Raises the partition's version. Without {@code row}, the shard must be queried again. */
  void recordWrite(int shardId, long partitionHash, @Nullable WrittenRow row) {
    clock++;
    for (Listing listing : listingsByPartition.getOrDefault(partitionHash, List.of())) {
      List<ShardGroup.Assignment> assignments = listing.key.group().getAssignments();
      for (int index = 0; index < assignments.size(); index++) {
        if (assignments.get(index).shardId() != shardId) {
          continue;
        }
        if (row != null && assignments.get(index).buckets().containsAll(row.buckets())) {
          long oldVersion = readVersion(listing, index, getTableSlot(listing.key.prefix().table()));
          chargeBytes(listing, listing.addChange(index, oldVersion, clock, row));
        }
        listing.writeTimes[index] = clock;
      }
    }
    evictExcess();
  }

  /**
   * Counts a write from another agent, and evicts the listings whose updates have cost more than
   * reading them again would. Returns true if the partition has no listing afterwards.
   */
  boolean evictUnreadListings(long partitionHash) {
    List<Listing> listings = listingsByPartition.getOrDefault(partitionHash, List.of());
    for (int index = listings.size() - 1; index >= 0; index--) {
      Listing listing = listings.get(index);
      if (++listing.unreadWriteCount > listing.getMaxChangeCount()) {
        evictListing(listings.remove(index));
      }
    }
    if (listings.isEmpty()) {
      listingsByPartition.remove(partitionHash);
    }
    return listings.isEmpty();
  }

  void invalidateTable(int shardId, TableName table) {
    getTableWriteTimes(shardId)[getTableSlot(table)] = ++clock;
  }

  /** Invalidates everything that was read from the shard. */
  public void invalidateShard(int shardId) {
    Arrays.fill(getTableWriteTimes(shardId), ++clock);
  }

  private long readVersion(Listing listing, int shardIndex, int tableSlot) {
    int shardId = listing.key.group().getAssignments().get(shardIndex).shardId();
    return Math.max(listing.writeTimes[shardIndex], getTableWriteTimes(shardId)[tableSlot]);
  }

  private long[] getTableWriteTimes(int shardId) {
    long[] writeTimes = tableWriteTimesByShard.get(shardId);
    if (writeTimes == null) {
      writeTimes = new long[TABLE_SLOT_COUNT];
      tableWriteTimesByShard.put(shardId, writeTimes);
    }
    return writeTimes;
  }

  /** Returns the same slot in every process, which a record's hash code does not promise. */
  static int getTableSlot(TableName table) {
    return Math.floorMod(
        31 * table.schema().hashCode() + table.name().hashCode(), TABLE_SLOT_COUNT);
  }

  private void chargeBytes(Listing listing, long addedBytes) {
    listing.chargedBytes += addedBytes;
    byteCount += addedBytes;
  }

  private void evictExcess() {
    while (byteCount > maxBytes) {
      listingsByPartition.pollFirstEntry().getValue().forEach(this::evictListing);
    }
  }

  private void evictListing(Listing listing) {
    listing.isEvicted = true;
    byteCount -= listing.chargedBytes;
  }
}
