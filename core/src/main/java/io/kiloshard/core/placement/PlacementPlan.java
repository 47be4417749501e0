package io.kiloshard.core.placement;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.routing.BucketSet;
import java.util.List;
import java.util.Map;

/**
 * What a {@link PlacementJob} must copy, as a proxy derives it from the catalog. The copies can
 * replace the table's rows only while the plan is unchanged.
 *
 * @param source the table's present definition
 * @param target its definition under the new placement
 * @param bucketsByShard has an entry for each member shard
 * @param claimKeys one for each global unique key of {@code target}
 */
public record PlacementPlan(
    Table source, Table target, Map<Integer, BucketSet> bucketsByShard, List<ClaimKey> claimKeys) {

  /** Takes a {@link PlacementJob}. Fails if the new placement cannot keep the table's schema. */
  public static final String METHOD = "placement.plan";

  /** Takes a {@link PlacementJob}, and returns whether the table has its placement. */
  public static final String IS_APPLIED_METHOD = "placement.is_applied";

  public BucketSet getBuckets(int shardId) {
    return bucketsByShard.getOrDefault(shardId, BucketSet.EMPTY);
  }

  /** Ignores the rest of {@link #target}, whose claim tables are named by the catalog version. */
  public boolean hasSameRows(PlacementPlan other) {
    return source.equals(other.source)
        && target.kind() == other.target.kind()
        && bucketsByShard.equals(other.bucketsByShard)
        && claimKeys.equals(other.claimKeys);
  }

  /** Returns the copy streams for which an agent's host has capacity, as a Double. */
  public static final String STREAM_COUNT_METHOD = "placement.get_stream_count";

  /**
   * The claim of a row {@code t}, as SQL expressions.
   *
   * @param digest is NULL if the row has no claim
   */
  public record ClaimKey(String digest, String shardKey) {}
}
