package io.kiloshard.bench.verify;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one client sent and got back. Every value in the verification tables is a bigint.
 *
 * @param startNanos read from the monotonic clock before the first byte was sent
 * @param endNanos read from the same clock after the reply arrived
 * @param error the SQLSTATE, a space and the message; null if there was no error
 */
record Operation(
    OperationType type,
    long[] arguments,
    long startNanos,
    long endNanos,
    Outcome outcome,
    List<long[]> rows,
    @Nullable String error) {

  /** What the error contract lets the client conclude. */
  enum Outcome {
    ACKNOWLEDGED,
    NOT_APPLIED,
    UNKNOWN
  }

  Operation withStartNanos(long nanos) {
    return new Operation(type, arguments, nanos, endNanos, outcome, rows, error);
  }

  boolean isAcknowledged() {
    return outcome == Outcome.ACKNOWLEDGED;
  }

  /** Whether {@code reader} must see the effect of this operation. */
  boolean isAcknowledgedBefore(Operation reader) {
    return isAcknowledged() && endNanos < reader.startNanos;
  }

  /** Whether {@code reader} may see the effect of this operation. */
  boolean mayBeVisibleTo(Operation reader) {
    return outcome != Outcome.NOT_APPLIED && startNanos <= reader.endNanos;
  }

  @Override
  public String toString() {
    return "%s%s %s at %.4f..%.4f s"
            .formatted(type, Arrays.toString(arguments), outcome, startNanos / 1e9, endNanos / 1e9)
        + (error == null ? "" : " (" + error + ")");
  }
}
