package io.kiloshard.proxy.transaction;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ShardRequest.ReleaseCut;
import io.kiloshard.proxy.transport.ShardTransport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A state of several shards that has each transaction whole or not at all. */
public final class Cut {
  final Set<Integer> refusedShardIds = new HashSet<>();

  /** Those of {@link #refusedShardIds} that are not being served, or whose connection was lost. */
  final Set<Integer> unavailableShardIds = new HashSet<>();

  private final long id = Environment.getRandom().nextLong(1, Long.MAX_VALUE);
  private final ShardTransport transport;
  private List<Integer> shardIds;
  private int readerCount = 1;

  Cut(ShardTransport transport, List<Integer> shardIds) {
    this.transport = transport;
    this.shardIds = shardIds;
  }

  public long getId() {
    return id;
  }

  List<Integer> getShardIds() {
    return shardIds;
  }

  void addReader() {
    readerCount++;
  }

  /** Releases the cut of a single reader on all shards but {@code keptShardIds}. */
  public void retainShards(List<Integer> keptShardIds) {
    shardIds.stream()
        .filter(shardId -> !keptShardIds.contains(shardId))
        .forEach(shardId -> transport.sendRequest(new ReleaseCut(shardId, id)));
    shardIds = shardIds.stream().filter(keptShardIds::contains).toList();
  }

  /** Each reader calls this once. An agent that misses it releases when the connection closes. */
  public void release() {
    if (--readerCount == 0) {
      shardIds.forEach(shardId -> transport.sendRequest(new ReleaseCut(shardId, id)));
    }
  }
}
