package io.kiloshard.proxy.paging;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.gateway.ScatterGateway;
import io.kiloshard.proxy.merge.Results;
import io.kiloshard.proxy.merge.RowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Reads a page from only the shards that the first entries of a global index name. The rows come
 * from the client's own query, so an entry without a matching row only makes the page end later
 * than expected. The page is exact if it ends no later than the last entry.
 */
record IndexedPageSearch(
    ScatterGateway gateway,
    PageStatements statements,
    Parameters parameters,
    RowRange range,
    int outputColumnCount) {
  /** The bucket of a page's entries, and the call for a given number of them. */
  record EntryQuery(String indexName, int bucket, IntFunction<ShardCall> callForLimit) {}

  private static final int RETRY_FACTOR = 4;

  /** Returns nothing if too few entries have matching rows. */
  CompletableFuture<Optional<RowBatch>> findPage(BucketSet buckets, EntryQuery query) {
    int entryCount = (int) range.getEnd();
    return tryEntries(buckets, query, entryCount)
        .thenCompose(
            page ->
                page.isPresent()
                    ? completedFuture(page)
                    : tryEntries(buckets, query, entryCount * RETRY_FACTOR));
  }

  private CompletableFuture<Optional<RowBatch>> tryEntries(
      BucketSet buckets, EntryQuery query, int entryCount) {
    return gateway
        .scatter(BucketSet.of(query.bucket()), _ -> query.callForLimit().apply(entryCount))
        .thenCompose(
            replies -> {
              Result result = replies.getFirst().result();
              if (result.continuation() != null) {
                return Results.closeAll(List.of(result)).thenApply(_ -> Optional.empty());
              }
              List<byte[][]> entries = result.rows().decodeRows();
              return entries.isEmpty()
                  ? completedFuture(Optional.of(RowBatch.EMPTY))
                  : readRows(buckets, entries, entries.size() < entryCount);
            });
  }

  private CompletableFuture<Optional<RowBatch>> readRows(
      BucketSet buckets, List<byte[][]> entries, boolean hasAllEntries) {
    int sortKeyCount = entries.getLast().length - 1;
    var merge =
        new WindowMerge(
            createWindows(buckets, entries),
            statements.getRowComparator(),
            window ->
                gateway.scatter(
                    window.buckets,
                    _ -> statements.createRowCall(parameters, 0, window.requestedCount)),
            new WindowMerge.Goal(
                (int) range.offset(), (int) range.getEnd(), outputColumnCount + sortKeyCount));
    return merge
        .mergeRequestedRows()
        .thenApply(
            outcome -> {
              RowBatch page = merge.getOutput();
              byte[][] bound = new byte[outputColumnCount + sortKeyCount][];
              System.arraycopy(entries.getLast(), 0, bound, outputColumnCount, sortKeyCount);
              boolean isExact =
                  hasAllEntries
                      || statements
                              .getRowComparator()
                              .countRowsBefore(
                                  page, RowBatch.encodeRows(List.<byte[][]>of(bound)), true)
                          == range.limit();
              return outcome == WindowMerge.Outcome.PROVEN && isExact
                  ? Optional.of(RowBatchBuilder.keepColumns(page, outputColumnCount))
                  : Optional.empty();
            });
  }

  private List<Window> createWindows(BucketSet buckets, List<byte[][]> entries) {
    int[] rowBuckets =
        entries.stream().mapToInt(entry -> DataRows.getInt(entry[entry.length - 1], 0)).toArray();
    var windows = new ArrayList<Window>();
    for (BucketSet shardBuckets : gateway.splitByShard(buckets)) {
      int entryCount = 0;
      for (int bucket : rowBuckets) {
        entryCount += shardBuckets.contains(bucket) ? 1 : 0;
      }
      if (entryCount > 0) {
        var window = new Window(shardBuckets, 0);
        // The additional row shows that no row was inserted after the entries were read.
        window.requestedCount = entryCount + 1;
        windows.add(window);
      }
    }
    return windows;
  }
}
