package io.kiloshard.agent.recovery;

import io.kiloshard.agent.isolation.Decision;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.TransactionId;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The shards as commit recovery sees them. Every method blocks, and may throw. */
public interface RecoveryCluster {
  /** Covers the decision rows up to {@code mark}. A restart can reuse marks, so it has an epoch. */
  record Horizon(long epoch, long mark) {}

  /** Ends the transaction on a decision shard if it is open there, then returns its state. */
  Decision resolvePart(int shardId, TransactionId id);

  /** Tests whether the shard has left the cluster for good. */
  boolean isRemoved(int shardId);

  /** Returns the prepared transactions of each shard that answers. */
  Map<Integer, List<PreparedName>> listPreparedByShard();

  /** Returns every shard that can be part of a transaction decided on the local shard so far. */
  Set<Integer> listPossibleParticipants(int localShardId) throws SQLException;

  /** Returns nothing if the shard has no decision row. */
  Optional<Horizon> findHorizon(int localShardId) throws SQLException;

  /**
   * Deletes the rows within {@code horizon}, except those of {@code preparedIds}.
   *
   * @param partnerIds unless null, the rows that have any other partner are kept too
   */
  void deleteDecisions(
      int localShardId,
      Horizon horizon,
      Set<TransactionId> preparedIds,
      @Nullable Set<Integer> partnerIds)
      throws SQLException;
}
