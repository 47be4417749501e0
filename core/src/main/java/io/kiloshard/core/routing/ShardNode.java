package io.kiloshard.core.routing;

import org.jspecify.annotations.Nullable;

/**
 * One PostgreSQL server of a shard, and the agent that serves it.
 *
 * @param socketDirectory the server's Unix socket directory on the agent's host, if it has one
 */
public record ShardNode(
    String name,
    Address address,
    @Nullable String socketDirectory,
    String agentName,
    Address agentAddress) {}
