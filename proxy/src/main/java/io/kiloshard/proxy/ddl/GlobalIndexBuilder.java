package io.kiloshard.proxy.ddl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.SubstatementContext;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Builds global indexes. Inside a transaction the table stays locked throughout. Outside one, each
 * step commits by itself, and writes wait only while the catalog changes.
 */
record GlobalIndexBuilder(DdlEngine engine, ShardGateway gateway, SessionSettings settings) {
  private static final Result DONE = Result.ofCommand("");
  private static final int MAX_STEP_ATTEMPT_COUNT = 10;

  /** A domain could reject the NULL of a tombstone. */
  private static final String INCLUDED_COLUMNS_QUERY =
      """
      SELECT attname, typtype = 'e' OR atttypid < 16384
        FROM pg_catalog.pg_index, pg_catalog.unnest(indkey::int2[]) WITH ORDINALITY k(number, position), pg_catalog.pg_attribute
        JOIN pg_catalog.pg_type ON pg_type.oid = atttypid
       WHERE indexrelid = $1::text::regclass AND position > indnkeyatts AND attrelid = indrelid AND attnum = number
       ORDER BY position""";

  private static final String BASE_TYPES_QUERY =
      """
      WITH RECURSIVE bases AS (
        SELECT attname, typbasetype FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_type t ON t.oid = atttypid
         WHERE attrelid = $1::text::regclass AND typtype = 'd'
         UNION ALL
        SELECT attname, t.typbasetype FROM bases JOIN pg_catalog.pg_type t ON t.oid = bases.typbasetype AND typtype = 'd')
      SELECT attname, pg_catalog.format('%s.%I', typnamespace::regnamespace, typname)
        FROM bases JOIN pg_catalog.pg_type t ON t.oid = bases.typbasetype AND typtype <> 'd'""";

  /** The columns whose type has a domain inside an array, a range or a composite type. */
  private static final String NESTED_DOMAINS_QUERY =
      """
      WITH RECURSIVE parts AS (
        SELECT attname, atttypid AS oid, false AS is_nested FROM pg_catalog.pg_attribute WHERE attrelid = $1::text::regclass
        UNION
        SELECT p.attname, part.oid, is_nested OR t.typtype <> 'd' FROM parts p JOIN pg_catalog.pg_type t USING (oid), LATERAL (
          VALUES (t.typbasetype), (t.typelem)
          UNION ALL SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid = t.typrelid
          UNION ALL SELECT rngsubtype FROM pg_catalog.pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) part (oid))
      SELECT DISTINCT attname FROM parts JOIN pg_catalog.pg_type USING (oid) WHERE is_nested AND typtype = 'd'""";

  /** Creates the local index, makes writes fill the outbox, and then adds the existing rows. */
  static CompletableFuture<Result> createIndex(
      DdlEngine engine, QueryContext context, DdlStatement.GlobalIndex statement) {
    var builder = new GlobalIndexBuilder(engine, context.getGateway(), context.getSettings());
    List<TableName> oldEntries =
        GlobalIndexSql.listIndexes(builder.getCatalog()).map(sql -> sql.index().entries()).toList();
    if (statement.localIndex() instanceof DdlStatement.ConcurrentIndex) {
      return builder.createIndex(context, statement, true);
    }
    // PostgreSQL has no CONCURRENTLY for a partitioned table. ON ONLY takes its place.
    if (statement.isOnly()
        && !context.isInTransactionBlock()
        && builder
            .getCatalog()
            .resolveTable(statement.table(), context.getSearchPath())
            .filter(table -> table.hasTrait(Table.Trait.PARTITIONED))
            .isPresent()) {
      return builder.createIndex(context, statement, true);
    }
    return SubstatementContext.runAtomically(
            context,
            transaction ->
                new GlobalIndexBuilder(engine, transaction.getGateway(), context.getSettings())
                    .createIndex(transaction, statement, false))
        .thenCompose(
            result ->
                context.isInTransactionBlock()
                    ? completedFuture(result)
                    : finishStatement(
                        Futures.runSequentially(
                            GlobalIndexSql.listIndexes(builder.getCatalog())
                                .map(GlobalIndexSql::index)
                                .filter(index -> !oldEntries.contains(index.entries()))
                                .toList(),
                            index ->
                                GlobalIndexBackfill.awaitEntries(builder.gateway(), index)
                                    .exceptionally(_ -> null)),
                        result));
  }

