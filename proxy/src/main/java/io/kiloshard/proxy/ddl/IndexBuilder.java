package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.routing.OwnershipState;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Runs CREATE INDEX CONCURRENTLY. Each shard builds the index under a name derived from its
 * definition, and one schema change then renames it. Repeating an interrupted statement therefore
 * resumes it: shards that have finished skip the build.
 */
final class IndexBuilder {
  static final String NAME_PREFIX = "kiloshard_build_";

  /** How long a failed statement waits for the drop of its builds, which then continues. */
  private static final long DISCARD_TIMEOUT_MILLIS = 1000;

  /** Agents drop a build that has not been renewed for 30 s. */
  private static final long RENEWAL_INTERVAL_MILLIS = 5000;

  private static final Result CREATED = Result.ofCommand("CREATE INDEX");

  /** Finds the table, and the requested name or else the first free one in PostgreSQL's pattern. */
  private static final String RESOLVE_SQL =
      """
      SELECT n.nspname, c.relname, candidate.name, taken.oid IS NOT NULL
        FROM pg_catalog.pg_class c
        JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
       CROSS JOIN generate_series(0, 99) suffix
       CROSS JOIN coalesce($2::name,
               concat(left(c.relname || '_' || $3::text, 57), '_idx', nullif(suffix, 0))::name) candidate(name)
        LEFT JOIN pg_catalog.pg_class taken
               ON taken.relname = candidate.name AND taken.relnamespace = n.oid
       WHERE c.oid = $1::text::regclass
       ORDER BY 4, suffix LIMIT 1
      """;

  private static final String IS_VALID_SQL =
      "SELECT EXISTS (SELECT FROM pg_catalog.pg_index WHERE indexrelid = to_regclass($1) AND indisvalid)";

  private static final String DEFINITION_SQL =
      """
      SELECT pg_catalog.replace(pg_catalog.pg_get_indexdef(oid), pg_catalog.quote_ident(relname), $2)
        FROM pg_catalog.pg_class WHERE oid = $1::text::regclass
      """;

  private final DdlEngine engine;
  private final QueryContext context;
  private final ShardGateway gateway;
  private final DdlStatement.ConcurrentIndex index;

  IndexBuilder(DdlEngine engine, QueryContext context, DdlStatement.ConcurrentIndex index) {
    this.engine = engine;
    this.context = context;
    this.index = index;
    gateway = context.getGateway().withSettings(Map.of("client_min_messages", "warning"));
  }

  CompletableFuture<Result> createIndex() {
    String keyNames = index.columns().isEmpty() ? "expr" : String.join("_", index.columns());
    return gateway
        .executeOnAnyShard(
            ShardCall.ofText(Access.READ, RESOLVE_SQL, index.table(), index.name(), keyNames))
        .thenCompose(
            result -> {
              List<String> row =
                  Stream.of(result.rows().decodeRows().getFirst())
                      .map(value -> new String(value, StandardCharsets.UTF_8))
                      .toList();
              return row.get(3).equals("t")
                  ? reportExisting(row.get(2))
                  : buildAndPublish(new TableName(row.get(0), row.get(1)), row.get(2));
            });
  }

  private CompletableFuture<Result> reportExisting(String name) {
    if (!index.ifNotExists()) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
    return CompletableFuture.completedFuture(CREATED);
  }

  private CompletableFuture<Result> buildAndPublish(TableName table, String name) {
    String finalSql = formatCreate(SqlText.quoteIdentifier(name), table);
    var buildName =
        new TableName(
            table.schema(),
            NAME_PREFIX + UUID.nameUUIDFromBytes(finalSql.getBytes(StandardCharsets.UTF_8)));
    List<Integer> shardIds = gateway.getCatalog().shardIds();
    var buildEnd = new CompletableFuture<Void>();
    return Futures.mapConcurrently(
            shardIds,
            shardId ->
                renewBuild(shardId, buildName, buildEnd)
                    .thenCompose(_ -> buildOnShard(shardId, table, buildName)))
        .thenCompose(_ -> publishIndex(table, buildName, name))
        .whenComplete((_, _) -> buildEnd.complete(null))
        .exceptionallyCompose(
            failure ->
                discardBuilds(buildName, SqlException.from(failure))
                    .thenCompose(_ -> CompletableFuture.failedFuture(failure)))
        .thenApply(_ -> CREATED);
  }

  /** Renews the build now, and then regularly until {@code buildEnd}. */
  private CompletableFuture<?> renewBuild(
      int shardId, TableName buildName, CompletableFuture<Void> buildEnd) {
    if (buildEnd.isDone()) {
      return buildEnd;
    }
    return HiddenIndexes.renewIndex(gateway, shardId, buildName)
        .thenApply(
            _ ->
                CompletableFuture.runAsync(
                    () -> renewBuild(shardId, buildName, buildEnd),
                    CompletableFuture.delayedExecutor(
                        RENEWAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, gateway.getEventLoop())));
  }

