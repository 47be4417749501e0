package io.kiloshard.agent.cache;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.ShardRequest;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The tables that schema changes have just locked exclusively on one shard. Their statements wait
 * in the agent, because in PostgreSQL each would fail a batch and then occupy a backend. See
 * journal/ddl-under-load.md. Confined to the event loop.
 */
final class SchemaLocks {
  /** A longer wait continues in PostgreSQL, where the deadlock detector sees it. */
  private static final long MAX_WAIT_MILLIS = 1_000;

  private final EventLoop loop;
  private final Map<TableName, CompletableFuture<Void>> releasesByTable = new HashMap<>();

  SchemaLocks(EventLoop loop) {
    this.loop = loop;
  }

  void addLock(TableName table) {
    var release = new CompletableFuture<Void>();
    if (releasesByTable.putIfAbsent(table, release) == null) {
      loop.schedule(
          () -> {
            releasesByTable.remove(table, release);
            release.complete(null);
          },
          MAX_WAIT_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  /** The waiting statements continue in a later task. */
  void removeLock(TableName table) {
    CompletableFuture<Void> release = releasesByTable.remove(table);
    if (release != null) {
      loop.execute(() -> release.complete(null));
    }
  }

  /** Only PostgreSQL enforces a client's {@code lock_timeout}, so such a request does not wait. */
  CompletableFuture<Void> awaitRelease(ShardRequest.Execute request) {
    for (var lock : releasesByTable.entrySet()) {
      if (request.call().statement().effects().listsTable(lock.getKey())
          && !request.settings().getValues().containsKey("lock_timeout")) {
        return lock.getValue();
      }
    }
    return Deliveries.DELIVERED;
  }
}
