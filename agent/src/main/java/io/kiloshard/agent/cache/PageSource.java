package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import java.util.function.Consumer;

/** The shards of an agent, as the page requests of one proxy connection use them. */
public interface PageSource {
  /**
   * Tests whether a read of the buckets would be admitted now, so that cached rows may replace it.
   */
  boolean canServeReads(int shardId, BucketSet buckets, long catalogVersion, long commitCounter);

  void dispatchRequest(ShardRequest request, Consumer<ShardReply> replySink);

  /** Returns for how long the cache has known every lag of the partition's covering indexes. */
  default long watchIndex(int tableSlot, long partitionHash) {
    return Long.MAX_VALUE;
  }

  default ListingPolicy getListingPolicy() {
    return ListingPolicy.LOCAL;
  }

  /** Makes the shard's queued statements skip their wait for a larger batch. */
  void expediteBatches(int shardId);
}
