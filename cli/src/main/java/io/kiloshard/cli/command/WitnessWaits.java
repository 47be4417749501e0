package io.kiloshard.cli.command;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.replication.WitnessWait;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import java.time.Duration;
import java.util.List;

/** Asks the nodes directly, since a shard can wait for ZooKeeper, which controllers need too. */
final class WitnessWaits {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private WitnessWaits() {}

  /**
   * Calls {@code method} of {@link WitnessWait} on agents and ID servers, and omits silent ones.
   */
  static List<WitnessWait> callNodes(ClusterConfig config, String method) {
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      var replies =
          config.nodes().stream()
              .filter(node -> node.role() == Role.AGENT || node.role() == Role.ID_SERVER)
              .map(
                  node ->
                      client
                          .callAsync(
                              node.getRpcAddress(),
                              method,
                              new Empty(),
                              WitnessWait.Listing.class,
                              TIMEOUT)
                          .thenApply(WitnessWait.Listing::waits)
                          .exceptionally(_ -> List.of()))
              .toList();
      return replies.stream().flatMap(reply -> reply.join().stream()).toList();
    }
  }
}
