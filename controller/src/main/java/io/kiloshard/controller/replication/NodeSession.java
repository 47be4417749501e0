package io.kiloshard.controller.replication;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.replication.RestartRequest;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The controller's exclusive superuser session on one PostgreSQL server. Any error closes it. */
final class NodeSession implements AutoCloseable {
  private static final AtomicLong LAST_SESSION_ID = new AtomicLong();
  private static final Pattern QUOTED_NAME = Pattern.compile("\"([^\"]+)\"");
  private static final int COMMAND_TIMEOUT_MILLIS = 5000;

  private static final String TERMINATE_OTHER_SESSIONS =
      """
      SELECT count(pg_terminate_backend(pid, 100)) FROM pg_stat_activity
       WHERE application_name = 'kiloshard-controller' AND usename = current_user
         AND pid <> pg_backend_pid()
      """;

  private static final String SELECT_STATUS =
      """
      SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint AS incarnation,
             in_recovery,
             fork_lsn IS NOT NULL AS forked,
        (CASE WHEN in_recovery THEN least(fork_lsn, pg_last_wal_replay_lsn())
                   ELSE pg_current_wal_flush_lsn() END - '0/0'::pg_lsn)::bigint AS lsn,
             coalesce(pg_last_wal_replay_lsn() - '0/0'::pg_lsn, 0)::bigint AS replay_lsn,
             replay_idle, replay_blocked, waiting_count, working_count,
             current_setting('primary_conninfo') AS upstream,
             current_setting('synchronous_standby_names') AS required_standbys,
             ARRAY(SELECT ARRAY[application_name, (flush_lsn - '0/0'::pg_lsn)::text]
                     FROM pg_stat_replication
                    WHERE state IN ('streaming', 'stopping') AND flush_lsn IS NOT NULL) AS standbys
        FROM (SELECT pg_is_in_recovery() AS in_recovery,
              nullif(current_setting(?, true), '')::pg_lsn AS fork_lsn,
                     EXISTS (SELECT FROM pg_stat_get_activity(NULL)
                              WHERE wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval'))
                       AS replay_idle,
                     EXISTS (SELECT FROM pg_stat_get_activity(NULL)
                              WHERE backend_type = 'startup'
                                AND (wait_event_type IN ('Lock', 'BufferPin') OR wait_event ^@ 'RecoveryConflict'))
                       AS replay_blocked
              OFFSET 0) AS read_before_lsn,
             (SELECT count(*) FILTER (WHERE wait_event = 'SyncRep') AS waiting_count,
                     count(*) FILTER (WHERE coalesce(wait_event_type, 'CPU') IN ('CPU', 'IO', 'LWLock'))
                       AS working_count
                FROM pg_stat_get_activity(NULL)
               WHERE backend_type = 'client backend' AND state = 'active' AND pid <> pg_backend_pid()
                 AND strpos(query, 'kiloshard.lease') = 0) AS backends
      """;

  private static final String TERMINATE_READERS =
      "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE application_name = "
          + SqlText.quoteLiteral(Replication.READER_APPLICATION_NAME);

  /** Replay that readers block in this many probes in a row falls behind, even if it advances. */
  private static final int MAX_BLOCKED_PROBE_COUNT = 5;

  private static final String SELECT_HISTORY =
      """
      SELECT (extract(epoch FROM server_started_at) * 1000000)::bigint AS incarnation, max(epoch) AS epoch
        FROM kiloshard.epochs WHERE epoch > ? GROUP BY server_started_at ORDER BY 2
      """;

  /** Every acknowledged write has advanced the sequence beyond the start mark of its epoch. */
  private static final String SELECT_LAST_WRITER =
      """
      SELECT coalesce((SELECT (extract(epoch FROM server_started_at) * 1000000)::bigint
                         FROM kiloshard.epochs
                        WHERE start_mark < (SELECT last_value FROM kiloshard.commit_marks)
                        ORDER BY epoch DESC LIMIT 1), 0)
      """;

  private final long sessionId = LAST_SESSION_ID.incrementAndGet();
  private final Connection connection;
  private final long systemId;
  private final Set<Long> history = new LinkedHashSet<>();
  private long lastEpoch;
  private String identity = "";
  private boolean stale;
  private boolean forked;
  private long replayLsn = -1;
  private long replayedSinceMillis;
  private int blockedProbeCount;
  private volatile boolean closed;

