package io.kiloshard.agent.stream;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.stream.ChangeLogStore.OwnLog;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.postgres.SuperuserConnections;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.replication.RestartRequest;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.stream.Lsn;
import io.kiloshard.metadata.MetadataStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each standby a copy of the change log's PostgreSQL slot, and keeps it at or before the
 * stored checkpoint. A promoted standby can then decode what the log lacks. See
 * journal/change-stream.md.
 */
final class StandbySlots implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StandbySlots.class);

  /** Each advance reads the WAL from the slot's restart position again. */
  private static final Duration ADVANCE_INTERVAL = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(20);
  private static final long MIN_RESTART_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int QUERY_TIMEOUT_SECONDS = 30;
  private static final int CONNECT_TIMEOUT_SECONDS = 2;

  /** From this version on, a standby can create a logical slot. */
  private static final int STANDBY_DECODING_VERSION = 16;

  /** The part of the controller's record that names the standbys, with their start times. */
  private record Roles(Map<String, Long> promotable) {}

  private record Restart(long nanos, long intervalNanos) {}

  private final ShardRuntime runtime;
  private final String slotName;
  private final Thread thread;
  private final Map<String, Restart> restartsByNode = new HashMap<>();
  private final Map<String, String> failuresByNode = new HashMap<>();
  private volatile long checkpointLsn;
  private volatile long releasedLsn;

  /** {@code readinessListener} runs after each attempt on all standbys. */
  StandbySlots(ShardRuntime runtime, OwnLog log, Runnable readinessListener) {
    this.runtime = runtime;
    slotName = log.slotName();
    checkpointLsn = log.checkpoint().lsn();
    thread = runtime.startThread("standby-slots", () -> maintainSlots(readinessListener));
  }

  /** Drops the slots on the standbys that answer. */
  static void dropSlots(ShardRuntime runtime) {
    for (ShardNode node : runtime.listStandbys()) {
      try (Connection standby = connect(runtime, node)) {
        if (isInRecovery(standby)) {
          DecodingSlot.dropSlots(standby, "");
        }
      } catch (SQLException e) {
        LOG.warn("Cannot drop the change log's slot on {}: {}", node.name(), e.getMessage());
      }
    }
  }

  /**
   * Returns the position that the primary's slot may confirm, or 0. It follows the standbys' slots,
   * which become invalid if the primary removes catalog rows that they retain.
   */
  long recordCheckpoint(long lsn) {
    checkpointLsn = lsn;
    return runtime.listStandbys().isEmpty() ? lsn : releasedLsn;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static Connection connect(ShardRuntime runtime, ShardNode node) throws SQLException {
    Connection connection =
        SuperuserConnections.openConnection(
            runtime.getAgent().getConfig(), node.address(), CONNECT_TIMEOUT_SECONDS);
    connection.setNetworkTimeout(Runnable::run, QUERY_TIMEOUT_SECONDS * 1000);
    return connection;
  }

  private static boolean isInRecovery(Connection node) throws SQLException {
    return Queries.queryValue(node, Boolean.class, "SELECT pg_is_in_recovery()");
  }

  private void maintainSlots(Runnable readinessListener) {
    long previousLsn = 0;
    try {
      while (!Thread.currentThread().isInterrupted()) {
        long lsn = checkpointLsn;
        for (ShardNode node : runtime.listStandbys()) {
          tryMaintainSlot(node, lsn);
        }
        // A slot releases catalog rows only in the advance after the one that has passed them.
        releasedLsn = previousLsn;
        previousLsn = lsn;
        if (!Thread.currentThread().isInterrupted()) {
          readinessListener.run();
        }
        Thread.sleep(ADVANCE_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void tryMaintainSlot(ShardNode node, long lsn) throws InterruptedException {
    try (Connection standby = connect(runtime, node)) {
      if (isInRecovery(standby) && !tryAdvanceSlot(standby, lsn) && isPromotable(node, standby)) {
        DecodingSlot.dropSlots(standby, "");
        if (standby.getMetaData().getDatabaseMajorVersion() >= STANDBY_DECODING_VERSION) {
          createSlot(standby);
        } else {
          restartStandby(node, standby);
        }
      }
      failuresByNode.remove(node.name());
    } catch (SQLException | SqlException e) {
      String message = String.valueOf(e.getMessage());
      if (runtime.isOpen() && !message.equals(failuresByNode.put(node.name(), message))) {
        LOG.warn("Cannot keep the change log's slot on {}: {}", node.name(), message);
      }
    }
  }

  /** Returns false if the standby has no slot that can be decoded. */
  private boolean tryAdvanceSlot(Connection standby, long lsn) throws SQLException {
    DecodingSlot.dropSlots(standby, slotName);
    if (!DecodingSlot.canResume(standby, slotName, Long.MAX_VALUE)) {
      return false;
    }
    try {
      Queries.execute(
          standby,
          """
          SELECT pg_replication_slot_advance(slot_name, greatest(confirmed_flush_lsn, ?::pg_lsn))
            FROM pg_replication_slots WHERE slot_name = ? AND confirmed_flush_lsn <= pg_last_wal_replay_lsn()
          """,
          Lsn.format(lsn),
          slotName);
      return true;
    } catch (SQLException e) {
      if (DecodingSlot.indicatesBrokenSlot(e)) {
        return false;
      }
      throw e;
    }
  }

  /** Any other standby is being repaired or added, and a restart would delay that. */
  private boolean isPromotable(ShardNode node, Connection standby) throws SQLException {
    MetadataStore metadata = runtime.getAgent().getMetadataStore();
    Long incarnation =
        Queries.queryValue(
            standby,
            Long.class,
            "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint");
    return metadata.isConnected()
        && metadata
            .readRecord(Replication.getRecordPath(runtime.getShardId()), Roles.class)
            .filter(roles -> incarnation.equals(roles.value().promotable.get(node.name())))
            .isPresent();
  }

  /** The standby waits for the primary's next lists of running transactions. */
  private void createSlot(Connection standby) throws SQLException, InterruptedException {
    Thread logger =
        runtime.startThread(
            "standby-snapshots",
            () -> {
              try (Connection primary = runtime.openConnection()) {
                while (true) {
                  Thread.sleep(POLL_INTERVAL);
                  Queries.execute(primary, "SELECT pg_log_standby_snapshot()");
                }
              } catch (SQLException | InterruptedException e) {
                LOG.debug("Stopped logging snapshots: {}", e.toString());
              }
            });
    try {
      Queries.execute(standby, "SET statement_timeout = " + REPAIR_TIMEOUT.toMillis());
      Queries.execute(
          standby, "SELECT pg_create_logical_replication_slot(?, 'pgoutput')", slotName);
    } finally {
      logger.interrupt();
    }
    awaitCondition(() -> DecodingSlot.canResume(standby, slotName, checkpointLsn));
  }

  /** The launcher copies the primary's slot. One standby at a time is away. */
  private void restartStandby(ShardNode node, Connection standby)
      throws SQLException, InterruptedException {
    Restart previous = restartsByNode.get(node.name());
    if (previous != null && Environment.getNanos() - previous.nanos < previous.intervalNanos) {
      return;
    }
    restartsByNode.put(
        node.name(),
        new Restart(
            Environment.getNanos(),
            previous == null ? MIN_RESTART_INTERVAL_NANOS : 2 * previous.intervalNanos));
    LOG.info("Restarting {}, so that it loads the change log's slot", node.name());
    // Under a valid lease, the standby has not become the primary.
    runtime.confirmPrimary();
    new RestartRequest(
            RestartRequest.FORMAT_VERSION,
            RestartRequest.Repair.NONE,
            runtime.getInfo().getPrimaryNode().address())
        .sendTo(standby);
    awaitCondition(
        () -> {
          try (Connection restarted = connect(runtime, node)) {
            return DecodingSlot.canResume(restarted, slotName, checkpointLsn)
                && isPromotable(node, restarted);
          }
        });
  }

  /** Returns without a result after {@link #REPAIR_TIMEOUT}. The next round checks the slot. */
  private static void awaitCondition(Callable<Boolean> condition) throws InterruptedException {
    long deadlineNanos = Environment.getNanos() + REPAIR_TIMEOUT.toNanos();
    while (Environment.getNanos() - deadlineNanos < 0) {
      Thread.sleep(POLL_INTERVAL);
      try {
        if (condition.call()) {
          return;
        }
      } catch (Exception e) {
        LOG.debug("A standby's slot is not ready: {}", e.toString());
      }
    }
  }
}
