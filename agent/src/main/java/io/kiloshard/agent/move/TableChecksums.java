package io.kiloshard.agent.move;

import io.kiloshard.agent.move.ChangeTranslator.Change;
import io.kiloshard.agent.move.StreamShares.Sample;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.replication.ChangedRows;
import io.kiloshard.replication.Checksum;
import io.kiloshard.replication.RunningChecksum;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the rows of an attempt's buckets on the source and on the target. The two have different
 * pages, so a table is compared once both have scanned all of it, at the same position of the
 * stream.
 */
final class TableChecksums {
  record Difference(MovingTable moving, Checksum source, Checksum target) {
    String formatMessage() {
      return target.formatDifference(moving.table().name(), source);
    }
  }

  /** The connections that read both shards at one position of the stream. */
  record Readers(Connection source, Connection target) {}

  private static final class Comparison {
    final MovingTable moving;
    final RunningChecksum source;
    final RunningChecksum target;
    @Nullable ChangedRows changedRows;
    volatile boolean isObsolete;

    Comparison(MovingTable moving, BucketSet buckets, long rangeNanos) {
      this.moving = moving;
      String values = moving.formatChecksumValues();
      String selection = BucketRows.formatSelection(moving.table(), buckets);
      source = new RunningChecksum(moving.table().name(), values, selection, rangeNanos);
      target = new RunningChecksum(moving.table().name(), values, selection, rangeNanos);
    }
  }

  private final Map<TableName, Comparison> remainingComparisons = new LinkedHashMap<>();
  private final List<Difference> differences = new ArrayList<>();
  private final StreamShares shares;
  private final ObsoleteTables obsoleteTables;

  TableChecksums(
      List<MovingTable> tables,
      BucketSet buckets,
      long rangeNanos,
      StreamShares shares,
      ObsoleteTables obsoleteTables) {
    this.shares = shares;
    this.obsoleteTables = obsoleteTables;
    for (MovingTable moving : tables) {
      remainingComparisons.put(moving.table().name(), new Comparison(moving, buckets, rangeNanos));
    }
  }

  List<Difference> getDifferences() {
    return differences;
  }

  /** Scans both shards until {@code deadlineNanos}. Returns whether all tables are compared. */
  boolean compareChunk(Readers readers, long deadlineNanos)
      throws SQLException, InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> targetScan =
          executor.submit(
              () -> {
                scanTables(
                    readers.target,
                    comparison -> comparison.target,
                    Sample::targetCount,
                    deadlineNanos);
                // Ends a transaction, which would time out while the source is slower.
                readers.target.setAutoCommit(true);
                return true;
              });
      try {
        scanTables(
            readers.source, comparison -> comparison.source, Sample::sourceCount, deadlineNanos);
        targetScan.get();
      } finally {
        targetScan.cancel(/* mayInterruptIfRunning= */ true);
      }
    }
    for (Comparison comparison : List.copyOf(remainingComparisons.values())) {
      if (comparison.isObsolete
          || comparison.source.isComplete() && comparison.target.isComplete()) {
        remainingComparisons.remove(comparison.moving.table().name());
        Checksum expected = comparison.source.getTotal();
        Checksum actual = comparison.target.getTotal();
        if (!actual.equals(expected) && !obsoleteTables.contains(comparison.moving)) {
          differences.add(new Difference(comparison.moving, expected, actual));
        }
      }
    }
    return remainingComparisons.isEmpty();
  }

  /** Must receive each change that is applied between two chunks. */
  void recordChange(Change change) {
    Comparison comparison = remainingComparisons.get(change.moving().table().name());
    if (comparison == null || !comparison.source.isStarted() && !comparison.target.isStarted()) {
      return;
    }
    if (change.moving().resetVersion() > comparison.moving.resetVersion()) {
      comparison.isObsolete = true;
    } else if (change.row() == null) {
      comparison.changedRows = new ChangedRows(List.of(), _ -> false, List.of());
    } else {
      if (comparison.changedRows == null) {
        comparison.changedRows = change.moving().createChangedRows(change.row().relation());
      }
      comparison.changedRows.addRows(change.row());
    }
  }

  /** Replaces the old versions of the recorded rows by their new ones, in the sums so far. */
  void correctSums(Readers before, Readers after)
      throws SQLException, InterruptedException, ExecutionException {
    for (Comparison comparison : remainingComparisons.values()) {
      if (comparison.changedRows != null) {
        String condition = comparison.changedRows.formatCondition();
        comparison.changedRows = null;
        correctSum(comparison, comparison.target, condition, before.target, after.target);
        correctSum(comparison, comparison.source, condition, before.source, after.source);
      }
    }
  }

  private void correctSum(
      Comparison comparison,
      RunningChecksum checksum,
      String condition,
      Connection before,
      Connection after)
      throws SQLException, InterruptedException, ExecutionException {
    readUnlessObsolete(
        comparison,
        before,
        _ -> {
          // Lets ImportWatchdog see the backend for as long as it has a table lock.
          Queries.execute(before, "SET LOCAL application_name = DEFAULT");
          checksum.subtractRows(before, condition);
        });
    readUnlessObsolete(comparison, after, _ -> checksum.addRows(after, condition));
  }

  private void scanTables(
      Connection connection,
      Function<Comparison, RunningChecksum> side,
      ToDoubleFunction<Sample> share,
      long deadlineNanos)
      throws SQLException, InterruptedException, ExecutionException {
    for (Comparison comparison : remainingComparisons.values()) {
      RunningChecksum checksum = side.apply(comparison);
      if (!checksum.isComplete()) {
        readUnlessObsolete(
            comparison,
            connection,
            start ->
                checksum.addRanges(
                    connection,
                    deadlineNanos,
                    elapsedNanos -> {
                      ObsoleteTables.releaseLocks(connection, start);
                      StreamShares.sleepAfterStatement(
                          elapsedNanos, share.applyAsDouble(shares.awaitSample()));
                    }));
        if (Environment.getNanos() - deadlineNanos >= 0) {
          return;
        }
      }
    }
  }

  private void readUnlessObsolete(
      Comparison comparison, Connection connection, ObsoleteTables.TableRead read)
      throws SQLException, InterruptedException, ExecutionException {
    if (!comparison.isObsolete && !obsoleteTables.tryRead(connection, comparison.moving, read)) {
      comparison.isObsolete = true;
    }
  }
}
