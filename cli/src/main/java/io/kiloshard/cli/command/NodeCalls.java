package io.kiloshard.cli.command;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.proxy.registry.ProxyDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Calls a control method on many nodes at once, without the controller. */
final class NodeCalls {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private NodeCalls() {}

  /** Asks the first configured proxies, each of which knows all registered ones. */
  static ProxyDirectory fetchProxyDirectory(ClusterConfig config) {
    List<NodeConfig> proxies = config.getNodes(Role.PROXY).stream().limit(3).toList();
    return ProxyDirectory.create(
        config,
        collectReplies(config, proxies, ProxyDirectory.LIST_METHOD, ProxyDirectory.Listing.class)
            .stream()
            .flatMap(listing -> listing.proxies().stream()));
  }

  /** Returns the replies of the nodes with one of {@code roles}, and omits silent ones. */
  static <R> List<R> collectReplies(
      ClusterConfig config, Set<Role> roles, String method, Class<R> replyType) {
    List<NodeConfig> nodes =
        config.nodes().stream().filter(node -> roles.contains(node.role())).toList();
    return collectReplies(config, nodes, method, replyType);
  }

  static <R> List<R> collectReplies(
      ClusterConfig config, List<NodeConfig> nodes, String method, Class<R> replyType) {
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      var replies =
          nodes.stream()
              .map(
                  node ->
                      client
                          .callAsync(node.getRpcAddress(), method, new Empty(), replyType, TIMEOUT)
                          .thenApply(Optional::of)
                          .exceptionally(_ -> Optional.empty()))
              .toList();
      return replies.stream().flatMap(reply -> reply.join().stream()).toList();
    }
  }
}
