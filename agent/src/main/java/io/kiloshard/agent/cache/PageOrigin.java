package io.kiloshard.agent.cache;

import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import java.util.function.Consumer;

/** The proxy's connection that a shared page came from, and the shards of its event loop. */
interface PageOrigin {
  boolean ownsShard(int shardId);

  void dispatchRequest(ShardRequest request, Consumer<ShardReply> replySink);
}
