package io.kiloshard.proxy.engine;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps parsing and planning from delaying its event loop's other sessions. */
public final class PlanningTasks {
  /** Shorter text takes less than a millisecond. */
  static final int MIN_LENGTH = 8 << 10;

  private PlanningTasks() {}

  /**
   * Runs {@code task}, whose time grows with {@code sql} and which must use no session state. The
   * future completes on the session's event loop.
   */
  public static <T> CompletableFuture<T> runOffLoopIfLong(
      QueryContext context, String sql, Supplier<T> task) {
    return sql.length() < MIN_LENGTH
        ? CompletableFuture.supplyAsync(task, Runnable::run)
        : runOffLoop(context, task);
  }

  /** As {@link #runOffLoopIfLong}, for a task that blocks. */
  static <T> CompletableFuture<T> runOffLoop(QueryContext context, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread)
        .whenCompleteAsync((_, _) -> {}, context.getGateway().getEventLoop());
  }
}
