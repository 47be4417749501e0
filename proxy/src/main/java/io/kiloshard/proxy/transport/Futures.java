package io.kiloshard.proxy.transport;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Combinators for futures that complete on one event loop. */
public final class Futures {
  private Futures() {}

  /** Turns an exception that {@code action} throws into a failed future. */
  public static <T> CompletableFuture<T> callSafely(Supplier<CompletableFuture<T>> action) {
    try {
      return action.get();
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Starts all actions at once. Even after a failure, it completes only when all have ended. */
  public static <T, R> CompletableFuture<List<R>> mapConcurrently(
      Collection<T> inputs, Function<T, CompletableFuture<R>> action) {
    var futures = new ArrayList<CompletableFuture<R>>(inputs.size());
    for (T input : inputs) {
      futures.add(callSafely(() -> action.apply(input)));
    }
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Starts each action after the previous one has succeeded. */
  public static <T> CompletableFuture<Void> runSequentially(
      Collection<T> inputs, Function<T, CompletableFuture<?>> action) {
    CompletableFuture<Void> chain = CompletableFuture.completedFuture(null);
    for (T input : inputs) {
      chain = chain.thenCompose(_ -> discardValue(action.apply(input)));
    }
    return chain;
  }

  /** Completes once the calling event loop has served its ready sockets, or at once without one. */
  public static CompletableFuture<Void> yieldEventLoop() {
    EventExecutor loop = ThreadExecutorMap.currentExecutor();
    if (loop == null) {
      return CompletableFuture.allOf();
    }
    var resumed = new CompletableFuture<Void>();
    // A plain task would run before the next poll.
    loop.schedule(() -> resumed.complete(null), 0, TimeUnit.NANOSECONDS);
    return resumed;
  }

  public static CompletableFuture<Void> discardValue(CompletableFuture<?> future) {
    return CompletableFuture.allOf(future);
  }
}
