package io.kiloshard.proxy.routing;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** The part of a {@link ShardGateway} that runs a statement on the owners of many buckets. */
public interface ScatterGateway {
  /** Returns how many shards own the buckets, according to the current routing hint. */
  int countShards(BucketSet buckets);

  /**
   * Returns each owner's part of the buckets by ascending shard ID, according to the current
   * routing hint.
   */
  List<BucketSet> splitByShard(BucketSet buckets);

  /** Merges the first rows of several sources. It may run more than once. */
  interface PageMerge {
    /**
     * {@code reader} returns, for each source of some buckets, at least a given number of its rows
     * if so many exist.
     */
    CompletableFuture<RowBatch> mergeRows(
        int sourceCount,
        BiFunction<BucketSet, Integer, CompletableFuture<List<ShardResult>>> reader);
  }

  /**
   * Reads a page from agents, which merge and may cache the rows of their shards. Returns nothing
   * if each shard must be asked by itself.
   */
  CompletableFuture<Optional<RowBatch>> tryReadAgentPage(
      BucketSet buckets, PageCall call, PageMerge merge);

  /** Returns an {@link #asOneRead} gateway for calls that select only rows of one partition. */
  default ScatterGateway restrictToPartition(long partitionHash) {
    return this;
  }

  /**
   * Runs the replacement of a page of {@code sql} that agents have not returned, possibly after
   * others.
   */
  <T> CompletableFuture<T> runPageFallback(String sql, Supplier<CompletableFuture<T>> read);

  /**
   * Runs a statement on each owner of the buckets. The results cover each bucket exactly once, and
   * after a redirect one shard may contribute two. If one part fails, the others are closed. A
   * write must be inside {@link ShardGateway#runAtomically}.
   *
   * @param callFactory creates the call for one shard's share of the buckets
   */
  CompletableFuture<List<ShardResult>> scatterCall(
      BucketSet buckets, Function<BucketSet, ShardCall> callFactory);

  /**
   * As {@link #scatterCall}, on one shard after another by ascending ID, so that such calls cannot
   * deadlock with each other across shards. Only for a write that scans no rows.
   */
  default CompletableFuture<List<ShardResult>> scatterInOrder(
      BucketSet buckets, Function<BucketSet, ShardCall> callFactory) {
    var results = new ArrayList<ShardResult>();
    return Futures.runSequentially(
            splitByShard(buckets),
            share -> scatterCall(share, callFactory).thenAccept(results::addAll))
        .thenApply(_ -> results);
  }

  /** Whether the statement runs at an isolation level above READ COMMITTED. */
  boolean hasSingleSnapshot();

  /**
   * Returns a gateway whose calls replace each other's rows, so they need not agree on one shard.
   */
  ScatterGateway asOneRead();
}
