package io.kiloshard.cli.command;

import io.kiloshard.agent.durability.WitnessWait;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import java.time.Duration;
import java.util.List;

/** Asks the agents directly, since a shard can wait for ZooKeeper, which controllers need too. */
final class WitnessWaits {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private WitnessWaits() {}

  /** Calls {@code method} of {@link WitnessWait} on all agents, and omits those that are silent. */
  static List<WitnessWait> callAgents(ClusterConfig config, String method) {
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      var replies =
          config.getNodes(Role.AGENT).stream()
              .map(
                  agent ->
                      client
                          .callAsync(
                              agent.getRpcAddress(),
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
