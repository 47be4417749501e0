package io.kiloshard.proxy.engine.paging;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.proxy.routing.ScatterGateway;
import io.kiloshard.proxy.routing.ShardResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Reads a page from only the shards that the first entries of a global index name. The rows come
 * from the client's own query, so an entry without a matching row only makes the page end later
 * than expected. The page is exact if it ends within the entries whose shards have all been read.
 *
 * <p>The newest entries of a busy partition belong to inserts in progress, so further rounds are
 * common. They read only additional shards. See journal/many-machines.md.
 */
final class IndexedPageSearch {
  /** The bucket of a page's entries, and the call for a given number of them. */
  record EntryQuery(String indexName, int bucket, IntFunction<ShardCall> callForLimit) {}

  private static final int ENTRIES_PER_ROW = 4;

  /** The last round uses every entry. */
  private static final int MAX_ROUND_COUNT = 3;

  private final ScatterGateway gateway;
  private final PageStatements statements;
  private final RowRange range;
  private final int rowCount;
  private final int outputColumnCount;
  private final Function<Window, CompletableFuture<List<ShardResult>>> windowReader;
  private final List<Window> windows = new ArrayList<>();
  private List<byte[][]> entries = List.of();
  private BucketSet unreadBuckets = BucketSet.EMPTY;

  IndexedPageSearch(
      ScatterGateway gateway,
      PageStatements statements,
      Parameters parameters,
      RowRange range,
      int outputColumnCount) {
    this.gateway = gateway;
    this.statements = statements;
    this.range = range;
    this.outputColumnCount = outputColumnCount;
    rowCount = (int) range.getEnd();
    windowReader =
        window ->
            gateway.scatterCall(
                window.buckets,
                _ -> statements.createRowCall(parameters, 0, window.requestedCount));
  }

  /** Returns nothing if too few entries have matching rows. */
  CompletableFuture<Optional<RowBatch>> findPage(BucketSet buckets, EntryQuery query) {
    unreadBuckets = buckets;
    return gateway
        .scatterCall(
            BucketSet.of(query.bucket()),
            _ -> query.callForLimit().apply(rowCount * ENTRIES_PER_ROW))
        .thenCompose(
            replies -> {
              Result result = replies.getFirst().result();
              if (result.continuation() != null) {
                return Results.closeAll(List.of(result)).thenApply(_ -> Optional.empty());
              }
              entries = result.rows().decodeRows();
              return entries.isEmpty()
                  ? completedFuture(Optional.of(RowBatch.EMPTY))
                  : readRows(Math.min(rowCount, entries.size()), 1);
            });
  }

  /** Adds the shards of the first {@code entryCount} entries to the merge. */
  private CompletableFuture<Optional<RowBatch>> readRows(int entryCount, int round) {
    var merge =
        new WindowMerge(
            windows,
            statements.getRowComparator(),
            windowReader,
            new WindowMerge.Goal(0, rowCount, outputColumnCount + getSortKeyCount()));
    return merge
        .addWindows(createWindows(entryCount))
        .thenCompose(
            outcome ->
                outcome == WindowMerge.Outcome.PROVEN
                    ? finishOrExtendPage(merge.getOutput(), round)
                    : completedFuture(Optional.empty()));
  }

  private CompletableFuture<Optional<RowBatch>> finishOrExtendPage(RowBatch rows, int round) {
    int readEntryCount =
        (int)
            entries.stream()
                .takeWhile(entry -> !unreadBuckets.contains(getRowBucket(entry)))
                .count();
    boolean isExhausted = readEntryCount == entries.size();
    int missingRowCount = rowCount - countRowsThroughEntry(rows, entries.get(readEntryCount - 1));
    if (missingRowCount == 0 || isExhausted && entries.size() < rowCount * ENTRIES_PER_ROW) {
      RowBatch page =
          rows.sliceRows((int) Math.min(range.offset(), rows.rowCount()), rows.rowCount());
      return completedFuture(Optional.of(RowBatchBuilder.keepColumns(page, outputColumnCount)));
    }
    if (isExhausted) {
      return completedFuture(Optional.empty());
    }
    int addedCount = round + 1 == MAX_ROUND_COUNT ? entries.size() : 2 * missingRowCount;
    return readRows(Math.min(readEntryCount + addedCount, entries.size()), round + 1);
  }

  private int countRowsThroughEntry(RowBatch rows, byte[][] entry) {
    byte[][] bound = new byte[outputColumnCount + getSortKeyCount()][];
    System.arraycopy(entry, 0, bound, outputColumnCount, getSortKeyCount());
    return statements
        .getRowComparator()
        .countRowsBefore(rows, RowBatch.encodeRows(List.<byte[][]>of(bound)), true);
  }

  /** Takes the unread buckets of the shards that the first {@code entryCount} entries name. */
  private List<Window> createWindows(int entryCount) {
    int[] rowBuckets = entries.stream().mapToInt(IndexedPageSearch::getRowBucket).toArray();
    // Rows for the following entries too save a second query when the page ends later.
    int lookaheadCount = Math.min(entryCount + rowCount, rowBuckets.length);
    var created = new ArrayList<Window>();
    for (BucketSet shardBuckets : gateway.splitByShard(unreadBuckets)) {
      if (countMatches(shardBuckets, rowBuckets, entryCount) > 0) {
        var window = new Window(shardBuckets, 0);
        // The additional row shows that no row was inserted after the entries were read.
        window.requestedCount =
            Math.min(countMatches(shardBuckets, rowBuckets, lookaheadCount) + 1, rowCount);
        created.add(window);
        unreadBuckets = unreadBuckets.subtract(shardBuckets);
      }
    }
    return created;
  }

  private static int countMatches(BucketSet shardBuckets, int[] rowBuckets, int endIndex) {
    int count = 0;
    for (int index = 0; index < endIndex; index++) {
      count += shardBuckets.contains(rowBuckets[index]) ? 1 : 0;
    }
    return count;
  }

  private int getSortKeyCount() {
    return entries.getFirst().length - 1;
  }

  private static int getRowBucket(byte[][] entry) {
    return DataRows.getInt(entry[entry.length - 1], 0);
  }
}
