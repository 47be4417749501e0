package io.kiloshard.sql.analysis;

import java.util.List;

/**
 * The buckets whose rows can affect a result, as a function of the parameters. Any superset is also
 * correct, so a value that cannot be decoded stands for all buckets.
 */
public sealed interface BucketConstraint {
  BucketConstraint ALL = new Intersection(List.of());

  /** No bucket is needed, so any shard can answer. */
  BucketConstraint NONE = new Union(List.of());

  BucketConstraint HOME = new Home();

  /** The bucket of unsharded tables and sequences. */
  record Home() implements BucketConstraint {}

  /** The bucket of one key. */
  record Key(KeyKind kind, KeyValue value) implements BucketConstraint {}

  /** The buckets of an array's elements. */
  record KeyArray(KeyKind kind, KeyValue array) implements BucketConstraint {}

  /** The buckets of the integers from {@code low} to {@code high}, inclusive. */
  record KeyRange(KeyKind kind, KeyValue low, KeyValue high) implements BucketConstraint {}

  record Union(List<BucketConstraint> parts) implements BucketConstraint {}

  record Intersection(List<BucketConstraint> parts) implements BucketConstraint {}

  static BucketConstraint createUnion(List<BucketConstraint> parts) {
    if (parts.contains(ALL)) {
      return ALL;
    }
    List<BucketConstraint> distinct = parts.stream().distinct().toList();
    return distinct.size() == 1 ? distinct.getFirst() : new Union(distinct);
  }

  static BucketConstraint createIntersection(List<BucketConstraint> parts) {
    List<BucketConstraint> distinct =
        parts.stream().filter(part -> !part.equals(ALL)).distinct().toList();
    return distinct.size() == 1 ? distinct.getFirst() : new Intersection(distinct);
  }
}
