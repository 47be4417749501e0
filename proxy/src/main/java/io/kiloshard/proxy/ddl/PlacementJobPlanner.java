package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.ForeignKeyLocality;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TemporarySchemaNames;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.placement.PlacementJob;
import io.kiloshard.core.placement.PlacementPlan;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.DdlParser;
import io.kiloshard.sql.ddl.DdlStatement.SchemaChange;
import io.kiloshard.sql.plan.KeySql;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Predicts the definition that a statement with placement options gives a table with rows, and
 * refuses what a {@link PlacementJob} cannot do. It locks no table and changes nothing.
 *
 * @param schema of the first member, read for {@code change} while {@code catalog} was locked
 */
record PlacementJobPlanner(Catalog catalog, ShardSchema schema, SchemaChange change) {

  static CompletableFuture<PlacementJobPlanner> createPlanner(
      CatalogAccess access, Catalog catalog, SchemaChange change) {
    return ShardSchema.readSchema(access, catalog.shardIds().getFirst(), change)
        .thenApply(schema -> new PlacementJobPlanner(catalog, schema, change));
  }

  static SchemaChange createChange(PlacementJob job) {
    return (SchemaChange)
        DdlParser.parseDdl("ALTER TABLE %s SET (%s)".formatted(job.table().toSql(), job.options()));
  }

  /** Tests whether the table exists, and the change would put its rows into other buckets. */
  boolean movesRows() {
    return schema
        .findRelation(schema.targetOid())
        .filter(
            relation ->
                !TablePlacement.resolveOptions(
                        relation,
                        Objects.requireNonNull(change.placement()),
                        schema
                            .findRelation(schema.parentOid())
                            .flatMap(parent -> catalog.findTable(parent.name()))
                            .orElse(null),
                        /* allowsMissingParent= */ false)
                    .hasSameBuckets(TablePlacement.ofTable(getSource())))
        .isPresent();
  }

  /** Returns nothing if the change moves no row, and so is an ordinary schema change. */
  CompletableFuture<Optional<PlacementJob>> createJobIfNeeded(CatalogAccess access) {
    if (!schema.isOwner() || !movesRows()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var foreignRows = new ForeignRows(access, catalog);
    return foreignRows
        .findShards(change.kind(), schema)
        .thenCompose(
            _ ->
                Futures.mapConcurrently(
                    catalog.shardIds(),
                    shardId ->
                        access.queryValue(
                            shardId,
                            "SELECT EXISTS (SELECT FROM %s t WHERE %s)"
                                .formatted(
                                    getSource().name().toSql(),
                                    foreignRows.formatOwnedCondition(
                                        shardId, getSource().name())))))
        .thenApply(values -> values.contains("t") ? Optional.of(createJob()) : Optional.empty());
  }

  /** Returns a job whose options depend on no session setting. */
  private PlacementJob createJob() {
    Table target = buildTarget();
    var options = new ArrayList<String>();
    if (target.shardKey() == null) {
      options.add("reference = " + (target.kind() == Table.Kind.REFERENCE));
    } else {
      options.add("shard_key = " + SqlText.quoteLiteral(target.shardKey()));
    }
    if (target.parent() != null) {
      options.add("parent = " + SqlText.quoteLiteral(target.parent().toSql()));
    }
    if (target.hasTrait(Table.Trait.KEEPS_IDS)) {
      options.add("keep_ids = true");
    }
    return PlacementJob.createWaiting(target.name(), String.join(", ", options));
  }

  /** No bucket can move until the transaction of {@code access} ends. */
  CompletableFuture<PlacementPlan> createPlan(CatalogAccess access) {
    Table target = buildTarget();
    List<PlacementPlan.ClaimKey> claimKeys =
        target.globalUniqueKeys().stream()
            .map(
                key ->
                    new PlacementPlan.ClaimKey(
                        new KeySql(target, key).formatUuidDigest("t"),
                        KeySql.formatShardKey(target, "t")))
            .toList();
    return access
        .pinOwners(BucketSet.ALL)
        .thenApply(
            owners ->
                new PlacementPlan(
                    getSource(),
                    target,
                    catalog.shardIds().stream()
                        .collect(
                            Collectors.toMap(
                                id -> id, id -> owners.getOrDefault(id, BucketSet.EMPTY))),
                    claimKeys));
  }

  private Table getSource() {
    return schema
        .findRelation(schema.targetOid())
        .flatMap(relation -> catalog.findTable(relation.name()))
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE, "table " + change.table() + " does not exist"));
  }

  private Table buildTarget() {
    Table source = getSource();
    checkSource(source);
    Catalog next = buildCatalog(Set.of());
    if (next.findTable(source.name()).orElseThrow().routingId() != null) {
      // The existing IDs do not carry their rows' new buckets.
      next = buildCatalog(Set.of(source.name()));
    }
    ForeignKeyLocality.findViolation(next)
        .ifPresent(
            violation -> {
              throw violation.withHint(
                  violation.getFields().get('H')
                      + " To change both tables, drop the foreign key, and add it again afterwards.");
            });
    return next.findTable(source.name()).orElseThrow();
  }

  private Catalog buildCatalog(Set<TableName> tablesWithForeignIds) {
    return new CatalogBuilder(
            catalog, schema, schema, SchemaScope.ALL, change, tablesWithForeignIds)
        .buildCatalog();
  }

  private void checkSource(Table table) {
    if (table.hasTrait(Table.Trait.PARTITIONED) || table.hasTrait(Table.Trait.PARTITION)) {
      throw createError(table, "has or is a partition", "Copy the rows to a new table.");
    }
    if (table.kind() == Table.Kind.REFERENCE) {
      throw createError(table, "is a reference table", "Copy the rows to a new table.");
    }
    if (table.name().schema().startsWith(TemporarySchemaNames.PREFIX)) {
      throw createError(table, "is temporary", "Set the option when you create the table.");
    }
    if (!table.globalIndexes().isEmpty()) {
      throw createError(
          table,
          "has the global index \"" + table.globalIndexes().getFirst().name() + '"',
          "Drop the index, and create it again afterwards.");
    }
    if (!table.escrowColumns().isEmpty()) {
      throw createError(
          table,
          "has the escrow column \"" + table.escrowColumns().getFirst().name() + '"',
          "Reset the option escrow, and set it again afterwards.");
    }
    for (Table child : catalog.tables()) {
      if (table.name().equals(child.parent())) {
        throw createError(
            table,
            "has the child table " + child.name(),
            "First give the child a shard_key of its own, without the option parent.");
      }
    }
  }

  private static SqlException createError(Table table, String reason, String hint) {
    return SqlException.unsupported(
        "changing the placement of table %s is not supported, because it has rows and %s"
            .formatted(table.name(), reason),
        hint);
  }
}
