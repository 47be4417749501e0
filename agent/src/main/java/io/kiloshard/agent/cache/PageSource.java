package io.kiloshard.agent.cache;

import io.kiloshard.core.clock.TimeInterval;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The shards of an agent, as the page requests of one proxy connection use them. */
public interface PageSource {
  /**
   * Tests whether a read of the buckets would be admitted now, so that cached rows may replace it.
   */
  boolean canServeReads(int shardId, BucketSet buckets, long catalogVersion, long commitCounter);

  void dispatchRequest(ShardRequest request, Consumer<ShardReply> replySink);

  /**
   * Completes with whether the cache gets every lag of the partition's global indexes. Only a
   * subscriber can.
   */
  default CompletableFuture<Boolean> watchIndex(int tableSlot, long partitionHash) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Tests whether all other agents already publish the writes of a partition that has a listing.
   */
  default boolean hasConfirmedWatch(long partitionHash) {
    return false;
  }

  /** Returns the latest time of an event whose age is in the reply to a query. */
  default long computeEventNanos(long ageNanos, long nowNanos) {
    return nowNanos - ageNanos;
  }

  default TimeInterval readClusterTime() {
    return TimeInterval.UNKNOWN;
  }

  /** Dispatches a query that need not follow the watches which were sent before it. */
  default void dispatchUnordered(ShardRequest.Execute query, Consumer<ShardReply> replySink) {
    dispatchRequest(query, replySink);
  }

  /** Runs the queries for a listing, possibly after others. */
  default <T> CompletableFuture<T> runRefresh(Supplier<CompletableFuture<T>> read) {
    return read.get();
  }

  /** Runs a query that replaces one shard's index entries, possibly after others to that shard. */
  default <T> CompletableFuture<T> runIndexQuery(
      int shardId, int tableSlot, Supplier<CompletableFuture<T>> query) {
    return query.get();
  }

  /** Tests, on any thread, whether a row that no page needs is likely to cost a read from disk. */
  default boolean isDiskBound() {
    return false;
  }

  default ListingPolicy getListingPolicy() {
    return ListingPolicy.LOCAL;
  }

  /** Makes the shard's queued statements skip their wait for a larger batch. */
  void expediteBatches(int shardId);
}
