package io.kiloshard.cli.importer;

import io.kiloshard.core.error.SqlState;
import io.kiloshard.replication.RowCopier;
import io.kiloshard.replication.TablePages;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies tables in ranges of pages, each under its own snapshot. A row that an update moves between
 * ranges can be missed or copied twice, and {@link ChangeFollower} replaces exactly those rows.
 */
record TableCopier(SourceDatabase source, TargetCluster target, ImportPlan plan) {
  private static final int PAGES_PER_RANGE = 2048;

  /** Copies the ranges that are not in {@code completedSteps}. */
  void copyTables(int jobCount, Set<String> completedSteps, Importer.Progress progress)
      throws SQLException, InterruptedException, ExecutionException {
    var rowCount = new AtomicLong();
    var tasks = new ArrayList<Callable<Boolean>>();
    try (Connection connection = source.openConnection()) {
      for (SourceTable table : plan.listLeafTables()) {
        String name = table.name().toSql();
        long pageCount = TablePages.countPages(connection, table.name());
        // These tables have their primary key already, which a duplicate would violate.
        long rangeSize =
            plan.isReference(table) || table.hasVirtualColumn()
                ? Integer.MAX_VALUE
                : PAGES_PER_RANGE;
        for (long start = 0; start < pageCount; start += rangeSize) {
          String step = "copy " + name + " from page " + start;
          String condition = "true" + TablePages.formatPageRange(start, start + rangeSize);
          if (!completedSteps.contains(step)) {
            tasks.add(() -> copyRange(table, step, condition, rowCount));
          }
        }
      }
    }
    ExecutorService executor = Executors.newFixedThreadPool(jobCount);
    try {
      var completions = new ExecutorCompletionService<Boolean>(executor);
      tasks.forEach(completions::submit);
      long startNanos = System.nanoTime();
      for (int count = 1; count <= tasks.size(); count++) {
        completions.take().get();
        progress.reportCopy(
            count,
            tasks.size(),
            rowCount.get(),
            rowCount.get() * 1e9 / (System.nanoTime() - startNanos));
      }
    } finally {
      executor.shutdownNow();
      executor.close();
    }
  }

  private boolean copyRange(SourceTable table, String step, String condition, AtomicLong rowCount)
      throws SQLException, InterruptedException {
    TargetCluster.Work copy =
        connection -> {
          try (Connection reader = source.openRowConnection()) {
            rowCount.addAndGet(copyRows(reader, connection, table, condition));
          }
        };
    try {
      TargetCluster.runStep(target::openDataConnection, step, "", copy);
    } catch (SQLException e) {
      if (!SqlState.mayBeViolation(e.getSQLState())) {
        throw e;
      }
      // A row of the source has outlived a CHECK constraint.
      TargetCluster.runStep(
          target::openDataConnection,
          step,
          "",
          connection -> {
            TargetCluster.suspendChecks(connection);
            copy.run(connection);
          });
    }
    return true;
  }

  /** Streams the rows that match {@code condition}, and returns their count. */
  static long copyRows(Connection source, Connection target, SourceTable table, String condition)
      throws SQLException {
    String query = "SELECT " + table.formatValues() + " " + table.formatSelection(condition);
    return RowCopier.copyRows(source, query, target, table.formatCopyIn());
  }
}
