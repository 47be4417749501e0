package io.kiloshard.agent.recovery;

import io.kiloshard.agent.recovery.RecoveryCluster.Horizon;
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
 * its transaction are prepared, so finding the rows <em>before</em> the prepared transactions
 * cannot miss a part. A row that one round finds is deleted by the next.
 */
public final class DecisionCollector {
  /** Also how long a proxy that lost the reply to its COMMIT can still find the row. */
  static final Duration INTERVAL = Duration.ofSeconds(30);

  private final RecoveryCluster cluster;
  private final Map<Integer, Horizon> horizonsByShard = new HashMap<>();

  public DecisionCollector(RecoveryCluster cluster) {
    this.cluster = cluster;
  }

  public void runRound(Collection<Integer> localShardIds) throws SQLException {
    horizonsByShard.keySet().retainAll(localShardIds);
    if (!horizonsByShard.isEmpty()) {
      deleteCandidates();
    }
    horizonsByShard.clear();
    for (int shardId : localShardIds) {
      cluster.findHorizon(shardId).ifPresent(horizon -> horizonsByShard.put(shardId, horizon));
    }
  }

  private void deleteCandidates() throws SQLException {
    Map<Integer, List<PreparedName>> preparedByShard = cluster.listPreparedByShard();
    Set<TransactionId> preparedIds =
        preparedByShard.values().stream()
            .flatMap(List::stream)
            .map(PreparedName::transactionId)
            .collect(Collectors.toSet());
    Set<Integer> listedShardIds = preparedByShard.keySet();
    for (Map.Entry<Integer, Horizon> entry : horizonsByShard.entrySet()) {
      int shardId = entry.getKey();
      boolean isComplete = listedShardIds.containsAll(cluster.listPossibleParticipants(shardId));
      cluster.deleteDecisions(
          shardId, entry.getValue(), preparedIds, isComplete ? null : listedShardIds);
    }
  }
}
