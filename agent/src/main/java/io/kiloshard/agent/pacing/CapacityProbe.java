package io.kiloshard.agent.pacing;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.cpu.LoopPinner;
import io.kiloshard.core.shard.ShardCapacity;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Measures the speed, disk space and ID ages of one shard. See journal/placement-by-load.md. */
public final class CapacityProbe {
  /** An agent probes one of its shards in each interval, whatever their number. */
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** At least two minutes, because a shared machine can be slow for seconds. */
  private static final int SAMPLE_COUNT = 241;

  /** About 2 ms of CPU time, measured inside the server. */
  private static final String PROBE_SQL =
      """
      SELECT (extract(epoch FROM max(time) - min(time)) * 1e6)::int4,
             pg_database_size(current_database()), current_setting('data_directory'),
             (SELECT max(age(datfrozenxid)) FROM pg_database), (SELECT max(mxid_age(datminmxid)) FROM pg_database)
        FROM (SELECT generate_series(1, 20000), clock_timestamp() AS time) samples
      """;

  private final ShardRuntime runtime;
  private volatile ShardCapacity capacity =
      new ShardCapacity(LoopPinner.CPU_COUNT, List.of(), 0, null, 0, 0);
  private volatile boolean isRunning;
  private long lastProbeNanos = Long.MIN_VALUE;

  CapacityProbe(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  /** Returns the probing thread, which the caller interrupts. */
  public static Thread install(AgentContext agent) {
    agent.addActivationHook(
        runtime -> {
          var probe = new CapacityProbe(runtime);
          runtime.putService(CapacityProbe.class, probe);
          // The plan for a new shard follows at once, and needs its free space.
          probe.capacity = runtime.withConnection(probe::measureCapacity);
          var metrics = new ShardMetrics(runtime);
          metrics.addGauge("xid.age", () -> probe.capacity.xidAge());
          metrics.addGauge("multixact.age", () -> probe.capacity.multixactAge());
        });
    return new PeriodicTask(INTERVAL, () -> probeNextShard(agent)).startThread("capacity-probe");
  }

  public ShardCapacity getCapacity() {
    return capacity;
  }

  /** A stalled shard delays only its own next probe. */
  private static void probeNextShard(AgentContext agent) {
    agent.listShards().stream()
        .map(runtime -> runtime.getService(CapacityProbe.class))
        .filter(probe -> !probe.isRunning)
        .min(Comparator.comparingLong(probe -> probe.lastProbeNanos))
        .ifPresent(CapacityProbe::startProbe);
  }

  private void startProbe() {
    lastProbeNanos = Environment.getNanos();
    isRunning = true;
    runtime.startThread(
        "capacity-probe",
        () -> {
          try {
            capacity = runtime.withConnection(this::measureCapacity);
          } catch (SQLException e) {
            // The last measurement stays, and the runtime reports a lost server itself.
          } finally {
            isRunning = false;
          }
        });
  }

  private ShardCapacity measureCapacity(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(PROBE_SQL)) {
      row.next();
      var samples = new ArrayList<>(capacity.probeMicros());
      samples.add(Math.max(1, row.getInt(1)));
      return new ShardCapacity(
          capacity.cpuCount(),
          List.copyOf(samples.subList(Math.max(0, samples.size() - SAMPLE_COUNT), samples.size())),
          row.getLong(2),
          measureVolume(Path.of(row.getString(3))),
          row.getInt(4),
          row.getInt(5));
    }
  }

  private ShardCapacity.@Nullable Volume measureVolume(Path dataDirectory) {
    // The directory of an attached server is not on this host.
    if (runtime.getInfo().getPrimaryNode().socketDirectory() == null) {
      return null;
    }
    try {
      FileStore store = Files.getFileStore(dataDirectory);
      return new ShardCapacity.Volume(store.name(), store.getUsableSpace());
    } catch (IOException e) {
      return null;
    }
  }
}
