package io.kiloshard.controller.backup;

import io.kiloshard.core.backup.ArchiveCalls;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.postgres.SuperuserConnections;
import io.kiloshard.core.routing.ShardInfo;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A session on a shard's primary that creates restore points. It connects at its first use after a
 * close. Not thread-safe.
 */
final class PointSession implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PointSession.class);
  private static final int TIMEOUT_SECONDS = 10;

  private final ClusterConfig config;
  private final ShardInfo shard;
  private @Nullable Connection connection;
  private long incarnation;

  PointSession(ClusterConfig config, ShardInfo shard) {
    this.config = config;
    this.shard = shard;
  }

  ShardInfo getShard() {
    return shard;
  }

  /** Connects, or checks the connection, so that no other shard is paused during that time. */
  void preparePoint() throws SQLException {
    incarnation = Queries.queryValue(getConnection(), Long.class, ArchiveCalls.SELECT_INCARNATION);
  }

  /** Makes commits wait for {@link #createRestorePoint}. */
  void pauseCommits(long pauseId) throws SQLException {
    // The flag need not be durable, and commits would wait during its flush.
    Queries.execute(
        getConnection(),
        "SELECT set_config('synchronous_commit', 'off', true), setval('kiloshard.commit_pause', ?)",
        pauseId);
  }

  /** Tests whether the shard's catalog lists one of {@code shardIds} as a member. */
  boolean hasAnyMember(List<Integer> shardIds) throws SQLException {
    return Queries.queryValue(
        getConnection(),
        Boolean.class,
        "SELECT EXISTS (SELECT FROM kiloshard.catalog, json_array_elements_text(document::json -> 'shard_ids') id WHERE id::int = ANY (?))",
        (Object) shardIds.stream().mapToInt(Integer::intValue).toArray());
  }

  /** Resumes commits. */
  ArchiveCalls.Point createRestorePoint(String name, long pauseId) throws SQLException {
    String sql = "SELECT coalesce(kiloshard.create_restore_point(?, ?) - '0/0', 0)::bigint";
    long endLsn = Queries.queryValue(getConnection(), Long.class, sql, name, pauseId);
    if (endLsn == 0) {
      throw new SQLException("its commits resumed before every shard had paused");
    }
    return new ArchiveCalls.Point(shard.id(), incarnation, endLsn);
  }

  void dropSlot() throws SQLException {
    Queries.execute(getConnection(), ArchiveCalls.DROP_SLOT);
  }

  @Override
  public void close() {
    try (var _ = connection) {
      connection = null;
    } catch (SQLException e) {
      LOG.debug("Cannot close the session on {}", shard.name(), e);
    }
  }

  private Connection getConnection() throws SQLException {
    if (connection == null) {
      connection =
          SuperuserConnections.openConnection(
              config, shard.getPrimaryNode().address(), TIMEOUT_SECONDS);
    }
    return connection;
  }
}
