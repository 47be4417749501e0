package io.kiloshard.proxy.transaction;

import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.core.shard.ShardRequest.TakeCut;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardTransport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Copies a cut that holds all commits into exported snapshots, which outlast that hold. */
public final class CutExport {
  private static final int TIMEOUT_MILLIS = 500;

  /** The held cut has ordered all commits already, so these requests wait for none. */
  private static final long LOWEST_TIMESTAMP = 1;

  private CutExport() {}

  /**
   * Returns the copy of {@code held}. It lacks the shards that did not answer, or whose hold ended
   * before their export, and those refuse its statements. The future never fails.
   */
  public static CompletableFuture<Cut> exportCut(
      ShardTransport transport, Cut held, List<Integer> shardIds, TableSet tables) {
    var copy = new Cut(transport, shardIds);
    var exportedShardIds = new ArrayList<Integer>();
    CompletableFuture<?> exports =
        Futures.mapConcurrently(
            shardIds,
            shardId ->
                sendInOrder(
                        transport,
                        List.of(
                            new ReserveCut(
                                shardId,
                                copy.getId(),
                                tables,
                                false,
                                false,
                                true,
                                TIMEOUT_MILLIS,
                                false,
                                false),
                            new TakeCut(shardId, copy.getId(), LOWEST_TIMESTAMP),
                            // This succeeds only if the hold has lasted.
                            new TakeCut(shardId, held.getId(), LOWEST_TIMESTAMP)))
                    .thenApply(isExported -> isExported && exportedShardIds.add(shardId)));
    return CompletableFuture.anyOf(exports, transport.scheduleDelay(TIMEOUT_MILLIS))
        .thenApply(
            _ -> {
              copy.retainShards(exportedShardIds);
              return copy;
            });
  }

  private static CompletableFuture<Boolean> sendInOrder(
      ShardTransport transport, List<ShardRequest> requests) {
    return requests.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : transport
            .sendRequest(requests.getFirst())
            .thenCompose(
                reply ->
                    reply instanceof ShardReply.Completed
                        ? sendInOrder(transport, requests.subList(1, requests.size()))
                        : CompletableFuture.completedFuture(false));
  }
}
