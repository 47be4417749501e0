package io.kiloshard.replication;

import io.kiloshard.core.catalog.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The checksum of a changing table, computed under a series of snapshots. Between two snapshots,
 * the caller subtracts the changed rows under the old one, and adds them under the new one.
 */
public final class RunningChecksum {
  /** Runs after each range, and can release locks or sleep. */
  public interface RangeListener {
    void finishRange(long elapsedNanos) throws SQLException, InterruptedException;
  }

  private final TableName table;
  private final String values;
  private final String selection;
  private final long rangeNanos;
  private @Nullable PageScan scan;
  private Checksum total = Checksum.EMPTY;

  /** See {@link Checksum#queryChecksum} and {@link PageScan} for the parameters. */
  public RunningChecksum(TableName table, String values, String selection, long rangeNanos) {
    this.table = table;
    this.values = values;
    this.selection = selection;
    this.rangeNanos = rangeNanos;
  }

  public boolean isStarted() {
    return scan != null;
  }

  public boolean isComplete() {
    return scan != null && scan.isComplete();
  }

  public double getProgress() {
    return scan == null ? 0 : scan.getProgress();
  }

  public Checksum getTotal() {
    return total;
  }

  /** Adds at least one range of pages, and further ones until {@code deadlineNanos}. */
  public void addRanges(Connection connection, long deadlineNanos, RangeListener listener)
      throws SQLException, InterruptedException, ExecutionException {
    if (scan == null) {
      scan = new PageScan(connection, table, rangeNanos);
    }
    scan.readRanges(
        connection,
        deadlineNanos,
        range -> {
          long startNanos = System.nanoTime();
          total = total.add(Checksum.queryChecksum(connection, values, selection + range));
          listener.finishRange(System.nanoTime() - startNanos);
        });
  }

  /** {@code condition} must match every old and new version of the changed rows. */
  public void subtractRows(Connection oldSnapshot, String condition) throws SQLException {
    total = total.subtract(queryScannedRows(oldSnapshot, condition));
  }

  public void addRows(Connection newSnapshot, String condition) throws SQLException {
    total = total.add(queryScannedRows(newSnapshot, condition));
  }

  private Checksum queryScannedRows(Connection connection, String condition) throws SQLException {
    return scan == null
        ? Checksum.EMPTY
        : Checksum.queryChecksum(
            connection, values, selection + " AND " + condition + scan.formatScannedCondition());
  }
}
