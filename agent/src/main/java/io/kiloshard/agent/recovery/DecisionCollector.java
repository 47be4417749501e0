package io.kiloshard.agent.recovery;

import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.TransactionId;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Deletes the decision rows that no prepared transaction needs. A row is written after all parts of
 * its transaction are prepared, so listing the rows <em>before</em> the prepared transactions
 * cannot miss a part. A row that one round lists is deleted by the next.
 */
final class DecisionCollector {
  /** Also how long a proxy that lost the reply to its COMMIT can still find the row. */
  static final Duration INTERVAL = Duration.ofSeconds(30);

  private final RecoveryCluster cluster;
  private final Map<Integer, List<TransactionId>> candidatesByShard = new HashMap<>();

  DecisionCollector(RecoveryCluster cluster) {
    this.cluster = cluster;
  }

  void runRound(Collection<Integer> localShardIds) throws SQLException {
    candidatesByShard.keySet().retainAll(localShardIds);
    candidatesByShard.values().removeIf(List::isEmpty);
    if (!candidatesByShard.isEmpty()) {
      deleteCandidates();
    }
    for (int shardId : localShardIds) {
      candidatesByShard.put(shardId, cluster.listDecisions(shardId));
    }
  }

  private void deleteCandidates() throws SQLException {
    Map<Integer, List<PreparedName>> preparedByShard = cluster.listPreparedByShard();
    Set<TransactionId> preparedIds =
        preparedByShard.values().stream()
            .flatMap(List::stream)
            .map(PreparedName::transactionId)
            .collect(Collectors.toSet());
    for (var candidates : candidatesByShard.entrySet()) {
      int shardId = candidates.getKey();
      if (preparedByShard.keySet().containsAll(cluster.listPossibleParticipants(shardId))) {
        cluster.deleteDecisions(
            shardId,
            candidates.getValue().stream().filter(id -> !preparedIds.contains(id)).toList());
      }
    }
  }
}