  /** Logs the definition as it is now, because an object that it names can have been renamed. */
  private CompletableFuture<Result> publishIndex(
      TableName table, TableName buildName, String name) {
    String quotedName = SqlText.quoteIdentifier(name);
    var rename =
        new DdlStatement.SchemaChange(
            "ALTER INDEX " + buildName.toSql() + " RENAME TO " + quotedName,
            ChangeKind.ALTER_INDEX);
    return engine.changeCatalog(
        context.getGateway(),
        context.getSettings(),
        (access, catalog) ->
            requireBuilds(access, catalog.shardIds(), buildName)
                .thenCompose(_ -> excludeVacuum(access, catalog, table))
                .thenCompose(
                    _ ->
                        access.queryValue(
                            catalog.shardIds().getFirst(),
                            DEFINITION_SQL,
                            buildName.toSql(),
                            quotedName))
                .thenCompose(
                    definition ->
                        new SchemaChanger(access, context, catalog)
                            .applyChange(rename, List.of(definition), /* isConcurrent= */ true)));
  }

  /**
   * A VACUUM or ANALYZE during the fill of a global key would wait for the renamed index, while it
   * blocks the table lock of the last pass.
   */
  private CompletableFuture<?> excludeVacuum(
      CatalogAccess access, Catalog catalog, TableName name) {
    boolean mayBeGlobal =
        index.unique() && catalog.findTable(name).filter(Table::isDistributed).isPresent();
    return Futures.mapConcurrently(
        mayBeGlobal ? catalog.shardIds() : List.<Integer>of(),
        shardId ->
            access.execute(
                shardId, "LOCK TABLE " + name.toSql() + " IN SHARE UPDATE EXCLUSIVE MODE"));
  }

  /**
   * Repeats the statement if a shard has joined or has dropped its build. It then builds only
   * there.
   */
  private static CompletableFuture<Void> requireBuilds(
      CatalogAccess access, List<Integer> shardIds, TableName buildName) {
    return Futures.mapConcurrently(
            shardIds, shardId -> access.queryValue(shardId, IS_VALID_SQL, buildName.toSql()))
        .thenAccept(
            validities -> {
              if (validities.contains("f")) {
                throw new StaleCatalogException();
              }
            });
  }

  private CompletableFuture<Result> buildOnShard(
      int shardId, TableName table, TableName buildName) {
    String buildSql =
        formatCreate("CONCURRENTLY " + SqlText.quoteIdentifier(buildName.name()), table);
    return gateway
        .executeOnShard(shardId, ShardCall.ofText(Access.READ, IS_VALID_SQL, buildName.toSql()))
        .thenCompose(
            valid ->
                CatalogAccess.readValue(valid).equals("t")
                    ? CompletableFuture.completedFuture(valid)
                    : HiddenIndexes.dropIndex(gateway, shardId, buildName)
                        .thenCompose(_ -> runBuild(shardId, buildSql)));
  }

  /** The build has no transaction in which it could delete {@link ForeignRows}. */
  private CompletableFuture<Result> runBuild(int shardId, String buildSql) {
    ShardCall call =
        ShardCall.ofText(Access.MAINTENANCE, buildSql).withWriteScope(WriteScope.EMPTY);
    return readOwnershipState(shardId)
        .thenCompose(
            before ->
                gateway
                    .executeOnShard(shardId, call)
                    .exceptionallyCompose(
                        failure -> reportBuildError(shardId, before, SqlException.from(failure))));
  }

  private CompletableFuture<Result> reportBuildError(
      int shardId, OwnershipState before, SqlException error) {
    if (!RowErrors.mayComeFromRow(error)) {
      throw error;
    }
    return readOwnershipState(shardId)
        .thenCompose(
            after ->
                CompletableFuture.failedFuture(
                    after.hadForeignRowsSince(before)
                        ? RowErrors.createRetryableError(error)
                        : error));
  }

  private CompletableFuture<OwnershipState> readOwnershipState(int shardId) {
    return gateway
        .executeOnShard(shardId, ShardCall.ofText(Access.READ, OwnershipState.QUERY))
        .thenApply(OwnershipState::decodeState);
  }

  /** Keeps finished builds for a repeat after an outage, unless they would reject client writes. */
  private CompletableFuture<Void> discardBuilds(TableName buildName, SqlException error) {
    boolean resumable =
        error instanceof StaleCatalogException
            || !index.unique()
                && (error.hasSqlState(SqlState.UNAVAILABLE)
                    || error.hasSqlState(SqlState.OUTCOME_UNKNOWN));
    List<Integer> shardIds = resumable ? List.of() : gateway.getCatalog().shardIds();
    return Futures.discardValue(
            Futures.mapConcurrently(
                shardIds, shardId -> HiddenIndexes.dropInBackground(gateway, shardId, buildName)))
        .completeOnTimeout(null, DISCARD_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .handleAsync((_, _) -> null, gateway.getEventLoop());
  }

  private String formatCreate(String nameClause, TableName table) {
    return (index.unique() ? "CREATE UNIQUE INDEX " : "CREATE INDEX ")
        + nameClause
        + " ON "
        + table.toSql()
        + index.definition();
  }
}
