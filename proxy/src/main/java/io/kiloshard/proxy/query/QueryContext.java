package io.kiloshard.proxy.query;

import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.proxy.gateway.ShardGateway;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a statement needs from its session. All calls happen on the session's event loop. */
public interface QueryContext {
  ShardGateway getGateway();

  SessionSettings getSettings();

  /** Returns the schema names in {@code search_path}, with {@code $user} replaced. */
  List<String> getSearchPath();

  /** Returns the value of {@code now()}, in microseconds since the Unix epoch. */
  long getTransactionStartMicros();

  /** Whether the statement is part of an explicit or implicit multi-statement transaction. */
  boolean isInTransactionBlock();

  /** Returns unique IDs whose bucket bits are zero. The caller adds each row's bucket. */
  CompletableFuture<long[]> allocateIds(int count);
}
