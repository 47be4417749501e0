package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.syntax.Lexer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Handles the processes that can keep a schema change from locking {@code tables}. */
record LockBlockers(CatalogAccess access, List<TableName> tables) {
  /** The failed transaction keeps its locks on the other shards while the holder is looked up. */
  private static final long LOOKUP_TIMEOUT_MILLIS = 500;

  /** Ends or awaits the tables' vacuums on all {@code shardIds}, before any shard blocks writes. */
  CompletableFuture<?> waitForVacuums(List<Integer> shardIds, DdlStatement.SchemaChange change) {
    boolean locksTables =
        change.kind().definesRelation()
            || change.kind() == ChangeKind.TRUNCATE
            || change.kind() == ChangeKind.TRUNCATE_CASCADE;
    if (tables.isEmpty() || !locksTables) {
      return CompletableFuture.allOf();
    }
    // A statement that adds or removes one partition does not lock the others.
    boolean includesPartitions =
        Lexer.tokenize(change.sql()).stream()
            .noneMatch(token -> token.is("partition") || token.is("only"));
    return Futures.mapConcurrently(
        shardIds,
        shardId ->
            access.executeBookkeeping(
                shardId,
                InternalCall.createSql("wait_for_vacuums($1, $2, $3)"),
                shardId.toString(),
                formatTableNames(),
                Boolean.toString(includesPartitions)));
  }

  /** Fails with {@code failure}. A lock timeout gets a detail that names the shard and a holder. */
  CompletableFuture<Result> describeFailure(int shardId, Throwable failure) {
    SqlException error = SqlException.from(failure);
    if (tables.isEmpty() || !error.hasSqlState(SqlState.LOCK_NOT_AVAILABLE)) {
      return CompletableFuture.failedFuture(failure);
    }
    ShardCall call =
        ShardCall.ofText(
                Access.READ,
                InternalCall.createSql("describe_lock_holder($1, $2)"),
                Integer.toString(shardId),
                formatTableNames())
            .withEffects(new Effects(List.of(), List.of(), Set.of()));
    return Futures.callSafely(
            () -> access.gateway().createBackgroundGateway().executeOnShard(shardId, call))
        .thenApply(result -> result.rows().decodeRows().getFirst()[0])
        .orTimeout(LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .handleAsync(
            (holder, _) -> {
              throw holder == null
                  ? error
                  : error.withField('D', new String(holder, StandardCharsets.UTF_8) + ".");
            },
            access.gateway().getEventLoop());
  }

  private String formatTableNames() {
    return SqlText.formatArray(tables.stream().map(TableName::toSql));
  }
}
