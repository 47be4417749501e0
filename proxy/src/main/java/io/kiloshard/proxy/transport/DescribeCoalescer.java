package io.kiloshard.proxy.transport;

import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardStatement;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Lets the sessions of one event loop share a pending Describe. After a schema change every session
 * prepares its statements again, which would overflow the home shard's queue.
 */
public final class DescribeCoalescer {
  /** Bounds how long another session's lock wait delays this session's timeout or cancellation. */
  static final long MAX_WAIT_MILLIS = 1000;

  /** Everything that determines a description outside a transaction. */
  public record Key(ShardStatement statement, SessionSettings settings, long catalogVersion) {}

  private final Map<Key, CompletableFuture<Description>> pendingRequests = new HashMap<>();
  private final LongFunction<CompletableFuture<Void>> delayScheduler;

  DescribeCoalescer(LongFunction<CompletableFuture<Void>> delayScheduler) {
    this.delayScheduler = delayScheduler;
  }

  /**
   * Calls {@code sender} unless an equal pending request succeeds in time. Errors are not shared.
   */
  public CompletableFuture<Description> describeStatement(
      Key key, Supplier<CompletableFuture<Description>> sender) {
    CompletableFuture<Description> pending = pendingRequests.get(key);
    if (pending == null) {
      CompletableFuture<Description> request = sender.get();
      pendingRequests.put(key, request);
      return request.whenComplete((_, _) -> pendingRequests.remove(key));
    }
    return CompletableFuture.anyOf(pending, delayScheduler.apply(MAX_WAIT_MILLIS))
        .handle((_, _) -> pending.isDone() && !pending.isCompletedExceptionally())
        .thenCompose(succeeded -> succeeded ? pending : sender.get());
  }
}
