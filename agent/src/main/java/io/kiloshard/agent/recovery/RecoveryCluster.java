package io.kiloshard.agent.recovery;

import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.TransactionId;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The shards as commit recovery sees them. Every method blocks, and may throw. */
interface RecoveryCluster {
  /** Ends the transaction on its decision shard, then returns whether it committed there. */
  boolean resolveOutcome(PreparedName name);

  /** Returns the prepared transactions of each shard that answers. */
  Map<Integer, List<PreparedName>> listPreparedByShard();

  /** Returns every shard that can be part of a transaction decided on the local shard so far. */
  Set<Integer> listPossibleParticipants(int localShardId) throws SQLException;

  List<TransactionId> listDecisions(int localShardId) throws SQLException;

  void deleteDecisions(int localShardId, List<TransactionId> ids) throws SQLException;
}
