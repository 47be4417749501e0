package io.kiloshard.agent.replication;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.server.Drain;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.Empty;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The agent's part in replication: it renews the read lease, and drains for a switchover. */
public final class ReplicatedPrimary {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);

  /** A drained shard admits work again if the controller has not stopped it within this time. */
  private static final Duration RESUME_DELAY = Duration.ofSeconds(3);

  /** Writes WAL in a transaction, so its commit waits for the standbys, but leaves no dead row. */
  private static final String HEARTBEAT =
      "SELECT pg_logical_emit_message(true, 'kiloshard.lease', '')";

  private static final String IS_FENCED_IN_RECOVERY =
      "SELECT pg_is_in_recovery() AND strpos(current_setting('synchronous_standby_names'), ?::text) > 0";

  private ReplicatedPrimary() {}

  public static void install(AgentContext agent) {
    agent
        .getControlMethods()
        .registerMethod(Replication.PING_METHOD, Empty.class, _ -> new Empty())
        .registerMethod(
            Replication.ENABLE_LEASE_METHOD, Integer.class, id -> enableLease(agent.getShard(id)))
        .registerMethod(
            Replication.CONFIRM_PRIMARY_METHOD,
            Replication.Primary.class,
            primary -> confirmPrimary(agent.getShard(primary.shardId()), primary.nodeName()))
        .registerMethod(
            Replication.DRAIN_METHOD,
            Integer.class,
            id -> drainShard(agent.getShard(id), /* endsSessionLocks= */ false))
        .registerMethod(
            Replication.TRY_DRAIN_METHOD, Integer.class, id -> tryDrainShard(agent.getShard(id)))
        .registerMethod(
            Replication.RESTART_DRAIN_METHOD,
            Integer.class,
            id -> drainShard(agent.getShard(id), /* endsSessionLocks= */ true));
    // The server's setting decides, because this agent's routing table may predate the standbys.
    agent.addActivationHook(
        shard -> {
          if (!shard
              .withConnection(
                  connection ->
                      Queries.queryValue(
                          connection, String.class, "SHOW synchronous_standby_names"))
              .isEmpty()) {
            enableLease(shard);
          }
        });
  }

  /**
   * Has the controller promote a node that its launcher started in recovery for a standby that is
   * in the configuration file, but has not been added to the shard.
   */
  public static void requestElection(AgentContext agent, int shardId, Connection connection)
      throws SQLException {
    // After a loss of the metadata, a shard that is being created can have standbys with later
    // writes.
    Predicate<ShardInfo> isUnmanaged =
        shard -> !shard.replicated() && shard.state() != ShardInfo.State.CREATING;
    if (agent.getRoutingTable().findShard(shardId).filter(isUnmanaged).isPresent()
        && Queries.queryValue(
            connection, Boolean.class, IS_FENCED_IN_RECOVERY, Replication.FENCE_STANDBY)) {
      agent
          .getMetadataStore()
          .updateRoutingTable(
              table ->
                  table
                      .findShard(shardId)
                      .filter(isUnmanaged)
                      .map(shard -> table.withShard(shard.asReplicated()))
                      .orElse(table));
    }
  }

  private static Empty confirmPrimary(ShardRuntime shard, String nodeName) {
    if (!shard.getInfo().primary().equals(nodeName)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "this agent serves %s instead of %s".formatted(shard.getInfo().primary(), nodeName));
    }
    return enableLease(shard);
  }

  private static Empty enableLease(ShardRuntime shard) {
    shard.awaitOnLoop(
        () -> {
          if (!shard.getLease().isLimited()) {
            startHeartbeats(shard);
          }
          return shard.getLease().awaitValidity();
        });
    return new Empty();
  }

  private static void startHeartbeats(ShardRuntime shard) {
    shard.getLease().setExpiry(Environment.getNanos());
    shard.startThread("lease", () -> sendHeartbeats(shard));
    // The controller releases a lost standby within this time, and the lease then resumes.
    long maxExpiredNanos =
        Replication.READ_LEASE
            .plusMillis(shard.getAgent().getConfig().getLong(Setting.FAILOVER_TIMEOUT_MILLIS) * 3)
            .toNanos();
    Runnable checkExpiry =
        () -> {
          if (shard.getLease().getExpiredNanos() > maxExpiredNanos) {
            shard.restart("its read lease has expired");
          }
        };
    long intervalMillis = HEARTBEAT_INTERVAL.toMillis();
    var timer =
        shard
            .getEventLoop()
            .scheduleWithFixedDelay(
                checkExpiry, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    shard.addCloseHook(() -> timer.cancel(false));
  }

  private static void sendHeartbeats(ShardRuntime shard) {
    try (Connection connection = shard.openConnection()) {
      while (shard.isOpen()) {
        long expiryNanos = Environment.getNanos() + Replication.READ_LEASE.toNanos();
        Queries.execute(connection, HEARTBEAT);
        shard.getEventLoop().execute(() -> shard.getLease().setExpiry(expiryNanos));
        Thread.sleep(HEARTBEAT_INTERVAL);
      }
    } catch (SQLException | InterruptedException e) {
      shard.restart("a lease heartbeat failed: " + e.getMessage());
    }
  }

  private static boolean tryDrainShard(ShardRuntime shard) throws InterruptedException {
    if (new Drain(List.of(shard)).hasOldTransaction()) {
      return false;
    }
    drainShard(shard, /* endsSessionLocks= */ false);
    return true;
  }

  private static Empty drainShard(ShardRuntime shard, boolean endsSessionLocks)
      throws InterruptedException {
    var drain = new Drain(List.of(shard));
    if (!(endsSessionLocks ? drain.waitUntilIdleExceptSessionLocks() : drain.waitUntilIdle())) {
      drain.cancel();
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s still has %s after %d ms"
              .formatted(
                  shard.getInfo().name(),
                  !endsSessionLocks && drain.hasSessionLock()
                      ? "a session-level advisory lock, whose session a switchover would close,"
                      : "running statements or open transactions",
                  Drain.TIMEOUT.toMillis()));
    }
    shard.getEventLoop().schedule(drain::cancel, RESUME_DELAY.toMillis(), TimeUnit.MILLISECONDS);
    return new Empty();
  }
}
