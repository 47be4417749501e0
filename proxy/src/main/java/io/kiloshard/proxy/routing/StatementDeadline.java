package io.kiloshard.proxy.routing;

import io.kiloshard.core.clock.TimeInterval;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ShardReply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** The end of a session's {@code statement_timeout}. Confined to the event loop. */
final class StatementDeadline {
  /** In cluster time, or 0 if requests carry no deadline. */
  private long deadlineTime;

  private long deadlineNanos;

  void start(TimeInterval now, long timeoutMillis) {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    deadlineTime = now.isKnown() ? now.latest() + timeoutNanos : 0;
    deadlineNanos = Environment.getNanos() + timeoutNanos;
  }

  void clear() {
    deadlineTime = 0;
  }

  /**
   * Sends an autocommit request with the deadline that {@code sender} is given. After a frozen
   * counter, the cluster time is too low until the next sample. A request that expires before the
   * proxy's own timer is therefore sent again without a deadline.
   */
  CompletableFuture<ShardReply> sendRequest(LongFunction<CompletableFuture<ShardReply>> sender) {
    if (deadlineTime == 0) {
      return sender.apply(0);
    }
    long requestDeadlineNanos = deadlineNanos;
    return sender
        .apply(deadlineTime)
        .thenCompose(
            reply ->
                reply instanceof ShardReply.Failed failed
                        && failed.isExpiry()
                        && Environment.getNanos() - requestDeadlineNanos < 0
                    ? sender.apply(0)
                    : CompletableFuture.completedFuture(reply));
  }
}
