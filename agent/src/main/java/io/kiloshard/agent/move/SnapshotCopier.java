package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.replication.PageScan;
import io.kiloshard.replication.RowCopier;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;

/** Copies the rows of an attempt's buckets that the source's current snapshot sees. */
final class SnapshotCopier {
  private static final int BATCH_BYTES = 512 * 1024;

  /** A range whose rows are larger, as with TOAST values, is written while it is read. */
  private static final int MAX_BUFFERED_BYTES = 8 << 20;

  /** Index maintenance on the target is slower than the scan, so several batches load at once. */
  private static final int MAX_CONCURRENT_BATCHES = 6;

  private final ShardRuntime runtime;
  private final BucketSet buckets;
  private final StreamShares shares;
  private final BlockingQueue<Future<Integer>> completedBatches =
      new ArrayBlockingQueue<>(MAX_CONCURRENT_BATCHES);
  private final AtomicLong copiedRowCount = new AtomicLong();
  private volatile int maxRowsPerSecond;
  private long nextBatchNanos = Environment.getNanos();
  private int pendingBatchCount;
  private final Queue<byte[]> bufferedRows = new ArrayDeque<>();
  private long bufferedBytes;
  private final Map<TableName, Long> rowCountsByTable = new HashMap<>();

  /** The copied rows for which the throttle has not slept yet. */
  private long unthrottledRowCount;

  private long chunkDeadlineNanos = Environment.getNanos();

  SnapshotCopier(ShardRuntime runtime, BucketSet buckets, StreamShares shares) {
    this.runtime = runtime;
    this.buckets = buckets;
    this.shares = shares;
  }

  long getCopiedRowCount() {
    return copiedRowCount.get();
  }

  int getMaxRowsPerSecond() {
    return maxRowsPerSecond;
  }

  void setMaxRowsPerSecond(int maxRowsPerSecond) {
    this.maxRowsPerSecond = maxRowsPerSecond;
  }

  Map<TableName, Long> getRowCountsByTable() {
    return rowCountsByTable;
  }

