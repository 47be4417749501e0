package io.kiloshard.proxy.engine;

import io.kiloshard.proxy.transport.Futures;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Keeps thousands of sessions from planning one statement at once, as after a start or a schema
 * change. Thread-safe.
 */
final class ConcurrentPlannings {
  static final int MAX_PLANNER_COUNT = 4;

  /** The planners can wait for a table lock that a waiting session holds. */
  private static final long MAX_WAIT_MILLIS = 500;

  /** The sessions that missed the cache before any of them had finished its planning. */
  private record Group(AtomicInteger sessionCount, CompletableFuture<Void> firstEnd) {}

  private final Map<Object, Group> groupsByKey = new ConcurrentHashMap<>();

  /**
   * Runs {@code planner}, unless enough sessions are planning {@code key}. In that case {@code
   * retry} runs on {@code eventLoop} once one of them has finished, and usually finds its plan.
   */
  <T> CompletableFuture<T> planOrWait(
      Object key,
      Executor eventLoop,
      Supplier<CompletableFuture<T>> planner,
      Supplier<CompletableFuture<T>> retry) {
    Group group =
        groupsByKey.computeIfAbsent(
            key, _ -> new Group(new AtomicInteger(), new CompletableFuture<>()));
    if (group.sessionCount().incrementAndGet() > MAX_PLANNER_COUNT) {
      return group
          .firstEnd()
          .completeOnTimeout(null, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS)
          .thenComposeAsync(_ -> retry.get(), eventLoop);
    }
    return Futures.callSafely(planner)
        .whenComplete(
            (_, _) -> {
              groupsByKey.remove(key, group);
              group.firstEnd().complete(null);
            });
  }
}
