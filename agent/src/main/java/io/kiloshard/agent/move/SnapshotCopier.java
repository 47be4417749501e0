package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.replication.ChangedRows;
import io.kiloshard.replication.RowCopier;
import io.kiloshard.replication.TablePages;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

/** Copies the rows of an attempt's buckets as of one snapshot, with one scan for each table. */
final class SnapshotCopier {
  private static final int BATCH_BYTES = 512 * 1024;

  /** Each range is one statement, so that DDL does not wait for a throttled copy's table lock. */
  private static final int PAGES_PER_STATEMENT = 256;

  /** A range whose rows are larger, as with TOAST values, is written while it is read. */
  private static final int MAX_BUFFERED_BYTES = 8 << 20;

  /** Index maintenance on the target is slower than the scan, so several batches load at once. */
  private static final int MAX_CONCURRENT_BATCHES = 6;

  /** Returns a share of the {@link CopyBudget}. It may block. */
  interface StreamLimit {
    double awaitStreamCount() throws InterruptedException;
  }

  private final ShardRuntime runtime;
  private final BucketSet buckets;
  private final StreamLimit streamLimit;
  private final BlockingQueue<Future<Integer>> completedBatches =
      new ArrayBlockingQueue<>(MAX_CONCURRENT_BATCHES);
  private final AtomicLong copiedRowCount = new AtomicLong();
  private volatile int maxRowsPerSecond;
  private long nextBatchNanos = System.nanoTime();
  private long nextLimitNanos = System.nanoTime();
  private double sampledStreamCount;
  private int pendingBatchCount;
  private final Queue<byte[]> bufferedRows = new ArrayDeque<>();
  private long bufferedBytes;

  SnapshotCopier(ShardRuntime runtime, BucketSet buckets, StreamLimit streamLimit) {
    this.runtime = runtime;
    this.buckets = buckets;
    this.streamLimit = streamLimit;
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

  /**
   * Copies the rows that the transaction on {@code source} sees, and returns their counts. A null
   * {@code condition} selects all.
   */
  Map<MovingTable, Long> copyTables(
      Connection source, List<MovingTable> tables, @Nullable String condition, ImportWriter writer)
      throws SQLException, InterruptedException, ExecutionException {
    Map<MovingTable, Long> rowCounts = new HashMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (MovingTable moving : tables) {
        long initialCount = copiedRowCount.get();
        Savepoint start = source.setSavepoint();
        try {
          copyTable(source, start, moving, condition, writer, executor);
        } catch (SQLException e) {
          if (!new ObsoleteTables(runtime, writer).contains(moving)) {
            throw e;
          }
          bufferedRows.clear();
          bufferedBytes = 0;
        }
        SnapshotWatchdog.releaseLocks(source, start);
        rowCounts.put(moving, copiedRowCount.get() - initialCount);
      }
      waitForBatches(0);
    }
    writer.flushCommits();
    return rowCounts;
  }

  /**
   * Replaces the target's changed rows by those of the source. All deletions come first, so that no
   * foreign key action reaches a new row through the outdated version of its parent.
   */
  void replaceRows(
      Connection source, Map<MovingTable, ChangedRows> changedRows, ImportWriter writer)
      throws SQLException, InterruptedException, ExecutionException {
    var conditions = new HashMap<MovingTable, String>();
    changedRows.forEach((moving, rows) -> conditions.put(moving, rows.formatCondition()));
    for (var entry : conditions.entrySet()) {
      writer.deleteRows(
          entry.getKey(),
          BucketRows.formatSelection(entry.getKey().table(), buckets) + " AND " + entry.getValue());
    }
    for (var entry : conditions.entrySet()) {
      copyTables(source, List.of(entry.getKey()), entry.getValue(), writer);
    }
  }

  private void copyTable(
      Connection source,
      Savepoint start,
      MovingTable moving,
      @Nullable String condition,
      ImportWriter writer,
      ExecutorService executor)
      throws SQLException, InterruptedException, ExecutionException {
    boolean mayHaveLargeRows = new LargeRows(source, moving).mayExist();
    if (condition != null) {
      readRows(source, moving, " AND " + condition, mayHaveLargeRows, writer, executor);
      source.rollback(start);
    } else {
      TableName name = moving.table().name();
      long fileNode = TablePages.queryFileNode(source, name);
      long pageCount = TablePages.countPages(source, name);
      for (long page = 0; page < pageCount; page += PAGES_PER_STATEMENT) {
        readRows(
            source,
            moving,
            TablePages.formatPageRange(page, page + PAGES_PER_STATEMENT),
            mayHaveLargeRows,
            writer,
            executor);
        source.rollback(start);
        writeBatches(moving, BATCH_BYTES, writer, executor);
      }
      if (TablePages.queryFileNode(source, name) != fileNode) {
        throw new SQLException("table " + name + " was rewritten during its copy");
      }
    }
    writeBatches(moving, 0, writer, executor);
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
      double streamCount = sampleStreamCount();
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
                long startNanos = System.nanoTime();
                writer.copyRows(moving, copyInSql, data);
                long busyNanos =
                    Math.min(System.nanoTime() - startNanos, CopyBudget.MAX_BUSY_NANOS);
                TimeUnit.NANOSECONDS.sleep((long) (busyNanos * (1 / dutyCycle - 1)));
                return data.length;
              });
      copiedRowCount.addAndGet(rowCount);
      throttleRows(rowCount);
    }
  }

  /** Asks the {@link StreamLimit} at most once per sample interval. */
  synchronized double sampleStreamCount() throws InterruptedException {
    if (System.nanoTime() - nextLimitNanos >= 0) {
      sampledStreamCount = Math.min(streamLimit.awaitStreamCount(), MAX_CONCURRENT_BATCHES);
      nextLimitNanos = System.nanoTime() + CopyBudget.SAMPLE_INTERVAL_NANOS;
    }
    return sampledStreamCount;
  }

  /** Sleeps in short steps, so that a change of the rate takes effect at once. */
  private void throttleRows(int rowCount) throws InterruptedException {
    int remainingCount = rowCount;
    for (int rate = maxRowsPerSecond; rate > 0 && remainingCount > 0; rate = maxRowsPerSecond) {
      int stepCount = Math.min(remainingCount, rate / 10 + 1);
      remainingCount -= stepCount;
      nextBatchNanos += TimeUnit.SECONDS.toNanos(stepCount) / rate;
      TimeUnit.NANOSECONDS.sleep(nextBatchNanos - System.nanoTime());
    }
    nextBatchNanos = System.nanoTime();
  }

  private void waitForBatches(int maxPendingCount) throws InterruptedException, ExecutionException {
    for (; pendingBatchCount > maxPendingCount; pendingBatchCount--) {
      completedBatches.take().get();
    }
  }
}
