package io.kiloshard.agent.isolation;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.TableSet;

/**
 * The rows that a statement can touch on one shard.
 *
 * @param keyHash see {@link ShardCall#keyHash}
 */
public record Footprint(TableSet tables, BucketSet buckets, long keyHash) {
  public static final Footprint ALL = ofTables(TableSet.ALL);

  public static Footprint ofTables(TableSet tables) {
    return new Footprint(tables, BucketSet.ALL, ShardCall.ANY_KEY);
  }

  /** Returns the rows of {@code tables} within the buckets and the key of {@code request}. */
  public static Footprint ofRequest(Execute request, TableSet tables) {
    return request.buckets().isEmpty()
        ? ofTables(tables)
        : new Footprint(tables, request.buckets(), request.call().keyHash());
  }

  public boolean overlaps(Footprint other) {
    return (keyHash == other.keyHash
            || keyHash == ShardCall.ANY_KEY
            || other.keyHash == ShardCall.ANY_KEY)
        && tables.intersects(other.tables)
        && buckets.intersects(other.buckets);
  }

  Footprint union(Footprint other) {
    return new Footprint(
        tables.union(other.tables),
        buckets.union(other.buckets),
        keyHash == other.keyHash ? keyHash : ShardCall.ANY_KEY);
  }
}
