package io.kiloshard.tests.simulation;

import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/** The state of a shard's database that survives a restart. */
final class SimulatedDisk {
  record DecisionRow(TransactionId id, long timestamp, long mark, Set<Integer> partnerIds) {}

  final Set<TransactionId> visible = new HashSet<>();
  final Map<TransactionId, PreparedName> prepared = new TreeMap<>();
  final List<DecisionRow> decisions = new ArrayList<>();

  /** The timestamp of each visible transaction. */
  final Map<TransactionId, Long> timestamps = new TreeMap<>();

  /** A crash of PostgreSQL resets {@code ceiling} to {@code flushedCeiling}. */
  long ceiling = 1;

  long flushedCeiling = 1;

  private long lastMark;

  long findHighestTimestamp() {
    return timestamps.values().stream().max(Long::compare).orElse(0L);
  }

  void insertDecision(TransactionId id, long timestamp, Collection<Integer> partnerIds) {
    decisions.add(new DecisionRow(id, timestamp, ++lastMark, Set.copyOf(partnerIds)));
  }

  OptionalLong findDecision(TransactionId id) {
    return decisions.stream()
        .filter(row -> row.id().equals(id))
        .mapToLong(DecisionRow::timestamp)
        .findAny();
  }
}