  private CompletableFuture<Result> createIndex(
      QueryContext context, DdlStatement.GlobalIndex statement, boolean isConcurrent) {
    Catalog before = getCatalog();
    return engine
        .executeStatement(context, statement.localIndex())
        .thenCompose(
            result -> {
              Table table =
                  getCatalog()
                      .resolveTable(statement.table(), context.getSearchPath())
                      .orElseThrow(GlobalIndexBuilder::createConcurrentChangeError);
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
              return finishStatement(
                  buildIndex(table, newIndexes.getFirst(), isConcurrent), result);
            });
  }

  /**
   * Builds a global index again, which also chooses its split values. Pages use the old entries
   * meanwhile.
   */
  CompletableFuture<Result> rebuildIndex(
      List<String> indexName, List<String> searchPath, Result result) {
    List<String> schemas =
        indexName.size() > 1 ? List.of(indexName.get(indexName.size() - 2)) : searchPath;
    return schemas.stream()
        .flatMap(
            schema ->
                GlobalIndexSql.listIndexes(getCatalog())
                    .filter(
                        sql ->
                            sql.table().name().schema().equals(schema)
                                && sql.index().name().equals(indexName.getLast())))
        .findFirst()
        .map(sql -> finishStatement(rebuildIndex(sql, /* isConcurrent= */ true), result))
        .orElseGet(() -> completedFuture(result));
  }

  /** Builds every global index that passes {@code filter} again. */
  CompletableFuture<Void> rebuildIndexes(Predicate<GlobalIndex> filter, boolean isConcurrent) {
    // A rebuild also replaces the other definitions of its name.
    return Futures.runSequentially(
        GlobalIndexSql.listIndexes(getCatalog()).map(GlobalIndexSql::index).filter(filter).toList(),
        index ->
            GlobalIndexSql.listIndexes(getCatalog())
                .filter(sql -> sql.index().entries().equals(index.entries()))
                .findAny()
                .<CompletableFuture<?>>map(sql -> rebuildIndex(sql, isConcurrent))
                .orElseGet(CompletableFuture::allOf));
  }

  /** Marks every global index of the transaction's catalog as not ready, so reads do not use it. */
  static CompletableFuture<Void> invalidateIndexes(CatalogAccess access) {
    return Futures.runSequentially(
        GlobalIndexSql.listIndexes(access.gateway().getCatalog()).toList(),
        sql -> {
          Catalog catalog = access.gateway().getCatalog();
          return storeIndex(
              access,
              catalog,
              findIndex(catalog, sql.index().entries()).table(),
              sql.index().withNextEpoch(/* isNowReady= */ false),
              List.of());
        });
  }

