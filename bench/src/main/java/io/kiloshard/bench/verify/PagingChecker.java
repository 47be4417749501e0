package io.kiloshard.bench.verify;

import io.kiloshard.bench.verify.Violation.Promise;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Checks each result of {@link PagingWorkload} against the inserts and deletes around it. */
final class PagingChecker {
  private static final Comparator<long[]> SORT_ORDER =
      Comparator.<long[]>comparingLong(row -> row[2]).thenComparingLong(row -> row[4]);

  private final History history;
  private final Consumer<Violation> violations;
  private final Map<Long, Operation> deletesByToken = new HashMap<>();

  /** A scan that returns a row proves its insert, also when that has an unknown outcome. */
  private final Map<Long, Operation> firstScansByToken = new HashMap<>();

  PagingChecker(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
    history
        .listOperations(OperationType.DELETE_ROW)
        .forEach(delete -> deletesByToken.put(delete.arguments()[0], delete));
    for (Operation scan : history.listAcknowledged(OperationType.SCAN_ROWS)) {
      scan.rows().forEach(row -> firstScansByToken.putIfAbsent(row[0], scan));
    }
  }

  void checkReads() {
    Map<Long, List<Operation>> insertsByToken = groupInserts(0);
    for (OperationType type : List.of(OperationType.READ_ROW, OperationType.DELETE_ROW)) {
      for (Operation read : history.listAcknowledged(type)) {
        checkRows(
            read, insertsByToken.getOrDefault(read.arguments()[0], List.of()), Promise.P2_WRITES);
      }
    }
    Map<Long, List<Operation>> insertsByMerchant = groupInserts(1);
    for (Operation scan : history.listAcknowledged(OperationType.SCAN_ROWS)) {
      checkRows(
          scan, insertsByMerchant.getOrDefault(scan.arguments()[0], List.of()), Promise.P4_PAGING);
      for (int index = 1; index < scan.rows().size(); index++) {
        if (SORT_ORDER.compare(scan.rows().get(index - 1), scan.rows().get(index))
                * scan.arguments()[1]
            > 0) {
          violations.accept(
              new Violation(
                  Promise.P4_PAGING, "wrong sort order at row index " + index + " of " + scan));
        }
      }
    }
  }

  private Map<Long, List<Operation>> groupInserts(int argumentIndex) {
    return history.listOperations(OperationType.INSERT_ROW).stream()
        .collect(Collectors.groupingBy(insert -> insert.arguments()[argumentIndex]));
  }

  private void checkRows(Operation read, List<Operation> matchingInserts, Promise promise) {
    Consumer<String> report =
        text -> violations.accept(new Violation(promise, text + " in the result of " + read));
    var rowsByToken = new HashMap<Long, long[]>();
    for (long[] row : read.rows()) {
      if (rowsByToken.put(row[0], row) != null) {
        report.accept("duplicate row " + Arrays.toString(row));
      }
    }
    for (Operation insert : matchingInserts) {
      long[] row = rowsByToken.remove(insert.arguments()[0]);
      // A delete reads the row before its own effect.
      Operation delete =
          read.type() == OperationType.DELETE_ROW
              ? null
              : deletesByToken.get(insert.arguments()[0]);
      if (row == null) {
        boolean wasInserted =
            insert.isAcknowledgedBefore(read)
                || firstScansByToken
                    .getOrDefault(insert.arguments()[0], insert)
                    .isAcknowledgedBefore(read);
        if (wasInserted && (delete == null || !delete.mayBeVisibleTo(read))) {
          report.accept("missing row of " + insert);
        }
      } else if (!insert.mayBeVisibleTo(read)) {
        report.accept("row of the unapplied " + insert);
      } else if (delete != null && delete.isAcknowledgedBefore(read)) {
        report.accept("deleted row of " + delete);
      } else if (!Arrays.equals(row, 0, 4, insert.arguments(), 0, 4)
          || insert.rows().stream().anyMatch(orderId -> orderId[0] != row[4])) {
        report.accept("altered row " + Arrays.toString(row) + " of " + insert);
      }
    }
    rowsByToken.values().forEach(row -> report.accept("foreign row " + Arrays.toString(row)));
  }
}
