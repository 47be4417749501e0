package io.kiloshard.proxy.engine.exchange;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ExchangeCall;
import io.kiloshard.core.shard.PartitionSizes;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.plan.ResultColumn;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** What the proxy knows about the rows that one stage has stored in the agents. */
final class StageOutput {
  private static final int MAX_RELEASE_ATTEMPTS = 60;

  final long exchangeId = Environment.getRandom().nextLong();
  final PartitionSizes sizes = new PartitionSizes();

  /** The shards that may have a file. */
  private final Set<Integer> usedShardIds = new HashSet<>();

  private final Set<Integer> shardIdsWithRows = new TreeSet<>();

  /** Must precede the first fetch from a task's portal. */
  void addShard(int shardId) {
    usedShardIds.add(shardId);
  }

  void addSizes(int shardId, RowBatch encodedSizes) {
    if (sizes.addSizes(encodedSizes) > 0) {
      shardIdsWithRows.add(shardId);
    }
  }

  ExchangeCall.Input createInput(
      PartitionRange range, int batchBytes, int firstParameterIndex, List<ResultColumn> columns) {
    long byteCount = sizes.countBytes(range.start(), range.end());
    return new ExchangeCall.Input(
        new ExchangeCall.Partitions(exchangeId, range.start(), range.end()),
        byteCount == 0 ? List.of() : List.copyOf(shardIdsWithRows),
        byteCount,
        batchBytes,
        firstParameterIndex,
        ResultColumn.listElementTypes(columns),
        range.slice());
  }

  /** Deletes the rows in the background. No task may be running. */
  void releaseRows(ShardGateway gateway) {
    usedShardIds.forEach(shardId -> sendRelease(gateway, shardId, 1));
    usedShardIds.clear();
  }

  /** An overloaded proxy refuses the call. An agent that is unreachable deletes the rows itself. */
  private void sendRelease(ShardGateway gateway, int shardId, int attemptNumber) {
    gateway
        .createBackgroundGateway()
        .withoutValidation()
        .executeOnShard(shardId, ShardCall.ofExchange(new ExchangeCall.Release(exchangeId)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null && attemptNumber < MAX_RELEASE_ATTEMPTS) {
                CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, gateway.getEventLoop())
                    .execute(() -> sendRelease(gateway, shardId, attemptNumber + 1));
              }
            });
  }
}
