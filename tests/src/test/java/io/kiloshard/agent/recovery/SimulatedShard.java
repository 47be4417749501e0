package io.kiloshard.agent.recovery;

import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.OldTransactions;
import io.kiloshard.core.shard.PartState;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.TransactionId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A model of one shard's transactions. Every prepared transaction counts as an orphan at once. */
final class SimulatedShard implements TransactionControl {
  final Set<TransactionId> open = new TreeSet<>();
  final Map<TransactionId, PreparedName> prepared = new TreeMap<>();
  final Set<TransactionId> committed = new TreeSet<>();
  final Set<TransactionId> decisions = new TreeSet<>();

  ShardReply applyStep(ShardRequest.End request) {
    TransactionId id = request.transactionId();
    switch (request.step()) {
      case APPLY_RESERVATIONS ->
          throw new IllegalArgumentException("no escrow column is simulated");
      case COMMIT, COMMIT_WITH_DECISION, PREPARE -> {
        if (!open.remove(id)) {
          return new ShardReply.Failed(
              new SqlException(SqlState.SERIALIZATION_FAILURE, "unknown transaction"));
        }
        if (request.step() == ShardRequest.Step.PREPARE) {
          prepared.put(id, request.getPreparedName());
        } else {
          committed.add(id);
        }
        if (request.step() == ShardRequest.Step.COMMIT_WITH_DECISION) {
          decisions.add(id);
        }
      }
      case ROLLBACK -> open.remove(id);
      case COMMIT_PREPARED -> finishPrepared(request.getPreparedName(), true);
      case ROLLBACK_PREPARED -> finishPrepared(request.getPreparedName(), false);
      case RESOLVE -> {
        return resolveTransaction(id).createReply(0, 0);
      }
    }
    return ShardReply.Completed.ofCommand(request.step().name(), 0);
  }

  @Override
  public boolean hasLongTransaction() {
    return true;
  }

  @Override
  public List<BackendUse> listBackends() {
    return List.of();
  }

  @Override
  public List<OldTransactions.Entry> listWithoutBackend() {
    return List.of();
  }

  @Override
  public List<PreparedTransaction> listPrepared() {
    return prepared.values().stream()
        .map(name -> new PreparedTransaction(name, OrphanResolver.ORPHAN_AGE, false))
        .toList();
  }

  @Override
  public PartState resolveTransaction(TransactionId id) {
    open.remove(id);
    return describePart(id);
  }

  PartState describePart(TransactionId id) {
    return prepared.containsKey(id)
        ? PartState.PREPARED
        : decisions.contains(id) ? PartState.COMMITTED : PartState.ABSENT;
  }

  @Override
  public void finishPrepared(PreparedName name, boolean commit) {
    if (prepared.remove(name.transactionId()) != null && commit) {
      committed.add(name.transactionId());
      decisions.add(name.transactionId());
    }
  }

  @Override
  public void abortTransaction(TransactionId id, SqlException error) {
    open.remove(id);
  }
}
