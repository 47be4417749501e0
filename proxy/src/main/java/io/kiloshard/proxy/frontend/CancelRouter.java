package io.kiloshard.proxy.frontend;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.proxy.activity.SessionActivity;
import io.kiloshard.proxy.registry.ProxyDirectory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers a cancel request to its session, since a load balancer may send it to any proxy. */
final class CancelRouter {
  private static final Logger LOG = LoggerFactory.getLogger(CancelRouter.class);
  private static final String METHOD = "session.cancel_by_key";
  private static final int MAX_CONCURRENT_FORWARDS = 256;

  private final ConnectionRegistry connections;
  private final ControlClient controlClient;
  private final Supplier<ProxyDirectory> directory;
  private final Semaphore forwardPermits = new Semaphore(MAX_CONCURRENT_FORWARDS);

  CancelRouter(
      Supplier<ProxyDirectory> directory,
      ConnectionRegistry connections,
      ControlClient controlClient,
      ControlMethods methods) {
    this.connections = connections;
    this.controlClient = controlClient;
    this.directory = directory;
    methods.registerMethod(
        METHOD,
        CancelKey.class,
        key -> {
          connections.cancelStatement(key).join();
          return new Empty();
        });
  }

  /** Completes, on any thread, once the session has seen the request or cannot be reached. */
  CompletableFuture<Void> routeCancel(CancelKey key) {
    int proxyIndex = SessionActivity.findProxyIndex(key.processId());
    if (proxyIndex == connections.getProxyIndex()) {
      return connections.cancelStatement(key);
    }
    NodeConfig proxy = directory.get().findProxy(proxyIndex).orElse(null);
    if (proxy == null || !forwardPermits.tryAcquire()) {
      return CompletableFuture.allOf();
    }
    return CompletableFuture.runAsync(() -> forwardCancel(proxy, key), Thread::startVirtualThread);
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
