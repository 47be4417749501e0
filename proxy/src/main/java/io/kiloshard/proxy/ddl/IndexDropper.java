package io.kiloshard.proxy.ddl;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.StatementExecutor;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one DROP INDEX CONCURRENTLY. A schema change gives the index a hidden name of {@link
 * IndexBuilder}, which locks no table, and each shard then drops it concurrently.
 */
final class IndexDropper {
  /**
   * Returns the schema of a valid index whose removal affects nothing else, or an empty string. An
   * invalid one can be missing on other shards.
   */
  private static final String FIND_SCHEMA_SQL =
      """
      SELECT coalesce((
        SELECT n.nspname FROM pg_catalog.pg_class c
          JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
          JOIN pg_catalog.pg_index ON indexrelid = c.oid
         WHERE c.oid = pg_catalog.to_regclass($1) AND c.relkind = 'i' AND NOT c.relispartition AND indisvalid AND NOT indisreplident
           AND NOT EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE conindid = c.oid)), '')
      """;

  private static final String IS_UNIQUE_SQL =
      "SELECT indisunique FROM pg_catalog.pg_index WHERE indexrelid = pg_catalog.to_regclass($1)";

  private final DdlEngine engine;
  private final QueryContext context;
  private final DdlStatement.ConcurrentDrop statement;

  /** Null unless the last attempt has renamed the index. */
  private @Nullable TableName hiddenName;

  private boolean isUnique;
  private List<Integer> shardIds = List.of();

  IndexDropper(DdlEngine engine, QueryContext context, DdlStatement.ConcurrentDrop statement) {
    this.engine = engine;
    this.context = context;
    this.statement = statement;
  }

  CompletableFuture<Result> dropIndex() {
    ShardGateway gateway = context.getGateway();
    return awaitLongTransactions()
        .thenCompose(
            _ ->
                StatementExecutor.runLockStep(
                    gateway,
                    () -> engine.changeCatalog(gateway, context.getSettings(), this::removeIndex)))
        .thenCompose(
            result -> {
              TableName name = hiddenName;
              return name == null
                  ? CompletableFuture.completedFuture(result)
                  : dropHiddenIndex(name).thenApply(_ -> Result.ofCommand("DROP INDEX"));
            });
  }

  /** Keeps the exclusive lock for the drop of a global key or a global index short. */
  private CompletableFuture<?> awaitLongTransactions() {
    Catalog catalog = context.getGateway().getCatalog();
    Table table =
        SchemaChanger.findIndexedTable(catalog, statement.indexName(), context.getSearchPath())
            .orElse(null);
    if (table == null
        || !isGlobal(catalog, table.name().schema(), statement.indexName().getLast())) {
      return CompletableFuture.allOf();
    }
    return TableWait.awaitLongTransactions(context, table.name());
  }

  /** Any other index gets a plain DROP INDEX, which also raises PostgreSQL's errors. */
  private CompletableFuture<Result> removeIndex(CatalogAccess access, Catalog catalog) {
    hiddenName = null;
    shardIds = catalog.shardIds();
    DdlStatement.SchemaChange drop = statement.drop();
    var changer = new SchemaChanger(access, context, catalog);
    String name = statement.indexName().getLast();
    String qualifiedName =
        statement.indexName().stream().map(SqlText::quoteIdentifier).collect(joining("."));
    return access
        .queryValue(shardIds.getFirst(), FIND_SCHEMA_SQL, qualifiedName)
        .thenCompose(
            schema -> {
              if (schema.isEmpty() || isGlobal(catalog, schema, name)) {
                return changer.applyChange(drop, List.of(drop.sql()));
              }
              var hidden = new TableName(schema, IndexBuilder.NAME_PREFIX + UUID.randomUUID());
              hiddenName = hidden;
              var rename =
                  new DdlStatement.SchemaChange(
                      "ALTER INDEX %s RENAME TO %s"
                          .formatted(qualifiedName, SqlText.quoteIdentifier(hidden.name())),
                      ChangeKind.ALTER_INDEX);
              // Agents drop a registered index if this proxy does not.
              return Futures.mapConcurrently(
                      shardIds,
                      shardId -> HiddenIndexes.renewIndex(context.getGateway(), shardId, hidden))
                  .thenCompose(
                      _ -> access.queryValue(shardIds.getFirst(), IS_UNIQUE_SQL, qualifiedName))
                  .thenAccept(value -> isUnique = value.equals("t"))
                  .thenCompose(_ -> changer.applyChange(rename, List.of(drop.sql())));
            });
  }

  /** Such an index has internal tables and triggers, which only a plain DROP removes. */
  private static boolean isGlobal(Catalog catalog, String schema, String name) {
    return catalog.tables().stream()
        .filter(table -> table.name().schema().equals(schema))
        .anyMatch(
            table ->
                table.globalUniqueKeys().stream().anyMatch(key -> key.name().equals(name))
                    || table.globalIndexes().stream().anyMatch(index -> index.name().equals(name)));
  }

  /**
   * The schema change has committed, so a timeout or cancellation only ends the client's wait. A
   * unique index can then still reject rows, so the statement must not report success.
   */
  private CompletableFuture<?> dropHiddenIndex(TableName name) {
    ShardGateway gateway = context.getGateway();
    return Futures.mapConcurrently(
        shardIds,
        shardId ->
            Futures.callSafely(() -> HiddenIndexes.dropIndex(gateway, shardId, name))
                .handle(
                    (_, failure) -> {
                      if (failure != null) {
                        HiddenIndexes.dropInBackground(gateway, shardId, name);
                        if (isUnique) {
                          throw createUnfinishedError(SqlException.from(failure));
                        }
                      }
                      return true;
                    }));
  }

  private SqlException createUnfinishedError(SqlException cause) {
    return new SqlException(
            SqlState.OUTCOME_UNKNOWN,
            "the drop of index \"%s\" has not finished: %s"
                .formatted(statement.indexName().getLast(), cause.getMessage()))
        .withHint(
            "The drop continues, and the index can reject rows until the open transactions on its table have ended.");
  }
}
