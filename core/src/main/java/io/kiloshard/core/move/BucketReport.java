package io.kiloshard.core.move;

import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A shard's own account of its buckets.
 *
 * @param foreign buckets that it does not own but has rows of: importing, or not yet deleted
 * @param moves its outgoing attempts
 * @param lastError why its last attempt failed, if it did
 */
public record BucketReport(
    List<BucketOwner> owned, BucketSet foreign, List<Progress> moves, @Nullable String lastError) {
  public static final String METHOD = "move.report";

  /** The reports of the shards that an agent serves. */
  public record Reply(Map<Integer, BucketReport> reportsByShard) {}

  /** The steps of an attempt. */
  public enum Phase {
    STARTING,
    COPYING,
    STREAMING,
    VERIFYING,
    WARMING,
    CUTOVER
  }

  /**
   * The state of one attempt.
   *
   * @param waitReason what keeps it from its next phase, if anything but its own work does
   */
  public record Progress(
      int targetShardId,
      BucketSet buckets,
      Phase phase,
      long copiedRowCount,
      int maxRowsPerSecond,
      @Nullable String waitReason) {}
}
