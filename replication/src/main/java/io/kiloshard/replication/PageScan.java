package io.kiloshard.replication;

import io.kiloshard.core.catalog.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * A scan of a table in ranges of pages, which can continue under a newer snapshot. A row version
 * never changes its page, so only the changed rows enter or leave the scanned pages. Pages that the
 * table gains during the scan count as scanned, since they have only changed rows.
 */
public final class PageScan {
  private static final int MAX_RANGE_PAGES = 256;

  /** The first range allows for pages whose rows have large TOAST values. */
  private static final long INITIAL_NANOS_PER_PAGE = TimeUnit.MILLISECONDS.toNanos(16);

  /** Reads the rows that match {@code conditionSuffix}, which starts with AND. */
  public interface RangeReader {
    void readRange(String conditionSuffix)
        throws SQLException, InterruptedException, ExecutionException;
  }

  private final TableName table;
  private final long fileNode;
  private final long endPage;
  private final long targetNanos;
  private long nextPage;
  private int rangePageCount;

  /**
   * Starts a scan under the current snapshot of {@code connection}. Ranges are sized to take at
   * most {@code targetNanos}.
   */
  public PageScan(Connection connection, TableName table, long targetNanos) throws SQLException {
    this.table = table;
    this.targetNanos = targetNanos;
    fileNode = TablePages.queryFileNode(connection, table);
    endPage = TablePages.countPages(connection, table);
    rangePageCount = Math.clamp(targetNanos / INITIAL_NANOS_PER_PAGE, 1, MAX_RANGE_PAGES);
  }

  public boolean isComplete() {
    return nextPage == endPage;
  }

  /** Returns the share of the pages that have been read. */
  public double getProgress() {
    return isComplete() ? 1 : (double) nextPage / endPage;
  }

  /** Reads at least one remaining range, and further ones until {@code deadlineNanos}. */
  public void readRanges(Connection connection, long deadlineNanos, RangeReader reader)
      throws SQLException, InterruptedException, ExecutionException {
    while (!isComplete()) {
      long startNanos = System.nanoTime();
      long rangeEnd = Math.min(nextPage + rangePageCount, endPage);
      reader.readRange(TablePages.formatPageRange(nextPage, rangeEnd));
      nextPage = rangeEnd;
      long endNanos = System.nanoTime();
      rangePageCount =
          Math.clamp(
              rangePageCount * targetNanos / Math.max(1, endNanos - startNanos),
              1,
              Math.min(2 * rangePageCount, MAX_RANGE_PAGES));
      if (endNanos - deadlineNanos >= 0) {
        break;
      }
    }
    if (TablePages.queryFileNode(connection, table) != fileNode) {
      throw new SQLException("table " + table + " was rewritten during its scan");
    }
  }

  /** Returns a condition to append to a WHERE clause, which selects the scanned pages. */
  public String formatScannedCondition() {
    return isComplete()
        ? ""
        : " AND NOT (true" + TablePages.formatPageRange(nextPage, endPage) + ")";
  }
}
