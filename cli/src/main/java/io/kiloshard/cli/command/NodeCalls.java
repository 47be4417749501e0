package io.kiloshard.cli.command;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Calls a control method on many nodes at once, without the controller. */
final class NodeCalls {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private NodeCalls() {}

  /** Returns the replies of the nodes with one of {@code roles}, and omits silent ones. */
  static <R> List<R> collectReplies(
      ClusterConfig config, Set<Role> roles, String method, Class<R> replyType) {
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      var replies =
          config.nodes().stream()
              .filter(node -> roles.contains(node.role()))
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