  /**
   * Continues the copy until {@code deadlineNanos}, and returns whether it is complete. Each range
   * is one statement, so that DDL does not wait for a throttled copy's table lock.
   */
  boolean copyChunk(
      Connection source,
      ChangeTranslator translator,
      ImportWriter writer,
      long rangeNanos,
      long deadlineNanos)
      throws SQLException, InterruptedException, ExecutionException {
    chunkDeadlineNanos = deadlineNanos;
    throttleRows();
    CopyProgress progress = translator.getProgress();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (MovingTable listed = progress.getCurrentTable();
          listed != null && unthrottledRowCount == 0;
          listed = progress.getCurrentTable()) {
        MovingTable moving = translator.findCurrentDescription(listed);
        if (moving == null
            || !readUnlessObsolete(
                source,
                moving,
                writer,
                start -> copyRanges(source, start, moving, progress, rangeNanos, writer, executor))
            || Objects.requireNonNull(progress.getScan()).isComplete()) {
          progress.finishTable();
        }
        if (Environment.getNanos() - deadlineNanos >= 0) {
          break;
        }
      }
      waitForBatches(0);
    }
    return progress.getCurrentTable() == null && unthrottledRowCount == 0;
  }

  private void copyRanges(
      Connection source,
      @Nullable Savepoint start,
      MovingTable moving,
      CopyProgress progress,
      long rangeNanos,
      ImportWriter writer,
      ExecutorService executor)
      throws SQLException, InterruptedException, ExecutionException {
    PageScan scan = progress.getScan();
    if (scan == null) {
      scan = new PageScan(source, moving.table().name(), rangeNanos);
      progress.setScan(scan);
    }
    long initialCount = copiedRowCount.get();
    boolean mayHaveLargeRows = new LargeRows(source, moving).mayExist();
    scan.readRanges(
        source,
        chunkDeadlineNanos,
        range -> {
          long startNanos = Environment.getNanos();
          readRows(source, moving, range, mayHaveLargeRows, writer, executor);
          ObsoleteTables.releaseLocks(source, start);
          long endNanos = Environment.getNanos();
          writeBatches(moving, BATCH_BYTES, writer, executor);
          // The source has been idle while the batches waited for the target.
          long idleNanos =
              StreamShares.computeIdleNanos(
                  endNanos - startNanos, shares.awaitSample().sourceCount());
          TimeUnit.NANOSECONDS.sleep(endNanos + idleNanos - Environment.getNanos());
        });
    ObsoleteTables.releaseLocks(source, start);
    writeBatches(moving, 0, writer, executor);
    rowCountsByTable.merge(moving.table().name(), copiedRowCount.get() - initialCount, Long::sum);
  }

  /**
   * Replaces the target's rows that match a condition by those in the source's copied pages. All
   * deletions come first, so that no new row meets the outdated version of another, in a unique
   * index or through a foreign key action.
   */
  void replaceRows(
      Connection source,
      Map<MovingTable, List<String>> conditionsByTable,
      CopyProgress progress,
      ImportWriter writer)
      throws SQLException, InterruptedException, ExecutionException {
    for (var entry : conditionsByTable.entrySet()) {
      for (String condition : entry.getValue()) {
        deleteRows(entry.getKey(), condition, writer);
      }
    }
    for (var entry : conditionsByTable.entrySet()) {
      MovingTable moving = entry.getKey();
      for (int index = 0; index < entry.getValue().size(); index++) {
        String condition = entry.getValue().get(index);
        if (index > 0) {
          // A row can also match an earlier condition.
          deleteRows(moving, condition, writer);
        }
        copyMatchingRows(
            source, moving, " AND " + condition + progress.formatCopiedCondition(moving), writer);
      }
    }
    if (!conditionsByTable.isEmpty()) {
      writer.flushCommits();
    }
  }

  private void deleteRows(MovingTable moving, String condition, ImportWriter writer)
      throws SQLException {
    writer.deleteRows(
        moving, BucketRows.formatSelection(moving.table(), buckets) + " AND " + condition);
  }

  private void copyMatchingRows(
      Connection source, MovingTable moving, String conditionSuffix, ImportWriter writer)
      throws SQLException, InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      readUnlessObsolete(
          source,
          moving,
          writer,
          start -> {
            boolean mayHaveLargeRows = new LargeRows(source, moving).mayExist();
            readRows(source, moving, conditionSuffix, mayHaveLargeRows, writer, executor);
            ObsoleteTables.releaseLocks(source, start);
            writeBatches(moving, 0, writer, executor);
          });
      waitForBatches(0);
    }
  }

  /** Returns false if {@code read} has failed because {@code moving} is obsolete. */
  private boolean readUnlessObsolete(
      Connection source, MovingTable moving, ImportWriter writer, ObsoleteTables.TableRead read)
      throws SQLException, InterruptedException, ExecutionException {
    try {
      return new ObsoleteTables(runtime, writer).tryRead(source, moving, read);
    } finally {
      bufferedRows.clear();
      bufferedBytes = 0;
    }
  }

  /**
   * Buffers the rows of the buckets that also match {@code conditionSuffix}, and writes the large
   * ones.
   */
  private void readRows(
      Connection source,
      MovingTable moving,
      String conditionSuffix,
      boolean mayHaveLargeRows,
      ImportWriter writer,
      ExecutorService executor)
      throws SQLException, InterruptedException, ExecutionException {
    String selection = BucketRows.formatSelection(moving.table(), buckets) + conditionSuffix;
    if (mayHaveLargeRows) {
      var largeRows = new LargeRows(source, moving);
      copiedRowCount.addAndGet(largeRows.copyRows(selection, writer));
      selection += " AND NOT " + largeRows.formatCondition();
    }
    CopyOut rows =
        RowCopier.startCopy(
            source,
            "SELECT " + moving.formatExactValues(moving.listCopiedColumnNames()) + " " + selection);
    for (byte[] row = rows.readFromCopy(); row != null; row = rows.readFromCopy()) {
      bufferedRows.add(row);
      bufferedBytes += row.length;
      writeBatches(moving, MAX_BUFFERED_BYTES, writer, executor);
    }
  }

  /** Starts batches until at most {@code maxRemainingBytes} are buffered. */
  private void writeBatches(
      MovingTable moving, int maxRemainingBytes, ImportWriter writer, ExecutorService executor)
      throws InterruptedException, ExecutionException {
    while (bufferedBytes > maxRemainingBytes) {
      String copyInSql =
          "COPY "
              + moving.table().name().toSql()
              + " "
              + SqlText.formatColumnList(moving.listCopiedColumnNames().stream())
              + " FROM STDIN";
      double streamCount = Math.min(shares.awaitSample().targetCount(), MAX_CONCURRENT_BATCHES);
      int concurrency = (int) Math.ceil(streamCount);
      double dutyCycle = streamCount / concurrency;
      int rowCount = 0;
      var batch = new ByteArrayOutputStream();
      for (; !bufferedRows.isEmpty() && batch.size() < BATCH_BYTES * dutyCycle; rowCount++) {
        batch.writeBytes(bufferedRows.remove());
      }
      bufferedBytes -= batch.size();
      waitForBatches(concurrency - 1);
      byte[] data = batch.toByteArray();
      pendingBatchCount++;
      new ExecutorCompletionService<>(executor, completedBatches)
          .submit(
              () -> {
                long startNanos = Environment.getNanos();
                writer.copyRows(moving, copyInSql, data);
                StreamShares.sleepAfterStatement(Environment.getNanos() - startNanos, dutyCycle);
                return data.length;
              });
      copiedRowCount.addAndGet(rowCount);
      unthrottledRowCount += rowCount;
      if (Environment.getNanos() - chunkDeadlineNanos < 0) {
        throttleRows();
      }
    }
  }

  /**
   * Sleeps in short steps, so that a change of the rate takes effect at once. What is left at the
   * chunk's deadline delays the next chunk.
   */
  private void throttleRows() throws InterruptedException {
    while (unthrottledRowCount > 0) {
      int rate = maxRowsPerSecond;
      if (rate == 0) {
        unthrottledRowCount = 0;
        break;
      }
      long stepCount = Math.min(unthrottledRowCount, rate / 10 + 1);
      unthrottledRowCount -= stepCount;
      nextBatchNanos += TimeUnit.SECONDS.toNanos(stepCount) / rate;
      TimeUnit.NANOSECONDS.sleep(nextBatchNanos - Environment.getNanos());
      if (unthrottledRowCount > 0 && Environment.getNanos() - chunkDeadlineNanos >= 0) {
        return;
      }
    }
    nextBatchNanos = Environment.getNanos();
  }

  private void waitForBatches(int maxPendingCount) throws InterruptedException, ExecutionException {
    for (; pendingBatchCount > maxPendingCount; pendingBatchCount--) {
      completedBatches.take().get();
    }
  }
}
