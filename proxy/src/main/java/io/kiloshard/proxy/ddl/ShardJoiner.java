package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.CheckTime;
import io.kiloshard.sql.ddl.ReplayFallback;
import io.kiloshard.sql.ddl.SequenceRestarts;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives a new shard the schema and the reference rows. */
final class ShardJoiner {
  private static final int BYTES_PER_INSERT = 256 * 1024;

  /** The SQLSTATE classes of undefined objects, and of the errors of an expression. */
  private static final Pattern FALLBACK_SQL_STATE = Pattern.compile("(22|23|42|P0)...");

  private static final String SEARCH_PATH_SQL =
      "SELECT coalesce(kiloshard.get_index_search_path($1::text::regclass), pg_catalog.current_setting('search_path'))";

  private final CatalogAccess access;
  private final Catalog catalog;
  private final int sourceShardId;
  private final int newShardId;

  private ShardJoiner(CatalogAccess access, Catalog catalog, int sourceShardId, int newShardId) {
    this.access = access;
    this.catalog = catalog;
    this.newShardId = newShardId;
    this.sourceShardId = sourceShardId;
  }

  /** Replays the log entries that the shard lacks. {@code access} need not have a transaction. */
  static CompletableFuture<Void> copySchema(CatalogAccess access, Catalog catalog, int newShardId) {
    var joiner = new ShardJoiner(access, catalog, catalog.shardIds().getFirst(), newShardId);
    return joiner.replayMissingEntries(joiner::replayEntry);
  }

  /**
   * The same for a member with an old disk. It has rows, so no statement may be replaced by one
   * that is equivalent only on empty tables.
   *
   * @param catalogs those of the target and of the source
   * @param hasSequences whether the target holds the values of the cluster's sequences
   * @param acceptedDropVersion the last entry that may drop values of the target
   */
  static CompletableFuture<Void> replayLostEntries(
      CatalogAccess access,
      int sourceShardId,
      ShardInfo target,
      List<Catalog> catalogs,
      boolean hasSequences,
      long acceptedDropVersion) {
    var joiner = new ShardJoiner(access, access.gateway().getCatalog(), sourceShardId, target.id());
    return joiner.replayMissingEntries(
        entry ->
            joiner.replayEntry(
                entry,
                (replay, sql) ->
                    (entry.catalogVersion() <= acceptedDropVersion
                            ? CompletableFuture.allOf()
                            : refuseDrop(replay, target, entry, sql))
                        .thenCompose(
                            _ ->
                                OldRowPlacement.checkAddedColumns(
                                    replay,
                                    catalogs,
                                    target,
                                    sql,
                                    () ->
                                        hasSequences
                                            ? replay.execute(
                                                target.id(), CheckTime.rewriteChecks(sql))
                                            : joiner.replayStatement(replay, sql)))
                        .exceptionally(
                            failure -> {
                              throw describeReplayError(SqlException.from(failure), target, sql);
                            })));
  }

