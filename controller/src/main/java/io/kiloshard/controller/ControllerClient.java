package io.kiloshard.controller;

import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcException;
import io.kiloshard.core.rpc.RpcSecurity;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Calls idempotent methods on whichever controller is available. */
public final class ControllerClient implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final Deque<NodeConfig> controllers;
  private final ControlClient client;
  private final Duration retryTimeout;

  /** Calls are repeated for {@code retryTimeout} while the controllers or ZooKeeper are away. */
  public ControllerClient(ClusterConfig config, Duration retryTimeout) {
    this.controllers = new ArrayDeque<>(config.getNodes(Role.CONTROLLER));
    this.client = new ControlClient(RpcSecurity.from(config));
    this.retryTimeout = retryTimeout;
  }

  public ClusterStatus getStatus() throws InterruptedException {
    return call(ClusterStatus.METHOD, new Empty(), ClusterStatus.class);
  }

  public void sendRequest(String method, Object request) throws InterruptedException {
    call(method, request, Empty.class);
  }

  public <R> R call(String method, Object request, Class<R> replyType) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return client.call(
            controllers.getFirst().getRpcAddress(), method, request, replyType, CALL_TIMEOUT);
      } catch (SqlException e) {
        if ((e instanceof RpcException failure && failure.isVersionMismatch())
            || (!e.hasSqlState(SqlState.UNAVAILABLE) && !e.hasSqlState(SqlState.OUTCOME_UNKNOWN))) {
          throw e;
        }
        controllers.addLast(controllers.removeFirst());
        if (attemptCount % controllers.size() == 0) {
          if (System.nanoTime() - startNanos >= retryTimeout.toNanos()) {
            throw new SqlException(
                SqlState.UNAVAILABLE, "no controller is available: " + e.getMessage());
          }
          Thread.sleep(RETRY_INTERVAL);
        }
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
