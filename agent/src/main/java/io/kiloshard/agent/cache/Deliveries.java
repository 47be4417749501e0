package io.kiloshard.agent.cache;

import java.util.concurrent.CompletableFuture;

/** Combines futures that never fail, without an allocation for those that are complete. */
final class Deliveries {
  static final CompletableFuture<Void> DELIVERED = CompletableFuture.completedFuture(null);

  private Deliveries() {}

  static CompletableFuture<Void> combine(
      CompletableFuture<Void> first, CompletableFuture<Void> second) {
    if (first.isDone()) {
      return second;
    }
    return second.isDone() ? first : CompletableFuture.allOf(first, second);
  }

  static void runAfter(CompletableFuture<Void> delivery, Runnable action) {
    if (delivery.isDone()) {
      action.run();
    } else {
      delivery.thenRun(action);
    }
  }
}
