package io.kiloshard.bench.verify;

import io.kiloshard.bench.verify.PgOutputReader.ChangeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the transactions that {@link StreamWorkload} has recorded to a replica, and compares them
 * with the clients' writes and the final rows. One instance serves one history.
 */
final class StreamChecker {
  /** One microsecond. With a clock, writes that do not overlap are further apart. */
  private static final long MAX_COUNTED_LSN_DISTANCE = 4_000;

  private static final long CLOCK_OUTAGE_MARGIN_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Row(PublishedTable table, List<Long> columns) {
    static Row decodeRow(long[] values, int firstColumnIndex) {
      return new Row(
          PublishedTable.getByOrdinal(values[0]),
          Arrays.stream(values).skip(firstColumnIndex).boxed().toList());
    }

    Row getKey() {
      return new Row(table, columns.subList(0, table.getKeyColumnCount()));
    }

    long getColumn(int index) {
      return columns.get(index);
    }
  }

  /** Identifies a client's write by its type and the arguments that are stored in its rows. */
  private record WriteId(OperationType type, List<Long> arguments) {
    static WriteId of(OperationType type, Long... arguments) {
      return new WriteId(type, List.of(arguments));
    }
  }

  private final History history;
  private final Consumer<String> report;
  private final Map<Row, Row> replicaRowsByKey = new HashMap<>();
  private final Map<Long, Long> entrySumsByAccount = new HashMap<>();

  /** Has the end LSN of each change of a write. */
  private final Map<WriteId, List<Long>> changeLsnsByWrite = new HashMap<>();

  StreamChecker(History history, Consumer<String> report) {
    this.history = history;
    this.report = report;
  }

  void checkStream() {
    List<Operation> initialReads = history.listAcknowledged(OperationType.READ_INITIAL_ROWS);
    if (initialReads.isEmpty()) {
      return;
    }
    replicaRowsByKey.putAll(indexRows(initialReads.getLast()));
    removeRepeatedTransactions().forEach(this::applyTransaction);
    checkWrites();
    history.listAcknowledged(OperationType.READ_FINAL_ROWS).forEach(this::compareReplica);
  }

  /** A session may repeat transactions, but only identically, in order and without a gap. */
  private NavigableMap<Long, Operation> removeRepeatedTransactions() {
    var transactionsByLsn = new TreeMap<Long, Operation>();
    var lastLsnsBySession = new HashMap<Long, Long>();
    for (Operation transaction : history.listOperations(OperationType.RECEIVE_TRANSACTION)) {
      long startLsn = transaction.arguments()[1];
      long lsn = transaction.arguments()[2];
      long previousLsn =
          Objects.requireNonNullElse(
              lastLsnsBySession.put(transaction.arguments()[0], lsn), startLsn);
      Operation original = transactionsByLsn.putIfAbsent(lsn, transaction);
      if (lsn <= previousLsn || (original == null && lsn < transactionsByLsn.lastKey())) {
        report.accept("transaction is out of LSN order: " + transaction);
      } else if (previousLsn > 0
          && !transactionsByLsn.subMap(previousLsn, false, lsn, false).isEmpty()) {
        report.accept("resumed session skipped a transaction: before " + transaction);
      } else if (original != null
          && !Arrays.deepEquals(original.rows().toArray(), transaction.rows().toArray())) {
        report.accept("repeated transaction differs: " + transaction + " from " + original);
      }
    }
    return transactionsByLsn;
  }

  private void applyTransaction(long lsn, Operation transaction) {
    var changedAccounts = new HashSet<Long>();
    for (long[] change : transaction.rows()) {
      Row row = Row.decodeRow(change, 2);
      var kind = ChangeKind.values()[Math.toIntExact(change[1])];
      Row oldRow =
          kind == ChangeKind.DELETE
              ? replicaRowsByKey.remove(row.getKey())
              : replicaRowsByKey.put(row.getKey(), row);
      if ((oldRow == null) != (kind == ChangeKind.INSERT)) {
        report.accept("change does not apply: %s of %s in %s".formatted(kind, row, transaction));
        continue;
      }
      WriteId write = identifyWrite(row, oldRow);
      if (write != null) {
        changeLsnsByWrite.computeIfAbsent(write, _ -> new ArrayList<>()).add(lsn);
      }
      switch (row.table()) {
        case ACCOUNTS -> changedAccounts.add(row.getColumn(0));
        case ENTRIES -> {
          changedAccounts.add(row.getColumn(1));
          entrySumsByAccount.merge(row.getColumn(1), row.getColumn(2), Long::sum);
        }
        case SHARDED_COUNTERS, UNSHARDED_COUNTERS, REFERENCE_COUNTERS -> {
          if (oldRow != null && row.getColumn(2) != oldRow.getColumn(2) + 1) {
            report.accept(
                "counter values are not consecutive: %s follows %s in %s"
                    .formatted(row, oldRow, transaction));
          }
        }
        case ORDERS, UNIQUE -> {}
      }
    }
    for (long account : changedAccounts) {
      Row row = replicaRowsByKey.get(new Row(PublishedTable.ACCOUNTS, List.of(account)));
      if (row == null || row.getColumn(1) != entrySumsByAccount.getOrDefault(account, 0L)) {
        report.accept("balance differs from its entries: " + row + " after " + transaction);
      }
    }
  }

