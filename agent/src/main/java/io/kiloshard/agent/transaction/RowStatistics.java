package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.RowKey;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.shard.HotRows;
import io.kiloshard.core.shard.RowTarget;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the transactions of one shard that hold or await each row, and keeps moving averages of
 * the waits. Only hints and reports depend on it, so it may be wrong about a lock. Confined to the
 * event loop.
 */
final class RowStatistics {
  private static final int MAX_WAITED_ROW_COUNT = 32;
  private static final double TIME_CONSTANT_NANOS = 10e9;

  /** One long wait does not make a row hot. */
  private static final double MIN_WAIT_COUNT = 5;

  /** With random arrivals, this many wait for a row that is locked for a tenth of the time. */
  private static final double MIN_HOT_WAITER_COUNT = 0.01;

  private static final double MIN_REPORTED_WAITER_COUNT = 0.1;

  /** Sums that decay exponentially. */
  private static final class Waits {
    double count;
    double nanos;

    /** The part of {@link #count} whose statements could have taken a reservation. */
    double incrementCount;

    List<String> escrowCandidates = List.of();
    long updateNanos;

    Waits(long nowNanos) {
      updateNanos = nowNanos;
    }

    Waits decayTo(long nowNanos) {
      double factor = Math.exp((updateNanos - nowNanos) / TIME_CONSTANT_NANOS);
      count *= factor;
      nanos *= factor;
      incrementCount *= factor;
      updateNanos = nowNanos;
      return this;
    }

    boolean hasWaiters(double minWaiterCount) {
      return count >= MIN_WAIT_COUNT && nanos / TIME_CONSTANT_NANOS >= minWaiterCount;
    }
  }

  private final Map<RowKey, Integer> userCounts = new HashMap<>();
  private final Map<RowKey, Waits> waitsByRow = new HashMap<>();

  /** Returns whether another transaction holds or awaits {@code row}. */
  boolean addUser(RowKey row) {
    return userCounts.merge(row, 1, Integer::sum) > 1;
  }

  void removeUser(RowKey row) {
    userCounts.computeIfPresent(row, (_, count) -> count == 1 ? null : count - 1);
  }

  boolean hasSeveralUsers(RowKey row) {
    return userCounts.getOrDefault(row, 0) > 1;
  }

  void recordWait(RowKey row, long waitNanos, List<String> escrowCandidates, long nowNanos) {
    if (waitsByRow.size() == MAX_WAITED_ROW_COUNT && !waitsByRow.containsKey(row)) {
      waitsByRow.remove(
          Collections.min(
                  waitsByRow.entrySet(),
                  Comparator.comparingDouble(entry -> entry.getValue().decayTo(nowNanos).nanos))
              .getKey());
    }
    Waits waits = waitsByRow.computeIfAbsent(row, _ -> new Waits(nowNanos)).decayTo(nowNanos);
    waits.count++;
    waits.nanos += (double) waitNanos;
    if (!escrowCandidates.isEmpty()) {
      waits.incrementCount++;
      waits.escrowCandidates = escrowCandidates;
    }
  }

  /** Tests whether a transaction that locks {@code row} now is likely to delay another. */
  boolean isHot(RowKey row, long nowNanos) {
    Waits waits = waitsByRow.get(row);
    return waits != null && waits.decayTo(nowNanos).hasWaiters(MIN_HOT_WAITER_COUNT);
  }

  List<HotRows.Entry> listHotRows(Catalog catalog, long nowNanos) {
    return waitsByRow.entrySet().stream()
        .filter(entry -> entry.getValue().decayTo(nowNanos).hasWaiters(MIN_REPORTED_WAITER_COUNT))
        .map(entry -> describeRow(catalog, entry.getKey(), entry.getValue()))
        .toList();
  }

  private static HotRows.Entry describeRow(Catalog catalog, RowKey row, Waits waits) {
    return new HotRows.Entry(
        row.table().schema() + "." + row.table().name(),
        formatKey(catalog, row),
        waits.count * 1e9 / TIME_CONSTANT_NANOS,
        waits.nanos / TIME_CONSTANT_NANOS,
        waits.incrementCount > waits.count / 2 ? waits.escrowCandidates : List.of());
  }

  /** Uses the form of PostgreSQL's error details, {@code (id)=(7)}. */
  private static String formatKey(Catalog catalog, RowKey row) {
    List<String> values = row.values();
    if (row.indexName().equals(RowTarget.NO_INDEX)) {
      return values.getFirst().isEmpty() ? "all rows" : values.getFirst();
    }
    String columns =
        catalog.findTable(row.table()).stream()
            .flatMap(table -> table.indexes().stream())
            .filter(index -> index.name().equals(row.indexName()))
            .map(index -> String.join(", ", index.getColumnNames()))
            .findFirst()
            .orElse(row.indexName());
    return "(" + columns + ")=(" + String.join(", ", values) + ")";
  }
}
