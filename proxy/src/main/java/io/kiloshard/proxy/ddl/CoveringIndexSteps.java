package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.CoveringIndex;
import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.ObjectKind;
import io.kiloshard.sql.ddl.Placement;
import io.kiloshard.sql.plan.EntryTable;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The steps of a build that differ for a {@link CoveringIndex}. */
final class CoveringIndexSteps {
  private static final long POLL_INTERVAL_MILLIS = 200;

  private static final String INCLUDED_COLUMNS_QUERY =
      """
      SELECT attname, position > indnkeyatts, typtype = 'e' OR atttypid < 16384
        FROM pg_catalog.pg_index, pg_catalog.unnest(indkey::int2[]) WITH ORDINALITY k(number, position), pg_catalog.pg_attribute
        JOIN pg_catalog.pg_type ON pg_type.oid = atttypid
       WHERE indexrelid = $1::text::regclass AND indnatts > indnkeyatts AND attrelid = indrelid AND attnum = number
       ORDER BY position""";

  private CoveringIndexSteps() {}

  /**
   * Returns the INCLUDE list of a local index. Other types than the accepted ones may reject a
   * tombstone's NULL.
   */
  static CompletableFuture<List<String>> readIncludedColumns(
      ShardGateway gateway, TableName indexName) {
    return gateway
        .executeOnAnyShard(ShardCall.ofText(Access.READ, INCLUDED_COLUMNS_QUERY, indexName.toSql()))
        .thenApply(
            result -> {
              List<byte[][]> columns = result.rows().decodeRows();
              if (columns.stream().anyMatch(column -> column[2][0] != 't')) {
                throw GlobalIndexRules.createCoverageError();
              }
              return columns.stream()
                  .filter(column -> column[1][0] == 't')
                  .map(column -> new String(column[0], StandardCharsets.UTF_8))
                  .toList();
            });
  }

  /** Returns the statements that create the entry table, the outbox and the triggers. */
  static List<DdlStatement.SchemaChange> listCreations(CoveringIndex covering) {
    GlobalIndex index = covering.index();
    return Stream.concat(
            Stream.of(
                new DdlStatement.SchemaChange(
                    covering.formatCreateEntries(),
                    ObjectKind.TABLE,
                    index.entries().toSql(),
                    Placement.ofShardKey(EntryTable.SHARD_KEY),
                    Set.of()),
                new DdlStatement.SchemaChange(
                    covering.formatCreateOutbox(),
                    ObjectKind.TABLE,
                    index.deriveOutboxName().toSql(),
                    Placement.ofShardKey(CoveringIndex.OUTBOX_SHARD_KEY),
                    Set.of())),
            covering.formatCreateTriggers().stream()
                .map(sql -> new DdlStatement.SchemaChange(sql, ObjectKind.TABLE)))
        .toList();
  }

  /**
   * Records every row in the outbox. Outside a transaction, it then waits until they all have
   * entries.
   */
  static CompletableFuture<?> indexExistingRows(ShardGateway gateway, CoveringIndex covering) {
    Table table = covering.table();
    String backfill = covering.formatBackfill();
    var call =
        new ShardCall(
            new ShardStatement(
                backfill,
                backfill + " AND " + table.formatBucketFilter("t", 1),
                new int[0],
                Access.WRITE,
                new WriteScope(List.of(table.name()), List.of(), true, null)),
            Parameters.EMPTY);
    boolean isInTransaction = gateway.hasWritten();
    return Futures.runSequentially(
            gateway.splitByShard(BucketSet.ALL),
            buckets ->
                gateway.runAtomically(
                    transaction ->
                        transaction
                            .scatterCall(buckets, _ -> call)
                            .thenApply(parts -> parts.getFirst().result())))
        .thenCompose(
            _ -> isInTransaction ? CompletableFuture.allOf() : awaitBackfill(gateway, covering));
  }

  private static CompletableFuture<Void> awaitBackfill(
      ShardGateway gateway, CoveringIndex covering) {
    Table outbox =
        gateway.getCatalog().findTable(covering.index().deriveOutboxName()).orElseThrow();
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
    return drained;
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
