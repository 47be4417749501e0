package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.proxy.engine.ReferenceCopies;
import io.kiloshard.proxy.transport.Futures;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A condition on existing rows that a schema change depends on.
 *
 * @param sql a query of one value, run on every shard
 * @param expectedValue what each shard must return, or null if they only have to agree
 * @param table the table whose rows {@code sql} reads under the name {@code t}
 */
record RowCheck(
    String sql, @Nullable String expectedValue, SqlException error, @Nullable TableName table) {
  RowCheck(String sql, @Nullable String expectedValue, SqlException error) {
    this(sql, expectedValue, error, null);
  }

  /** Requires that no row matches {@code predicate}, in which the table's alias is {@code t}. */
  static RowCheck requireNoRow(Table table, String predicate, SqlException error) {
    return new RowCheck(
        "SELECT EXISTS (SELECT FROM t WHERE " + predicate + ")", "f", error, table.name());
  }

  static RowCheck requireEqualCopies(Table table, SqlException error) {
    return new RowCheck(ReferenceCopies.formatChecksumQuery(table), null, error);
  }

  /** Requires that the routing ID of each row carries the row's bucket. */
  static RowCheck requireRoutingIds(Table table) {
    String routingId = Objects.requireNonNull(table.routingId());
    return requireNoRow(
        table,
        formatForeignIdCondition(table),
        SqlException.unsupported(
            "column \""
                + routingId
                + "\" of "
                + table.name()
                + " has values that do not carry their row's bucket",
            "Add shard key \"" + table.shardKey() + "\" to the unique constraint."));
  }

  /** Matches the rows of {@code t} whose routing ID does not carry their bucket. */
  static String formatForeignIdCondition(Table table) {
    return "t.%s & %d <> %s"
        .formatted(
            SqlText.quoteIdentifier(Objects.requireNonNull(table.routingId())),
            Buckets.MASK,
            table.formatBucketExpression("t"));
  }

  /** Foreign rows cannot fail the check. They are deleted, because the change relies on it. */
  CompletableFuture<Void> verifyRows(
      CatalogAccess access, List<Integer> shardIds, ForeignRows foreignRows) {
    return testRows(access, shardIds, foreignRows)
        .thenCompose(
            passes -> {
              if (!passes) {
                throw error;
              }
              return table == null ? CompletableFuture.allOf() : foreignRows.deleteRows(table);
            });
  }

  CompletableFuture<Boolean> testRows(
      CatalogAccess access, List<Integer> shardIds, ForeignRows foreignRows) {
    return (table == null
            ? CompletableFuture.allOf()
            : SnapshotRules.requireCurrentRows(access.gateway(), table))
        .thenCompose(
            _ ->
                Futures.mapConcurrently(
                    shardIds,
                    shardId -> access.queryValue(shardId, formatQuery(shardId, foreignRows))))
        .thenApply(
            values ->
                values.stream()
                    .allMatch(
                        Objects.requireNonNullElse(expectedValue, values.getFirst())::equals));
  }

  private String formatQuery(int shardId, ForeignRows foreignRows) {
    return table == null
        ? sql
        : "WITH t AS (SELECT * FROM %s t WHERE %s) %s"
            .formatted(table.toSql(), foreignRows.formatOwnedCondition(shardId, table), sql);
  }
}
