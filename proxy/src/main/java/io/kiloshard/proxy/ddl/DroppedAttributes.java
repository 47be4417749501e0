package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.syntax.Lexer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Rebuilds a global index when a composite type in its key loses an attribute. PostgreSQL rewrites
 * no row for that, so entries and tombstones would have equal keys, which a move cannot copy.
 */
final class DroppedAttributes {
  /** Counts the dropped attributes of the types inside the columns of table $1. */
  private static final String COUNT_QUERY =
      """
      WITH RECURSIVE parts(oid) AS (
        SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid = pg_catalog.to_regclass($1)
        UNION
        SELECT part.oid FROM parts JOIN pg_catalog.pg_type t USING (oid), LATERAL (
          VALUES (t.typbasetype), (t.typelem)
          UNION ALL SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid = t.typrelid
          UNION ALL SELECT rngsubtype FROM pg_catalog.pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) part (oid))
      SELECT pg_catalog.count(*) FROM parts JOIN pg_catalog.pg_type USING (oid)
        JOIN pg_catalog.pg_attribute ON attrelid = typrelid AND attisdropped""";

  private DroppedAttributes() {}

  /**
   * Runs {@code change}, which applies {@code sql} in a transaction that has locked {@code
   * catalog}.
   */
  static CompletableFuture<Result> rebuildIndexesAfter(
      GlobalIndexBuilder builder,
      Catalog catalog,
      String sql,
      Supplier<CompletableFuture<Result>> change) {
    List<TableName> entryTables =
        GlobalIndexSql.listIndexes(catalog)
            .filter(DroppedAttributes::hasUserDefinedKey)
            .map(index -> index.index().entries())
            .toList();
    if (entryTables.isEmpty()
        || Lexer.tokenize(sql).stream().noneMatch(token -> token.is("drop"))) {
      return change.get();
    }
    var access = new CatalogAccess(builder.gateway());
    Supplier<CompletableFuture<List<String>>> counter =
        () ->
            Futures.mapConcurrently(
                entryTables,
                name ->
                    access.queryValue(catalog.shardIds().getFirst(), COUNT_QUERY, name.toSql()));
    CompletableFuture<List<String>> before = counter.get();
    CompletableFuture<Result> result = before.thenCompose(_ -> change.get());
    return result
        .thenCompose(_ -> counter.get())
        .thenCompose(
            after -> {
              List<TableName> changedTables =
                  IntStream.range(0, entryTables.size())
                      .filter(index -> !after.get(index).equals(before.join().get(index)))
                      .mapToObj(entryTables::get)
                      .toList();
              return builder.rebuildIndexes(
                  index -> changedTables.contains(index.entries()), /* isConcurrent= */ false);
            })
        .thenApply(_ -> result.join());
  }

  private static boolean hasUserDefinedKey(GlobalIndexSql sql) {
    return sql.index().columns().stream()
        .anyMatch(
            name -> TypeOids.isUserDefined(sql.table().findColumn(name).orElseThrow().typeOid()));
  }
}
