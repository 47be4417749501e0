package io.kiloshard.cli.node;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.SessionParameters;
import io.kiloshard.core.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Computes the postgresql.conf and pg_hba.conf of a shard node. */
final class PostgresParameters {
  /**
   * PostgreSQL imports only snapshots that list at most as many transactions as it can run, and a
   * constructed snapshot lists the commits after its timestamp. These cost 32 MB of memory.
   */
  private static final int SNAPSHOT_XID_COUNT = 1000;

  private static final String HEADER =
      "# Generated at every start. Set overrides in the cluster configuration.\n";

  private PostgresParameters() {}

  static String formatConfiguration(ClusterConfig config, NodeConfig node, HostResources host)
      throws IOException {
    Map<String, Object> parameters = new TreeMap<>(SessionParameters.selectUniformDefaults(config));
    parameters.put("cluster_name", node.name());
    parameters.put("listen_addresses", node.getListenHost());
    parameters.put("port", node.port());
    parameters.put("unix_socket_directories", config.getSocketDirectory());
    parameters.put("ssl", config.tls().internal());

    parameters.put("log_timezone", "UTC");

    parameters.put("fsync", "on");
    parameters.put("synchronous_commit", "on");
    parameters.put("max_connections", config.getInt(Setting.SHARD_MAX_CONNECTIONS));
    parameters.put(
        "max_prepared_transactions",
        config.getInt(Setting.SHARD_MAX_CONNECTIONS) + SNAPSHOT_XID_COUNT);
    parameters.put("wal_level", "logical");
    parameters.put("max_wal_senders", 16);
    parameters.put("max_replication_slots", 16);

    if (config.isReplicated(node)) {
      // pg_rewind needs both: hint bits in the WAL, and the WAL since the last common checkpoint.
      parameters.put("wal_log_hints", "on");
      parameters.put("wal_keep_size", "64MB");
      // A standby notices its promotion and a new primary only between retries.
      parameters.put("wal_retrieve_retry_interval", "200ms");
      // A read on a standby finds the subtransactions of the commits that it hides by their time.
      parameters.put("track_commit_timestamp", "on");
    }

    // Statements and parameters can contain credentials.
    parameters.put("log_min_error_statement", "panic");
    parameters.put("log_parameter_max_length", 0);

    parameters.putAll(
        new PostgresSizing(
                host,
                Files.getFileStore(Path.of(config.dataDirectory())).getTotalSpace() >> 20,
                config.countColocatedNodes(node),
                config.getNodes(Role.PROXY).stream()
                    .noneMatch(proxy -> proxy.host().equals(node.host())))
            .computeParameters());
    parameters.put("min_wal_size", "32MB");
    // Shards start together and fill at the same rate, so equal periods would make all of them
    // analyze and checkpoint at once. See journal/tail-latency.md.
    double jitter = new SplittableRandom(node.name().hashCode()).nextDouble(0.6, 1.4);
    parameters.put("checkpoint_timeout", Math.round(900 * jitter) + "s");
    parameters.put("autovacuum_naptime", Math.round(60 * jitter) + "s");
    // Twice the default on average, since a busy shard uses that many IDs in a day.
    parameters.put("autovacuum_freeze_max_age", Math.round(400_000_000 * jitter));
    // The agent sizes its batches from the block read time.
    parameters.put("track_io_timing", "on");
    // Compilation takes longer than a typical statement.
    parameters.put("jit", "off");
    // The default of 4 assumes rotating disks.
    parameters.put("random_page_cost", 1.1);

    return HEADER
        + formatParameters(parameters)
        + formatParameters(SessionParameters.selectForShards(config));
  }

  static String formatAuthenticationRules(ClusterConfig config) {
    return HEADER
        + """
        local all,replication all scram-sha-256
        %s all,replication all all scram-sha-256
        """
            .formatted(config.tls().internal() ? "hostssl" : "host");
  }

  static String formatParameters(Map<String, ?> parameters) {
    return parameters.entrySet().stream()
        .map(entry -> entry.getKey() + " = " + quoteValue(entry.getValue().toString()) + "\n")
        .collect(Collectors.joining());
  }

  private static String quoteValue(String value) {
    return "'" + value.replace("\\", "\\\\").replace("'", "''").replace("\n", "\\n") + "'";
  }
}
