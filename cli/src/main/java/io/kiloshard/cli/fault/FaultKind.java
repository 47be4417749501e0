package io.kiloshard.cli.fault;

import io.kiloshard.core.config.Role;
import java.util.Locale;
import java.util.Set;

/** The faults and topology changes that {@link FaultInjector} can cause. */
public enum FaultKind {
  /** SIGKILL to a node's processes; it restarts after a delay. */
  KILL,
  /** A graceful stop of a node; it restarts after a delay. */
  STOP,
  /** SIGSTOP to a node's processes, then SIGCONT. */
  PAUSE,
  /**
   * A proxy, agent or ID server gets a counter that drifts, and is paused while that counter stands
   * still, as in a frozen virtual machine.
   */
  CLOCK,
  /** TCP packets to a node, from it, or both are dropped. Requires a private network namespace. */
  PARTITION,
  /** Every write of a node to a file fails. */
  FULL_DISK,
  /** A node restarts from a copy of its directory that is several seconds old. */
  OLD_DISK,
  /** A node restarts without its directory. */
  EMPTY_DISK,
  /** SIGKILL to every node at once. */
  CLUSTER_RESTART,
  /** Busy buckets move to random shards for the whole round. */
  MOVE,
  /** A shard is added in one round, and a random shard is removed in the next. */
  RESIZE,
  /** Random shards with a standby change their primary. */
  SWITCHOVER,
  /** Tables of the workloads change their placement for the whole round. */
  PLACEMENT,
  /**
   * A node runs for about a tenth of the time, through SIGSTOP and SIGCONT. An agent and the shard
   * nodes that it serves do so together.
   */
  SLOW;

  boolean isTopologyChange() {
    return this == MOVE || this == RESIZE || this == SWITCHOVER || this == PLACEMENT;
  }

  /** A cluster restart stops all traffic for many seconds, so it is drawn less often. */
  int getWeight() {
    return this == CLUSTER_RESTART ? 1 : 4;
  }

  boolean appliesTo(Role role) {
    return switch (this) {
      case OLD_DISK, EMPTY_DISK -> Set.of(Role.SHARD, Role.ID_SERVER, Role.METADATA).contains(role);
      case CLOCK -> Set.of(Role.PROXY, Role.AGENT, Role.ID_SERVER).contains(role);
      default -> true;
    };
  }

  boolean losesDisk() {
    return this == OLD_DISK || this == EMPTY_DISK;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
