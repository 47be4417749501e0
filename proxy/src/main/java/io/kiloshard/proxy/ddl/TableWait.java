package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Waits for the long transactions on a table, before a statement with CONCURRENTLY locks it. A lock
 * request would make other statements queue for that time.
 */
final class TableWait {
  /** A transaction is long if it has the table's lock at both ends of this interval. */
  private static final long POLL_INTERVAL_MILLIS = 200;

  /** Overlapping long transactions never leave a pause, so the lock follows this many sets. */
  private static final int MAX_ROUND_COUNT = 3;

  private static final String LIST_HOLDERS_SQL =
      """
      SELECT DISTINCT virtualtransaction FROM pg_catalog.pg_locks
       WHERE granted AND relation = pg_catalog.to_regclass($1) AND mode = ANY ($2::pg_catalog.text::pg_catalog.text[])
         AND pid IS DISTINCT FROM pg_catalog.pg_backend_pid()
      """;

  /** The lock modes of the transactions to wait for. */
  enum Holders {
    WRITERS("{RowExclusiveLock}"),
    READERS_AND_WRITERS("{AccessShareLock,RowShareLock,RowExclusiveLock}");

    private final String modes;

    Holders(String modes) {
      this.modes = modes;
    }
  }

  private final ShardGateway gateway;
  private final ShardCall listHolders;
  private final long timeoutMillis;
  private final long startNanos = Environment.getNanos();
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private int roundCount;

  private TableWait(ShardGateway gateway, ShardCall listHolders, long timeoutMillis) {
    this.gateway = gateway;
    this.listHolders = listHolders;
    this.timeoutMillis = timeoutMillis;
  }

  /**
   * Waits for readers and writers, and fails with 55P03 after the session's {@code lock_timeout}.
   */
  static CompletableFuture<Void> awaitLongTransactions(QueryContext context, TableName table) {
    return awaitHolders(
            context.getGateway(),
            table,
            Holders.READERS_AND_WRITERS,
            MoveWait.getLockTimeoutMillis(context))
        .thenAccept(
            hasEnded -> {
              if (!hasEnded) {
                throw new SqlException(
                    SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
              }
            });
  }

  /** Returns false if a transaction outlasts {@code timeoutMillis}. */
  static CompletableFuture<Boolean> awaitHolders(
      ShardGateway gateway, TableName table, Holders holders, long timeoutMillis) {
    var wait =
        new TableWait(
            gateway.withoutValidation(),
            ShardCall.ofText(Access.READ, LIST_HOLDERS_SQL, table.toSql(), holders.modes)
                .withEffects(new Effects(List.of(), List.of(), Set.of())),
            timeoutMillis);
    wait.pollShards(Set.of(), Set.of());
    return wait.end;
  }

  /** {@code awaited} are the long transactions of this round, and {@code previous} all holders. */
  private void pollShards(Set<String> awaited, Set<String> previous) {
    Futures.callSafely(this::queryHolders)
        .thenAccept(current -> checkHolders(awaited, previous, current))
        .exceptionally(
            failure -> {
              end.completeExceptionally(failure);
              return null;
            });
  }

  private void checkHolders(Set<String> awaited, Set<String> previous, Set<String> current) {
    var remaining = new HashSet<>(awaited);
    remaining.retainAll(current);
    if (remaining.isEmpty()) {
      previous.stream().filter(current::contains).forEach(remaining::add);
      if (current.isEmpty()
          || !previous.isEmpty() && (remaining.isEmpty() || ++roundCount > MAX_ROUND_COUNT)) {
        end.complete(true);
        return;
      }
    }
    if (!remaining.isEmpty()
        && TimeUnit.NANOSECONDS.toMillis(Environment.getNanos() - startNanos) >= timeoutMillis) {
      end.complete(false);
      return;
    }
    CompletableFuture.delayedExecutor(
            POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, gateway.getEventLoop())
        .execute(() -> pollShards(remaining, current));
  }

  private CompletableFuture<Set<String>> queryHolders() {
    var holders = new HashSet<String>();
    return Futures.mapConcurrently(
            gateway.getCatalog().shardIds(),
            shardId ->
                gateway
                    .executeOnShard(shardId, listHolders)
                    .thenCompose(result -> Results.collectRows(result, Integer.MAX_VALUE))
                    .thenAccept(
                        result ->
                            result
                                .rows()
                                .decodeRows()
                                .forEach(
                                    row ->
                                        holders.add(
                                            shardId
                                                + " "
                                                + new String(row[0], StandardCharsets.UTF_8)))))
        .thenApply(_ -> holders);
  }
}
