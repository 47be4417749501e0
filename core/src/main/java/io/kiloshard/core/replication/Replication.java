package io.kiloshard.core.replication;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.ChangeBatch;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What the controller, the agents and the shard launcher agree on for replicated shards. */
public final class Replication {
  /** For this long after sending a heartbeat that got replicated, an agent may answer requests. */
  public static final Duration READ_LEASE = Duration.ofMillis(450);

  /** An agent grants page leases under its read lease, so they end this long after a heartbeat. */
  public static final Duration MAX_LEASE_CHAIN =
      READ_LEASE.plusNanos(ChangeBatch.Lease.DURATION_NANOS);

  /**
   * A standby that never connects. Every replicated node starts with it as its synchronous standby,
   * so that after a promotion it commits nothing until the previous primary's leases have expired.
   */
  public static final String FENCE_STANDBY = "kiloshard_fence";

  /**
   * PostgreSQL parameter of a node that was recovered offline: the position after which its WAL is
   * its own. Elections compare this position. The node is then either promoted or rebuilt.
   */
  public static final String FORK_LSN_PARAMETER = "kiloshard.fork_lsn";

  /** Agent method, given a shard ID: succeeds if the shard is served, from now on under a lease. */
  public static final String ENABLE_LEASE_METHOD = "replication.enable_lease";

  /** Agent method, given a {@link Primary}: succeeds if that node is served under a valid lease. */
  public static final String CONFIRM_PRIMARY_METHOD = "replication.confirm_primary";

  /** One agent can have several nodes of a shard. */
  public record Primary(int shardId, String nodeName) {}

  /** Agent method, given a shard ID: stops admitting work and returns once none is running. */
  public static final String DRAIN_METHOD = "replication.drain";

  /** As {@link #DRAIN_METHOD}, but session-level advisory locks do not make it fail. */
  public static final String RESTART_DRAIN_METHOD = "replication.drain_for_restart";

  /**
   * As {@link #DRAIN_METHOD}, and returns true. Returns false without pausing the shard if it has a
   * transaction or a session-level advisory lock that is too old to be expected to end.
   */
  public static final String TRY_DRAIN_METHOD = "replication.try_drain";

  /** Agent method with an empty request and reply. */
  public static final String PING_METHOD = "replication.ping";

  /** In the data directory. PostgreSQL would log a password that is part of primary_conninfo. */
  public static final String PASSWORD_FILE = "replication.pgpass";

  public static final String KEY_FILE = "server.key";

  /** A node writes these at its start. An archive omits them, since they open the live cluster. */
  public static final List<String> SECRET_FILES = List.of(PASSWORD_FILE, KEY_FILE);

  /** In the data directory. PostgreSQL's account may be unable to read the configured file. */
  public static final String CA_FILE = "replication-ca.crt";

  /**
   * Of an agent's backends on a standby. Its prefix makes a new epoch end them after a promotion.
   */
  public static final String READER_APPLICATION_NAME = "kiloshard-agent standby read";

  /** Starts the name of each file that an agent writes in a node's {@code pg_snapshots}. */
  public static final String SNAPSHOT_FILE_PREFIX = "FFFFFFFF-";

  public static final String SLOT_PREFIX = "standby_";

  /** Starts the name of the logical slot that feeds a shard's change log, on each of its nodes. */
  public static final String CHANGE_SLOT_PREFIX = "kiloshard_changes_";

  /** Matches the application name in a value of primary_conninfo. */
  public static final Pattern APPLICATION_NAME_OPTION =
      Pattern.compile("application_name=([\\w-]+)");

  private Replication() {}

  /** Calls {@link #RESTART_DRAIN_METHOD} if {@code isRestart}, otherwise {@link #DRAIN_METHOD}. */
  public static void drainShard(
      ControlClient client, InetSocketAddress agent, int shardId, boolean isRestart) {
    client.call(agent, isRestart ? RESTART_DRAIN_METHOD : DRAIN_METHOD, shardId, Empty.class);
  }

  /**
   * Returns the name under which commits wait for one server process. PostgreSQL accepts the
   * acknowledgements of any standby with that name, so only the controller assigns it, on its
   * session with that process, and the launcher resets it at each start.
   */
  public static String getApplicationName(String standbyName, long incarnation) {
    return standbyName + "_" + Long.toString(incarnation, Character.MAX_RADIX);
  }

  /** Returns the path of the metadata record with the roles of a shard's nodes. */
  public static String getRecordPath(int shardId) {
    return "replication/" + shardId;
  }

  public static String getSlotName(String standbyName) {
    return SLOT_PREFIX + standbyName.replace('-', '_');
  }

  /**
   * Returns the PostgreSQL parameters that make {@code standbyName} stream from {@code primary}.
   */
  public static Map<String, String> createStreamingParameters(
      ClusterConfig config, String standbyName, String applicationName, Address primary) {
    return Map.of(
        "primary_conninfo",
        "%s application_name=%s passfile=%s sslrootcert=%s"
            .formatted(
                formatConnectionString(config, primary), applicationName, PASSWORD_FILE, CA_FILE),
        "primary_slot_name",
        getSlotName(standbyName));
  }

  /** Returns a libpq connection string for the superuser, without the password and the CA file. */
  public static String formatConnectionString(ClusterConfig config, Address server) {
    Properties properties = config.createSuperuserProperties();
    properties.remove("password");
    properties.remove("sslrootcert");
    // PostgreSQL's own replication clients and tools secure their search path.
    properties.remove("options");
    properties.setProperty("host", server.host());
    properties.setProperty("port", String.valueOf(server.port()));
    properties.setProperty("dbname", ClusterConfig.DATABASE_NAME);
    properties.setProperty("connect_timeout", "5");
    properties.setProperty("keepalives_idle", "10");
    properties.setProperty("keepalives_interval", "2");
    return properties.stringPropertyNames().stream()
        .sorted()
        .map(key -> key + "='" + properties.getProperty(key).replaceAll("['\\\\]", "\\\\$0") + "'")
        .collect(Collectors.joining(" "));
  }
}
