package io.kiloshard.controller.redistribution;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.ControlClient;
import java.time.Duration;
import java.util.List;

/** Sends control calls to one proxy, and to the next one after that has not answered. */
final class ProxyCalls {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final List<NodeConfig> proxies;
  private final ControlClient client;
  private int proxyIndex;

  ProxyCalls(ClusterConfig config, ControlClient client) {
    proxies = config.getNodes(Role.PROXY);
    this.client = client;
  }

  <R> R callProxy(String method, Object request, Class<R> replyType) {
    try {
      return client.call(
          proxies.get(proxyIndex).getRpcAddress(), method, request, replyType, TIMEOUT);
    } catch (SqlException e) {
      if (e.hasSqlState(SqlState.UNAVAILABLE) || e.hasSqlState(SqlState.OUTCOME_UNKNOWN)) {
        proxyIndex = (proxyIndex + 1) % proxies.size();
      }
      throw e;
    }
  }
}
