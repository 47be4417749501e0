package io.kiloshard.controller.replication;

/**
 * Asks the leading controller to remove a standby from its shard. It does nothing if the shard has
 * no node named {@code nodeName}, so it may be sent again.
 */
public record StandbyRemoval(int shardId, String nodeName) {
  public static final String METHOD = "replication.remove_standby";
}
