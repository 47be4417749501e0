package io.kiloshard.proxy.engine.paging;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.shard.FetchSizes;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.MergeHeap;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.pgwire.value.RowComparator;
import io.kiloshard.pgwire.value.RowCursor;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds the first rows of the merge of several windows. Each shard is asked for little more than
 * its expected share, and a window that ends too early is fetched again with a higher limit.
 */
final class WindowMerge {
  /** How a merge ended. */
  enum Outcome {
    /** Every row that a shard skipped sorts before the first output row. */
    PROVEN,
    /** A window starts after the first output row, so a skipped row may belong to the output. */
    POSITION_TOO_HIGH,
    /** A window has another number of owners now. Its parts start again from position 0. */
    SPLIT,
    /** A window does not fit in one reply. */
    TOO_LARGE
  }

  /** Merge {@code rowCount} rows and output those after the first {@code skipCount}. */
  record Goal(int skipCount, int rowCount, int outputColumnCount) {}

  /** Ties between shards break the same way on every page, in whatever order replies arrive. */
  private static final Comparator<Window> BUCKET_ORDER =
      Comparator.comparingInt(window -> window.buckets.findNext(0));

  private static final double REFILL_MARGIN = 1.5;

  private final List<Window> windows;
  private final RowComparator comparator;
  private final Function<Window, CompletableFuture<List<ShardResult>>> reader;
  private final Goal goal;
  private Outcome fetchOutcome = Outcome.PROVEN;
  private boolean isPositionProven;
  private RowBatch output = RowBatch.EMPTY;

  /**
   * The merge replaces an entry of {@code windows} by its parts if several shards answer for it.
   */
  WindowMerge(
      List<Window> windows,
      RowComparator comparator,
      Function<Window, CompletableFuture<List<ShardResult>>> reader,
      Goal goal) {

    this.windows = windows;
    this.comparator = comparator;
    this.reader = reader;
    this.goal = goal;
  }

  CompletableFuture<Outcome> mergeWindows(long stride) {
    for (Window window : windows) {
      window.requestedCount = FetchSizes.estimateFetchCount(goal.rowCount(), window.share, stride);
    }
    return mergeRequestedRows();
  }

  /** Begins with the limits that the windows have. */
  CompletableFuture<Outcome> mergeRequestedRows() {
    return fetchAndMerge(List.copyOf(windows));
  }

  RowBatch getOutput() {
    return output;
  }

  private CompletableFuture<Outcome> fetchAndMerge(List<Window> staleWindows) {
    var fetches = new CompletableFuture<?>[staleWindows.size()];
    for (int index = 0; index < fetches.length; index++) {
      Window window = staleWindows.get(index);

      fetches[index] = reader.apply(window).thenCompose(replies -> replaceWindow(window, replies));
    }
    return CompletableFuture.allOf(fetches)
        .thenCompose(
            _ -> {
              if (fetchOutcome != Outcome.PROVEN) {
                return completedFuture(fetchOutcome);
              }
              List<Window> shortWindows = mergeRows();
              if (!shortWindows.isEmpty()) {
                return fetchAndMerge(shortWindows);
              }
              return completedFuture(isPositionProven ? Outcome.PROVEN : Outcome.POSITION_TOO_HIGH);
            });
  }

  private CompletableFuture<Void> replaceWindow(Window window, List<ShardResult> replies) {
    boolean isSplit = replies.size() != window.shardCount && window.position > 0;
    if (isSplit && fetchOutcome == Outcome.PROVEN) {
      fetchOutcome = Outcome.SPLIT;
    }
    windows.remove(window);
    var openResults = new ArrayList<Result>();
    for (ShardResult reply : replies) {
      var part = new Window(reply.buckets(), window.share);
      part.position = isSplit ? 0 : window.position;
      part.requestedCount = window.requestedCount;
      part.rows = reply.result().rows();
      windows.add(part);
      if (reply.result().continuation() != null) {
        fetchOutcome = Outcome.TOO_LARGE;
        openResults.add(reply.result());
      }
    }
    return Results.closeAll(openResults);
  }

  /** Merges what is fetched. Returns the windows to fetch again, with their new limits set. */
  private List<Window> mergeRows() {
    windows.sort(BUCKET_ORDER);
    var heap = new MergeHeap(comparator, windows.size());
    for (int index = 0; index < windows.size(); index++) {
      windows.get(index).mergedCount = 0;
      heap.addBatch(index, windows.get(index).rows);
    }
    var rows = new RowBatchBuilder(estimateOutputBytes());
    var shortWindows = new ArrayList<Window>();
    // When rows are clustered by shard, most windows look short until the first ones are refilled.
    double refillBudget = goal.rowCount() * REFILL_MARGIN;
    isPositionProven = true;
    for (int rank = 1; rank <= goal.rowCount() && !heap.isEmpty(); rank++) {
      RowCursor row = heap.peekRow();
      Window window = windows.get(row.getSourceIndex());
      window.mergedCount++;
      if (rank == goal.skipCount() + 1) {
        isPositionProven = areSkippedRowsBounded();
      }
      if (rank > goal.skipCount()) {
        row.copyRow(rows, goal.outputColumnCount());
      }
      if (!heap.removeRow()
          && window.mayHaveMoreRows()
          && rank < goal.rowCount()
          && refillBudget > 0) {
        window.requestedCount = estimateRefillCount(window.mergedCount, rank);
        refillBudget -= window.requestedCount - window.mergedCount;
        shortWindows.add(window);
      }
    }
    output = rows.build();
    return shortWindows;
  }

  /** A buffer that grows by doubling would copy a page of wide rows twice more. */
  private int estimateOutputBytes() {
    long byteCount = 0;
    long rowCount = 0;
    for (Window window : windows) {
      byteCount += window.rows.length();
      rowCount += window.rows.rowCount();
    }
    long outputCount = Math.min(rowCount, goal.rowCount() - goal.skipCount());
    return rowCount == 0 ? 0 : Math.toIntExact(byteCount * outputCount / rowCount);
  }

  /** A window's skipped rows sort before its first row, so a merged first row bounds them. */
  private boolean areSkippedRowsBounded() {
    for (Window window : windows) {
      if (window.position > 0 && window.mergedCount == 0) {
        return false;
      }
    }
    return true;
  }

  /** Extrapolates from a window that supplied {@code rowCount} of the first {@code rank} rows. */
  private int estimateRefillCount(int rowCount, int rank) {
    double estimate = REFILL_MARGIN * rowCount * goal.rowCount() / rank;
    return (int) Math.min(estimate + 2, goal.rowCount());
  }
}
