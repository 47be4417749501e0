package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.SavepointCommand.Action;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.ReplayFallback;
import io.kiloshard.sql.ddl.StatementRules;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Finds the values of an old disk that the replay of a lost schema change would destroy. A lost
 * write may have copied them to a new column or table, and the log does not repeat that write.
 */
final class DroppedValues {
  private static final Pattern CANDIDATE = Pattern.compile("(?i)\\b(drop|using)\\b");

  private static final String COLUMNS =
      """
        FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_class c ON c.oid = attrelid
       WHERE relkind = 'r' AND c.oid >= 16384 AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
         AND relnamespace::regnamespace::text NOT IN ('kiloshard', 'kiloshard_claims')
      """;

  private static final String COLUMN_ID = "attrelid::int8 * 65536 + attnum";

  private static final String LIST_COLUMNS_SQL = "SELECT ARRAY(SELECT " + COLUMN_ID + COLUMNS + ")";

  /** The columns that are not in $1, and those in $3 that USING computes from others in $4. */
  private static final String FIND_DROPPED_SQL =
      """
      SELECT pg_catalog.to_json(ARRAY(SELECT ARRAY[c.oid::regclass::text, pg_catalog.quote_ident(attname)] %s
         AND (%s NOT IN (SELECT pg_catalog.unnest($1::int8[]))
              OR attrelid IN (SELECT relid FROM pg_catalog.pg_partition_tree(pg_catalog.to_regclass($2)) UNION SELECT pg_catalog.to_regclass($2))
                 AND attname = ANY ($3::name[])
                 AND EXISTS (SELECT FROM pg_catalog.pg_attribute other
                              WHERE other.attrelid = a.attrelid AND other.attnum <> a.attnum AND other.attname = ANY ($4::name[])))
       ORDER BY c.oid, attnum))
      """
          .formatted(COLUMNS, COLUMN_ID);

  private DroppedValues() {}

  /**
   * Returns the columns with a value that {@code sql} would drop or replace. It changes nothing.
   */
  static CompletableFuture<List<String>> listColumns(
      CatalogAccess access, int shardId, String sql) {
    var names = new ArrayList<String>();
    if (!CANDIDATE.matcher(sql).find()) {
      return CompletableFuture.completedFuture(names);
    }
    DdlStatement.SchemaChange change = ReplayFallback.parseChange(sql);
    return queryRemainingColumns(access, shardId, sql)
        .thenCompose(
            remaining ->
                access.queryValue(
                    shardId,
                    FIND_DROPPED_SQL,
                    remaining,
                    change.table(),
                    SqlText.formatArray(change.convertedColumns().stream()),
                    SqlText.formatArray(StatementRules.listConversionNames(change.sql()).stream())))
        .thenCompose(
            json ->
                Futures.runSequentially(
                    List.of(Json.decode(json.getBytes(StandardCharsets.UTF_8), String[][].class)),
                    column ->
                        hasValue(access, shardId, column[0], column[1])
                            .thenApply(isUsed -> isUsed && names.add(column[0] + "." + column[1]))))
        .thenApply(_ -> names);
  }

  private static CompletableFuture<String> queryRemainingColumns(
      CatalogAccess access, int shardId, String sql) {
    return access
        .sendSavepointCommand(shardId, Action.SAVEPOINT)
        .thenCompose(_ -> access.execute(shardId, sql))
        .thenCompose(_ -> access.queryValue(shardId, LIST_COLUMNS_SQL))
        .thenCompose(
            columns ->
                access
                    .sendSavepointCommand(shardId, Action.ROLLBACK_TO)
                    .thenCompose(_ -> access.sendSavepointCommand(shardId, Action.RELEASE))
                    .thenApply(_ -> columns));
  }

  private static CompletableFuture<Boolean> hasValue(
      CatalogAccess access, int shardId, String tableName, String columnName) {
    return access
        .queryValue(
            shardId,
            "SELECT EXISTS (SELECT FROM %s WHERE pg_catalog.num_nonnulls(%s) > 0)"
                .formatted(tableName, columnName))
        .thenApply("t"::equals);
  }
}
