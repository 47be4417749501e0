package io.kiloshard.proxy.frontend;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.proxy.activity.SessionActivity;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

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
      lastSessionNumber = lastSessionNumber % ((1 << SessionActivity.SESSION_NUMBER_BITS) - 1) + 1;
      processId = proxyIndex << SessionActivity.SESSION_NUMBER_BITS | lastSessionNumber;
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

  /** Blocks until the sessions have seen {@code request}. Returns whether all of them exist. */
  boolean interruptSessions(SessionActivity.Interruption request) {
    List<ClientConnection> targets =
        request.processIds().stream().map(connections::get).filter(Objects::nonNull).toList();
    return callOnLoops(
                targets,
                connection -> {
                  if (request.terminate()) {
                    connection.terminateByAdministrator();
                  } else {
                    connection.cancelStatement("user request");
                  }
                  return connection;
                })
            .count()
        == request.processIds().size();
  }

  /** Blocks until each event loop has described its sessions. */
  SessionActivity.Listing listSessions() {
    return new SessionActivity.Listing(
        callOnLoops(connections.values(), ClientConnection::describeActivity)
            .flatMap(Optional::stream)
            .toList());
  }

  /** Each connection gets a task of its own, so that a loop serves its clients in between. */
  private static <T> Stream<T> callOnLoops(
      Collection<ClientConnection> targets, Function<ClientConnection, T> action) {
    List<CompletableFuture<T>> calls =
        targets.stream()
            .map(
                target ->
                    CompletableFuture.supplyAsync(
                        () -> action.apply(target), target.getEventLoop()))
            .toList();
    return calls.stream().map(CompletableFuture::join).toList().stream();
  }

  /** Closes each connection as soon as it is idle outside a transaction. */
  void startDraining() {
    isDraining = true;
    runOnLoops(ClientConnection::closeIfDrained);
  }

  void runOnLoops(Consumer<ClientConnection> action) {
    connections
        .values()
        .forEach(connection -> connection.getEventLoop().execute(() -> action.accept(connection)));
  }

  boolean isDraining() {
    return isDraining;
  }
}
