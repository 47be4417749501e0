package io.kiloshard.proxy.ddl;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.CoveringIndex;
import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.SubstatementContext;
import io.kiloshard.proxy.engine.index.EntryStore;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.ObjectKind;
import io.kiloshard.sql.ddl.Placement;
import io.kiloshard.sql.plan.EntryTable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Builds and cleans global indexes. Inside a transaction the table stays locked throughout. Outside
 * one, each step commits by itself, and writes wait only while the catalog changes.
 */
record GlobalIndexBuilder(DdlEngine engine, QueryContext context) {
  private static final Result DONE = Result.ofCommand("");

  /**
   * Creates the local index, makes writers maintain the entries, and then adds the missing ones.
   */
  CompletableFuture<Result> createIndex(DdlStatement.GlobalIndex statement) {
    Catalog before = getGateway().getCatalog();
    return engine
        .executeStatement(context, statement.localIndex())
        .thenCompose(
            result -> {
              Table table = resolveTable(statement.table());
              List<Index> oldIndexes =
                  before.findTable(table.name()).map(Table::indexes).orElse(List.of());
              List<Index> newIndexes =
                  table.indexes().stream().filter(index -> !oldIndexes.contains(index)).toList();
              if (newIndexes.isEmpty() && statement.ifNotExists()) {
                return completedFuture(result);
              }
              if (newIndexes.size() != 1) {
                throw GlobalIndexRules.createDefinitionError();
              }
              Index local = newIndexes.getFirst();
              return finishStatement(
                  CoveringIndexSteps.readIncludedColumns(
                          getGateway(), new TableName(table.name().schema(), local.name()))
                      .thenApply(
                          included ->
                              GlobalIndexRules.defineIndex(
                                  table, local, included, getGateway().getCatalog().version()))
                      .thenCompose(
                          index ->
                              registerIndex(table, index)
                                  .thenCompose(_ -> completeIndex(index.entries()))),
                  result);
            });
  }

  /**
   * For a global index, completes an interrupted build and removes the entries without a row. A
   * covering index is built again.
   */
  CompletableFuture<Result> rebuildIndex(List<String> indexName, Result result) {
    List<String> schemas =
        indexName.size() > 1
            ? List.of(indexName.get(indexName.size() - 2))
            : context.getSearchPath();
    Optional<TableName> found =
        schemas.stream()
            .flatMap(
                schema ->
                    getGateway().getCatalog().tables().stream()
                        .filter(table -> table.name().schema().equals(schema)))
            .flatMap(table -> table.globalIndexes().stream())
            .filter(index -> index.name().equals(indexName.getLast()))
            .map(GlobalIndex::entries)
            .findFirst();
    if (found.isEmpty()) {
      return completedFuture(result);
    }
    TableName entries = found.get();
    if (findIndex(getGateway().getCatalog(), entries).index().hasIncludedColumns()) {
      return finishStatement(
          engine
              .changeCatalog(
                  getGateway(),
                  context.getSettings(),
                  (access, catalog) -> invalidateIndex(access, catalog, entries))
              .thenCompose(_ -> completeIndex(entries)),
          result);
    }
    return finishStatement(
        completeIndex(entries)
            .thenCompose(_ -> openStore(getGateway(), entries).removeOrphans(getGateway())),
        result);
  }

  /** Earlier steps have committed, so a stale catalog must not make the statement start again. */
  private static CompletableFuture<Result> finishStatement(
      CompletableFuture<?> steps, Result result) {
    return steps.handle(
        (_, failure) -> {
          if (failure != null) {
            throw new SqlException(SqlException.from(failure).getFields());
          }
          return result;
        });
  }

  private CompletableFuture<Result> registerIndex(Table table, GlobalIndex index) {
    var entryTable = new EntryTable(table, index);
    var statisticsChange =
        new DdlStatement.SchemaChange(entryTable.formatDisableStatistics(), ObjectKind.TABLE);
    var creation =
        new DdlStatement.SchemaChange(
            entryTable.formatCreateTable(),
            ObjectKind.TABLE,
            index.entries().toSql(),
            Placement.ofShardKey(EntryTable.SHARD_KEY),
            Set.of());
    return SubstatementContext.runAtomically(
        context,
        transaction ->
            engine
                .changeCatalog(
                    transaction.getGateway(),
                    context.getSettings(),
                    (access, catalog) -> storeIndex(access, catalog, table, index))
                .thenCompose(
                    _ ->
                        Futures.runSequentially(
                            creations, change -> engine.executeStatement(transaction, change)))
                .thenApply(_ -> DONE));
  }

  private CompletableFuture<Result> completeIndex(TableName entries) {
    return completeIndex(engine, getGateway(), context.getSettings(), entries);
  }

