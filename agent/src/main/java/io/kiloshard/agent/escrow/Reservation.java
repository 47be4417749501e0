package io.kiloshard.agent.escrow;

import io.kiloshard.agent.backend.Command;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The increments that one transaction has reserved on one row. A prefix of them may be applied in
 * the transaction's own backend, which then has the row's lock. Each step has a sequence number of
 * the transaction, by which a rollback to a savepoint undoes it.
 */
final class Reservation {
  private record Application(long sequenceNumber, int incrementCount) {}

  final EscrowRow row;

  private final TransactionId transactionId;
  private final Ledger.Share share;
  private final List<Increment> increments = new ArrayList<>(1);
  private final List<Long> sequenceNumbers = new ArrayList<>(1);
  private final List<Application> applications = new ArrayList<>(0);

  Reservation(TransactionId transactionId, EscrowRow row) {
    this.transactionId = transactionId;
    this.row = row;
    share = new Ledger.Share(row.table.columns.size());
  }

  Ledger.Verdict tryReserve(long[] values, Increment increment, long sequenceNumber) {
    Ledger.Verdict verdict = row.ledger.tryReserve(values, share, increment);
    if (verdict == Ledger.Verdict.GRANTED) {
      increments.add(increment);
      sequenceNumbers.add(sequenceNumber);
      row.holders.add(transactionId);
    }
    return verdict;
  }

  /** Returns the values that the transaction sees. */
  long[] addOwnDeltas(long[] committed) {
    var values = new long[committed.length];
    Arrays.setAll(
        values, column -> Increment.addSaturated(committed[column], share.getNetDelta(column)));
    return values;
  }

  boolean isEmpty() {
    return increments.isEmpty();
  }

  boolean isApplied() {
    return !applications.isEmpty();
  }

  List<Increment> listUnapplied() {
    return increments.subList(
        isApplied() ? applications.getLast().incrementCount() : 0, increments.size());
  }

  /** Records that {@code update} has applied the remaining increments. */
  void recordApplication(Command update, long sequenceNumber) {
    if (!isApplied() && row.ledger.values != null) {
      long[] values = row.table.readValues(update);
      for (int column = 0; column < values.length; column++) {
        values[column] -= share.getNetDelta(column);
      }
      row.ledger.values = values;
    }
    row.isApplied = true;
    applications.add(new Application(sequenceNumber, increments.size()));
  }

  /** Removes the steps after {@code sequenceNumber}, as a rollback unless {@code isCommitted}. */
  void releaseAfter(long sequenceNumber, boolean isCommitted) {
    applications.removeIf(application -> application.sequenceNumber() > sequenceNumber);
    while (!isEmpty() && sequenceNumbers.getLast() > sequenceNumber) {
      sequenceNumbers.removeLast();
      row.ledger.releaseIncrement(share, increments.removeLast(), isCommitted);
    }
    if (isEmpty()) {
      row.holders.remove(transactionId);
    }
    if (!isApplied()) {
      row.releaseLock(transactionId);
    }
    row.changes.notifyListeners();
  }
}
