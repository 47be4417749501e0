package io.kiloshard.core.shard;

import io.kiloshard.core.routing.BucketSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shards of one agent that a request needs, each with its part of the request's buckets. */
public final class ShardGroup {
  /** The buckets of a request that one shard owns. */
  public record Assignment(int shardId, BucketSet buckets) {}

  private final List<Assignment> assignments;
  private final BucketSet buckets;
  private final int hashCode;

  public ShardGroup(List<Assignment> assignments) {
    this.assignments = List.copyOf(assignments);
    buckets =
        assignments.stream().map(Assignment::buckets).reduce(BucketSet.EMPTY, BucketSet::union);
    hashCode = assignments.hashCode();
  }

  public List<Assignment> getAssignments() {
    return assignments;
  }

  public BucketSet getBuckets() {
    return buckets;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || other instanceof ShardGroup group
            && hashCode == group.hashCode
            && assignments.equals(group.assignments);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }
}