  private static CompletableFuture<Result> completeIndex(
      DdlEngine engine, ShardGateway gateway, SessionSettings settings, TableName entries) {
    EntryTable current = findIndex(refreshCatalog(gateway).getCatalog(), entries);
    CompletableFuture<?> indexed;
    if (current.index().isReady()) {
      indexed = completedFuture(DONE);
    } else if (current.index().hasIncludedColumns()) {
      indexed =
          CoveringIndexSteps.indexExistingRows(
              gateway, new CoveringIndex(current.table(), current.index()));
    } else {
      indexed = openStore(gateway, entries).indexExistingRows(refreshCatalog(gateway));
    }
    return indexed.thenCompose(
        _ ->
            engine.changeCatalog(
                refreshCatalog(gateway),
                settings,
                (access, catalog) ->
                    storeNextEpoch(access, catalog, entries, /* isReady= */ true)));
  }

  /** Marks every global index of the transaction's catalog as not ready, so reads do not use it. */
  static CompletableFuture<Void> invalidateIndexes(CatalogAccess access) {
    return Futures.runSequentially(
        listIndexes(access.gateway().getCatalog()).toList(),
        index -> invalidateIndex(access, access.gateway().getCatalog(), index.entries()));
  }

  /**
   * A covering index also loses its entries, since their versions may exceed those of a restored
   * disk.
   */
  private static CompletableFuture<Result> invalidateIndex(
      CatalogAccess access, Catalog catalog, TableName entries) {
    List<Integer> truncatedShardIds =
        findIndex(catalog, entries).index().hasIncludedColumns() ? catalog.shardIds() : List.of();
    return storeNextEpoch(access, catalog, entries, /* isReady= */ false)
        .thenCompose(
            _ ->
                Futures.mapConcurrently(
                    truncatedShardIds,
                    shardId -> access.execute(shardId, "TRUNCATE " + entries.toSql())))
        .thenApply(_ -> DONE);
  }

  /** Builds every global index that is not ready. */
  static CompletableFuture<Void> completeIndexes(
      DdlEngine engine, ShardGateway gateway, SessionSettings settings) {
    return Futures.runSequentially(
        listIndexes(refreshCatalog(gateway).getCatalog())
            .filter(index -> !index.isReady())
            .toList(),
        index -> completeIndex(engine, gateway, settings, index.entries()));
  }

  private static Stream<GlobalIndex> listIndexes(Catalog catalog) {
    return catalog.tables().stream().flatMap(table -> table.globalIndexes().stream());
  }

  private static CompletableFuture<Result> storeNextEpoch(
      CatalogAccess access, Catalog catalog, TableName entries, boolean isReady) {
    EntryTable current = findIndex(catalog, entries);
    return storeIndex(access, catalog, current.table(), current.index().withNextEpoch(isReady));
  }

  /**
   * The table lock waits for the transactions that have written under the old definition, and
   * agents refuse any later statement that was planned for it.
   */
  private static CompletableFuture<Result> storeIndex(
      CatalogAccess access, Catalog catalog, Table table, GlobalIndex index) {
    if (!catalog.tables().contains(table)) {
      throw createConcurrentChangeError();
    }
    Table changed =
        table.withGlobalIndexes(
            Stream.concat(
                    table.globalIndexes().stream()
                        .filter(other -> !other.entries().equals(index.entries())),
                    Stream.of(index))
                .toList());
    Catalog next =
        catalog.changeSchema(
            catalog.tables().stream().map(other -> other.equals(table) ? changed : other).toList());
    return Futures.mapConcurrently(
            catalog.shardIds(),
            shardId ->
                access.execute(shardId, "LOCK TABLE " + table.name().toSql() + " IN SHARE MODE"))
        .thenCompose(
            _ ->
                access.storeCatalog(
                    next.shardIds(),
                    next,
                    new WriteScope(List.of(table.name()), List.of(), true, null)))
        .thenApply(_ -> DONE);
  }

  private static EntryStore openStore(ShardGateway gateway, TableName entries) {
    Catalog catalog = refreshCatalog(gateway).getCatalog();
    EntryTable current = findIndex(catalog, entries);
    return new EntryStore(catalog, current.table(), current.index());
  }

  private static EntryTable findIndex(Catalog catalog, TableName entries) {
    return catalog.tables().stream()
        .flatMap(
            table ->
                table.globalIndexes().stream()
                    .filter(index -> index.entries().equals(entries))
                    .map(index -> new EntryTable(table, index)))
        .findAny()
        .orElseThrow(GlobalIndexBuilder::createConcurrentChangeError);
  }

  private Table resolveTable(List<String> name) {
    return getGateway()
        .getCatalog()
        .resolveTable(name, context.getSearchPath())
        .orElseThrow(GlobalIndexBuilder::createConcurrentChangeError);
  }

  private ShardGateway getGateway() {
    return refreshCatalog(context.getGateway());
  }

  /** Each step must see the catalog that the previous one has committed. */
  private static ShardGateway refreshCatalog(ShardGateway gateway) {
    gateway.adoptNewestCatalog();
    return gateway;
  }

  private static SqlException createConcurrentChangeError() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, "the table changed while its global index was being built");
  }
}
