package io.kiloshard.core.placement;

import io.kiloshard.core.catalog.TableName;
import java.util.UUID;

/**
 * One try to replace a table's storage by an attempt's copies. A proxy runs it as one schema
 * change, between whose two steps the controller copies the last changes.
 *
 * @param lockId identifies the try. The controller stores it with the copies once they are complete
 */
public record PlacementCutover(PlacementJob job, PlacementPlan plan, UUID attemptId, UUID lockId) {
  /** Returns once the table's writes wait on all shards. */
  public static final String LOCK_METHOD = "placement.lock";

  /** Takes {@link #lockId}, and returns after the commit. It fails if it comes too late. */
  public static final String COMMIT_METHOD = "placement.commit";

  /** Starts the name of each table that an attempt creates in the schema {@code kiloshard}. */
  public static final String TABLE_PREFIX = "placement_";

  /** Returns the table with the rows under the new placement. */
  public static TableName getRowCopy(UUID attemptId) {
    return getTable(attemptId, "rows");
  }

  /** Returns an empty table with the same layout, which receives the old rows at the cutover. */
  public static TableName getEmptyCopy(UUID attemptId) {
    return getTable(attemptId, "empty");
  }

  /** Returns the table with the claims of one of {@link PlacementPlan#claimKeys}. */
  public static TableName getClaimCopy(UUID attemptId, int keyIndex) {
    return getTable(attemptId, "claims" + keyIndex);
  }

  private static TableName getTable(UUID attemptId, String suffix) {
    return new TableName(
        "kiloshard", TABLE_PREFIX + attemptId.toString().replace("-", "") + "_" + suffix);
  }
}
