package io.kiloshard.proxy.transaction;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The snapshot of each shard for a SERIALIZABLE transaction, which later imports one. */
final class SerializableSnapshots {
  private static final long SILENCE_MILLIS = 1000;

  private record Read(TableSet tables, BucketSet buckets) {}

  private final Cut cut;
  private final boolean isDeferrable;

  /**
   * The shards whose snapshot may be a later one: those with an agent of an earlier release, and
   * those on which a DEFERRABLE transaction would still be waiting for a writer.
   */
  private final Set<Integer> uncheckedShardIds = new HashSet<>();

  /**
   * What the transaction has read without a commit since the exports. Later commits do not matter.
   */
  private final Set<Read> checkedReads = new HashSet<>();

  private long endNanos;

  private SerializableSnapshots(Cut cut, boolean isDeferrable) {
    this.cut = cut;
    this.isDeferrable = isDeferrable;
  }

  /**
   * The result lacks the shards that are unavailable or have no backend to spare. The future never
   * fails.
   */
  static CompletableFuture<SerializableSnapshots> exportSnapshots(
      ShardClient client, boolean isDeferrable) {
    List<Integer> shardIds =
        client.listOwnerShardIds().stream().filter(id -> client.getOutageNanos(id) < 0).toList();
    var snapshots = new SerializableSnapshots(new Cut(client, shardIds), isDeferrable);
    var exportedShardIds = new ArrayList<Integer>();
    var silentShardIds = new HashSet<>(shardIds);
    var outdatedShardIds = new ArrayList<Integer>();
    CompletableFuture<?> exports =
        Futures.mapConcurrently(
            shardIds,
            shardId -> {
              var request = ReserveCut.ofSerializable(shardId, snapshots.cut.getId(), isDeferrable);
              return client
                  .sendRequest(request)
                  .thenApply(
                      reply -> {
                        if (reply instanceof ShardReply.Completed completed) {
                          boolean isExported =
                              completed.commandTag().equals(request.getSerializableTag());
                          (isExported ? exportedShardIds : outdatedShardIds).add(shardId);
                        }
                        return silentShardIds.remove(shardId);
                      });
            });
    return CompletableFuture.anyOf(exports, client.scheduleDelay(SILENCE_MILLIS))
        .thenApply(
            _ -> {
              snapshots.uncheckedShardIds.addAll(outdatedShardIds);
              snapshots.uncheckedShardIds.addAll(isDeferrable ? silentShardIds : Set.of());
              snapshots.endNanos = System.nanoTime();
              snapshots.cut.retainShards(exportedShardIds);
              return snapshots;
            });
  }

  Cut getCut() {
    return cut;
  }

  boolean isDeferrable() {
    return isDeferrable;
  }

  boolean hasExport(int shardId) {
    return cut.getShardIds().contains(shardId);
  }

  /**
   * Tests whether the shard takes a later snapshot, so that its replies need {@link #checkReply}.
   */
  boolean needsCheck(int shardId) {
    return !hasExport(shardId) && !uncheckedShardIds.contains(shardId);
  }

  /**
   * Sends a request through {@code sender}, which must apply the given function to it. Replaces the
   * reply by 40001 if its rows may have had a commit between the exports and the shard's snapshot.
   */
  CompletableFuture<ShardReply> checkReply(
      Function<UnaryOperator<ShardRequest>, CompletableFuture<ShardReply>> sender) {
    var reads = new ArrayList<Read>(1);
    return sender
        .apply(
            request -> {
              if (!(request instanceof ShardRequest.Execute execute)) {
                return request;
              }
              reads.add(
                  new Read(
                      execute.call().statement().effects().getAccessedTables(), execute.buckets()));
              return execute.withReadScope(ReadScope.ALL_COMMITS);
            })
        .thenApply(reply -> checkedReads.containsAll(reads) ? reply : checkCommits(reply, reads));
  }

  private ShardReply checkCommits(ShardReply reply, List<Read> reads) {
    if (!(reply instanceof ShardReply.Completed completed)) {
      return reply;
    }
    boolean isQuiet = ReadScope.precedesStart(completed.quietNanos(), System.nanoTime() - endNanos);
    if (isQuiet) {
      checkedReads.addAll(reads);
    }
    return !isQuiet
        ? new ShardReply.Failed(
            new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the shard could not keep the snapshot of the transaction's first query, and has had a commit since")
                .withHint("Retry the transaction, or read a table in its first query."))
        : reply;
  }
}
