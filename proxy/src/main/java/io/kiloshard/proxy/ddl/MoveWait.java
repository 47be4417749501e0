package io.kiloshard.proxy.ddl;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.DurationSyntax;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.move.DdlHoldMarker;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Delays a schema statement while a shard has a {@link DdlHoldMarker}. It waits before it takes any
 * lock, and outside its transaction, so that it blocks neither the move nor a query.
 */
final class MoveWait {
  private static final long POLL_INTERVAL_MILLIS = 250;

  /** The move waits for a transaction that has written, so that one must not wait for long. */
  private static final long WRITER_TIMEOUT_MILLIS = 5000;

  private static final Set<ChangeKind> ROW_PRESERVING_KINDS =
      Set.of(
          ChangeKind.COMMENT,
          ChangeKind.EMPTY_SCHEMA,
          ChangeKind.GRANT,
          ChangeKind.CREATE_TABLE,
          ChangeKind.CREATE_VIEW,
          ChangeKind.CREATE_INDEX,
          ChangeKind.ALTER_SEQUENCE);

  private static final ShardCall FIND_MARKER =
      ShardCall.ofText(Access.READ, DdlHoldMarker.QUERY)
          .withEffects(new Effects(List.of(), List.of(), Set.of()));

  private final ShardGateway gateway;
  private final long timeoutMillis;
  private final long startNanos = Environment.getNanos();
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  private MoveWait(QueryContext context) {
    gateway = context.getGateway().withoutTransaction().withoutValidation();
    timeoutMillis = getTimeoutMillis(context);
  }

  /** Returns how long the statement may wait for a copy, which can itself wait for its locks. */
  static long getTimeoutMillis(QueryContext context) {
    return Math.min(
        getLockTimeoutMillis(context),
        context.getGateway().hasWritten() ? WRITER_TIMEOUT_MILLIS : Long.MAX_VALUE);
  }

  static CompletableFuture<Void> awaitMoves(QueryContext context, DdlStatement statement) {
    // A transaction that has changed the schema holds locks, and has passed this wait.
    if (context.getGateway().getCatalog().shardIds().size() == 1
        || context.getGateway().hasStagedCatalog()
        || !mayRestartMoves(statement, context.isInTransactionBlock())) {
      return CompletableFuture.allOf();
    }
    var wait = new MoveWait(context);
    wait.pollShards();
    return wait.end;
  }

  /** In a transaction block, any change can precede one that restarts the moves. */
  private static boolean mayRestartMoves(DdlStatement statement, boolean isInTransactionBlock) {
    return switch (statement) {
      case DdlStatement.Lock _,
          DdlStatement.Maintenance _,
          DdlStatement.ReindexTables _,
          DdlStatement.SuspendChecks _ ->
          false;
      case DdlStatement.ConcurrentIndex index -> index.unique();
      case DdlStatement.SchemaChange change ->
          isInTransactionBlock || !ROW_PRESERVING_KINDS.contains(change.kind());
      default -> true;
    };
  }

  /** Returns the session's {@code lock_timeout}, or {@link Long#MAX_VALUE} if it has none. */
  static long getLockTimeoutMillis(QueryContext context) {
    long millis =
        DurationSyntax.parseDuration(
                context.getSettings().getValues().getOrDefault("lock_timeout", "0"), "ms")
            .orElse(0);
    return millis == 0 ? Long.MAX_VALUE : millis;
  }

  private void pollShards() {
    Futures.callSafely(() -> gateway.executeOnShards(gateway.getCatalog().shardIds(), FIND_MARKER))
        .whenComplete(
            (results, failure) -> {
              if (failure != null) {
                end.completeExceptionally(failure);
              } else if (results.stream().allMatch(result -> result.rows().rowCount() == 0)) {
                end.complete(null);
              } else if (TimeUnit.NANOSECONDS.toMillis(Environment.getNanos() - startNanos)
                  >= timeoutMillis) {
                end.completeExceptionally(createTimeoutError());
              } else {
                CompletableFuture.delayedExecutor(
                        POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, gateway.getEventLoop())
                    .execute(this::pollShards);
              }
            });
  }

  private static SqlException createTimeoutError() {
    return new SqlException(
            SqlState.LOCK_NOT_AVAILABLE,
            "schema changes wait for a bucket move that they have restarted repeatedly")
        .withHint("Retry after the move, or run 'kiloshard moves pause'.");
  }
}
