package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.proxy.gateway.Futures;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A condition on existing rows that a schema change depends on.
 *
 * @param sql a query of one value, run on every shard
 * @param expectedValue what each shard must return, or null if they only have to agree
 */
record RowCheck(String sql, @Nullable String expectedValue, SqlException error) {

  /** Requires that no row matches {@code predicate}, in which the table's alias is {@code t}. */
  static RowCheck requireNoRow(Table table, String predicate, SqlException error) {
    return new RowCheck(
        "SELECT EXISTS (SELECT FROM " + table.name().toSql() + " t WHERE " + predicate + ")",
        "f",
        error);
  }

  static RowCheck requireEqualCopies(Table table, SqlException error) {
    return new RowCheck(
        "SELECT coalesce(sum(hashtextextended((t.*)::text, 0)), 0) FROM "
            + table.name().toSql()
            + " t",
        null,
        error);
  }

  CompletableFuture<Void> verifyRows(CatalogAccess access, List<Integer> shardIds) {
    return Futures.mapConcurrently(shardIds, shardId -> access.queryValue(shardId, sql))
        .thenAccept(
            values -> {
              if (!values.stream()
                  .allMatch(Objects.requireNonNullElse(expectedValue, values.getFirst())::equals)) {
                throw error;
              }
            });
  }
}
