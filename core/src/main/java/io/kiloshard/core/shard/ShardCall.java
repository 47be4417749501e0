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

  /** Creates a call with text arguments of inferred types, text results and no bucket filter. */
  public static ShardCall ofText(
      ShardStatement.Access access, String sql, @Nullable String... arguments) {
    return new ShardCall(
        ShardStatement.of(access, sql, new int[arguments.length]), Parameters.ofText(arguments));
  }
}
