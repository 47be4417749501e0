package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.ReplayFallback;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Some schema changes need an empty table or valid IDs, but an old disk can have earlier rows. */
final class OldRowPlacement {
  private static final Pattern ADD_KEYWORD = Pattern.compile("(?i)\\badd\\b");

  private OldRowPlacement() {}

  /**
   * Fails if a table that {@code current} places differently has rows of other buckets than the
   * shard's, or rows whose routing ID does not carry their bucket.
   */
  static CompletableFuture<Void> checkRows(
      CatalogAccess access, Catalog old, Catalog current, ShardInfo shard, BucketSet buckets) {
    return access
        .queryValue(shard.id(), "SELECT kiloshard.read_present_buckets()")
        .thenApply(json -> Json.decode(json.getBytes(StandardCharsets.UTF_8), BucketSet.class))
        .thenCompose(
            present ->
                Futures.runSequentially(
                    listChecks(old, current, shard, buckets, buckets.union(present)),
                    (RowCheck check) ->
                        check.verifyRows(
                            access, List.of(shard.id()), new ForeignRows(access, current))));
  }

  private static List<RowCheck> listChecks(
      Catalog old, Catalog current, ShardInfo shard, BucketSet buckets, BucketSet presentBuckets) {
    var checks = new ArrayList<RowCheck>();
    for (Table table : current.tables()) {
      if (table.kind() == Table.Kind.REFERENCE) {
        continue;
      }
      Table previous =
          old.findTable(table.name())
              .filter(found -> hasSamePlacement(found, table) && hasSameKeyPosition(found, table))
              .orElse(null);
      // The rows of buckets that have left the shard are deleted after the repair.
      if (previous == null) {
        checks.add(
            RowCheck.requireNoRow(
                table,
                "(" + table.formatBucketCondition("t", presentBuckets) + ") IS NOT TRUE",
                createError(shard, table.name(), "a change of its placement")));
      }
      if (table.routingId() != null
          && (previous == null || !table.routingId().equals(previous.routingId()))) {
        checks.add(
            RowCheck.requireNoRow(
                table,
                "(%s) AND %s"
                    .formatted(
                        table.formatBucketCondition("t", buckets),
                        RowCheck.formatForeignIdCondition(table)),
                createError(
                    shard,
                    table.name(),
                    "its column " + table.routingId() + " became a routing ID")));
      }
    }
    return checks;
  }

  /**
   * Runs {@code replay}, which applies {@code sql} to {@code shard}. Fails if that has filled a new
   * column of a distributed table from the shard's own copy of a sequence.
   *
   * @param catalogs those before and after the lost changes, since a table's name can differ
   */
  static CompletableFuture<?> checkAddedColumns(
      CatalogAccess access,
      List<Catalog> catalogs,
      ShardInfo shard,
      String sql,
      Supplier<CompletableFuture<Result>> replay) {
    if (!ADD_KEYWORD.matcher(sql).find()) {
      return replay.get();
    }
    DdlStatement.SchemaChange change = ReplayFallback.parseChange(sql);
    CompletableFuture<ShardSchema> before = ShardSchema.readSchema(access, shard.id(), change);
    return before
        .thenCompose(_ -> replay.get())
        .thenCompose(_ -> ShardSchema.readSchema(access, shard.id(), change))
        .thenCompose(
            after ->
                Futures.runSequentially(
                    after.relations().stream()
                        .filter(
                            relation ->
                                before
                                    .join()
                                    .findRelation(relation.oid())
                                    .filter(relation::hasNewSequenceColumn)
                                    .isPresent())
                        .map(Relation::name)
                        .filter(name -> mayBeDistributed(catalogs, name))
                        .toList(),
                    name -> requireEmpty(access, shard, name)));
  }

  private static boolean mayBeDistributed(List<Catalog> catalogs, TableName name) {
    List<Table> tables =
        catalogs.stream().flatMap(catalog -> catalog.findTable(name).stream()).toList();
    return tables.isEmpty() || tables.stream().anyMatch(Table::isDistributed);
  }

  private static CompletableFuture<Void> requireEmpty(
      CatalogAccess access, ShardInfo shard, TableName name) {
    return access
        .queryValue(shard.id(), "SELECT EXISTS (SELECT FROM " + name.toSql() + ")")
        .thenAccept(
            hasRow -> {
              if (hasRow.equals("t")) {
                throw createError(shard, name, "it got a column with an identity or a sequence");
              }
            });
  }

  private static boolean hasSamePlacement(Table first, Table second) {
    return first.kind() == second.kind()
        && (!first.isDistributed()
            || first.formatBucketExpression("t").equals(second.formatBucketExpression("t")));
  }

  /** A shard key at another position can be another column that has taken its name. */
  private static boolean hasSameKeyPosition(Table first, Table second) {
    return !first.isDistributed()
        || first.columns().indexOf(first.getShardKeyColumn())
            == second.columns().indexOf(second.getShardKeyColumn());
  }

  private static SqlException createError(ShardInfo shard, TableName table, String change) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        ("the disk of %s has rows of %s from before %s; save and delete"
                + " them directly in its PostgreSQL and run this command again, or restore a newer disk")
            .formatted(shard.name(), table, change));
  }
}
