package io.kiloshard.core.concurrent;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A {@link ReadLimiter} for each key that has reads in progress. Confined to the event loop. */
public final class KeyedReadLimiter<K> {
  private final class Entry {
    final ReadLimiter limiter = new ReadLimiter(loop, permitTimeoutMillis);
    int readCount;
  }

  private final EventLoop loop;
  private final long permitTimeoutMillis;
  private final Map<K, Entry> entries = new HashMap<>();

  public KeyedReadLimiter(EventLoop loop, long permitTimeoutMillis) {
    this.loop = loop;
    this.permitTimeoutMillis = permitTimeoutMillis;
  }

  /** Calls {@code read} once fewer than {@code maxCount} others with {@code key} are running. */
  public <T> CompletableFuture<T> runRead(
      K key, int maxCount, Supplier<CompletableFuture<T>> read) {
    Entry entry = entries.computeIfAbsent(key, _ -> new Entry());
    entry.readCount++;
    return entry
        .limiter
        .runRead(maxCount, read)
        .whenComplete(
            (_, _) -> {
              if (--entry.readCount == 0) {
                entries.remove(key);
              }
            });
  }
}
