package io.kiloshard.proxy.gateway;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.ShardCall;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The part of a {@link ShardGateway} that runs a statement on the owners of many buckets. */
public interface ScatterGateway {
  /** Returns how many shards own the buckets, according to the current routing hint. */
  int countShards(BucketSet buckets);

  /** Returns each owner's part of the buckets, according to the current routing hint. */
  List<BucketSet> splitByShard(BucketSet buckets);

  /** Returns how many results a page is expected to have. */
  int countPageSources(BucketSet buckets, PageCall call);

  /** Whether one agent may have the page of all the buckets in its cache. */
  boolean usesSharedCache(BucketSet buckets, PageCall call);

  /**
   * Replaces {@link #scatterPage} if {@link #usesSharedCache}. Returns nothing if the cache
   * declines.
   */
  CompletableFuture<Optional<List<ShardResult>>> tryReadSharedPage(
      BucketSet buckets, PageCall call, int rowCount);

  /**
   * Like {@link #scatterCall}, but an agent may merge the rows of its shards into one result. Each
   * result has its first {@code rowCount} rows or more, if so many exist.
   */
  CompletableFuture<List<ShardResult>> scatterPage(BucketSet buckets, PageCall call, int rowCount);

  /**
   * Runs a statement on each owner of the buckets. The results cover each bucket exactly once, and
   * after a redirect one shard may contribute two. If one part fails, the others are closed. A
   * write must be inside {@link ShardGateway#runAtomically}.
   *
   * @param callFactory creates the call for one shard's share of the buckets
   */
  CompletableFuture<List<ShardResult>> scatterCall(
      BucketSet buckets, Function<BucketSet, ShardCall> callFactory);

  /** Whether the statement runs at an isolation level above READ COMMITTED. */
  boolean hasSingleSnapshot();
}
