package io.kiloshard.proxy.engine.merge;

/**
 * The rows that OFFSET and LIMIT select.
 *
 * @param limit {@link Long#MAX_VALUE} without a limit
 * @param withTies whether rows that sort equal to the last one are included
 */
public record RowRange(long offset, long limit, boolean withTies) {
  /** Returns {@code offset + limit}, saturated at {@link Long#MAX_VALUE}. */
  public long getEnd() {
    return limit > Long.MAX_VALUE - offset ? Long.MAX_VALUE : offset + limit;
  }
}
