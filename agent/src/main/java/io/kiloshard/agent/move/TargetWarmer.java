package io.kiloshard.agent.move;

import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.BackendProfile;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.server.AgentLoad;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Gives a move's target the statistics, backends and prepared statements that the buckets' traffic
 * needs at once after the cutover. See journal/placement-by-load.md.
 */
final class TargetWarmer {
  /** Parsing waits for table locks, and a cold target is better than none. */
  private static final long BACKEND_TIMEOUT_SECONDS = 5;

  /** Autovacuum's default threshold, which it would notice only after the cutover. */
  private static final double MIN_ANALYZED_GROWTH = 0.1;

  private TargetWarmer() {}

  /** Analyzes the tables that the copy has enlarged. Without statistics, lookups can be scans. */
  static void analyzeTables(ImportWriter writer, Map<TableName, Long> copiedRowCounts)
      throws SQLException {
    try (Connection target = writer.openConnection()) {
      target.setNetworkTimeout(Runnable::run, ImportWriter.SCAN_TIMEOUT_MILLIS);
      for (var entry : copiedRowCounts.entrySet()) {
        try {
          if (entry.getValue() > 0) {
            analyzeIfEnlarged(target, entry.getKey().toSql(), entry.getValue());
          }
        } catch (SQLException e) {
          BucketRows.ignoreDroppedTable(e);
        }
      }
    }
  }

  private static void analyzeIfEnlarged(Connection target, String name, long addedRowCount)
      throws SQLException {
    double analyzedCount =
        Queries.queryValue(
            target,
            Double.class,
            "SELECT coalesce(max(reltuples), 0)::float8 FROM pg_class WHERE oid = ?::regclass",
            name);
    if (addedRowCount > MIN_ANALYZED_GROWTH * Math.max(0, analyzedCount)) {
      // The holder of the lock is another move's ANALYZE, autovacuum or DDL.
      Queries.execute(target, "ANALYZE (SKIP_LOCKED) " + name);
    }
  }

  static List<BackendProfile> describeBackends(ShardRuntime source) {
    BackendPool pool = AgentLoad.getPool(source);
    return source.callOnLoop(pool::describeRecentBackends);
  }

  /** Opens the backends that the target lacks, one at a time, which leaves its CPUs to clients. */
  static void openBackends(ShardRuntime target, List<BackendProfile> profiles) {
    BackendPool pool = AgentLoad.getPool(target);
    for (int index = 0; index < profiles.size(); index++) {
      List<BackendProfile> required = profiles.subList(0, index + 1);
      target.awaitOnLoop(
          () ->
              pool.warmBackend(required)
                  .completeOnTimeout(false, BACKEND_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    }
  }
}
