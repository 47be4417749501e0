package io.kiloshard.proxy.engine;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ShardCall;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;

/** Checks an INSERT or COPY that has no row, and that no shard therefore runs. */
public final class EmptyInsert {
  private EmptyInsert() {}

  /**
   * Fails in a read-only transaction, or if the user lacks the INSERT privilege.
   *
   * @param targetSql the table, with any column list and OVERRIDING clause
   */
  public static CompletableFuture<Void> checkAllowed(
      QueryContext context, String targetSql, int columnCount) {
    if (context.isReadOnly()) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.READ_ONLY_TRANSACTION,
              "cannot execute INSERT or COPY FROM in a read-only transaction"));
    }
    // EXPLAIN checks privileges without making the shard a writer of the transaction.
    String sql =
        "EXPLAIN INSERT INTO %s SELECT %s"
            .formatted(targetSql, String.join(", ", Collections.nCopies(columnCount, "NULL")));
    return context.getGateway().executeOnAnyShard(ShardCall.ofCatalogRead(sql)).thenAccept(_ -> {});
  }
}
