package io.kiloshard.core.routing;

import java.util.List;
import java.util.stream.Stream;

/**
 * A shard in the routing table.
 *
 * @param id never reused, even after the shard is removed
 * @param identity also stored in the shard, so that an empty or foreign disk is recognized
 * @param primary the name of the node that accepts writes
 * @param term rises with each change of primary
 * @param replicated whether the shard has or had a standby, if only in a configuration file. Its
 *     nodes may then start in recovery, and need the controller to promote one
 */
public record ShardInfo(
    int id,
    String name,
    String identity,
    State state,
    List<ShardNode> nodes,
    String primary,
    long term,
    boolean replicated) {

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
    replicated = replicated || nodes.size() > 1;
  }

  /** Returns a shard in its first term, whose primary is the node named {@code name}. */
  public static ShardInfo createInitial(
      int id, String name, String identity, List<ShardNode> nodes) {
    return new ShardInfo(id, name, identity, State.CREATING, nodes, name, 1, false);
  }

  public ShardNode getPrimaryNode() {
    return getNode(primary);
  }

  public ShardNode getNode(String nodeName) {
    for (ShardNode node : nodes) {
      if (node.name().equals(nodeName)) {
        return node;
      }
    }
    throw new IllegalStateException("shard " + name + " has no node named " + nodeName);
  }

  public ShardInfo withPrimary(String nodeName, long newTerm) {
    return new ShardInfo(id, name, identity, state, nodes, nodeName, newTerm, replicated);
  }

  public ShardInfo asReplicated() {
    return new ShardInfo(id, name, identity, state, nodes, primary, term, true);
  }

  /** Adds {@code node} unless the shard already has it. */
  public ShardInfo withNode(ShardNode node) {
    return new ShardInfo(
        id,
        name,
        identity,
        state,
        Stream.concat(nodes.stream(), Stream.of(node)).distinct().toList(),
        primary,
        term,
        replicated);
  }

  public ShardInfo withoutNode(String nodeName) {
    List<ShardNode> remaining =
        nodes.stream().filter(node -> !node.name().equals(nodeName)).toList();
    return new ShardInfo(id, name, identity, state, remaining, primary, term, replicated);
  }

  public ShardInfo withState(State newState) {
    return new ShardInfo(id, name, identity, newState, nodes, primary, term, replicated);
  }
}
