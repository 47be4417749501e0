package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.Table.Kind;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.Placement;
import io.kiloshard.sql.rewrite.ViewExpander;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the next catalog's tables from one shard's schema before and after a statement. */
final class CatalogBuilder {
  private final Catalog catalog;
  private final ShardSchema before;
  private final ShardSchema after;
  private final DdlStatement.SchemaChange change;
  private final List<RowCheck> rowChecks = new ArrayList<>();

  CatalogBuilder(
      Catalog catalog, ShardSchema before, ShardSchema after, DdlStatement.SchemaChange change) {
    this.catalog = catalog;
    this.before = before;
    this.after = after;
    this.change = change;
  }

  /** Returns the next catalog, which is valid if {@link #getRowChecks} pass. */
  Catalog buildCatalog() {
    Catalog next =
        catalog
            .changeSchema(after.relations().stream().map(this::buildTable).toList())
            .withViews(after.views())
            .withTimeTypeNames(after.timeTypeNames())
            .withTimeChecks(after.timeChecks());
    ClockRules.requireClientTime(after);
    next.views().forEach(view -> ViewExpander.checkSupported(view, next));
    after.relations().forEach(relation -> PlacementRules.checkRelation(next, relation));
    ClockRules.createLiteralCheck(change.sql()).ifPresent(rowChecks::add);
    if (change.sql().toLowerCase(Locale.ROOT).contains("cache")) {
      rowChecks.add(OptionRules.createSequenceCacheCheck());
    }
    if (!next.views().isEmpty()) {
      rowChecks.add(OptionRules.createBarrierCheck());
    }
    return next;
  }

  List<RowCheck> getRowChecks() {
    return rowChecks;
  }

  /** Returns statements that give each table the replica identity that bucket moves need. */
  List<String> listIdentityStatements() {
    return after.relations().stream()
        .filter(
            relation ->
                !(relation.needsFullIdentity()
                    ? relation.hasFullIdentity()
                    : relation.hasDefaultIdentity()))
        .map(
            relation ->
                "ALTER TABLE "
                    + relation.name().toSql()
                    + " REPLICA IDENTITY "
                    + (relation.needsFullIdentity() ? "FULL" : "DEFAULT"))
        .toList();
  }

  private Table buildTable(Relation relation) {
    Placement placement = relation.oid() == after.targetOid() ? change.placement() : null;
    Relation previous = before.findRelation(relation.oid()).orElse(null);
    Table previousTable = previous == null ? null : catalog.findTable(previous.name()).orElse(null);
    if (previous == null || previousTable == null) {
      return placement == null
          ? createTable(relation, Kind.UNSHARDED, null, null, null)
          : applyPlacement(relation, placement);
    }
    Set<String> convertedColumns =
        relation.oid() == after.targetOid() ? change.convertedColumns() : Set.of();
    Table table =
        updateTable(previousTable, previous, relation)
            .withGlobalIndexes(
                previousTable.globalIndexes().stream()
                    .flatMap(
                        index ->
                            GlobalIndexRules.followIndex(
                                index, previous, relation, after, convertedColumns)
                                .stream())
                    .toList());
    if (placement == null || !placement.replacesExisting()) {
      return table;
    }
    Table placed = applyPlacement(relation, placement);
    if (placed.kind() == table.kind()
        && Objects.equals(placed.shardKey(), table.shardKey())
        && Objects.equals(placed.parent(), table.parent())) {
      return table;
    }
    requireEmpty(table, "changing the placement");
    return placed;
  }

