package io.kiloshard.core.shard;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an agent has measured about a shard's machine.
 *
 * @param cpuCount the CPUs of the agent's host, which all shards of that host share
 * @param probeMicros the durations of the last runs of a fixed query
 * @param volume null unless the agent can see the server's data directory
 * @param xidAge the transaction IDs since the server's oldest unfrozen one
 * @param multixactAge the same for multixact IDs
 */
public record ShardCapacity(
    int cpuCount,
    List<Integer> probeMicros,
    long dataBytes,
    @Nullable Volume volume,
    int xidAge,
    int multixactAge) {
  /** A file system. Its name is unique on its host. */
  public record Volume(String name, long freeBytes) {}
}
