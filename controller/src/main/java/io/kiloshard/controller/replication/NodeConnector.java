package io.kiloshard.controller.replication;

import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.SuperuserConnections;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.ShardNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Keeps a session open to one node in the background, so that a lost node delays no probe. */
final class NodeConnector implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final int INTERVALS_PER_POSTMASTER_CHECK = 20;
  private static final int LOGIN_TIMEOUT_SECONDS = 5;
  private static final int CHECKPOINT_TIMEOUT_SECONDS = 600;

  private final ClusterConfig config;
  private final Address address;
  private final int timeoutMillis;
  private final Thread thread;
  private volatile @Nullable NodeSession session;
  private volatile boolean stopped;
  private int intervalCount;

  NodeConnector(ClusterConfig config, ShardNode node, int timeoutMillis) {
    this.config = config;
    this.address = node.address();
    this.timeoutMillis = timeoutMillis;
    thread = Thread.ofVirtual().name(node.name() + "-connector").start(this::runUntilClosed);
  }

  @Nullable NodeSession findSession() {
    NodeSession current = session;
    return current == null || current.isClosed() ? null : current;
  }

  /** Returns whether the latest attempt to connect was refused by the host. */
  boolean isStopped() {
    return stopped;
  }

  /** Runs a checkpoint on a new connection. */
  Future<?> startCheckpoint() {
    var task =
        new FutureTask<>(
            () -> {
              try (Connection connection =
                      SuperuserConnections.openConnection(
                          config, address, CHECKPOINT_TIMEOUT_SECONDS);
                  var statement = connection.createStatement()) {
                return statement.execute("CHECKPOINT");
              } catch (SQLException e) {
                throw new SqlException(
                    SqlState.UNAVAILABLE, "cannot checkpoint " + address + ": " + e.getMessage());
              }
            });
    Thread.startVirtualThread(task);
    return task;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runUntilClosed() {
    new PeriodicTask(INTERVAL, this::maintainSession).run();
    NodeSession current = session;
    if (current != null) {
      current.close();
    }
  }

  private void maintainSession() throws SQLException, IOException {
    NodeSession current = findSession();
    if (current == null) {
      Properties properties = config.createSuperuserProperties();
      properties.setProperty("socketFactory", ProbeSocketFactory.class.getName());
      try {
        session =
            new NodeSession(
                SuperuserConnections.openConnection(
                    properties, address, ClusterConfig.DATABASE_NAME, LOGIN_TIMEOUT_SECONDS));
        stopped = false;
      } catch (SQLException e) {
        stopped = e.getCause() instanceof ConnectException;
        throw e;
      }
    } else if (++intervalCount % INTERVALS_PER_POSTMASTER_CHECK == 0) {
      try {
        checkPostmaster();
      } catch (IOException e) {
        current.close();
        throw e;
      }
    }
  }

  /** An open session keeps answering while its postmaster hangs and accepts no connection. */
  private void checkPostmaster() throws IOException {

    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      // A forked backend closes a connection that sends nothing, without logging it.
      socket.shutdownOutput();
      var _ = socket.getInputStream().read();
    }
  }
}
