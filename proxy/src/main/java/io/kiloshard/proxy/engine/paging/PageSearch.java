package io.kiloshard.proxy.engine.paging;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.proxy.engine.paging.WindowMerge.Goal;
import io.kiloshard.proxy.engine.paging.WindowMerge.Outcome;
import io.kiloshard.proxy.routing.ScatterGateway;
import io.kiloshard.proxy.routing.ShardResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds one page of a sorted scatter by distributed rank search.
 *
 * <p>An estimate, or else sampling steps, put each shard's position at a row just before the
 * offset. They only yield hints: the last step reads one window per shard and proves from those
 * rows alone that the page is exact. No snapshot is held between steps, so concurrent writes and
 * moves can cost another step, but cannot change the answer. See journal/offset-paging.md.
 */
final class PageSearch {
  /** Each sampling step divides the distance to the offset by this number, or more. */
  private static final int SAMPLES_PER_SHARD = 16;

  private static final int MIN_SAMPLE_COUNT = 512;
  private static final int MAX_STEP_COUNT = 32;
  private static final int BACKOFF_FACTOR = 4;
  private static final int MAX_BACKOFF_ROWS = 256;

  private final ScatterGateway gateway;
  private final PageStatements statements;
  private final Parameters parameters;
  private final RowRange range;
  private final int outputColumnCount;
  private final List<Window> windows = new ArrayList<>();

  private int shardCount;
  private int stepCount;

  /** How far each position was last moved back because writes had shifted the rows. */
  private int backoffRows;

  PageSearch(
      ScatterGateway gateway,
      PageStatements statements,
      Parameters parameters,
      RowRange range,
      int outputColumnCount) {
    this.gateway = gateway;
    this.statements = statements;
    this.parameters = parameters;
    this.range = range;

    this.outputColumnCount = outputColumnCount;
  }

  /** Tests whether the page is so near the start that agents can merge all rows up to its end. */
  static boolean isShallow(RowRange range) {
    return range.getEnd() <= MIN_SAMPLE_COUNT;
  }

  /** Returns the samples per step. Up to this many rows are skipped by fetching them instead. */
  static int getSampleBudget(int shardCount) {
    return Math.max(SAMPLES_PER_SHARD * shardCount, MIN_SAMPLE_COUNT);
  }

  /** Returns the page, or nothing if its rows are too wide or too volatile and must be streamed. */
  CompletableFuture<Optional<RowBatch>> findPage(BucketSet buckets) {
    return (isShallow(range) ? mergeAgentPages(buckets) : readIndex(buckets))
        .thenCompose(
            page ->
                page.isPresent()
                    ? CompletableFuture.completedFuture(page)
                    : isShallow(range)
                        ? gateway.runPageFallback(statements.getSql(), () -> searchShards(buckets))
                        : searchShards(buckets));
  }

  /** Returns nothing if the agents cannot answer for their shards. */
  CompletableFuture<Optional<RowBatch>> mergeAgentPages(BucketSet buckets) {
    return gateway.tryReadAgentPage(
        buckets,
        statements.getPageCalls().createCall(parameters, buckets),
        (sourceCount, reader) -> {
          var merge =
              new WindowMerge(
                  new ArrayList<>(List.of(new Window(buckets, 1.0 / Math.max(sourceCount, 1)))),
                  statements.getRowComparator(),
                  window -> reader.apply(window.buckets, window.requestedCount),
                  new Goal((int) range.offset(), (int) range.getEnd(), outputColumnCount));
          return merge.mergeWindows(1).thenApply(_ -> merge.getOutput());
        });
  }

  /** The shard with the entries of a global index skips the offset by itself. */
  private CompletableFuture<Optional<RowBatch>> readIndex(BucketSet buckets) {
    PageCall call = statements.getPageCalls().createOffsetCall(parameters, buckets, range.offset());
    return call == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : gateway.tryReadAgentPage(
            buckets,
            call,
            (_, reader) ->
                reader
                    .apply(buckets, (int) range.limit())
                    .thenApply(
                        replies ->
                            RowBatchBuilder.keepColumns(
                                replies.getFirst().result().rows(), outputColumnCount)));
  }

  private CompletableFuture<Optional<RowBatch>> searchShards(BucketSet buckets) {
    shardCount = Math.max(gateway.countShards(buckets), 1);
    Window estimate =
        shardCount == 1 || isShallow(range)
            ? null
            : statements
                .getPositionEstimator()
                .estimateWindow(buckets, gateway.splitByShard(buckets), range);
    return estimate == null ? searchFromStart(buckets) : fetchEstimatedPage(estimate);
  }

