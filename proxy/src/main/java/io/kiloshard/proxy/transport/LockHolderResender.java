package io.kiloshard.proxy.transport;

import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Execute;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Resends a request that {@link RequestKinds#mayHoldLocks may hold locks} after a standby's agent
 * has refused it. During a drain, other requests' refusals could otherwise direct each of its
 * retries to a standby. Confined to the event loop.
 */
final class LockHolderResender {
  /** The requests that await their first reply and have not been aborted. */
  private final Set<ShardRequest> requests = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Returns {@code firstReply}, or the result of {@code resender} if that reply is a refusal. */
  CompletableFuture<ShardReply> resendOnRefusal(
      ShardRequest request,
      CompletableFuture<ShardReply> firstReply,
      Supplier<CompletableFuture<ShardReply>> resender) {
    requests.add(request);
    return firstReply.thenCompose(
        reply -> requests.remove(request) && reply.isUnavailable() ? resender.get() : firstReply);
  }

  /** A statement that followed its cancellation or rollback would run, and keep its locks. */
  void recordAbort(ShardRequest abort) {
    if (!requests.isEmpty()) {
      requests.removeIf(request -> request instanceof Execute execute && isAborted(execute, abort));
    }
  }

  private static boolean isAborted(Execute execute, ShardRequest abort) {
    return abort.shardId() == execute.shardId()
        && switch (abort) {
          case ShardRequest.Cancel cancel -> cancel.queryId() == execute.queryId();
          case ShardRequest.End end ->
              execute.transaction() != null
                  && execute.transaction().id().equals(end.transactionId());
          default -> false;
        };
  }
}
