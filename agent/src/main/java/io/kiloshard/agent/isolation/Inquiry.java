package io.kiloshard.agent.isolation;

import io.kiloshard.agent.isolation.Decision.Outcome;
import io.kiloshard.core.shard.PreparedName;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Asks all decision shards of a transaction at once. Any answer but PREPARED is conclusive, so an
 * unreachable shard matters only if all others are prepared.
 */
final class Inquiry {
  private final CompletableFuture<Decision> result = new CompletableFuture<>();
  private @Nullable Throwable firstFailure;
  private int pendingCount;
  private long timestamp;

  private Inquiry(int shardCount) {
    pendingCount = shardCount;
  }

  /** The result is never PREPARED. It fails if the answer depends on an unreachable shard. */
  static CompletableFuture<Decision> send(
      PreparedName name, IntFunction<CompletableFuture<Decision>> sender) {
    var inquiry = new Inquiry(name.decisionShardIds().size());
    for (int shardId : name.decisionShardIds()) {
      sender.apply(shardId).whenComplete(inquiry::addAnswer);
    }
    return inquiry.result;
  }

  private void addAnswer(Decision answer, @Nullable Throwable failure) {
    if (failure != null) {
      firstFailure = firstFailure == null ? failure : firstFailure;
    } else if (answer.outcome() == Outcome.PREPARED) {
      timestamp = Math.max(timestamp, answer.timestamp());
    } else {
      result.complete(answer);
    }
    if (--pendingCount > 0) {
      return;
    }
    if (firstFailure == null) {
      result.complete(new Decision(Outcome.COMMITTED, timestamp));
    } else {
      result.completeExceptionally(firstFailure);
    }
  }
}
