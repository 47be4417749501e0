package io.kiloshard.core.placement;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A request to change the placement of a table with rows. See journal/placement-changes.md.
 *
 * @param options the new placement, as the option list of ALTER TABLE ... SET
 * @param percent the share of the pages that the current phase has read
 * @param waitReason why the job does not progress
 * @param errorFields set by a cancellation or a permanent failure. The controller then deletes the
 *     copies, and ends the job in {@link Phase#FAILED} unless the cutover has already committed
 */
public record PlacementJob(
    UUID id,
    TableName table,
    String options,
    Phase phase,
    int percent,
    long copiedRowCount,
    @Nullable String waitReason,
    @Nullable Map<Character, String> errorFields) {

  /** An interrupted attempt returns to {@link #WAITING}. */
  public enum Phase {
    WAITING,
    COPYING,
    VERIFYING,
    CUTOVER,
    DONE,
    FAILED
  }

  public static PlacementJob createWaiting(TableName table, String options) {
    return new PlacementJob(UUID.randomUUID(), table, options, Phase.WAITING, 0, 0, null, null);
  }

  public boolean isFinished() {
    return phase == Phase.DONE || phase == Phase.FAILED;
  }

  /** Tests whether the job has copies that a bucket move would invalidate. */
  public boolean delaysMoves() {
    return !isFinished() && phase != Phase.WAITING && errorFields == null;
  }

  public PlacementJob withProgress(
      Phase newPhase, int newPercent, long newRowCount, @Nullable String newWaitReason) {
    return isFinished()
        ? this
        : new PlacementJob(
            id, table, options, newPhase, newPercent, newRowCount, newWaitReason, errorFields);
  }

  /** Keeps an earlier error. */
  public PlacementJob withError(SqlException error) {
    return isFinished() || errorFields != null
        ? this
        : new PlacementJob(
            id, table, options, phase, percent, copiedRowCount, waitReason, error.getFields());
  }
}
