package io.kiloshard.proxy.ddl;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.engine.exchange.BulkTransfer;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.ResultColumn;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Gives the existing rows of a table their entries in a global index. */
final class GlobalIndexBackfill {
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final int SAMPLE_PAGE_COUNT = 1000;

  /** Fewer entries are no burden for one shard. */
  private static final int MIN_SPLIT_ROW_COUNT = 20_000;

  /** A split value has more than one in so many of the entries of an average shard. */
  private static final int SPLIT_DIVISOR = 4;

  private GlobalIndexBackfill() {}

  /**
   * Returns the values of {@code column} with too many rows. Hashing makes any shard a fair sample.
   */
  static CompletableFuture<List<String>> findSplitValues(
      ShardGateway gateway, Table table, String column) {
    int shardCount = gateway.getCatalog().shardIds().size();
    String query =
        """
        WITH size AS (SELECT least(1, %3$s * 8192.0 / greatest(%7$s, 1)) AS fraction),
             sample AS (SELECT %1$s AS value FROM %2$s TABLESAMPLE SYSTEM (100 * (SELECT fraction FROM size)))
        SELECT value::text FROM sample GROUP BY value
        HAVING pg_catalog.count(*) * %4$s * %5$s > (SELECT pg_catalog.count(*) FROM sample) AND pg_catalog.count(*) * %4$s >= %6$s * (SELECT fraction FROM size)
         ORDER BY 1"""
            .formatted(
                SqlText.quoteIdentifier(column),
                table.name().toSql(),
                SAMPLE_PAGE_COUNT,
                shardCount,
                SPLIT_DIVISOR,
                MIN_SPLIT_ROW_COUNT,
                BulkTransfer.formatRelationSize("$1::text::regclass"));
    return gateway
        .executeOnShards(
            gateway.getCatalog().shardIds().subList(0, 1),
            ShardCall.ofText(Access.READ, query, table.name().toSql()))
        .thenCompose(results -> Results.collectRows(results.getFirst(), Integer.MAX_VALUE))
        .thenApply(
            result ->
                result.rows().decodeRows().stream().map(row -> new String(row[0], UTF_8)).toList());
  }

  /** Stores the entries of all rows, or records them in the outbox. Writes must already do that. */
  static CompletableFuture<Void> addExistingRows(ShardGateway gateway, GlobalIndexSql sql) {
    return tryTransferEntries(gateway, sql)
        .thenCompose(
            isTransferred -> isTransferred ? CompletableFuture.allOf() : fillOutbox(gateway, sql));
  }

  private static CompletableFuture<Boolean> tryTransferEntries(
      ShardGateway gateway, GlobalIndexSql sql) {
    GlobalIndex index = sql.index();
    Table entries =
        gateway
            .getCatalog()
            .findTable(index.entries())
            .orElseThrow(GlobalIndexBuilder::createConcurrentChangeError);
    List<ResultColumn> columns =
        entries.columns().stream()
            .limit(index.columns().size() + index.includedColumns().size() + 1L)
            .map(
                column ->
                    new ResultColumn(
                        column.name(), column.typeOid(), column.typeName(), null, false))
            .toList();
    // Such a key can contain a domain that rejects an old value, which only the feed can store.
    if (columns.stream()
        .limit(index.columns().size())
        .anyMatch(column -> TypeOids.isUserDefined(column.typeOid()))) {
      return CompletableFuture.completedFuture(false);
    }
    // The feeds do not see an entry table that this transaction has created.
    boolean mayConflict = !gateway.hasStagedCatalog();
    var definition =
        new BulkTransfer.Definition(
            sql.table(),
            // The index of the top-level table also covers the other partitions.
            sql.table().hasTrait(Table.Trait.PARTITION)
                ? sql.table().name()
                : new TableName(sql.table().name().schema(), index.name()),
            entries,
            columns,
            sql.formatInitialEntries(),
            "pg_catalog.hash_array_extended(ARRAY[e.%s], 0) >> 32 & %s"
                .formatted(GlobalIndexSql.ENTRY_SHARD_KEY, (1 << BulkTransfer.POSITION_BITS) - 1),
            rows -> sql.formatStoreInitialEntries(rows, mayConflict));
    return new BulkTransfer(gateway.withSettings(ExactText.SETTINGS), definition, _ -> {})
        .tryTransferRows();
  }

  /** Records every row in the outbox, one shard at a time. */
  private static CompletableFuture<Void> fillOutbox(ShardGateway gateway, GlobalIndexSql sql) {
    Table table = sql.table();
    var call =
        new ShardCall(
            new ShardStatement(
                sql.formatBackfill("true"),
                sql.formatBackfill(table.formatBucketFilter("t", 1)),
                new int[0],
                Access.WRITE,
                new WriteScope(List.of(table.name()), List.of(), true, null)),
            Parameters.EMPTY);
    return Futures.runSequentially(
        gateway.splitByShard(BucketSet.ALL),
        buckets ->
            gateway.runAtomically(
                transaction ->
                    transaction
                        .scatterCall(buckets, _ -> call)
                        .thenApply(parts -> parts.getFirst().result())));
  }

  /**
   * Must run outside a transaction. Waits until the recorded rows have entries that allow
   * index-only scans.
   */
  static CompletableFuture<?> awaitEntries(ShardGateway gateway, GlobalIndex index) {
    gateway.adoptNewestCatalog();
    Table outbox =
        gateway
            .getCatalog()
            .findTable(index.deriveOutboxName())
            .orElseThrow(GlobalIndexBuilder::createConcurrentChangeError);
    String query = "SELECT FROM " + outbox.name().toSql() + " t WHERE is_backfill";
    var call =
        new ShardCall(
            new ShardStatement(
                    query,
                    query + " AND " + outbox.formatBucketFilter("t", 1),
                    new int[0],
                    Access.READ)
                .appendSql(" LIMIT 1"),
            Parameters.EMPTY);
    var drained = new CompletableFuture<Void>();
    pollOutbox(gateway, call, drained);
    ShardCall vacuum =
        ShardCall.ofText(
                Access.MAINTENANCE,
                "VACUUM (ANALYZE, TRUNCATE) %s, %s"
                    .formatted(index.entries().toSql(), outbox.name().toSql()))
            .withWriteScope(WriteScope.EMPTY);
    // Autovacuum does the same later.
    return drained.thenCompose(
        _ ->
            gateway
                .executeOnShards(gateway.getCatalog().shardIds(), vacuum)
                .exceptionally(_ -> List.of()));
  }

  private static void pollOutbox(
      ShardGateway gateway, ShardCall call, CompletableFuture<Void> drained) {
    gateway.adoptNewestCatalog();
    Futures.callSafely(() -> gateway.scatterCall(BucketSet.ALL, _ -> call))
        .whenComplete(
            (parts, failure) -> {
              if (failure != null
                  && !(SqlException.from(failure) instanceof StaleCatalogException)) {
                drained.completeExceptionally(failure);
              } else if (failure == null
                  && parts.stream().allMatch(part -> part.result().rows().rowCount() == 0)) {
                drained.complete(null);
              } else {
                CompletableFuture.delayedExecutor(
                        POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, gateway.getEventLoop())
                    .execute(() -> pollOutbox(gateway, call, drained));
              }
            });
  }
}
