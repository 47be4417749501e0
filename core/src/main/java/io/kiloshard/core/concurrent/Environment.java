package io.kiloshard.core.concurrent;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The clocks, the randomness and the blocking calls of the proxy and the agent. They are the
 * system's, unless a simulation has bound its own to the calling thread. Secrets use {@code
 * SecureRandom} instead.
 */
public final class Environment {
  /** What a simulation supplies. */
  public interface Source {
    long getNanos();

    Instant getInstant();

    RandomGenerator getRandom();

    void sleepNanos(long nanos);

    /** Runs {@code task} outside any event loop. */
    void startBlockingTask(Runnable task);

    /** Runs the rest of the simulation until {@code future} is done. */
    void runUntilDone(CompletableFuture<?> future);
  }

  private static final ScopedValue<Source> SOURCE = ScopedValue.newInstance();

  private Environment() {}

  /** Reads the monotonic clock, as {@link System#nanoTime} does. */
  public static long getNanos() {
    return SOURCE.isBound() ? SOURCE.get().getNanos() : System.nanoTime();
  }

  /** Reads the wall clock. */
  public static Instant getInstant() {
    return SOURCE.isBound() ? SOURCE.get().getInstant() : Instant.now();
  }

  public static long getEpochMillis() {
    return SOURCE.isBound() ? getInstant().toEpochMilli() : System.currentTimeMillis();
  }

  /** Returns a generator that only the calling thread may use. */
  public static RandomGenerator getRandom() {
    return SOURCE.isBound() ? SOURCE.get().getRandom() : ThreadLocalRandom.current();
  }

  /** Blocks the caller. As {@link LockSupport#parkNanos} does, it can return early. */
  public static void sleepNanos(long nanos) {
    if (SOURCE.isBound()) {
      SOURCE.get().sleepNanos(nanos);
    } else {
      LockSupport.parkNanos(nanos);
    }
  }

  /** Runs {@code task}, which may block, on a new virtual thread. */
  public static void startBlockingTask(String name, Runnable task) {
    if (SOURCE.isBound()) {
      SOURCE.get().startBlockingTask(task);
    } else {
      Thread.ofVirtual().name(name).start(task);
    }
  }

  /**
   * Must precede a blocking wait for an event loop, because a simulation runs one thread at a time.
   */
  public static <T extends @Nullable Object> CompletableFuture<T> prepareWait(
      CompletableFuture<T> future) {
    if (SOURCE.isBound()) {
      SOURCE.get().runUntilDone(future);
    }
    return future;
  }

  /** Runs {@code task} on the calling thread, with {@code source} instead of the system's. */
  public static void runWith(Source source, Runnable task) {
    ScopedValue.where(SOURCE, source).run(task);
  }
}
