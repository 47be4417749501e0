package io.kiloshard.tests.isolation;

import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The state of a shard's database that survives a restart. */
final class SimulatedDisk {
  record DecisionRow(TransactionId id, long mark, Set<Integer> partnerIds) {}

  final Set<TransactionId> visible = new HashSet<>();
  final Map<TransactionId, PreparedName> prepared = new TreeMap<>();
  final List<DecisionRow> decisions = new ArrayList<>();

  private long lastMark;

  void insertDecision(TransactionId id, Collection<Integer> partnerIds) {
    decisions.add(new DecisionRow(id, ++lastMark, Set.copyOf(partnerIds)));
  }

  boolean hasDecision(TransactionId id) {
    return decisions.stream().anyMatch(row -> row.id().equals(id));
  }
}
