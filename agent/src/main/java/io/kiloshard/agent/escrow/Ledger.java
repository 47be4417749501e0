package io.kiloshard.agent.escrow;

import static io.kiloshard.agent.escrow.Increment.addSaturated;

import io.kiloshard.core.catalog.EscrowColumn;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed values of one row and the increments that open transactions have reserved. It
 * grants an increment only if that and all earlier ones apply whichever transactions commit, in any
 * order. See journal/escrow.md.
 */
final class Ledger {
  /** Larger sums are left to PostgreSQL, so that no sum here overflows. */
  static final long MAX_AMOUNT = 1L << 60;

  enum Verdict {
    GRANTED,
    /** A guard is false for the committed values and the transaction's own increments. */
    NO_MATCH,
    /** It depends on other transactions or, if there is none, violates a constraint. */
    UNCERTAIN
  }

  /** The sums of some reserved increments, by their sign. */
  static final class Share {
    final long[] decreases;
    final long[] increases;
    int incrementCount;

    Share(int columnCount) {
      decreases = new long[columnCount];
      increases = new long[columnCount];
    }

    long getNetDelta(int column) {
      return decreases[column] + increases[column];
    }

    private void addIncrement(Increment increment, int sign) {
      incrementCount += sign;
      for (int column = 0; column < decreases.length; column++) {
        long delta = increment.deltas()[column];
        (delta < 0 ? decreases : increases)[column] += sign * delta;
      }
    }
  }

  private final List<EscrowColumn> columns;
  private final Share total;

  /** The range that a value must stay in, for the constraints and the reserved guards to hold. */
  private final long[] floors;

  private final long[] ceilings;

  /** Null if unknown. */
  long @Nullable [] values;

  Ledger(List<EscrowColumn> columns) {
    this.columns = columns;
    total = new Share(columns.size());
    floors = new long[columns.size()];
    ceilings = new long[columns.size()];
    resetRanges();
  }

  /** Decides an increment of the transaction that has {@code own}, and reserves it if granted. */
  Verdict tryReserve(long[] committed, Share own, Increment increment) {
    Verdict verdict = Verdict.GRANTED;
    for (int column = 0; column < committed.length; column++) {
      long value = addSaturated(committed[column], own.getNetDelta(column));
      if (value < increment.minValues()[column] || value > increment.maxValues()[column]) {
        return Verdict.NO_MATCH;
      }
      if (!isCertain(column, value, own, increment)) {
        verdict = Verdict.UNCERTAIN;
      }
    }
    if (verdict == Verdict.GRANTED) {
      own.addIncrement(increment, 1);
      total.addIncrement(increment, 1);
      for (int column = 0; column < committed.length; column++) {
        long delta = increment.deltas()[column];
        floors[column] =
            Math.max(
                floors[column], addSaturated(increment.minValues()[column], Math.min(delta, 0)));
        ceilings[column] =
            Math.min(
                ceilings[column], addSaturated(increment.maxValues()[column], Math.max(delta, 0)));
      }
    }
    return verdict;
  }

  /** Removes a reserved increment, and adds it to the values if {@code isCommitted}. */
  void releaseIncrement(Share own, Increment increment, boolean isCommitted) {
    own.addIncrement(increment, -1);
    total.addIncrement(increment, -1);
    long[] committed = values;
    if (isCommitted && committed != null) {
      Arrays.setAll(committed, column -> committed[column] + increment.deltas()[column]);
    }
    if (total.incrementCount == 0) {
      resetRanges();
    }
  }

  private boolean isCertain(int column, long value, Share own, Increment increment) {
    if (value < -MAX_AMOUNT
        || value > MAX_AMOUNT
        || total.increases[column] - total.decreases[column] > MAX_AMOUNT) {
      return false;
    }
    long lowest = value + total.decreases[column] - own.decreases[column];
    long highest = value + total.increases[column] - own.increases[column];
    long delta = increment.deltas()[column];
    return lowest >= increment.minValues()[column]
        && highest <= increment.maxValues()[column]
        && (delta >= 0 || lowest + delta >= floors[column])
        && (delta <= 0 || highest + delta <= ceilings[column]);
  }

  private void resetRanges() {
    Arrays.setAll(floors, column -> columns.get(column).minValue());
    Arrays.setAll(ceilings, column -> columns.get(column).maxValue());
  }
}
