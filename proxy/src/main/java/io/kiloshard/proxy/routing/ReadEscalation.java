package io.kiloshard.proxy.routing;

import io.kiloshard.core.shard.TableSet;
import io.kiloshard.proxy.transaction.ReadPlan;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Chooses how each further attempt at a statement reads, until it reads one state. */
final class ReadEscalation {
  /** A statement this short first tries the current state again, which is cheaper than a cut. */
  private static final long SHORT_STATEMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The order of commits justifies a longer hold only after {@link AnchoredReads} has failed. */
  private static final long MAX_ORDER_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Those that the transaction wrote before the statement. */
  private final TableSet ownTables;

  private @Nullable ReadPlan nextPlan;
  private int attemptCount;

  /** The attempts that ended at a table which their cut lacked. */
  private int widenedCutCount;

  private TableSet busyTables = TableSet.EMPTY;
  private boolean isAnchored;
  private boolean hasAnchorFailed;
  private boolean alwaysExportsCut;
  private boolean checksOrder = true;
  private boolean mayNeedCutOnlyForOrder;
  private @Nullable ReadValidator previousReads;

  ReadEscalation(TableSet ownTables) {
    this.ownTables = ownTables;
  }

  /** Returns null if the next attempt reads the current state. */
  @Nullable ReadPlan getPlan() {
    return nextPlan;
  }

  /** Configures {@code reads}, which has {@link #getPlan}, before its first call. */
  void startAttempt(ReadValidator reads) {
    attemptCount++;
    if (previousReads != null) {
      reads.needs.adoptNeeds(previousReads.needs);
    }
    previousReads = reads;
    reads.enableRepetition();
    reads.checksOrder = checksOrder;
    checksOrder = true;
    if (isAnchored) {
      reads.anchorReads(
          reads.needs.needsTransaction && !busyTables.isEmpty() ? busyTables : TableSet.ALL,
          alwaysExportsCut);
    }
  }

  void recordDeadlock(ReadValidator reads) {
    isAnchored = false;
    nextPlan = reads.describeReads(ownTables);
  }

  void recordTableOutsideCut(ReadValidator reads) {
    widenedCutCount++;
    recordConflict(reads);
  }

  void recordConflict(ReadValidator reads) {
    mayNeedCutOnlyForOrder |= reads.hasOrderConflict;
    boolean staysOptimistic =
        attemptCount == 1 && !reads.hasPlan() && reads.getElapsedNanos() < SHORT_STATEMENT_NANOS;
    nextPlan = staysOptimistic ? null : choosePlan(reads);
  }

  /**
   * Also decides whether the next attempt {@link #isAnchored}. Returns null if it should read the
   * current state, and only see transactions whole.
   */
  private @Nullable ReadPlan choosePlan(ReadValidator reads) {
    ReadPlan plan = reads.describeReads(ownTables);
    if (widenedCutCount > 1 && !plan.writes() && ownTables.isEmpty()) {
      // Each attempt finds one more table, and an exported cut holds commits for only a round trip.
      plan = plan.withTables(TableSet.ALL);
    } else if (widenedCutCount > 1 && plan.tables().equals(TableSet.ALL)) {
      plan = plan.withTables(reads.readSet.getTables());
    }
    boolean hasNewBusyTable = !busyTables.containsAll(reads.conflictTables);
    busyTables = busyTables.union(reads.conflictTables);
    if (isAnchored) {
      // Two rounds that cannot share an exported snapshot have busy rows.
      boolean isFailure =
          !hasNewBusyTable && reads.needs.needsTransaction && !reads.hasTableOutsidePlan();
      hasAnchorFailed |= isFailure;
      if (isFailure && reads.hasExportedAnchor() && !reads.fitsMaxHold()) {
        // No exact way remains, and every further attempt would fail beside steady writes.
        isAnchored = false;
        alwaysExportsCut = false;
        checksOrder = false;
        return null;
      }
      alwaysExportsCut = hasAnchorFailed;
      isAnchored = !hasAnchorFailed || !reads.fitsMaxHold();
      return plan;
    }
    // A single step holds commits only until it has its snapshot, unless such a cut has just
    // expired.
    boolean needsLongHold =
        (plan.hasSeveralRounds() || reads.hasPlan()) && (plan.writes() || !ownTables.isEmpty());
    boolean isSlowForOrder =
        !hasAnchorFailed
            && mayNeedCutOnlyForOrder
            && reads.getElapsedNanos() > MAX_ORDER_HOLD_NANOS;
    // A cut that must expire before the last step would only stall the writers.
    isAnchored =
        needsLongHold && (isSlowForOrder || (plan.hasSeveralRounds() && reads.exceedsMaxHold()));
    return plan;
  }
}
