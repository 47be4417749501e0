package io.kiloshard.proxy.frontend;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.proxy.activity.SessionActivity;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers a cancel request to its session, since a load balancer may send it to any proxy. */
final class CancelRouter {
  private static final Logger LOG = LoggerFactory.getLogger(CancelRouter.class);
  private static final String METHOD = "session.cancel_by_key";
  private static final int MAX_CONCURRENT_FORWARDS = 256;

  private final ConnectionRegistry connections;
  private final ControlClient controlClient;
  private volatile List<NodeConfig> proxies;
  private final Semaphore forwardPermits = new Semaphore(MAX_CONCURRENT_FORWARDS);

  CancelRouter(
      ClusterConfig config,
      ConnectionRegistry connections,
      ControlClient controlClient,
      ControlMethods methods) {
    this.connections = connections;
    this.controlClient = controlClient;
    proxies = config.getNodes(Role.PROXY);
    methods.registerMethod(
        METHOD,
        CancelKey.class,
        key -> {
          connections.cancelStatement(key).join();
          return new Empty();
        });
  }

  void setProxies(List<NodeConfig> newProxies) {
    proxies = newProxies;
  }

  /** Completes, on any thread, once the session has seen the request or cannot be reached. */
  CompletableFuture<Void> routeCancel(CancelKey key) {
    int proxyIndex = SessionActivity.findProxyIndex(key.processId());
    if (proxyIndex == connections.getProxyIndex()) {
      return connections.cancelStatement(key);
    }
    List<NodeConfig> known = proxies;
    if (proxyIndex >= known.size() || !forwardPermits.tryAcquire()) {
      return CompletableFuture.allOf();
    }
    return CompletableFuture.runAsync(
        () -> forwardCancel(known.get(proxyIndex), key), Thread::startVirtualThread);
  }

  private void forwardCancel(NodeConfig proxy, CancelKey key) {
    try {
      controlClient.call(proxy.getRpcAddress(), METHOD, key, Empty.class);
    } catch (SqlException e) {
      LOG.warn("Cannot forward a cancel request to {}: {}", proxy.name(), e.getMessage());
    } finally {
      forwardPermits.release();
    }
  }
}