  static SqlException createConcurrentChangeError() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, "the table changed while its global index was being built");
  }

  private CompletableFuture<?> rebuildIndex(GlobalIndexSql sql, boolean isConcurrent) {
    return buildIndex(
        sql.table(),
        sql.table().indexes().stream()
            .filter(local -> local.name().equals(sql.index().name()))
            .findAny()
            .orElseThrow(),
        isConcurrent);
  }

  /** Replaces the global index of the same name, if there is one, once the new one is ready. */
  private CompletableFuture<?> buildIndex(Table table, Index local, boolean isConcurrent) {
    return readIncludedColumns(new TableName(table.name().schema(), local.name()))
        .thenCompose(
            included ->
                readNestedDomainColumns(table)
                    .thenApply(
                        omitted ->
                            GlobalIndexRules.defineIndex(
                                table, local, included, omitted, getCatalog().version())))
        .thenCompose(
            index ->
                GlobalIndexBackfill.findSplitValues(gateway, table, index.columns().getFirst())
                    .thenApply(index::withSplitValues))
        .thenCompose(
            index ->
                runStep(
                        isConcurrent ? MAX_STEP_ATTEMPT_COUNT : 1,
                        (access, catalog) ->
                            registerIndex(access, catalog, new GlobalIndexSql(table, index)))
                    .thenCompose(_ -> SnapshotRules.requireCurrentRows(gateway, table.name()))
                    .thenCompose(
                        _ ->
                            GlobalIndexBackfill.addExistingRows(
                                refreshGateway(), findIndex(getCatalog(), index.entries())))
                    .thenCompose(
                        _ ->
                            isConcurrent
                                ? GlobalIndexBackfill.awaitEntries(gateway, index)
                                    .thenApply(_ -> DONE)
                                : completedFuture(DONE))
                    .thenCompose(
                        _ ->
                            runStep(
                                isConcurrent ? MAX_STEP_ATTEMPT_COUNT : 1,
                                (access, catalog) ->
                                    activateIndex(access, catalog, index.entries()))));
  }

  /**
   * A step locks the table on all shards, and so can be the victim of a deadlock with a write to
   * several.
   */
  private CompletableFuture<Result> runStep(
      int attemptCount, BiFunction<CatalogAccess, Catalog, CompletableFuture<Result>> step) {
    return engine
        .changeCatalog(refreshGateway(), settings, step)
        .exceptionallyCompose(
            failure ->
                attemptCount > 1
                        && SqlException.from(failure).hasSqlState(SqlState.DEADLOCK_DETECTED)
                    ? runStep(attemptCount - 1, step)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<List<String>> readIncludedColumns(TableName indexName) {
    return refreshGateway()
        .executeOnAnyShard(ShardCall.ofText(Access.READ, INCLUDED_COLUMNS_QUERY, indexName.toSql()))
        .thenApply(
            result ->
                result.rows().decodeRows().stream()
                    .filter(column -> column[1][0] == 't')
                    .map(column -> new String(column[0], UTF_8))
                    .toList());
  }

  private CompletableFuture<List<String>> readNestedDomainColumns(Table table) {
    return refreshGateway()
        .executeOnAnyShard(
            ShardCall.ofText(Access.READ, NESTED_DOMAINS_QUERY, table.name().toSql()))
        .thenApply(
            result ->
                result.rows().decodeRows().stream().map(row -> new String(row[0], UTF_8)).toList());
  }

  private CompletableFuture<Result> registerIndex(
      CatalogAccess access, Catalog catalog, GlobalIndexSql sql) {
    return access
        .gateway()
        .executeOnAnyShard(
            ShardCall.ofText(Access.READ, BASE_TYPES_QUERY, sql.table().name().toSql()))
        .thenApply(
            result ->
                result.rows().decodeRows().stream()
                    .collect(
                        Collectors.toMap(
                            row -> new String(row[0], UTF_8), row -> new String(row[1], UTF_8))))
        .thenCompose(
            baseTypeNames ->
                readPartitionKey(access, catalog, sql)
                    .thenCompose(
                        partitionKey ->
                            createTables(
                                access,
                                catalog,
                                sql,
                                sql.formatCreateEntries(
                                    baseTypeNames, partitionKey.orElse(null)))));
  }

  private static CompletableFuture<Optional<String>> readPartitionKey(
      CatalogAccess access, Catalog catalog, GlobalIndexSql sql) {
    return sql.isPartitioned()
        ? access
            .queryValue(catalog.shardIds().getFirst(), sql.formatSelectPartitionKey())
            .thenApply(Optional::of)
        : completedFuture(Optional.empty());
  }

  private CompletableFuture<Result> createTables(
      CatalogAccess access, Catalog catalog, GlobalIndexSql sql, String createEntriesSql) {
    Table table = sql.table();
    GlobalIndex index = sql.index();
    if (catalog.findTable(index.entries()).isPresent()) {
      throw createConcurrentChangeError();
    }
    TableName parent = table.parent();
    var changes = new ArrayList<DdlStatement.SchemaChange>();
    List<GlobalIndex> unused =
        listOtherDefinitions(sql).filter(old -> !old.isReady() || !old.hasOutbox()).toList();
    changes.addAll(listDrops(table, unused));
    changes.add(
        new DdlStatement.SchemaChange(
            createEntriesSql,
            ChangeKind.CREATE_TABLE,
            index.entries().toSql(),
            Placement.ofShardKey(GlobalIndexSql.ENTRY_SHARD_KEY),
            Set.of()));
    changes.add(
        new DdlStatement.SchemaChange(
            sql.formatCreateOutbox(),
            ChangeKind.CREATE_TABLE,
            index.deriveOutboxName().toSql(),
            new Placement(
                GlobalIndexSql.OUTBOX_SHARD_KEY,
                parent == null ? null : parent.toSql(),
                false,
                false,
                false),
            Set.of()));
    changes.addAll(toChanges(sql.listSetupStatements(catalog.version())));
    return storeIndex(access, catalog, table, index, unused)
        .thenCompose(_ -> applyChanges(access, changes));
  }

  private CompletableFuture<Result> activateIndex(
      CatalogAccess access, Catalog catalog, TableName entries) {
    GlobalIndexSql sql = findIndex(catalog, entries);
    // A repair, or the removal of a partition, has invalidated the index during its build.
    if (sql.index().epoch() > 0) {
      throw createConcurrentChangeError();
    }
    List<GlobalIndex> replaced = listOtherDefinitions(sql).toList();
    return storeIndex(
            access,
            catalog,
            sql.table(),
            sql.index().withNextEpoch(/* isNowReady= */ true),
            replaced)
        .thenCompose(_ -> applyChanges(access, listDrops(sql.table(), replaced)));
  }

  private CompletableFuture<Result> applyChanges(
      CatalogAccess access, List<DdlStatement.SchemaChange> changes) {
    return Futures.runSequentially(
            changes, change -> SchemaChanger.applyInternalChange(access, settings, change))
        .thenApply(_ -> DONE);
  }

  private static Stream<GlobalIndex> listOtherDefinitions(GlobalIndexSql sql) {
    return sql.table().globalIndexes().stream()
        .filter(
            other ->
                other.name().equals(sql.index().name())
                    && !other.entries().equals(sql.index().entries()));
  }

  private static List<DdlStatement.SchemaChange> listDrops(Table table, List<GlobalIndex> indexes) {
    return toChanges(
        indexes.stream()
            .flatMap(index -> new GlobalIndexSql(table, index).listDropStatements().stream())
            .toList());
  }

  private static List<DdlStatement.SchemaChange> toChanges(List<String> statements) {
    return statements.stream()
        .map(sql -> new DdlStatement.SchemaChange(sql, ChangeKind.OTHER_RELATION_CHANGE))
        .toList();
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

  /**
   * The table lock waits for the transactions that have written under the old definition, and
   * agents refuse any later statement that was planned for it.
   */
  private static CompletableFuture<Result> storeIndex(
      CatalogAccess access,
      Catalog catalog,
      Table table,
      GlobalIndex index,
      List<GlobalIndex> removed) {
    if (!catalog.tables().contains(table)) {
      throw createConcurrentChangeError();
    }
    Table changed =
        table.withGlobalIndexes(
            Stream.concat(
                    table.globalIndexes().stream()
                        .filter(
                            other ->
                                !other.entries().equals(index.entries())
                                    && !removed.contains(other)),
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

  private static GlobalIndexSql findIndex(Catalog catalog, TableName entries) {
    return GlobalIndexSql.listIndexes(catalog)
        .filter(sql -> sql.index().entries().equals(entries))
        .findAny()
        .orElseThrow(GlobalIndexBuilder::createConcurrentChangeError);
  }

  private Catalog getCatalog() {
    return refreshGateway().getCatalog();
  }

  /** Each step must see the catalog that the previous one has committed. */
  private ShardGateway refreshGateway() {
    gateway.adoptNewestCatalog();
    return gateway;
  }
}
