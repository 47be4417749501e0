package io.kiloshard.proxy.transport;

import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.ReleaseCut;
import io.kiloshard.core.shard.ShardRequest.TakeCut;
import io.kiloshard.core.shard.ShardStatement.Access;

/** The properties of a request that decide which agents get it. */
final class RequestKinds {
  private RequestKinds() {}

  static boolean continuesOpenTransaction(ShardRequest request) {
    return switch (request) {
      case ShardRequest.Execute execute ->
          execute.transaction() != null && !execute.transaction().mayBegin();
      case ShardRequest.Fetch _,
          ShardRequest.ClosePortal _,
          ShardRequest.AwaitSnapshot _,
          TakeCut _ ->
          true;
      case ShardRequest.End end ->
          switch (end.step()) {
            case LOCK_RESERVATIONS, COMMIT, COMMIT_WITH_DECISION, PREPARE, ROLLBACK, WITHDRAW ->
                true;
            // Prepared transactions and decisions survive a change of primary.
            case COMMIT_PREPARED, ROLLBACK_PREPARED, RESOLVE -> false;
          };
      default -> false;
    };
  }

  /** Tests for a request of the planner that any shard can answer, and that has no effect. */
  static boolean needsOnlyCatalogs(ShardRequest request) {
    return request instanceof ShardRequest.Describe describe && describe.transaction() == null
        || request instanceof ShardRequest.Execute execute
            && execute.buckets().isEmpty()
            && execute.transaction() == null
            && execute.call().statement().access() == Access.READ
            && execute.call().statement().effects().equals(Effects.READS_CATALOGS);
  }

  /** A draining shard can accept such a request, and can be waiting for its transaction's locks. */
  static boolean mayHoldLocks(ShardRequest request) {
    return request instanceof ShardRequest.End
        || request instanceof ShardRequest.Execute execute
            && execute.transaction() != null
            && execute.transaction().otherShardCount() > 0;
  }

  static boolean abortsWork(ShardRequest request) {
    return request instanceof ShardRequest.Cancel
        || request instanceof ReleaseCut
        || request instanceof ShardRequest.End end && end.step() == ShardRequest.Step.ROLLBACK;
  }
}
