package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.proxy.routing.ShardGateway;
import java.util.concurrent.CompletableFuture;

/**
 * Limits schema changes above READ COMMITTED, which only a cluster of one shard accepts. Unlike
 * PostgreSQL's own validation, a query misses the rows that were committed after the snapshot.
 */
final class SnapshotRules {
  private static final String HAS_PAGES_SQL =
      """
      SELECT pg_catalog.bool_or(pg_catalog.pg_relation_size(relid) > 0)
        FROM (SELECT relid FROM pg_catalog.pg_partition_tree($1::text::regclass) UNION SELECT $1::text::regclass) tables
      """;

  private SnapshotRules() {}

  /** Fails unless a query sees every row of {@code table}, which the transaction has locked. */
  static CompletableFuture<Void> requireCurrentRows(ShardGateway gateway, TableName table) {
    if (!gateway.hasSingleSnapshot()) {
      return CompletableFuture.allOf();
    }
    return new CatalogAccess(gateway)
        .queryValue(gateway.getCatalog().shardIds().getFirst(), HAS_PAGES_SQL, table.toSql())
        .thenAccept(
            hasPages -> {
              if (hasPages.equals("t")) {
                throw SqlException.unsupported(
                    "a schema change that must read all rows of table "
                        + table
                        + " is not supported at this isolation level",
                    "Use READ COMMITTED.");
              }
            });
  }
}
