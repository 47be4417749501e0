package io.kiloshard.core.shard;

import org.jspecify.annotations.Nullable;

/**
 * A {@link PageQuery} with its arguments.
 *
 * @param lookup null if this execution cannot be answered from the agent's cache
 */
public record PageCall(PageQuery query, Parameters parameters, @Nullable Lookup lookup) {
  /**
   * The row count that asks only whether the covering indexes of the partition are current. The
   * reply's age is then the time since they last lacked or received a change of it.
   */
  public static final int INDEX_CHECK = 0;

  /**
   * Where the page lies in the rows of the query's prefix.
   *
   * @param parameters the arguments of the prefix statement
   * @param partitionValue in the binary format of its column, or null if that is unknown
   * @param cursor the binary values of the leading sort keys at which the page starts, if any
   * @param includesCursor whether rows that equal the cursor belong to the page
   */
  public record Lookup(
      Parameters parameters,
      long partitionHash,
      byte @Nullable [] partitionValue,
      byte[][] cursor,
      boolean includesCursor) {}
}