  /** Returns null for an account, whose row does not name its writer. */
  private static @Nullable WriteId identifyWrite(Row row, @Nullable Row oldRow) {
    return switch (row.table()) {
      case ACCOUNTS -> null;
      case ENTRIES -> WriteId.of(OperationType.TRANSFER, row.getColumn(0));
      case SHARDED_COUNTERS, UNSHARDED_COUNTERS, REFERENCE_COUNTERS ->
          WriteId.of(OperationType.INCREMENT, row.getColumn(0), row.getColumn(3));
      case ORDERS ->
          oldRow == null
              ? WriteId.of(OperationType.INSERT_ROW, row.getColumn(1))
              : WriteId.of(OperationType.DELETE_ROW, oldRow.getColumn(1));
      case UNIQUE -> WriteId.of(OperationType.INSERT_UNIQUE, row.getColumn(2), row.getColumn(1));
    };
  }

  private void checkWrites() {
    var commitLsns = new ArrayList<Observation>();
    for (Operation write : history.listOperations()) {
      long[] arguments = write.arguments();
      WriteId id =
          switch (write.type()) {
            case TRANSFER, INSERT_ROW, DELETE_ROW -> WriteId.of(write.type(), arguments[0]);
            case INCREMENT, INSERT_UNIQUE -> WriteId.of(write.type(), arguments[0], arguments[1]);
            default -> null;
          };
      if (id != null) {
        List<Long> lsns = Objects.requireNonNullElse(changeLsnsByWrite.remove(id), List.of());
        checkWrite(write, lsns);
        if (!lsns.isEmpty()) {
          commitLsns.add(new Observation(write, lsns.getFirst()));
        }
      }
    }
    changeLsnsByWrite.keySet().forEach(id -> report.accept("change has no writer: " + id));
    checkRealTimeOrder(commitLsns);
  }

  /** Without a cluster clock, independent commits of different shards have no real-time order. */
  private void checkRealTimeOrder(List<Observation> commitLsns) {
    NavigableSet<Long> outageNanos = findClockOutages(commitLsns);
    Observation.pairWithPredecessors(
        commitLsns.stream().filter(commit -> commit.operation().isAcknowledged()).toList(),
        commitLsns,
        (earlier, later) -> {
          Long nextOutageNanos =
              outageNanos.ceiling(later.operation().startNanos() - CLOCK_OUTAGE_MARGIN_NANOS);
          boolean hasClock =
              nextOutageNanos == null
                  || nextOutageNanos > later.operation().endNanos() + CLOCK_OUTAGE_MARGIN_NANOS;
          if (later.value() < earlier.value() && hasClock) {
            report.accept("commit order is reversed: LSN " + later + " precedes " + earlier);
          }
        });
  }

  /** Returns times at which a shard has counted up from its last timestamp; see docs/clock.md. */
  private static NavigableSet<Long> findClockOutages(List<Observation> commitLsns) {
    List<Observation> sorted =
        commitLsns.stream().sorted(Comparator.comparingLong(Observation::value)).toList();
    var outageNanos = new TreeSet<Long>();
    for (int index = 1; index < sorted.size(); index++) {
      Observation previous = sorted.get(index - 1);
      Observation next = sorted.get(index);
      if (next.value() - previous.value() <= MAX_COUNTED_LSN_DISTANCE
          && previous.operation().isAcknowledgedBefore(next.operation())) {
        outageNanos.add(next.operation().startNanos());
      }
    }
    return outageNanos;
  }

  private void checkWrite(Operation write, List<Long> lsns) {
    boolean isTransfer = write.type() == OperationType.TRANSFER;
    int expectedChangeCount = isTransfer ? write.arguments().length - 1 : 1;
    // The other writes have RETURNING, and return no row if they changed none.
    boolean isCommitted = write.isAcknowledged() && (isTransfer || !write.rows().isEmpty());
    if (lsns.isEmpty()) {
      if (isCommitted) {
        report.accept("acknowledged write is missing: " + write);
      }
    } else if (!isCommitted && write.outcome() != Operation.Outcome.UNKNOWN) {
      report.accept("unapplied write is in the stream: " + write + " at LSNs " + lsns);
    } else if (lsns.size() != expectedChangeCount || !lsns.getFirst().equals(lsns.getLast())) {
      report.accept("write is partial, split or repeated: " + write + " at LSNs " + lsns);
    }
  }

  /** This also decides the writes with an unknown outcome. */
  private void compareReplica(Operation finalRead) {
    Map<Row, Row> finalRowsByKey = indexRows(finalRead);
    var keys = new HashSet<>(finalRowsByKey.keySet());
    keys.addAll(replicaRowsByKey.keySet());
    for (Row key : keys) {
      if (!Objects.equals(replicaRowsByKey.get(key), finalRowsByKey.get(key))) {
        report.accept(
            "replica differs from the final rows: %s instead of %s"
                .formatted(replicaRowsByKey.get(key), finalRowsByKey.get(key)));
      }
    }
  }

  private static Map<Row, Row> indexRows(Operation read) {
    var rowsByKey = new HashMap<Row, Row>();
    for (long[] values : read.rows()) {
      Row row = Row.decodeRow(values, 1);
      rowsByKey.put(row.getKey(), row);
    }
    return rowsByKey;
  }
}
