package io.kiloshard.agent.execution;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement.Access;

/** Decides whether a shard may run a statement now. Confined to the event loop. */
final class Admission {
  private Admission() {}

  /** Runs {@code action} once the statement is admitted, or finishes the statement instead. */
  static void admitStatement(
      ShardResources shard, PendingStatement statement, boolean inCatalogChange, Runnable action) {
    if (statement.isFinished()) {
      return;
    }
    Access access = statement.getAccess();
    if (inCatalogChange || access == Access.DDL || access == Access.TRANSACTION_CONTROL) {
      action.run();
      return;
    }
    if (shard.barrier().isRaised()) {
      shard.barrier().runWhenLowered(() -> admitStatement(shard, statement, false, action));
      return;
    }
    Execute request = statement.request;
    Catalog catalog = shard.runtime().getCatalog();
    if (request.catalogVersion() < catalog.version()) {
      statement.finish(new NotExecuted(Reason.STALE_CATALOG));
    } else if (request.catalogVersion() > catalog.version()
        || request.buckets().isEmpty() && !catalog.shardIds().contains(request.shardId())) {
      statement.finish(new NotExecuted(Reason.UNAVAILABLE));
    } else {
      statement.admittedCatalog = catalog;
      action.run();
    }
  }
}