  /** Takes {@code connection} over, and waits until every other controller session has ended. */
  NodeSession(Connection connection) throws SQLException {
    this.connection = connection;
    try {
      executeStatement("SET application_name = 'kiloshard-controller'");
      long otherCount;
      do {
        otherCount = queryLong(TERMINATE_OTHER_SESSIONS);
      } while (otherCount > 0);
      systemId = queryLong("SELECT system_identifier FROM pg_control_system()");
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** {@code upstreamNamer} converts the server's primary_conninfo to a node name. */
  NodeStatus readStatus(
      String shardIdentity, UnaryOperator<String> upstreamNamer, int timeoutMillis) {
    try (var query = connection.prepareStatement(SELECT_STATUS)) {
      connection.setNetworkTimeout(Runnable::run, timeoutMillis);
      query.setString(1, Replication.FORK_LSN_PARAMETER);
      ResultSet row = query.executeQuery();
      row.next();
      long nowMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
      unblockReplay(row.getBoolean("replay_blocked"), replayLsn != row.getLong("replay_lsn"));
      if (replayLsn != row.getLong("replay_lsn")) {
        replayLsn = row.getLong("replay_lsn");
        replayedSinceMillis = nowMillis;
      }
      forked = row.getBoolean("forked");
      if (identity.isEmpty()) {
        identity = readIdentity();
      }
      boolean hasShardData = identity.equals(shardIdentity);
      // No later primary can appear in the database of a promoted server.
      if (hasShardData && !history.contains(row.getLong("incarnation"))) {
        extendHistory();
        readShardRow();
      }
      Matcher applicationName =
          Replication.APPLICATION_NAME_OPTION.matcher(row.getString("upstream"));
      Map<String, Long> flushLsns = new HashMap<>();
      for (Object element : (Object[]) row.getArray("standbys").getArray()) {
        String[] standby = (String[]) element;
        flushLsns.merge(standby[0], Long.parseLong(standby[1]), Math::max);
      }
      return new NodeStatus(
          sessionId,
          row.getLong("incarnation"),
          systemId,
          hasShardData,
          !hasShardData && !identity.isEmpty(),
          stale,
          List.copyOf(history),
          row.getBoolean("in_recovery"),
          row.getLong("lsn"),
          replayLsn,
          replayedSinceMillis,
          nowMillis,
          forked,
          row.getBoolean("replay_idle"),
          upstreamNamer.apply(row.getString("upstream")),
          applicationName.find() ? applicationName.group(1) : "",
          QUOTED_NAME
              .matcher(row.getString("required_standbys"))
              .results()
              .map(match -> match.group(1))
              .collect(Collectors.toSet()),
          flushLsns,
          new NodeStatus.BackendCounts(row.getInt("waiting_count"), row.getInt("working_count")));
    } catch (SQLException e) {
      throw closeAfterFailure(e);
    }
  }

  long readLastWriter() {
    try {
      return queryLong(SELECT_LAST_WRITER);
    } catch (SQLException e) {
      throw closeAfterFailure(e);
    }
  }

  void promoteServer() {
    // pg_promote itself would check only every 100 ms.
    executeCommand(
        """
        SELECT pg_promote(false) WHERE pg_is_in_recovery();
        SELECT pg_sleep(0.005) FROM generate_series(1, 200) WHERE pg_is_in_recovery()
        """);
    setParameters(Map.of("primary_conninfo", ""));
  }

  void requireStandbys(Set<String> names) {
    if (forked) {
      // The fork position is the end of the acknowledged writes only while the server is fenced.
      setParameters(Map.of(Replication.FORK_LSN_PARAMETER, ""));
    }
    String list = names.stream().map(name -> '"' + name + '"').collect(Collectors.joining(","));
    setParameters(
        Map.of(
            "synchronous_standby_names",
            names.isEmpty() ? "" : "ANY " + names.size() + " (" + list + ")"));
  }

  /** A slot that exceeded max_slot_wal_keep_size cannot be used again. */
  void createSlots(List<String> slotNames) {
    executeCommand(
        """
      SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
       WHERE slot_type = 'physical' AND wal_status = 'lost' AND NOT active;
      SELECT pg_create_physical_replication_slot(slot, true) FROM pg_catalog.unnest('{%s}'::text[]) AS slot
       WHERE slot NOT IN (SELECT slot_name FROM pg_replication_slots)
      """
            .formatted(String.join(",", slotNames)));
  }

  /**
   * Drops the standby slots outside {@code retainedNames}, and returns whether none is left. An
   * active slot cannot be dropped, and its standby reconnects 200 ms after its WAL sender exits.
   */
  boolean tryDropOtherSlots(List<String> retainedNames) {
    String otherSlots =
        "pg_replication_slots WHERE starts_with(slot_name, '%s') AND slot_name <> ALL ('{%s}')"
            .formatted(Replication.SLOT_PREFIX, String.join(",", retainedNames));
    String countSlots = "SELECT count(*) FROM " + otherSlots;
    try {
      if (queryLong(countSlots) == 0) {
        return true;
      }
      executeStatement(
          """
        SELECT pg_terminate_backend(active_pid), pg_sleep(0.02) FROM %1$s AND active;
        SELECT pg_drop_replication_slot(slot_name) FROM %1$s AND NOT active
        """
              .formatted(otherSlots));
      return queryLong(countSlots) == 0;
    } catch (SQLException e) {
      throw closeAfterFailure(e);
    }
  }

  /** Ends the WAL sender of {@code slotName} unless it serves {@code applicationName}. */
  void reclaimSlot(String slotName, String applicationName) {
    executeCommand(
        """
        SELECT pg_terminate_backend(pid) FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid
         WHERE slot_name = %s AND application_name <> %s
        """
            .formatted(SqlText.quoteLiteral(slotName), SqlText.quoteLiteral(applicationName)));
  }

  void setParameters(Map<String, String> parameters) {
    parameters.forEach(
        (name, value) ->
            executeCommand("ALTER SYSTEM SET " + name + " = " + SqlText.quoteLiteral(value)));
    executeCommand("SELECT pg_reload_conf()");
  }

  void requestRestart(RestartRequest request) {
    try {
      request.sendTo(connection);
    } catch (SQLException e) {
      throw closeAfterFailure(e);
    }
    close();
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw new IllegalStateException("cannot abort the connection", e);
    }
  }

  private void executeCommand(String sql) {
    try {
      connection.setNetworkTimeout(Runnable::run, COMMAND_TIMEOUT_MILLIS);
      executeStatement(sql);
    } catch (SQLException e) {
      throw closeAfterFailure(e);
    }
  }

  /**
   * Ends clients' reads that block replay, and so would delay a promotion. A short {@code
   * max_standby_streaming_delay} would also cancel this session's queries on a lagging standby.
   */
  private void unblockReplay(boolean isBlocked, boolean hasAdvanced) throws SQLException {
    blockedProbeCount = isBlocked ? blockedProbeCount + 1 : 0;
    if (blockedProbeCount >= (hasAdvanced ? MAX_BLOCKED_PROBE_COUNT : 2)) {
      queryLong(TERMINATE_READERS);
    }
  }

  /** Returns an empty string if the database is not initialized. */
  private String readIdentity() throws SQLException {
    if (queryLong("SELECT count(to_regclass('kiloshard.shard'))") == 0) {
      return "";
    }
    try (var statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT identity FROM kiloshard.shard")) {
      return row.next() ? row.getString(1) : "";
    }
  }

  private void readShardRow() throws SQLException {
    try (var statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT stale FROM kiloshard.shard")) {
      row.next();
      stale = row.getBoolean("stale");
    }
  }

  private void extendHistory() throws SQLException {
    try (var query = connection.prepareStatement(SELECT_HISTORY)) {
      query.setLong(1, lastEpoch);
      ResultSet rows = query.executeQuery();
      while (rows.next()) {
        history.add(rows.getLong("incarnation"));
        lastEpoch = rows.getLong("epoch");
      }
    }
  }

  private void executeStatement(String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private long queryLong(String sql) throws SQLException {
    try (var statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      row.next();
      return row.getLong(1);
    }
  }

  private SqlException closeAfterFailure(SQLException failure) {
    close();
    return new SqlException(SqlState.UNAVAILABLE, String.valueOf(failure.getMessage()));
  }
}