  private CompletableFuture<Optional<RowBatch>> fetchEstimatedPage(Window estimate) {
    windows.add(estimate);
    WindowMerge merge =
        createPageMerge((int) (range.offset() - estimate.position * estimate.shardCount));
    return merge
        .mergeRequestedRows()
        .thenCompose(
            outcome -> {
              if (outcome == Outcome.PROVEN) {
                statements.getPositionEstimator().recordSuccess();
                return CompletableFuture.completedFuture(Optional.of(merge.getOutput()));
              }
              statements.getPositionEstimator().recordFailure();
              windows.clear();
              return searchFromStart(estimate.buckets);
            });
  }

  private CompletableFuture<Optional<RowBatch>> searchFromStart(BucketSet buckets) {
    var window = new Window(buckets, 1.0 / shardCount);
    window.position = shardCount == 1 ? range.offset() : 0;
    windows.add(window);
    return runStep();
  }

  private CompletableFuture<Optional<RowBatch>> runStep() {
    shardCount = Math.max(shardCount, windows.size());
    long distance = range.offset();
    for (Window window : windows) {
      distance -= window.position;
    }
    if (distance < 0) {
      return continueAfter(Outcome.POSITION_TOO_HIGH);
    }
    // Sampling again would give up the margin that the backoff has gained.
    return distance > getSampleBudget(shardCount) + 2L * backoffRows * shardCount
        ? advancePositions(distance)
        : fetchPage((int) distance);
  }

  private CompletableFuture<Optional<RowBatch>> advancePositions(long distance) {
    long stride = Math.ceilDiv(distance, getSampleBudget(shardCount));
    // Up to stride - 1 unsampled rows of each other shard precede the last sample that is taken.
    int sampleCount = (int) ((distance - (shardCount - 1) * (stride - 1)) / stride);
    var merge =
        new WindowMerge(
            windows,
            statements.createSampleComparator(),
            window ->
                gateway.scatterCall(
                    window.buckets,
                    _ ->
                        statements.createSampleCall(
                            parameters, window.position, window.requestedCount, stride)),
            new Goal(sampleCount, sampleCount, 0));
    return merge
        .mergeWindows(stride)
        .thenCompose(
            outcome -> {
              if (outcome != Outcome.PROVEN) {
                return continueAfter(outcome);
              }
              if (isOffsetPastEnd(stride)) {
                return CompletableFuture.completedFuture(Optional.of(RowBatch.EMPTY));
              }
              for (Window window : windows) {
                // The last sampled row stays in the window, where it bounds the skipped rows.
                window.position += Math.max(window.mergedCount * stride - 1, 0);
                window.share = (window.mergedCount + 0.5) / (sampleCount + 0.5 * windows.size());
              }
              return continueAfter(outcome);
            });
  }

  /** A shard whose samples end has fewer than {@code stride} rows after its last sample. */
  private boolean isOffsetPastEnd(long stride) {
    long maxRowCount = 0;
    for (Window window : windows) {
      if (window.mayHaveMoreRows()) {
        return false;
      }
      maxRowCount += window.position + (window.rows.rowCount() + 1) * stride - 1;
    }
    return maxRowCount <= range.offset();
  }

  private WindowMerge createPageMerge(int skipCount) {
    return new WindowMerge(
        windows,
        statements.getRowComparator(),
        this::readRows,
        new Goal(skipCount, skipCount + (int) range.limit(), outputColumnCount));
  }

  private CompletableFuture<Optional<RowBatch>> fetchPage(int skipCount) {
    WindowMerge merge = createPageMerge(skipCount);
    return merge
        .mergeWindows(1)
        .thenCompose(
            outcome ->
                outcome == Outcome.PROVEN
                    ? CompletableFuture.completedFuture(Optional.of(merge.getOutput()))
                    : continueAfter(outcome));
  }

  private CompletableFuture<List<ShardResult>> readRows(Window window) {
    return gateway.scatterCall(
        window.buckets,
        _ -> statements.createRowCall(parameters, window.position, window.requestedCount));
  }

  private CompletableFuture<Optional<RowBatch>> continueAfter(Outcome outcome) {
    if (outcome == Outcome.POSITION_TOO_HIGH) {
      backoffRows = Math.max(backoffRows, 1) * BACKOFF_FACTOR;
      for (Window window : windows) {
        window.position = Math.max(window.position - backoffRows, 0);
      }
    }
    if (outcome == Outcome.TOO_LARGE
        || backoffRows > MAX_BACKOFF_ROWS
        || ++stepCount == MAX_STEP_COUNT) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return runStep();
  }
}
