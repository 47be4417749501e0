package io.kiloshard.agent.runtime;

import io.kiloshard.core.error.SqlState;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;

/** The blocking connections of one agent epoch. Thread-safe. */
final class FencedConnections {
  private static final int MAX_IDLE_COUNT = 1;

  private final ShardDatabase database;
  private final long epoch;
  private final Runnable epochEndListener;
  private final Set<Connection> openConnections = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<Connection> idleConnections =
      new ArrayBlockingQueue<>(MAX_IDLE_COUNT);
  private volatile boolean aborted;

  FencedConnections(ShardDatabase database, long epoch, Runnable epochEndListener) {
    this.database = database;
    this.epoch = epoch;
    this.epochEndListener = epochEndListener;
  }

  Connection openConnection() throws SQLException {
    return checkEpoch(database.openConnection());
  }

  Connection openMoverConnection() throws SQLException {
    return checkEpoch(database.createMoverDataSource().getConnection());
  }

  Connection openReplicationConnection() throws SQLException {
    PGSimpleDataSource source = database.createDataSource();
    source.setReplication("database");
    source.setPreferQueryMode(PreferQueryMode.SIMPLE);
    return checkEpoch(source.getConnection());
  }

  <T extends @Nullable Object> T withConnection(ShardRuntime.ConnectionFunction<T> function)
      throws SQLException {
    Connection idle = idleConnections.poll();
    Connection connection = idle != null ? idle : openConnection();
    boolean pooled = false;
    try {
      T result = function.apply(connection);
      pooled = connection.getAutoCommit() && idleConnections.offer(connection);
      return result;
    } finally {
      if (!pooled) {
        connection.close();
      }
    }
  }

  /** Closes every socket, which also fails the calls that are blocked on one. */
  void abortAll() {
    aborted = true;
    for (Connection connection : openConnections) {
      ((BaseConnection) connection).getQueryExecutor().abort();
    }
  }

  private Connection checkEpoch(Connection connection) throws SQLException {
    openConnections.removeIf(other -> ((BaseConnection) other).getQueryExecutor().isClosed());
    openConnections.add(connection);
    try (Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery("SELECT kiloshard.is_current_epoch(" + epoch + ")")) {
      if (aborted || !row.next() || !row.getBoolean(1)) {
        epochEndListener.run();
        throw new SQLException("agent epoch " + epoch + " has ended", SqlState.UNAVAILABLE);
      }
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }
}
