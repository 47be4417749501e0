package io.kiloshard.agent.escrow;

import io.kiloshard.agent.admission.LockProbe;
import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.shard.TransactionId;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A wait for other transactions in the agent. Like a lock wait, it ends by abort or lock_timeout.
 */
final class RequestWait {
  /** What a request waits for. {@code signal} is notified when that may have changed. */
  record Obstacle(Signal signal, Supplier<Collection<TransactionId>> blockers) {}

  /** Completes in the task in which {@code check} returned null. */
  final CompletableFuture<Void> end = new CompletableFuture<>();

  private final ShardResources shard;
  private final PendingRequest request;
  private final Supplier<@Nullable Obstacle> check;
  private @Nullable Obstacle obstacle;
  private @Nullable Future<?> lockTimer;

  RequestWait(ShardResources shard, PendingRequest request, Supplier<@Nullable Obstacle> check) {
    this.shard = shard;
    this.request = request;
    this.check = check;
  }

  Collection<TransactionId> listBlockers() {
    return obstacle == null ? List.of() : obstacle.blockers().get();
  }

  void checkObstacle() {
    if (end.isDone() || !shard.runtime().isOpen()) {
      return;
    }
    obstacle = request.abortError == null ? check.get() : null;
    if (obstacle != null) {
      obstacle.signal().addListener(this::checkObstacle);
      request.beginExecution(WaitReason.ESCROW);
      request.abortHandler = this::checkObstacle;
      if (lockTimer == null && request instanceof PendingStatement statement) {
        lockTimer =
            new LockProbe(shard.pool(), shard.runtime().getEventLoop())
                .scheduleLockTimeout(
                    statement, () -> request.abort(LockProbe.createTimeoutError()));
      }
      return;
    }
    request.abortHandler = null;
    if (lockTimer != null) {
      lockTimer.cancel(false);
    }
    if (request.abortError != null) {
      end.completeExceptionally(request.abortError);
    } else {
      end.complete(null);
    }
  }
}
