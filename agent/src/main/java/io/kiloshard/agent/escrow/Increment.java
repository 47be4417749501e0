package io.kiloshard.agent.escrow;

import java.util.Arrays;
import java.util.List;

/**
 * A change of a row's escrow columns, with one array element for each. It applies if every value
 * before it is in the range from {@code minValues} to {@code maxValues}.
 */
record Increment(long[] deltas, long[] minValues, long[] maxValues) {
  /** Creates an increment that changes nothing and always applies. */
  static Increment createNeutral(int columnCount) {
    var neutral =
        new Increment(new long[columnCount], new long[columnCount], new long[columnCount]);
    Arrays.fill(neutral.minValues, Long.MIN_VALUE);
    Arrays.fill(neutral.maxValues, Long.MAX_VALUE);
    return neutral;
  }

  /** Returns the increment that applies exactly if all of {@code sequence} apply in that order. */
  static Increment combineSequence(List<Increment> sequence) {
    Increment sum = createNeutral(sequence.getFirst().deltas.length);
    for (Increment next : sequence) {
      for (int column = 0; column < sum.deltas.length; column++) {
        long offset = sum.deltas[column];
        sum.requireRange(column, next.minValues[column], next.maxValues[column], offset);
        sum.deltas[column] += next.deltas[column];
      }
    }
    return sum;
  }

  /** Also requires that the column's value plus {@code offset} is within the limits. */
  void requireRange(int column, long minValue, long maxValue, long offset) {
    if (minValue != Long.MIN_VALUE) {
      minValues[column] = Math.max(minValues[column], addSaturated(minValue, -offset));
    }
    if (maxValue != Long.MAX_VALUE) {
      maxValues[column] = Math.min(maxValues[column], addSaturated(maxValue, -offset));
    }
  }

  static long addSaturated(long left, long right) {
    long sum = left + right;
    boolean overflows = ((left ^ sum) & (right ^ sum)) < 0;
    return !overflows ? sum : right > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
  }
}
