package io.kiloshard.agent.index;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.server.ShardExecutor;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import java.util.concurrent.CompletableFuture;

/** Runs autocommit statements on the shard of {@code runtime}, with the admission of a proxy's. */
record LocalSession(ShardRuntime runtime, SessionSettings settings) {
  /** Blocks the caller. */
  ShardReply executeCall(ShardCall call, BucketSet buckets, long schemaVersion) {
    var request =
        new ShardRequest.Execute(
            runtime.getShardId(),
            call,
            settings,
            null,
            buckets,
            schemaVersion,
            null,
            0,
            IndexFeed.HOLD_BUDGET_MILLIS,
            0);
    return runtime.awaitOnLoop(
        () -> {
          ShardExecutor executor = runtime.getService(ShardExecutor.class);
          if (!executor.acceptsNewWork()
              || !runtime.equals(runtime.getAgent().findShard(runtime.getShardId()))) {
            throw runtime.createClosedError();
          }
          var reply = new CompletableFuture<ShardReply>();
          executor.handleRequest(this, request, reply::complete);
          return reply;
        });
  }
}
