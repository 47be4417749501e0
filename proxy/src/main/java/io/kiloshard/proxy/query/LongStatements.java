package io.kiloshard.proxy.query;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps the parsing and planning of a long statement from delaying its event loop's other sessions.
 */
public final class LongStatements {
  /** Shorter text takes less than a millisecond. */
  private static final int MIN_LENGTH = 8 << 10;

  private LongStatements() {}

  /**
   * Runs {@code task}, whose time grows with {@code sql} and which must use no session state. The
   * future completes on the session's event loop.
   */
  public static <T> CompletableFuture<T> runTask(
      QueryContext context, String sql, Supplier<T> task) {
    return sql.length() < MIN_LENGTH
        ? CompletableFuture.supplyAsync(task, Runnable::run)
        : CompletableFuture.supplyAsync(task, Thread::startVirtualThread)
            .whenCompleteAsync((_, _) -> {}, context.getGateway().getEventLoop());
  }
}