  private static CompletableFuture<Void> refuseDrop(
      CatalogAccess replay, ShardInfo target, DdlLogEntry entry, String sql) {
    return DroppedValues.listColumns(replay, target.id(), CheckTime.rewriteChecks(sql))
        .thenAccept(
            columnNames -> {
              if (!columnNames.isEmpty()) {
                throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    ("the disk of %s lacks a schema change that discards its values of %s: %s; if a lost write had copied"
                            + " them, repeat that write directly in its PostgreSQL. Then run 'node accept-data-loss %s --accept-drop %d'")
                        .formatted(
                            target.name(),
                            String.join(", ", columnNames),
                            sql,
                            target.getPrimaryNode().name(),
                            entry.catalogVersion()));
              }
            });
  }

  private static SqlException describeReplayError(
      SqlException error, ShardInfo target, String sql) {
    return FALLBACK_SQL_STATE.matcher(error.getSqlState()).matches()
        ? new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            ("the disk of %s lacks a schema change that fails on its rows: %s: %s; correct them directly"
                    + " in its PostgreSQL and run this command again, or restore a newer disk")
                .formatted(target.name(), sql, error.getMessage()))
        : error;
  }

  private CompletableFuture<Void> replayMissingEntries(
      Function<DdlLogEntry, CompletableFuture<?>> action) {
    var entries = new ArrayList<DdlLogEntry>();
    return access
        .gateway()
        .runAtomically(
            transaction -> {
              var reader =
                  new ShardJoiner(
                      new CatalogAccess(transaction), catalog, sourceShardId, newShardId);
              return LocaleCheck.checkShard(reader.access, sourceShardId, newShardId)
                  .thenCompose(_ -> reader.copyRoles())
                  .thenCompose(_ -> reader.readMissingEntries(entries))
                  .thenApply(_ -> Result.ofCommand(""));
            })
        .thenCompose(_ -> Futures.runSequentially(entries, action));
  }

  static CompletableFuture<Void> copyReferenceRows(
      CatalogAccess access, Catalog catalog, int newShardId) {
    return new ShardJoiner(access, catalog, catalog.shardIds().getFirst(), newShardId)
        .copyReferenceTables();
  }

  /**
   * Overwrites the reference tables of {@code targetShardId}, whose foreign keys must be suspended.
   */
  static CompletableFuture<Void> replaceReferenceRows(
      CatalogAccess access, Catalog catalog, int sourceShardId, int targetShardId) {
    var joiner = new ShardJoiner(access, catalog, sourceShardId, targetShardId);
    return Futures.runSequentially(
            listReferenceTables(catalog), table -> joiner.deleteRows(table.name().toSql()))
        .thenCompose(_ -> joiner.copyReferenceTables());
  }

  /** The lock waits for prepared transactions, whose inserted rows the DELETE would not see. */
  private CompletableFuture<Result> deleteRows(String tableName) {
    return access
        .execute(newShardId, "LOCK " + tableName + " IN EXCLUSIVE MODE")
        .thenCompose(_ -> access.execute(newShardId, "DELETE FROM " + tableName));
  }

  private static List<Table> listReferenceTables(Catalog catalog) {
    return catalog.tables().stream()
        .filter(
            table ->
                table.kind() == Table.Kind.REFERENCE && !table.hasTrait(Table.Trait.PARTITIONED))
        .toList();
  }

  private CompletableFuture<Void> copyReferenceTables() {
    return access
        .suspendConstraints(newShardId)
        .thenCompose(_ -> lockReferenceTables(access, catalog, sourceShardId))
        .thenCompose(_ -> Futures.runSequentially(listReferenceTables(catalog), this::copyRows));
  }

  /** Every writer needs a member's copy, so these locks hold all writes of reference tables. */
  static CompletableFuture<Void> lockReferenceTables(
      CatalogAccess access, Catalog catalog, int memberId) {
    List<Table> tables = listReferenceTables(catalog);
    return tables.isEmpty()
        ? CompletableFuture.allOf()
        : Futures.discardValue(
            access.execute(
                memberId,
                InternalCall.createSql("lock_reference_tables($1)"),
                SqlText.formatArray(tables.stream().map(table -> table.name().toSql()))));
  }

  /** The log can name a user who has since left the configuration. */
  private CompletableFuture<Void> copyRoles() {
    return access.visitValues(
        access.execute(
            sourceShardId,
            "SELECT rolname FROM pg_catalog.pg_roles WHERE NOT rolsuper AND rolname !~ '^pg_'"),
        name ->
            access
                .gateway()
                .withoutTransaction()
                .runAtomically(
                    transaction ->
                        new CatalogAccess(transaction)
                            .execute(
                                newShardId,
                                InternalCall.createSql("create_missing_role($1)"),
                                new String(name, StandardCharsets.UTF_8))));
  }

  private CompletableFuture<Void> readMissingEntries(List<DdlLogEntry> entries) {
    CompletableFuture<Result> rows =
        access
            .readLogVersion(newShardId)
            .thenCompose(
                lastVersion ->
                    access.execute(
                        sourceShardId, InternalCall.createSql("read_ddl_log($1)"), lastVersion));
    return access.visitValues(
        rows,
        json -> {
          entries.add(Json.decode(json, DdlLogEntry.class));
          return CompletableFuture.allOf();
        });
  }

  /** Each entry commits by itself, because a new enum value is unusable until it is committed. */
  private CompletableFuture<Result> replayEntry(DdlLogEntry entry) {
    return replayEntry(entry, this::replayStatement)
        .exceptionallyCompose(
            failure ->
                FALLBACK_SQL_STATE.matcher(SqlException.from(failure).getSqlState()).matches()
                    ? replayEntry(entry, this::replayFallback)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Result> replayEntry(
      DdlLogEntry entry, BiFunction<CatalogAccess, String, CompletableFuture<?>> action) {
    return access
        .gateway()
        .withoutTransaction()
        .withSettings(entry.settings())
        .runAtomically(
            transaction -> {
              var replay = new CatalogAccess(transaction);
              return Futures.runSequentially(entry.statements(), sql -> action.apply(replay, sql))
                  .thenCompose(_ -> replay.appendLogEntry(newShardId, entry));
            });
  }

  private CompletableFuture<Result> replayStatement(CatalogAccess replay, String sql) {
    return replay.execute(newShardId, SequenceRestarts.addRestarts(CheckTime.rewriteChecks(sql)));
  }

  private CompletableFuture<Void> replayFallback(CatalogAccess replay, String sql) {
    return ShardSchema.readSchema(replay, newShardId, ReplayFallback.parseChange(sql))
        .thenCompose(
            schema ->
                Futures.runSequentially(
                    ReplayFallback.rewriteStatement(
                        sql, catalog, schema::hasTargetColumn, schema.domainDefaults()),
                    statement -> replayStatement(replay, statement)));
  }

  /** A generated column's function can have been replaced since it computed the stored values. */
  private CompletableFuture<Void> copyRows(Table table) {
    CompletableFuture<List<String>> generatedNames =
        table.listStoredColumnNames().size() == table.columns().size()
            ? CompletableFuture.completedFuture(List.of())
            : access
                .queryValue(
                    newShardId,
                    InternalCall.createSql("suspend_generation($1)"),
                    table.name().toSql())
                .thenApply(
                    json ->
                        List.of(
                            Json.decode(json.getBytes(StandardCharsets.UTF_8), String[].class)));
    var exact = new CatalogAccess(access.gateway().withSettings(ExactText.SETTINGS));
    return generatedNames
        .thenCompose(
            names ->
                access
                    .queryValue(newShardId, SEARCH_PATH_SQL, table.name().toSql())
                    .thenCompose(
                        path ->
                            copyColumns(
                                new CatalogAccess(
                                    exact.gateway().withSettings(Map.of("search_path", path))),
                                table,
                                Stream.concat(
                                        table.listStoredColumnNames().stream(), names.stream())
                                    .toList())))
        .thenCompose(
            _ ->
                RowCheck.requireEqualCopies(
                        table,
                        new SqlException(
                            SqlState.INTERNAL_ERROR,
                            "the copy of reference table %s on shard %d differs from its source"
                                .formatted(table.name(), newShardId)))
                    .verifyRows(
                        exact,
                        List.of(sourceShardId, newShardId),
                        new ForeignRows(exact, catalog)));
  }

  private CompletableFuture<Void> copyColumns(
      CatalogAccess exact, Table table, List<String> columnNames) {
    String name = table.name().toSql();
    String columns =
        columnNames.stream().map(SqlText::quoteIdentifier).collect(Collectors.joining(", "));
    String select =
        """
      SELECT array_agg(value)
        FROM (SELECT value, sum(octet_length(value)) OVER (ROWS UNBOUNDED PRECEDING) / %2$d AS batch
                FROM (SELECT CASE WHEN (SELECT kiloshard.has_inexact_output(pg_typeof(NULL::%1$s)))
                                  THEN kiloshard.format_exact(t.*) ELSE (t.*)::text END AS value
                        FROM %1$s t OFFSET 0) formatted) numbered
       GROUP BY batch
      """
            .formatted(name, BYTES_PER_INSERT);
    String insert =
        "INSERT INTO %s %s OVERRIDING SYSTEM VALUE SELECT %s FROM pg_catalog.unnest($1::%s[])"
            .formatted(name, SqlText.formatColumnList(columnNames.stream()), columns, name);
    return exact.visitValues(
        exact.execute(sourceShardId, select),
        rows -> exact.execute(newShardId, insert, new String(rows, StandardCharsets.UTF_8)));
  }
}
