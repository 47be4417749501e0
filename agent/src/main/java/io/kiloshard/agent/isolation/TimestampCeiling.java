package io.kiloshard.agent.isolation;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a bound of all timestamps in the shard's WAL, before the commits that use them. The next
 * agent epoch continues above it, so timestamps increase even without a physical clock. Confined to
 * the event loop.
 */
public final class TimestampCeiling {
  /** How far the ceiling, and so a recovered clock, can be above the last issued timestamp. */
  public static final long MAX_LEAD_NANOS = 250_000_000;

  private static final CompletableFuture<Void> COVERED = CompletableFuture.allOf();

  private final LongFunction<CompletableFuture<Void>> writer;
  private long ceiling;

  /** One write runs at a time, so that the stored value never decreases. */
  private @Nullable CompletableFuture<Void> pendingWrite;

  TimestampCeiling(long storedCeiling, LongFunction<CompletableFuture<Void>> writer) {
    ceiling = storedCeiling;
    this.writer = writer;
  }

  /** Completes when a commit with {@code timestamp} may be sent to PostgreSQL. */
  public CompletableFuture<Void> awaitCoverage(long timestamp) {
    CompletableFuture<Void> write = pendingWrite;
    // Raising it early keeps the write off the path of a steady stream of commits.
    if (write == null && timestamp > ceiling - MAX_LEAD_NANOS / 4) {
      write = raiseCeiling(timestamp + MAX_LEAD_NANOS);
    }
    return timestamp <= ceiling || write == null
        ? COVERED
        : write.thenCompose(_ -> awaitCoverage(timestamp));
  }

  private CompletableFuture<Void> raiseCeiling(long newCeiling) {
    var write = new CompletableFuture<Void>();
    pendingWrite = write;
    writer
        .apply(newCeiling)
        .thenRun(
            () -> {
              ceiling = newCeiling;
              pendingWrite = null;
              write.complete(null);
            });
    return write;
  }
}
