package io.kiloshard.core.shard;

import org.jspecify.annotations.Nullable;

/**
 * A statement with its arguments.
 *
 * @param copyData the whole input of a {@code COPY FROM STDIN}. A large load is a series of calls
 * @param rowLimit the most rows in the first batch, or 0 to leave that to the agent. A limit opens
 *     a portal at once, which pins a backend, so it suits results that are read incrementally
 */
public record ShardCall(
    ShardStatement statement, Parameters parameters, byte @Nullable [] copyData, int rowLimit) {
  public ShardCall(ShardStatement statement, Parameters parameters) {
    this(statement, parameters, null, 0);
  }
}
