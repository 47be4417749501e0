package io.kiloshard.proxy.transaction;

import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Exports a snapshot of each shard for a SERIALIZABLE transaction, which later imports one. */
final class SerializableSnapshots {
  private static final long SILENCE_MILLIS = 1000;

  private SerializableSnapshots() {}

  /**
   * The result lacks the shards that are unavailable or have no backend to spare. The future never
   * fails.
   */
  static CompletableFuture<Cut> exportSnapshots(ShardClient client) {
    List<Integer> shardIds =
        client.listOwnerShardIds().stream().filter(id -> client.getOutageNanos(id) < 0).toList();
    var cut = new Cut(client, shardIds);
    var exportedShardIds = new ArrayList<Integer>();
    CompletableFuture<?> exports =
        Futures.mapConcurrently(
            shardIds,
            shardId ->
                client
                    .sendRequest(ReserveCut.ofSerializable(shardId, cut.getId()))
                    .thenApply(
                        reply ->
                            reply instanceof ShardReply.Completed completed
                                && completed.commandTag().equals(ReserveCut.SERIALIZABLE_TAG)
                                && exportedShardIds.add(shardId)));
    return CompletableFuture.anyOf(exports, client.scheduleDelay(SILENCE_MILLIS))
        .thenApply(
            _ -> {
              cut.retainShards(exportedShardIds);
              return cut;
            });
  }
}
