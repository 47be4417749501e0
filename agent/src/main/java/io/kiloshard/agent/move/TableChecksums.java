package io.kiloshard.agent.move;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.replication.Checksum;
import io.kiloshard.replication.TablePages;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Compares the rows of an attempt's buckets on the source and on the target. */
record TableChecksums(
    List<MovingTable> tables,
    BucketSet buckets,
    SnapshotCopier.StreamLimit streamLimit,
    ObsoleteTables obsoleteTables) {
  /** Each range is one statement, so the table locks are brief. */
  private static final int PAGES_PER_STATEMENT = 512;

  record Difference(MovingTable moving, Checksum source, Checksum target) {
    String formatMessage() {
      return target.formatDifference(moving.table().name(), source);
    }
  }

  /** The target must have the changes that the snapshot of {@code source} sees, and no others. */
  List<Difference> findDifferences(Connection source, Connection target)
      throws SQLException, InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<List<Checksum>> targetChecksums =
          executor.submit(
              () -> {
                List<Checksum> checksums = computeChecksums(target);
                // Ends a transaction, which would time out while the source is slower.
                target.setAutoCommit(true);
                return checksums;
              });
      try {
        List<Checksum> sourceChecksums = computeChecksums(source);
        var differences = new ArrayList<Difference>();
        for (int index = 0; index < tables.size(); index++) {
          Checksum actual = targetChecksums.get().get(index);
          if (!actual.equals(sourceChecksums.get(index))
              && !obsoleteTables.contains(tables.get(index))) {
            differences.add(new Difference(tables.get(index), sourceChecksums.get(index), actual));
          }
        }
        return differences;
      } finally {
        targetChecksums.cancel(/* mayInterruptIfRunning= */ true);
      }
    }
  }

  private List<Checksum> computeChecksums(Connection connection)
      throws SQLException, InterruptedException {
    var checksums = new ArrayList<Checksum>();
    for (MovingTable moving : tables) {
      Savepoint start = connection.getAutoCommit() ? null : connection.setSavepoint();
      try {
        checksums.add(computeChecksum(connection, start, moving));
      } catch (SQLException e) {
        if (!obsoleteTables.contains(moving)) {
          throw e;
        }
        checksums.add(Checksum.EMPTY);
      }
      if (start != null) {
        SnapshotWatchdog.releaseLocks(connection, start);
      }
    }
    return checksums;
  }

  private Checksum computeChecksum(
      Connection connection, @Nullable Savepoint start, MovingTable moving)
      throws SQLException, InterruptedException {
    String values = moving.formatChecksumValues();
    String selection = BucketRows.formatSelection(moving.table(), buckets);
    long pageCount = TablePages.countPages(connection, moving.table().name());
    Checksum total = Checksum.EMPTY;
    for (long startPage = 0; startPage < pageCount; startPage += PAGES_PER_STATEMENT) {
      long startNanos = System.nanoTime();
      String range = TablePages.formatPageRange(startPage, startPage + PAGES_PER_STATEMENT);
      total = total.add(Checksum.queryChecksum(connection, values, selection + range));
      if (pageCount > PAGES_PER_STATEMENT) {
        if (start != null) {
          connection.rollback(start);
        }
        long busyNanos = Math.min(System.nanoTime() - startNanos, CopyBudget.MAX_BUSY_NANOS);
        TimeUnit.NANOSECONDS.sleep((long) (busyNanos * (1 / streamLimit.awaitStreamCount() - 1)));
      }
    }
    return total;
  }
}
