package io.kiloshard.cli.command;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.replication.WitnessWait;
import java.util.List;
import java.util.Set;

/** Asks the nodes directly, since a shard can wait for ZooKeeper, which controllers need too. */
final class WitnessWaits {
  private WitnessWaits() {}

  /**
   * Calls {@code method} of {@link WitnessWait} on agents and ID servers, and omits silent ones.
   */
  static List<WitnessWait> callNodes(ClusterConfig config, String method) {
    return NodeCalls.collectReplies(
            config, Set.of(Role.AGENT, Role.ID_SERVER), method, WitnessWait.Listing.class)
        .stream()
        .flatMap(listing -> listing.waits().stream())
        .toList();
  }
}
