package io.kiloshard.core.routing;

import java.util.List;

/**
 * A shard in the routing table.
 *
 * @param id never reused, even after the shard is removed
 * @param identity also stored in the shard, so that an empty or foreign disk is recognized
 * @param primary the name of the node that accepts writes
 * @param term rises with each change of primary
 */
public record ShardInfo(
    int id,
    String name,
    String identity,
    State state,
    List<ShardNode> nodes,
    String primary,
    long term) {

  /** The life cycle of a shard. */
  public enum State {
    /** May be initialized, and is not yet a member of the catalog. */
    CREATING,
    ACTIVE,
    /** Gives its buckets away before removal. */
    DRAINING
  }

  public ShardInfo {
    nodes = List.copyOf(nodes);
  }

  public ShardNode getPrimaryNode() {
    for (ShardNode node : nodes) {
      if (node.name().equals(primary)) {
        return node;
      }
    }
    throw new IllegalStateException("shard " + name + " has no node named " + primary);
  }

  public ShardInfo withState(State newState) {
    return new ShardInfo(id, name, identity, newState, nodes, primary, term);
  }
}
