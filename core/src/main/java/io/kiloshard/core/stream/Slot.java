package io.kiloshard.core.stream;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's position in the change stream.
 *
 * @param startLsn the consistent point, or 0 while the slot is being created
 * @param lossReason why changes after {@code confirmedLsn} are missing, if they are
 */
public record Slot(
    String name,
    boolean isTemporary,
    long startLsn,
    long confirmedLsn,
    @Nullable Lease lease,
    @Nullable String lossReason) {
  /** After this time without a renewal, another connection may take the slot. */
  private static final long LEASE_MILLIS = 4_000;

  /** After this time without a renewal, a temporary or unfinished slot no longer exists. */
  private static final long ABANDONMENT_MILLIS = 60_000;

  /**
   * The connection that uses a slot. No position depends on its exclusivity, so wall clocks
   * suffice.
   *
   * @param id unique to the connection
   */
  public record Lease(long id, int processId, long renewalMillis) {}

  public boolean isCreated() {
    return startLsn != 0;
  }

  public long getConfirmedTimestamp() {
    return Lsn.toTimestamp(confirmedLsn);
  }

  /** Returns the lease, unless it has expired at {@code nowMillis}. */
  public @Nullable Lease findValidLease(long nowMillis) {
    return lease != null && nowMillis - lease.renewalMillis < LEASE_MILLIS ? lease : null;
  }

  boolean isAbandoned(long nowMillis) {
    return (isTemporary || !isCreated())
        && (lease == null || nowMillis - lease.renewalMillis > ABANDONMENT_MILLIS);
  }

  /** Tests for a temporary or unfinished slot whose name another connection may take. */
  public boolean isOrphaned(long nowMillis) {
    return (isTemporary || !isCreated()) && findValidLease(nowMillis) == null;
  }

  public Slot withStart(long lsn) {
    return new Slot(name, isTemporary, lsn, lsn, lease, lossReason);
  }

  /** Never lowers the position, and leaves that of a lost slot unchanged. */
  public Slot withConfirmation(long lsn) {
    return lossReason != null || !isCreated() || lsn <= confirmedLsn
        ? this
        : new Slot(name, isTemporary, startLsn, lsn, lease, null);
  }

  public Slot withLease(@Nullable Lease newLease) {
    return new Slot(name, isTemporary, startLsn, confirmedLsn, newLease, lossReason);
  }

  public Slot withLoss(String reason) {
    return new Slot(name, isTemporary, startLsn, confirmedLsn, lease, reason);
  }

  public static SqlException createLossError(String slotName, String reason) {
    return new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "can no longer get changes from replication slot \"" + slotName + "\": " + reason)
        .withHint("Drop the slot, create it again, and copy the tables from its snapshot.");
  }
}
