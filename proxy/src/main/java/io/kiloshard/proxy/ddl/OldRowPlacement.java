package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.proxy.routing.OwnershipState;
import io.kiloshard.proxy.transport.Futures;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** A table's placement changes only while it is empty, but an old disk can have earlier rows. */
final class OldRowPlacement {
  private OldRowPlacement() {}

  /** Fails if a table that {@code current} places differently has rows outside {@code buckets}. */
  static CompletableFuture<Void> checkRows(
      CatalogAccess access, Catalog old, Catalog current, ShardInfo shard, BucketSet buckets) {
    List<RowCheck> checks =
        current.tables().stream()
            .filter(table -> table.kind() != Table.Kind.REFERENCE)
            .filter(
                table ->
                    old.findTable(table.name())
                        .filter(previous -> hasSamePlacement(previous, table))
                        .isEmpty())
            .map(table -> createCheck(table, shard, buckets))
            .toList();
    // While a shard has foreign rows, statements filter by bucket, and a deletion follows.
    return access
        .executeBookkeeping(shard.id(), OwnershipState.QUERY)
        .thenCompose(
            state ->
                Futures.runSequentially(
                    OwnershipState.decodeState(state).hasForeignRows() ? List.of() : checks,
                    (RowCheck check) ->
                        check.verifyRows(
                            access, List.of(shard.id()), new ForeignRows(access, current))));
  }

  private static boolean hasSamePlacement(Table first, Table second) {
    return first.kind() == second.kind() && Objects.equals(first.shardKey(), second.shardKey());
  }

  private static RowCheck createCheck(Table table, ShardInfo shard, BucketSet buckets) {
    return RowCheck.requireNoRow(
        table,
        "(" + table.formatBucketCondition("t", buckets) + ") IS NOT TRUE",
        new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            ("the disk of %s has rows of %s from before a change of its placement; save and delete"
                    + " them directly in its PostgreSQL and run this command again, or restore a newer disk")
                .formatted(shard.name(), table.name())));
  }
}
