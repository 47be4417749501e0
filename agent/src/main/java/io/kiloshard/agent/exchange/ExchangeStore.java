package io.kiloshard.agent.exchange;

import io.kiloshard.core.shard.ExchangeCall.Read;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SpoolFile;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The exchange files of all shards of an agent. Thread-safe. Only {@link #readRows} blocks. */
final class ExchangeStore {
  private static final Executor WORKER = task -> Thread.ofVirtual().name("exchange").start(task);

  private record Key(int shardId, long exchangeId) {}

  /** The file is deleted when {@code origin}, a proxy's connection, closes. */
  private record Entry(ExchangeFile file, Object origin) {}

  private final SpoolFile.Storage storage;
  private final long maxBytes;
  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();

  ExchangeStore(SpoolFile.Storage storage) {
    this.storage = storage;
    maxBytes = storage.remainingBytes().get();
  }

  /** Runs {@code work}, which may block, and completes on {@code loop}, also after a failure. */
  static <T> CompletableFuture<T> runOffLoop(Executor loop, Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, WORKER).whenCompleteAsync((_, _) -> {}, loop);
  }

  long getUsedBytes() {
    return maxBytes - storage.remainingBytes().get();
  }

  ExchangeFile openFile(int shardId, long exchangeId, Object origin) {
    return entries
        .computeIfAbsent(
            new Key(shardId, exchangeId), _ -> new Entry(new ExchangeFile(storage), origin))
        .file();
  }

  boolean hasFile(int shardId, long exchangeId) {
    return entries.containsKey(new Key(shardId, exchangeId));
  }

  Result readRows(int shardId, Read read) {
    Entry entry = entries.get(new Key(shardId, read.partitions().exchangeId()));
    if (entry == null) {
      throw ExchangeLimits.createLostRowsError("shard " + shardId + " no longer has them");
    }
    return entry.file().readRows(read);
  }

  void deleteFile(int shardId, long exchangeId) {
    Entry entry = entries.remove(new Key(shardId, exchangeId));
    if (entry != null) {
      WORKER.execute(entry.file()::close);
    }
  }

  void deleteFiles(int shardId, Predicate<Object> isClosedOrigin) {
    entries.forEach(
        (key, entry) -> {
          if (key.shardId() == shardId && isClosedOrigin.test(entry.origin())) {
            deleteFile(shardId, key.exchangeId());
          }
        });
  }
}
