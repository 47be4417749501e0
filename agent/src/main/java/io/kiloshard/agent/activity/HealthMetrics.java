package io.kiloshard.agent.activity;

import io.kiloshard.agent.pacing.ShardMetrics;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.routing.ShardInfo;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** Exports the replication lag and the unresolved transactions of one shard. */
public final class HealthMetrics {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  /** Recovery takes over a prepared transaction after 3 s. */
  private static final String QUERY =
      """
      SELECT * FROM (SELECT count(*) FILTER (WHERE state = 'streaming'),
                            coalesce(max(pg_current_wal_flush_lsn() - replay_lsn), 0),
                            coalesce(extract(epoch FROM max(replay_lag)), 0)
                       FROM pg_stat_replication JOIN pg_replication_slots ON active_pid = pid
                      WHERE slot_name = ANY (?)) standbys,
                    (SELECT count(*) FILTER (WHERE prepared < now() - interval '3 seconds'),
                            coalesce(extract(epoch FROM now() - min(prepared)), 0)
                       FROM pg_prepared_xacts WHERE database = current_database()) transactions""";

  private record Sample(
      int missingStandbyCount,
      long lagBytes,
      double lagSeconds,
      int unresolvedCount,
      double preparedAgeSeconds) {}

  private final ShardRuntime runtime;
  private volatile Sample sample = new Sample(0, 0, 0, 0, 0);

  private HealthMetrics(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  public static void install(AgentContext agent) {
    agent.addActivationHook(runtime -> new HealthMetrics(runtime).startSampling());
  }

  private void startSampling() {
    var metrics = new ShardMetrics(runtime);
    metrics.addGauge("missing.standbys", () -> sample.missingStandbyCount());
    metrics.addGauge("replication.lag.bytes", () -> sample.lagBytes());
    metrics.addGauge("replication.lag.seconds", () -> sample.lagSeconds());
    metrics.addGauge("unresolved.transactions", () -> sample.unresolvedCount());
    metrics.addGauge("oldest.prepared.seconds", () -> sample.preparedAgeSeconds());
    runtime.startThread(
        "health-metrics",
        new PeriodicTask(INTERVAL, () -> sample = runtime.withConnection(this::querySample)));
  }

  private Sample querySample(Connection connection) throws SQLException {
    ShardInfo shard =
        runtime
            .getAgent()
            .getRoutingTable()
            .findShard(runtime.getShardId())
            .orElse(runtime.getInfo());
    Object[] slotNames =
        shard.nodes().stream().map(node -> Replication.getSlotName(node.name())).toArray();
    try (var query = connection.prepareStatement(QUERY)) {
      query.setArray(1, connection.createArrayOf("text", slotNames));
      try (var row = query.executeQuery()) {
        row.next();
        long lagBytes = Math.max(0, row.getLong(2));
        return new Sample(
            Math.max(0, slotNames.length - 1 - row.getInt(1)),
            lagBytes,
            // PostgreSQL keeps the last lag for a while after a standby has caught up.
            lagBytes == 0 ? 0 : row.getDouble(3),
            row.getInt(4),
            row.getDouble(5));
      }
    }
  }
}
