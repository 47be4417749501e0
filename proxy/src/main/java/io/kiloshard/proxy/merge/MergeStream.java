package io.kiloshard.proxy.merge;

import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.MergeHeap;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.pgwire.value.RowComparator;
import io.kiloshard.pgwire.value.RowCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Merges sorted results of any size while holding one batch of each. */
public final class MergeStream implements Result.Continuation {
  private static final int OUTPUT_BATCH_BYTES = 120 * 1024;
  private static final Result ENDED = Result.ofRows(RowBatch.EMPTY);

  private final List<Result> sources;
  private final MergeHeap heap;
  private final int outputColumnCount;
  private final RowRange range;

  /** The sources whose next row is unknown. No row can be emitted until there is none. */
  private final ArrayDeque<Integer> drainedSourceIndexes = new ArrayDeque<>();

  private long mergedCount;

  /** The last row within the limit, once it is emitted with its ties still to follow. */
  private @Nullable RowCursor lastRow;

  private MergeStream(
      List<Result> sources, RowComparator comparator, int outputColumnCount, RowRange range) {
    this.sources = new ArrayList<>(sources);
    this.outputColumnCount = outputColumnCount;
    this.range = range;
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
      stream.acceptBatch(index, sources.get(index));
    }
    return stream.fetchNext();
  }

  @Override
  public CompletableFuture<Result> fetchNext() {
    Integer sourceIndex = drainedSourceIndexes.poll();
    if (sourceIndex == null) {
      return mergeBatch();
    }
    Result.Continuation continuation =
        Objects.requireNonNull(sources.set(sourceIndex, ENDED).continuation());
    return Results.cleanUpOnFailure(continuation.fetchNext(), this::close)
        .thenCompose(
            next -> {
              acceptBatch(sourceIndex, next);
              return fetchNext();
            });
  }

  @Override
  public CompletableFuture<Void> close() {
    return Results.closeAll(sources);
  }

  private void acceptBatch(int sourceIndex, Result result) {
    sources.set(sourceIndex, result);
    heap.addBatch(sourceIndex, result.rows());
    if (result.rows().rowCount() == 0) {
      markDrained(sourceIndex);
    }
  }

  private void markDrained(int sourceIndex) {
    if (sources.get(sourceIndex).continuation() != null) {
      drainedSourceIndexes.add(sourceIndex);
    }
  }

  private CompletableFuture<Result> mergeBatch() {
    var output = new RowBatchBuilder();
    long end = range.getEnd();
    while (mergedCount < end || lastRow != null) {
      if (!drainedSourceIndexes.isEmpty() || output.getLength() >= OUTPUT_BATCH_BYTES) {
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
