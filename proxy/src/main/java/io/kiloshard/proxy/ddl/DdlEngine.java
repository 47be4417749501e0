package io.kiloshard.proxy.ddl;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.routing.CheckSuspension;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.StatementExecutor;
import io.kiloshard.sql.ddl.DdlParser;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs schema statements on all shards, inside the client's transaction if it has one. */
public final class DdlEngine {
  /** A statement that waits for a table lock blocks every later query on that table. */
  private static final Map<String, String> LOCK_TIMEOUT = Map.of("lock_timeout", "5s");

  private final CatalogReloader reloader = new CatalogReloader(this);

  private final @Nullable PlacementRequests placementRequests;

  /** Creates an engine for internal schema changes. */
  public DdlEngine() {
    this(null);
  }

  public DdlEngine(@Nullable PlacementRequests placementRequests) {
    this.placementRequests = placementRequests;
  }

  public static boolean isDdl(List<Token> tokens) {
    return DdlParser.isDdl(tokens);
  }

  public CatalogReloader getReloader() {
    return reloader;
  }

  public PreparedQuery prepare(String sql) {
    DdlStatement statement = DdlParser.parseDdl(sql);
    return new PreparedQuery() {
      @Override
      public Description getDescription() {
        return Description.NO_DATA;
      }

      @Override
      public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
        Supplier<CompletableFuture<Result>> action =
            () ->
                MoveWait.awaitMoves(context, statement)
                    .thenCompose(_ -> executeStatement(context, statement));
        return placementRequests == null
            ? action.get()
            : placementRequests.executeStatement(DdlEngine.this, context, statement, action);
      }
    };
  }

  CompletableFuture<Result> executeStatement(QueryContext context, DdlStatement statement) {
    // The parser refuses only the names of internal objects that the statement qualifies.
    if (context.getSearchPath().contains(GlobalUniqueKey.CLAIM_SCHEMA)) {
      throw SqlException.unsupported(
          "a schema statement is not supported while search_path contains the internal schema "
              + GlobalUniqueKey.CLAIM_SCHEMA,
          "Remove it from search_path.");
    }
    return switch (statement) {
      case DdlStatement.SchemaChange change -> changeSchema(context, change, List.of(change.sql()));
      case DdlStatement.Truncate(DdlStatement.SchemaChange change) ->
          changeSchema(context, change, List.of());
      case DdlStatement.ConcurrentDrop drop -> {
        requireAutocommit(context, "DROP INDEX CONCURRENTLY");
        yield refusePartitionedIndex(context, drop.indexName())
            .thenCompose(_ -> new IndexDropper(this, context, drop).dropIndex());
      }
      case DdlStatement.ConcurrentDetach detach -> {
        requireAutocommit(context, "ALTER TABLE ... DETACH CONCURRENTLY");
        yield detachConcurrently(context, detach);
      }
      case DdlStatement.CommentWithPlacement comment -> applyPlacementComment(context, comment);
      case DdlStatement.Lock lock -> lockTables(context, lock);
      case DdlStatement.SuspendChecks _ -> suspendChecks(context);
      case DdlStatement.Maintenance maintenance -> runMaintenance(context, maintenance);
      case DdlStatement.GlobalIndex index -> createGlobalIndex(context, index);
      case DdlStatement.Reindex(String sql, List<String> indexName) ->
          runMaintenance(context, new DdlStatement.Maintenance(sql, "REINDEX"))
              .thenCompose(
                  result ->
                      new GlobalIndexBuilder(this, context.getGateway(), context.getSettings())
                          .rebuildIndex(indexName, context.getSearchPath(), result))
              .thenCompose(result -> rebuildClaims(context, indexName, result));
      case DdlStatement.ReindexTables reindex ->
          runMaintenance(context, new DdlStatement.Maintenance(reindex.sql(), "REINDEX"))
              .thenCompose(
                  result ->
                      refillClaims(
                          context,
                          catalog -> listOutdatedKeys(catalog, reindex, context.getSearchPath()),
                          result));
      case DdlStatement.ConcurrentIndex index -> {
        requireAutocommit(context, "CREATE INDEX CONCURRENTLY");
        yield new IndexBuilder(this, context, index).createIndex();
      }
    };
  }

  /** Awaits long transactions without a lock, and then detaches the partition atomically. */
  private CompletableFuture<Result> detachConcurrently(
      QueryContext context, DdlStatement.ConcurrentDetach statement) {
    DdlStatement.SchemaChange change = statement.detach();
    ShardGateway gateway = context.getGateway();
    return gateway
        .executeOnAnyShard(
            ShardCall.ofText(
                Access.READ,
                "SELECT FROM pg_catalog.pg_partitioned_table WHERE partrelid = pg_catalog.to_regclass($1) AND partdefid <> 0",
                change.table()))
        .thenCompose(
            result -> {
              if (result.rows().rowCount() > 0) {
                throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot detach partitions concurrently when a default partition exists");
              }
              return gateway
                  .getCatalog()
                  .resolveTable(statement.table(), context.getSearchPath())
                  .map(table -> TableWait.awaitLongTransactions(context, table.name()))
                  .orElseGet(CompletableFuture::allOf);
            })
        .thenCompose(_ -> changeSchema(context, change, List.of(change.sql())));
  }

  /** As in a dump, a child table can precede its parent. */
  private CompletableFuture<Result> applyPlacementComment(
      QueryContext context, DdlStatement.CommentWithPlacement statement) {
    return changeCatalog(
        context.getGateway(),
        context.getSettings().withValues(Map.of("check_function_bodies", "off")),
        (access, catalog) ->
            new SchemaChanger(access, context, catalog)
                .applyChange(statement.placement(), List.of(statement.placement().sql()))
                .thenCompose(
                    _ ->
                        new SchemaChanger(access, context, access.gateway().getCatalog())
                            .applyChange(statement.comment(), List.of(statement.comment().sql()))));
  }

  /** Removes the claims that have no row, which UPDATE and foreign key actions leave behind. */
  private CompletableFuture<Result> rebuildClaims(
      QueryContext context, List<String> indexName, Result result) {
    List<String> schemas =
        indexName.size() > 1
            ? List.of(indexName.get(indexName.size() - 2))
            : context.getSearchPath();
    return refillClaims(
        context,
        catalog -> findKey(catalog, schemas, indexName.getLast()).stream().toList(),
        result);
  }

  /** Returns the keys that lack their claims, or whose function can have been replaced. */
  private static List<GlobalUniqueKey> listOutdatedKeys(
      Catalog catalog, DdlStatement.ReindexTables reindex, List<String> searchPath) {
    List<String> tableName = reindex.table();
    Stream<Table> tables =
        tableName != null
            ? catalog.resolveTable(tableName, searchPath).stream()
            : catalog.tables().stream()
                .filter(
                    table ->
                        reindex.schema() == null || table.name().schema().equals(reindex.schema()));
    return tables
        .flatMap(table -> table.globalUniqueKeys().stream())
        .filter(
            key ->
                key.lacksClaims()
                    || Stream.concat(
                            key.parts().stream()
                                .filter(part -> part.column() == null)
                                .map(GlobalUniqueKey.Part::expression),
                            Stream.ofNullable(key.predicate()))
                        .flatMap(sql -> Lexer.tokenize(sql).stream())
                        .anyMatch(
                            token ->
                                token.isIdentifier()
                                    && catalog.findRoutine(token.value()).isPresent()))
        .toList();
  }

  private CompletableFuture<Result> refillClaims(
      QueryContext context, Function<Catalog, List<GlobalUniqueKey>> keyFinder, Result result) {
    if (keyFinder.apply(context.getGateway().getCatalog()).isEmpty()) {
      return CompletableFuture.completedFuture(result);
    }
    // The new catalog version ends the bucket moves that have copied the old claims.
    return StatementExecutor.runLockStep(
        context.getGateway(),
        () ->
            changeCatalog(
                context.getGateway(),
                context.getSettings(),
                (access, catalog) ->
                    new ClaimTables(access)
                        .refillKeys(catalog, keyFinder.apply(catalog))
                        .thenApply(_ -> result)));
  }

  /** Returns the global unique key {@code name} of the first of {@code schemas} that has one. */
  private static Optional<GlobalUniqueKey> findKey(
      Catalog catalog, List<String> schemas, String name) {
    return schemas.stream()
        .flatMap(
            schema ->
                catalog.tables().stream().filter(table -> table.name().schema().equals(schema)))
        .flatMap(table -> table.globalUniqueKeys().stream())
        .filter(key -> key.name().equals(name))
        .findFirst();
  }

  /** The description reveals a stale catalog, in which older indexes would look new. */
  private CompletableFuture<Result> createGlobalIndex(
      QueryContext context, DdlStatement.GlobalIndex index) {
    return context
        .getGateway()
        .describeStatement(ShardStatement.of(Access.READ, "SELECT"))
        .thenCompose(_ -> GlobalIndexBuilder.createIndex(this, context, index));
  }

  CompletableFuture<Result> changeSchema(
      QueryContext context, DdlStatement.SchemaChange change, List<String> replayStatements) {
    SessionSettings settings = context.getSettings();
    return StatementExecutor.runLockStep(
        context.getGateway(),
        () ->
            changeCatalog(
                context.getGateway(),
                settings,
                (access, catalog) ->
                    DroppedAttributes.rebuildIndexesAfter(
                        new GlobalIndexBuilder(this, access.gateway(), settings),
                        catalog,
                        change.sql(),
                        () ->
                            new SchemaChanger(access, context, catalog)
                                .applyChange(change, replayStatements))));
  }

  /**
   * Runs {@code body} atomically, with the catalog locked. No query waits behind a request for that
   * lock, so only the client's own {@code lock_timeout} applies to it.
   */
  CompletableFuture<Result> changeCatalog(
      ShardGateway gateway,
      SessionSettings settings,
      BiFunction<CatalogAccess, Catalog, CompletableFuture<Result>> body) {
    return gateway
        .withSettings(settings.getValues())
        .runAtomically(
            transaction ->
                new CatalogAccess(transaction)
                    .lockCatalog()
                    .thenCompose(
                        catalog ->
                            runCatalogTransaction(
                                transaction, settings, access -> body.apply(access, catalog))));
  }

  /** As {@link #changeCatalog}, for a {@code body} that locks the catalog itself. */
  CompletableFuture<Result> runCatalogTransaction(
      ShardGateway gateway,
      SessionSettings settings,
      Function<CatalogAccess, CompletableFuture<Result>> body) {
    return gateway
        .withSettings(LOCK_TIMEOUT)
        .withSettings(settings.getValues())
        .runAtomically(transaction -> body.apply(new CatalogAccess(transaction)));
  }

  private static CompletableFuture<Result> suspendChecks(QueryContext context) {
    if (!context.getSettings().getUser().equals(ClusterConfig.IMPORT_USER_NAME)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "only 'kiloshard import' may suspend constraints");
    }
    return context
        .getGateway()
        .runAtomically(
            transaction ->
                CheckSuspension.suspendChecks(transaction)
                    .thenApply(_ -> Result.ofCommand("ALTER TRANSACTION")));
  }

  private static CompletableFuture<Result> lockTables(
      QueryContext context, DdlStatement.Lock lock) {
    if (!context.isInTransactionBlock()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_TRANSACTION, "LOCK TABLE can only be used in transaction blocks");
    }
    Effects effects =
        EscrowRules.declareLocks(
            lock.sql(),
            context.getGateway().getCatalog(),
            Effects.UNKNOWN.withFlags(Effects.Flag.LOCKS_TABLES));
    ShardCall call =
        ShardCall.ofText(Access.WRITE, lock.sql())
            .withWriteScope(WriteScope.EMPTY)
            .withEffects(
                lock.isAccessExclusive()
                    ? effects.withFlags(Effects.Flag.LOCKS_EXCLUSIVELY)
                    : effects);
    // Statements that lock the same table queue on the home shard, while they hold it on no other.
    ShardGateway gateway = context.getGateway();
    return StatementExecutor.runLockStep(
        gateway,
        () ->
            gateway.runAtomically(
                transaction ->
                    transaction
                        .execute(Buckets.HOME_BUCKET, call)
                        .thenCompose(_ -> transaction.scatterCall(BucketSet.ALL, _ -> call))
                        .thenApply(parts -> parts.getFirst().result())));
  }

  private static CompletableFuture<Result> runMaintenance(
      QueryContext context, DdlStatement.Maintenance maintenance) {
    boolean transactional =
        maintenance.command().equals("ANALYZE") && context.isInTransactionBlock();
    if (!transactional) {
      requireAutocommit(context, maintenance.command());
    }
    ShardGateway gateway = context.getGateway();
    ShardCall call =
        ShardCall.ofText(transactional ? Access.WRITE : Access.MAINTENANCE, maintenance.sql())
            .withWriteScope(WriteScope.EMPTY);
    Supplier<CompletableFuture<Result>> attempt =
        () ->
            gateway
                .executeOnShards(gateway.getCatalog().shardIds(), call)
                .thenApply(List::getFirst);
    // A failed REINDEX CONCURRENTLY leaves an invalid index, of which the client must learn.
    return transactional
            || Lexer.tokenize(maintenance.sql()).stream()
                .anyMatch(token -> token.is("concurrently"))
        ? attempt.get()
        : StatementExecutor.runLockStep(gateway, attempt);
  }

  private static CompletableFuture<Void> refusePartitionedIndex(
      QueryContext context, List<String> indexName) {
    return context
        .getGateway()
        .executeOnAnyShard(
            ShardCall.ofText(
                Access.READ,
                "SELECT FROM pg_catalog.pg_class WHERE oid = pg_catalog.to_regclass($1) AND relkind = 'I'",
                indexName.stream().map(SqlText::quoteIdentifier).collect(joining("."))))
        .thenAccept(
            result -> {
              if (result.rows().rowCount() > 0) {
                throw SqlException.unsupported(
                    "cannot drop partitioned index \"" + indexName.getLast() + "\" concurrently",
                    "Leave out CONCURRENTLY.");
              }
            });
  }

  private static void requireAutocommit(QueryContext context, String command) {
    if (context.isInTransactionBlock()) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION, command + " cannot run inside a transaction block");
    }
  }
}
