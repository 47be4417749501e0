package io.kiloshard.controller.redistribution;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.postgres.SuperuserConnections;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.replication.TransferSettings;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import org.slf4j.LoggerFactory;

/** A set of connections to the shards' primaries, which end together. Thread-safe. */
final class ShardConnections implements AutoCloseable {
  /** A starting agent terminates the backends with this prefix. */
  static final String APPLICATION_NAME = "kiloshard-agent placement";

  private static final int CONNECT_TIMEOUT_SECONDS = 5;

  /**
   * The copies have no statistics, and each statement either reads a range of pages or looks up
   * changed rows. The keepalives end the locks and the snapshot of a controller that is cut off.
   */
  private static final String SETTINGS_SQL =
      """
      SET enable_seqscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off;
      SET tcp_keepalives_idle = 5; SET tcp_keepalives_interval = 2; SET tcp_keepalives_count = 3""";

  /** One task of {@link #runConcurrently}. */
  interface Action<T> {
    void run(T item) throws SQLException, InterruptedException, ExecutionException;
  }

  private final ClusterConfig config;
  private final List<Connection> connections = new ArrayList<>();
  private boolean isClosed;

  ShardConnections(ClusterConfig config) {
    this.config = config;
  }

  /** Runs {@code action} for all items at once. The first failure interrupts the others. */
  static <T> void runConcurrently(Collection<T> items, Action<T> action)
      throws SQLException, InterruptedException {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var completions = new ExecutorCompletionService<Boolean>(executor);
      for (T item : items) {
        Callable<Boolean> task =
            () -> {
              action.run(item);
              return true;
            };
        var _ = completions.submit(task);
      }
      try {
        for (int count = 0; count < items.size(); count++) {
          completions.take().get();
        }
      } catch (ExecutionException e) {
        switch (e.getCause()) {
          case SQLException cause -> throw cause;
          case RuntimeException cause -> throw cause;
          case null, default -> throw new SQLException(e);
        }
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Opens a connection that may evaluate users' expressions, since its role is no superuser. */
  Connection openMoverConnection(ShardInfo shard) throws SQLException {
    Properties properties = config.createSuperuserProperties();
    properties.setProperty("user", ClusterConfig.MOVER_NAME);
    properties.setProperty("password", config.deriveShardPassword(ClusterConfig.MOVER_NAME));
    Connection connection = openConnection(shard, properties);
    TransferSettings.applyMoverSettings(connection);
    executeScript(connection, SETTINGS_SQL);
    return connection;
  }

  Connection openSuperuserConnection(ShardInfo shard) throws SQLException {
    return openConnection(shard, config.createSuperuserProperties());
  }

  Connection openReplicationConnection(ShardInfo shard) throws SQLException {
    Properties properties = config.createSuperuserProperties();
    properties.setProperty("replication", "database");
    properties.setProperty("preferQueryMode", "simple");
    return openConnection(shard, properties);
  }

  /** Unlike a prepared statement, it leaves the question marks of {@code script} alone. */
  static long executeScript(Connection connection, String script) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(script);
      return statement.getLargeUpdateCount();
    }
  }

  private Connection openConnection(ShardInfo shard, Properties properties) throws SQLException {
    properties.setProperty("ApplicationName", APPLICATION_NAME);
    properties.setProperty("assumeMinServerVersion", "15");
    properties.setProperty("tcpKeepAlive", "true");
    Connection connection =
        SuperuserConnections.openConnection(
            properties,
            shard.getPrimaryNode().address(),
            ClusterConfig.DATABASE_NAME,
            CONNECT_TIMEOUT_SECONDS);
    connection.setNetworkTimeout(Runnable::run, 0);
    synchronized (this) {
      connections.add(connection);
      if (isClosed) {
        close();
      }
    }
    return connection;
  }

  /** Also fails the calls that are blocked on a connection. */
  @Override
  public synchronized void close() {
    isClosed = true;
    for (Connection connection : connections) {
      try {
        connection.abort(Runnable::run);
      } catch (SQLException e) {
        LoggerFactory.getLogger(ShardConnections.class).warn("Cannot close a connection", e);
      }
    }
    connections.clear();
  }
}
