package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.replication.TransferSettings;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * Drops the hidden index of a CREATE INDEX CONCURRENTLY that its proxy no longer renews, because
 * the proxy has died or could not reach the shard. A finished index that is not unique stays
 * longer, so that a repeated statement skips the shard.
 */
public final class IndexBuildSweeper {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private static final String LIST_ABANDONED_SQL =
      """
      WITH forgotten AS (
        DELETE FROM kiloshard.index_builds
         WHERE renewed_at < now() - interval '1 day' AND to_regclass(index_name) IS NULL)
      SELECT index_name FROM kiloshard.index_builds JOIN pg_index ON indexrelid = to_regclass(index_name)
       WHERE renewed_at < now() - CASE WHEN indisvalid AND NOT indisunique THEN interval '1 hour' ELSE '30 s' END
      """;

  private IndexBuildSweeper() {}

  public static void install(AgentContext agent) {
    agent.addActivationHook(
        runtime ->
            runtime.startThread(
                "index-build-sweeper", new PeriodicTask(INTERVAL, () -> dropIndexes(runtime))));
  }

  private static void dropIndexes(ShardRuntime runtime) throws SQLException {
    List<String> names =
        runtime.withConnection(
            connection -> Queries.queryColumn(connection, String.class, LIST_ABANDONED_SQL));
    for (String name : names) {
      try (Connection connection = runtime.openConnection()) {
        // The drop waits for the table's open transactions.
        TransferSettings.applySuperuserSettings(connection);
        Queries.execute(connection, "DROP INDEX CONCURRENTLY IF EXISTS " + name);
      }
    }
  }
}
