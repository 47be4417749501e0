package io.kiloshard.core.shard;

import org.jspecify.annotations.Nullable;

/**
 * A {@link PageQuery} with its arguments.
 *
 * @param lookup null if this execution cannot be answered from the agent's cache
 * @param indexLookup null if this execution cannot use a global index
 */
public record PageCall(
    PageQuery query,
    Parameters parameters,
    @Nullable Lookup lookup,
    @Nullable IndexLookup indexLookup) {
  /** The partition whose entries are read, and the number of rows that precede the page. */
  public record IndexLookup(long partitionHash, long offset) {}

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

  /** Returns null unless the call reads one known partition. */
  public @Nullable Long findPartitionHash() {
    if (indexLookup != null) {
      return indexLookup.partitionHash();
    }
    return lookup == null ? null : lookup.partitionHash();
  }
}
