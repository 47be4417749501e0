package io.kiloshard.proxy.engine.merge;

import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.MergeHeap;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.pgwire.value.RowComparator;
import io.kiloshard.pgwire.value.RowCursor;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges sorted results of any size while holding at most two batches of each. */
public final class MergeStream implements Result.Continuation {
  private static final int OUTPUT_BATCH_BYTES = 120 * 1024;
  private static final Result ENDED = Result.ofRows(RowBatch.EMPTY);

  /** The latest reply of each source, whose continuation is unused. */
  private final List<Result> sources;

  /** The sources whose latest batch waits for their batch in the heap to end. */
  private final BitSet waitingIndexes = new BitSet();

  private final boolean isSorted;
  private final MergeHeap heap;
  private final int outputColumnCount;
  private final RowRange range;

  /** The sources whose next row is unknown. A sorted merge stops while there is one. */
  private final BitSet drainedIndexes = new BitSet();

  private long mergedCount;

  /** The last row within the limit, once it is emitted with its ties still to follow. */
  private @Nullable RowCursor lastRow;

  private MergeStream(
      List<Result> sources, RowComparator comparator, int outputColumnCount, RowRange range) {
    this.sources = new ArrayList<>(sources);
    this.outputColumnCount = outputColumnCount;
    this.range = range;
    isSorted = comparator.getKeyCount() > 0;
    heap = new MergeHeap(comparator, sources.size());
  }

  /**
   * Takes over the sources and returns the first batch of {@code range}. A comparator without keys
   * concatenates. Columns from {@code outputColumnCount} on are removed.
   */
  public static CompletableFuture<Result> mergeResults(
      List<Result> sources, RowComparator comparator, int outputColumnCount, RowRange range) {
    var stream = new MergeStream(sources, comparator, outputColumnCount, range);
    for (int index = 0; index < sources.size(); index++) {
      stream.addLatestBatch(index);
    }
    return stream.fetchNext();
  }

  @Override
  public CompletableFuture<Result> fetchNext() {
    if (!needsRows()) {
      return mergeBatch();
    }
    // All shards that have room work in parallel, but no fetch outlasts this call.
    List<Integer> indexes =
        IntStream.range(0, sources.size())
            .filter(
                index -> !waitingIndexes.get(index) && sources.get(index).continuation() != null)
            .boxed()
            .toList();
    return Results.cleanUpOnFailure(Futures.mapConcurrently(indexes, this::fetchBatch), this::close)
        .thenCompose(_ -> fetchNext());
  }

  @Override
  public CompletableFuture<Void> close() {
    return Results.closeAll(sources);
  }

  private boolean needsRows() {
    return !drainedIndexes.isEmpty() && (isSorted || heap.isEmpty());
  }

  private CompletableFuture<Void> fetchBatch(int sourceIndex) {
    return Objects.requireNonNull(sources.set(sourceIndex, ENDED).continuation())
        .fetchNext()
        .thenAccept(
            next -> {
              sources.set(sourceIndex, next);
              if (drainedIndexes.get(sourceIndex)) {
                addLatestBatch(sourceIndex);
              } else {
                waitingIndexes.set(sourceIndex);
              }
            });
  }

  private void addLatestBatch(int sourceIndex) {
    drainedIndexes.clear(sourceIndex);
    waitingIndexes.clear(sourceIndex);
    RowBatch rows = sources.get(sourceIndex).rows();
    heap.addBatch(sourceIndex, rows);
    if (rows.rowCount() == 0) {
      markDrained(sourceIndex);
    }
  }

  private void markDrained(int sourceIndex) {
    if (waitingIndexes.get(sourceIndex)) {
      addLatestBatch(sourceIndex);
    } else if (sources.get(sourceIndex).continuation() != null) {
      drainedIndexes.set(sourceIndex);
    }
  }

  private CompletableFuture<Result> mergeBatch() {
    var output = new RowBatchBuilder();
    long end = range.getEnd();
    while (mergedCount < end || lastRow != null) {
      if (needsRows() || output.getLength() >= OUTPUT_BATCH_BYTES) {
        return CompletableFuture.completedFuture(new Result(output.build(), "", this));
      }
      if (heap.isEmpty() || lastRow != null && lastRow.compareKeys(heap.peekRow()) != 0) {
        break;
      }
      RowCursor row = heap.peekRow();
      if (++mergedCount > range.offset()) {
        row.copyRow(output, outputColumnCount);
        if (mergedCount == end && range.withTies()) {
          lastRow = row.copyPosition();
        }
      }
      if (!heap.removeRow()) {
        markDrained(row.getSourceIndex());
      }
    }
    String commandTag = "SELECT " + Math.max(mergedCount - range.offset(), 0);
    return close().thenApply(_ -> new Result(output.build(), commandTag, null));
  }
}
