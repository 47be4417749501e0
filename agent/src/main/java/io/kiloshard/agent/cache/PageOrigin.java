package io.kiloshard.agent.cache;

import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import java.util.function.Consumer;

/** The proxy's connection that a shared page came from, and the shards of its event loop. */
interface PageOrigin {
  boolean ownsShard(int shardId);

  /** See {@link PageSource#isDiskBound}. The shards of this agent stand for all. */
  boolean isDiskBound();

  void dispatchRequest(ShardRequest request, Consumer<ShardReply> replySink);
}
