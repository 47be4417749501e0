package io.kiloshard.proxy.frontend;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The authenticated connections of a proxy, by process ID. Thread-safe. */
final class ConnectionRegistry {
  private final Map<Integer, ClientConnection> connections = new ConcurrentHashMap<>();
  private final SecureRandom random = new SecureRandom();
  private final int proxyIndex;
  private final int maxConnectionCount;
  private int lastSessionNumber;
  private volatile boolean isDraining;

  ConnectionRegistry(int proxyIndex, int maxConnectionCount) {
    this.proxyIndex = proxyIndex;
    this.maxConnectionCount = maxConnectionCount;
  }

  synchronized CancelKey addConnection(ClientConnection connection) {
    if (connections.size() >= maxConnectionCount) {
      throw new SqlException(
          SqlState.OVERLOADED, "too many clients: proxy_max_connections is " + maxConnectionCount);
    }
    int processId;
    do {
      lastSessionNumber = lastSessionNumber % ((1 << CancelKey.SESSION_NUMBER_BITS) - 1) + 1;
      processId = proxyIndex << CancelKey.SESSION_NUMBER_BITS | lastSessionNumber;
    } while (connections.putIfAbsent(processId, connection) != null);
    return new CancelKey(processId, random.nextInt());
  }

  void removeConnection(CancelKey key) {
    connections.remove(key.processId());
  }

  int getConnectionCount() {
    return connections.size();
  }

  int getProxyIndex() {
    return proxyIndex;
  }

  CompletableFuture<Void> cancelStatement(CancelKey key) {
    ClientConnection connection = connections.get(key.processId());
    return connection == null
        ? CompletableFuture.allOf()
        : CompletableFuture.runAsync(
            () -> {
              if (key.equals(connection.getCancelKey())) {
                connection.cancelStatement("user request");
              }
            },
            connection.getEventLoop());
  }

  /** Serves an operator's request. Returns whether the session exists. */
  boolean interruptSession(SessionActivity.Interruption request) {
    ClientConnection connection = connections.get(request.processId());
    if (connection != null) {
      connection
          .getEventLoop()
          .execute(
              request.terminate()
                  ? connection::terminateByAdministrator
                  : () -> connection.cancelStatement("administrator request"));
    }
    return connection != null;
  }

  /** Blocks until each event loop has described its sessions. */
  SessionActivity.Listing listSessions() {
    var activities =
        connections.values().stream()
            .map(
                connection ->
                    CompletableFuture.supplyAsync(
                        connection::describeActivity, connection.getEventLoop()))
            .toList();
    return new SessionActivity.Listing(
        activities.stream().flatMap(activity -> activity.join().stream()).toList());
  }

  /** Closes each connection as soon as it is idle outside a transaction. */
  void startDraining() {
    isDraining = true;
    connections
        .values()
        .forEach(connection -> connection.getEventLoop().execute(connection::closeIfDrained));
  }

  boolean isDraining() {
    return isDraining;
  }
}