  private Table applyPlacement(Relation relation, Placement placement) {
    String requestedKey = placement.shardKey();
    if (requestedKey == null) {
      return createTable(
          relation, placement.reference() ? Kind.REFERENCE : Kind.UNSHARDED, null, null, null);
    }
    String shardKey =
        relation
            .findAttribute(requestedKey)
            .or(() -> relation.findAttribute(requestedKey.strip().toLowerCase(Locale.ROOT)))
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "shard_key column \""
                            + requestedKey
                            + "\" does not exist in "
                            + relation.name()))
            .column()
            .name();
    if (placement.parent() == null) {
      return createTable(relation, Kind.SHARDED, shardKey, null, null);
    }
    Table parent =
        after
            .findRelation(after.parentOid())
            .flatMap(found -> catalog.findTable(found.name()))
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_TABLE,
                        "parent table \"" + placement.parent() + "\" does not exist"));
    if (parent.routingId() != null) {
      return createTable(relation, Kind.CHILD, shardKey, null, parent.name());
    }
    if (parent
        .findPrimaryKey()
        .filter(key -> key.getColumnNames().equals(Collections.singletonList(parent.shardKey())))
        .isPresent()) {
      // The parent's ID is its shard key, so the same placement co-locates the rows.
      return createTable(relation, parent.kind(), shardKey, null, parent.parent());
    }
    throw SqlException.unsupported(
        "the IDs of parent table " + parent.name() + " do not carry a bucket",
        "Give the parent a shard_key and a bigint identity column as its primary key.");
  }

  /** Carries a table's placement over renames, and refuses changes that would misplace rows. */
  private Table updateTable(Table previousTable, Relation previous, Relation relation) {
    String shardKey = followColumn(previous, relation, previousTable.shardKey());
    if (previousTable.isDistributed() && shardKey == null) {
      throw SqlException.unsupported(
          "dropping the shard key of " + relation.name() + " is not supported",
          "Copy the rows to a new table.");
    }
    String routingId = followColumn(previous, relation, previousTable.routingId());
    TableName parent =
        before
            .findRelation(previousTable.parent())
            .flatMap(found -> after.findRelation(found.oid()))
            .map(Relation::name)
            .orElse(null);
    Table table = createTable(relation, previousTable.kind(), shardKey, routingId, parent);
    if (table.routingId() != null && !table.routingId().equals(routingId)) {
      requireRoutingIds(table, table.routingId());
    }
    if (table.isDistributed()
        && relation.attributes().stream()
            .filter(attribute -> attribute.column().isIdentity())
            .anyMatch(attribute -> previous.findAttribute(attribute.number()).isEmpty())) {
      requireEmpty(table, "adding an identity column");
    }
    if (table.kind() == Kind.REFERENCE && relation.oid() == after.targetOid()) {
      rowChecks.add(
          RowCheck.requireEqualCopies(
              table,
              SqlException.unsupported(
                  "a volatile expression would give the copies of "
                      + table.name()
                      + " different rows",
                  "Add the column without a default, then fill it with UPDATE.")));
    }
    return table;
  }

  /** Returns the present name of a column that decides placement, or null if it is gone. */
  private @Nullable String followColumn(
      Relation previous, Relation relation, @Nullable String columnName) {
    Relation.Attribute old = previous.findAttribute(columnName).orElse(null);
    Column column =
        old == null
            ? null
            : relation.findAttribute(old.number()).map(Relation.Attribute::column).orElse(null);
    if (old == null || column == null) {
      return null;
    }
    if (!PlacementRules.preservesHash(old.column(), column)
        || relation.oid() == after.targetOid() && change.convertedColumns().contains(columnName)) {
      throw SqlException.unsupported(
          "converting column \"" + columnName + "\" could move rows to another bucket",
          "Only a change between integer types or to text is possible, without USING.");
    }
    return column.name();
  }

  private static Table createTable(
      Relation relation,
      Kind kind,
      @Nullable String shardKey,
      @Nullable String previousRoutingId,
      @Nullable TableName parent) {
    List<Column> columns = relation.attributes().stream().map(Relation.Attribute::column).toList();
    String routingId =
        shardKey == null ? null : chooseRoutingId(relation, shardKey, previousRoutingId);
    return new Table(
        relation.name(),
        kind,
        shardKey,
        routingId,
        parent,
        columns,
        relation.indexes(),
        relation.hasDeferrableConstraints(),
        relation.hasCascades(),
        List.of(),
        relation.foreignKeys(),
        List.of(),
        List.of());
  }

  private static @Nullable String chooseRoutingId(
      Relation relation, String shardKey, @Nullable String previousRoutingId) {
    Stream<String> uniqueColumns =
        relation.uniqueKeys().stream()
            .filter(key -> !key.columns().contains(shardKey))
            .flatMap(key -> key.columns().stream());
    return Stream.concat(Stream.ofNullable(previousRoutingId), uniqueColumns)
        .filter(name -> relation.findAttribute(name).orElseThrow().column().isIdentity())
        .findFirst()
        .orElse(null);
  }

  private void requireEmpty(Table table, String operation) {
    rowChecks.add(
        RowCheck.requireNoRow(
            table,
            "true",
            SqlException.unsupported(
                operation + " is supported only while table " + table.name() + " is empty",
                "Create a new table and copy the rows, or TRUNCATE this one first.")));
  }

  private void requireRoutingIds(Table table, String routingId) {
    String predicate =
        "t."
            + SqlText.quoteIdentifier(routingId)
            + " & "
            + Buckets.MASK
            + " <> "
            + table.formatBucketExpression("t");
    rowChecks.add(
        RowCheck.requireNoRow(
            table,
            predicate,
            SqlException.unsupported(
                "column \"" + routingId + "\" has values that do not carry their row's bucket",
                "Add shard key \"" + table.shardKey() + "\" to the unique constraint.")));
  }
}
