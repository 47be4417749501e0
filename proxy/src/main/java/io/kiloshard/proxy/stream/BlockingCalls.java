package io.kiloshard.proxy.stream;

import io.kiloshard.core.error.SqlException;
import io.netty.channel.EventLoop;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Passes control between a session's event loop and the virtual threads that use slots. */
public record BlockingCalls(EventLoop loop) {
  /** Runs {@code task} on a virtual thread. The result completes on the event loop. */
  public <T> CompletableFuture<T> runOffLoop(Callable<T> task) {
    var result = new CompletableFuture<T>();
    Thread.startVirtualThread(
        () -> {
          try {
            T value = task.call();
            loop.execute(() -> result.complete(value));
          } catch (Throwable e) {
            loop.execute(() -> result.completeExceptionally(e));
          }
        });
    return result;
  }

  /** Starts {@code task} on the event loop, and blocks for its result. */
  public <T> T awaitOnLoop(Supplier<CompletableFuture<T>> task) {
    try {
      return CompletableFuture.supplyAsync(task, loop).thenCompose(future -> future).join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }
}
