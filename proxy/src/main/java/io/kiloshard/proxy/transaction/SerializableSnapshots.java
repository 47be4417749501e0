package io.kiloshard.proxy.transaction;

import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The snapshot of each shard for a SERIALIZABLE transaction, which later imports one. */
record SerializableSnapshots(Cut cut, boolean isDeferrable) {
  private static final long SILENCE_MILLIS = 1000;

  /**
   * The result lacks the shards that are unavailable, have no backend to spare, or are still
   * waiting for a safe snapshot. The future never fails.
   */
  static CompletableFuture<SerializableSnapshots> exportSnapshots(
      ShardClient client, boolean isDeferrable) {
    List<Integer> shardIds =
        client.listOwnerShardIds().stream().filter(id -> client.getOutageNanos(id) < 0).toList();
    var cut = new Cut(client, shardIds);
    var exportedShardIds = new ArrayList<Integer>();
    CompletableFuture<?> exports =
        Futures.mapConcurrently(
            shardIds,
            shardId -> {
              var request = ReserveCut.ofSerializable(shardId, cut.getId(), isDeferrable);
              return client
                  .sendRequest(request)
                  .thenApply(
                      reply ->
                          reply instanceof ShardReply.Completed && exportedShardIds.add(shardId));
            });
    return CompletableFuture.anyOf(exports, client.scheduleDelay(SILENCE_MILLIS))
        .thenApply(
            _ -> {
              cut.retainShards(exportedShardIds);
              return new SerializableSnapshots(cut, isDeferrable);
            });
  }

  boolean hasExport(int shardId) {
    return cut.getShardIds().contains(shardId);
  }
}
