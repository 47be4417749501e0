package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TransactionId;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Connects a {@link PartTable} to its event loop and its PostgreSQL. */
record RuntimePartHost(ShardResources shard) implements PartTable.Host {
  private static final ShardStatement SELECT_DECISION =
      Command.createStatement(
          """
          SELECT coalesce(timestamps[pg_catalog.array_position(transaction_ids, $1::uuid)], %d)
            FROM kiloshard.decisions WHERE $1::uuid = ANY (transaction_ids) LIMIT 1
          """
              .formatted(PreparedName.VERSION_1_TIMESTAMP));

  @Override
  public boolean isOpen() {
    return shard.runtime().isOpen();
  }

  @Override
  public long getNanos() {
    return Environment.getNanos();
  }

  @Override
  public long getCommitCounter() {
    return shard.commitCounter().getValue();
  }

  @Override
  public CompletableFuture<OptionalLong> readDecision(TransactionId id) {
    var query = new Command(SELECT_DECISION, Parameters.ofText(id.toString()));
    return shard
        .pool()
        .runReserved(BackendPool.SUPERUSER_SETTINGS, query)
        .thenApply(
            _ ->
                query.getRows().rowCount() == 0
                    ? OptionalLong.empty()
                    : OptionalLong.of(Long.parseLong(query.getFirstValue())));
  }

  @Override
  public void scheduleTask(Runnable task, long delayMillis) {
    shard.runtime().getEventLoop().schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void restartOnFailure(CompletableFuture<?> step) {
    shard.restartOnFailure(step);
  }
}
