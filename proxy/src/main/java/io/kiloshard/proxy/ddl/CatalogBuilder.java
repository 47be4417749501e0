package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.CatalogDelta;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.EscrowColumn;
import io.kiloshard.core.catalog.ForeignKeyLocality;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.Placement;
import io.kiloshard.sql.ddl.StatementRules;
import io.kiloshard.sql.rewrite.ViewExpander;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the next catalog's tables from one shard's schema before and after a statement. */
final class CatalogBuilder {
  private final Catalog catalog;
  private final ShardSchema before;
  private final ShardSchema after;
  private final SchemaScope scope;
  private final DdlStatement.SchemaChange change;
  private final Set<TableName> tablesWithForeignIds;
  private final boolean hasRestart;
  private final Map<Long, Table> tablesByOid = new HashMap<>();
  private final List<RowCheck> rowChecks = new ArrayList<>();
  private final List<Table> tablesWithNewRoutingId = new ArrayList<>();
  private final GlobalKeyBuilder keyBuilder;

  /** {@code tablesWithForeignIds} have IDs that do not carry their row's bucket. */
  CatalogBuilder(
      Catalog catalog,
      ShardSchema before,
      ShardSchema after,
      SchemaScope scope,
      DdlStatement.SchemaChange change,
      Set<TableName> tablesWithForeignIds) {
    this.catalog = catalog;
    this.before = before;
    this.after = after;
    this.scope = scope;
    this.change = change;
    this.tablesWithForeignIds = tablesWithForeignIds;
    keyBuilder = new GlobalKeyBuilder(catalog, before, after);
    hasRestart = StatementRules.hasRestart(change.sql());
  }

  /**
   * Returns the next catalog. It is valid if {@link #getRowChecks} pass, and if the rows of {@link
   * #listTablesWithNewRoutingId} fit their routing IDs.
   */
  Catalog buildCatalog() {
    Catalog draft =
        catalog
            .changeSchema(
                CatalogDelta.mergeTables(
                    listUnreadTables(),
                    List.of(),
                    after.relations().stream().map(this::getTable).toList()))
            .withViews(after.views());
    Catalog withTables =
        catalog
            .changeSchema(RoutineRules.markRowLocalTriggers(draft, after))
            .withViews(after.views())
            .withTimeTypeNames(after.timeTypeNames())
            .withTimeChecks(after.timeChecks());
    ClockRules.requireClientTime(after);
    for (Relation relation : after.relations()) {
      PlacementRules.checkRelation(withTables, relation, mayLackKey(relation));
      PlacementRules.checkVirtualColumns(
          withTables,
          relation,
          before.findRelation(relation.oid()).filter(_ -> !replacesPlacement(relation)),
          after.isRestoringDump());
    }
    Optional<SqlException> violation = ForeignKeyLocality.findViolation(withTables);
    if (violation.isPresent() && !isPlacingTables()) {
      throw violation.get();
    }
    Catalog next = RoutineRules.addRoutines(withTables, after, change.sql());
    next.tables().forEach(table -> EscrowRules.checkTable(table, after.isRestoringDump()));
    next.views().forEach(view -> ViewExpander.checkSupported(view, next));
    ClockRules.createCastCheck(change.sql()).ifPresent(rowChecks::add);
    if (change.sql().toLowerCase(Locale.ROOT).contains("cache")) {
      rowChecks.add(OptionRules.createSequenceCacheCheck());
    }
    if (change.sql().toLowerCase(Locale.ROOT).contains("unlogged")) {
      rowChecks.add(OptionRules.createUnloggedSequenceCheck());
    }
    if (!next.views().isEmpty()) {
      rowChecks.add(OptionRules.createBarrierCheck());
      rowChecks.add(OptionRules.createViewTriggerCheck());
    }
    return next;
  }

  private List<Table> listUnreadTables() {
    Set<String> names = scope.names();
    return names == null
        ? List.of()
        : catalog.tables().stream().filter(table -> !names.contains(table.name().name())).toList();
  }

  /** A scope can omit the partition that has kept the table from being uniform. */
  private boolean hasUniformPartitions(Relation relation) {
    return PartitionRules.hasUniformPartitions(relation, after)
        && (scope.names() == null
            || before
                .findRelation(relation.oid())
                .flatMap(old -> catalog.findTable(old.name()))
                .map(catalog::getPartitionRoot)
                .filter(Table::hasUnknownPartitionEffects)
                .isEmpty());
  }

  /**
   * Empty tables that a foreign key joins are sharded one at a time, so the commit checks that key.
   */
  private boolean isPlacingTables() {
    Placement placement = change.placement();
    return placement != null && placement.replacesExisting()
        || ForeignKeyLocality.findViolation(catalog).isPresent();
  }

  private boolean replacesPlacement(Relation relation) {
    Placement placement = change.placement();
    return relation.oid() == after.targetOid() && placement != null && placement.replacesExisting();
  }

  private boolean mayLackKey(Relation relation) {
    return before
        .findRelation(relation.oid())
        .flatMap(old -> catalog.findTable(old.name()))
        .map(
            old ->
                old.kind() == Table.Kind.REFERENCE
                    && (after.isRestoringDump() || old.findPrimaryKey().isEmpty()))
        .orElse(after.isRestoringDump());
  }

  List<RowCheck> getRowChecks() {
    return rowChecks;
  }

  List<Table> listTablesWithNewRoutingId() {
    after.relations().forEach(this::getTable);
    return tablesWithNewRoutingId;
  }

  /** Returns the claim tables that must be created or emptied, and then filled. */
  Set<TableName> getOutdatedClaims() {
    return keyBuilder.getOutdatedClaims();
  }

  /** Returns statements that give each table the replica identity that bucket moves need. */
  List<String> listIdentityStatements() {
    return after.relations().stream()
        .filter(
            relation ->
                !relation.hasRequiredIdentity(getTable(relation), !neededFullIdentity(relation)))
        .map(
            relation ->
                "ALTER TABLE "
                    + relation.name().toSql()
                    + " REPLICA IDENTITY "
                    + (relation.needsFullIdentity(getTable(relation)) ? "FULL" : "DEFAULT"))
        .toList();
  }

  private boolean neededFullIdentity(Relation relation) {
    return before
        .findRelation(relation.oid())
        .flatMap(old -> catalog.findTable(old.name()).map(old::needsFullIdentity))
        .orElse(false);
  }

  private Table getTable(Relation relation) {
    Table table = tablesByOid.get(relation.oid());
    if (table == null) {
      table = buildTable(relation);
      tablesByOid.put(relation.oid(), table);
    }
    return table;
  }

  /** A table before the statement. */
  private record Previous(Relation relation, Table table) {
    Relation.@Nullable Attribute findAttribute(int number) {
      return relation.findAttribute(number).orElse(null);
    }
  }

  private Table buildTable(Relation relation) {
    Previous previous =
        before
            .findRelation(relation.oid())
            .flatMap(old -> catalog.findTable(old.name()).map(table -> new Previous(old, table)))
            .orElse(null);
    Table root = after.findRelation(relation.rootOid()).map(this::getTable).orElse(null);
    TablePlacement current =
        previous == null ? TablePlacement.UNSHARDED : followPlacement(previous, relation);
    TablePlacement placement = choosePlacement(relation, previous == null, current, root);
    if (previous == null) {
      return createTable(relation, placement, root, null);
    }

    if (!placement.hasSameBuckets(current)) {
      Table table = createTable(relation, placement, root, null);
      requireEmpty(
          table,
          "changing the placement in a transaction block or beside other actions",
          "Run ALTER TABLE ... SET with the placement options as a statement of its own.");
      return table;
    }
    Table table = createTable(relation, placement, root, previous);
    OptionRules.checkReplicaIdentity(previous.relation(), relation, table);
    addRowChecks(table, relation, previous);
    return table.withGlobalIndexes(
        previous.table().globalIndexes().stream()
            .flatMap(
                index ->
                    GlobalIndexRules.updateDefinition(
                        index, previous.relation(), relation, after, getConvertedColumns(relation))
                        .map(
                            next ->
                                GlobalIndexRules.checkRoutingId(
                                    previous.table(), index, table, next))
                        .stream())
            // A concurrent build may have read the removed rows, and so must not finish.
            .map(
                index ->
                    !index.isReady()
                            && new PartitionChanges(before, after).hasReplacedRows(relation.oid())
                        ? index.withNextEpoch(/* isNowReady= */ false)
                        : index)
            .toList());
  }

  private TablePlacement choosePlacement(
      Relation relation, boolean isNew, TablePlacement current, @Nullable Table root) {
    Placement options = relation.oid() == after.targetOid() ? change.placement() : null;
    boolean hasOptions = options != null && (isNew || options.replacesExisting());
    TablePlacement requested =
        options != null && hasOptions
            ? TablePlacement.resolveOptions(
                relation,
                options,
                after
                    .findRelation(after.parentOid())
                    .flatMap(found -> catalog.findTable(found.name()))
                    .orElse(null),
                after.isRestoringDump())
            : current;
    if (root == null) {
      return tablesWithForeignIds.contains(relation.name()) ? requested.withKeptIds() : requested;
    }
    TablePlacement inherited = TablePlacement.ofTable(root);
    if (hasOptions && !requested.hasSameBuckets(inherited)) {
      throw SqlException.unsupported(
          "partition " + relation.name() + " cannot have another placement than " + root.name(),
          "Omit the option, or set it on the partitioned table.");
    }
    return inherited;
  }

  /** Carries a table's placement over renames, and refuses changes that would misplace rows. */
  private TablePlacement followPlacement(Previous previous, Relation relation) {
    Table table = previous.table();
    String shardKey = followColumn(previous, relation, table.shardKey());
    if (table.isDistributed() && shardKey == null) {
      throw SqlException.unsupported(
          "dropping the shard key of " + relation.name() + " is not supported",
          "Copy the rows to a new table.");
    }
    TableName parent =
        before
            .findRelation(table.parent())
            .flatMap(found -> after.findRelation(found.oid()))
            .map(Relation::name)
            .orElse(table.parent());
    return new TablePlacement(
        table.kind(), shardKey, parent, table.hasTrait(Table.Trait.KEEPS_IDS));
  }

  /** Returns the present name of a column that decides placement, or null if it is gone. */
  private @Nullable String followColumn(
      Previous previous, Relation relation, @Nullable String columnName) {
    Relation.Attribute old = previous.relation().findAttribute(columnName).orElse(null);
    Column column =
        old == null
            ? null
            : relation.findAttribute(old.number()).map(Relation.Attribute::column).orElse(null);
    if (old == null || column == null) {
      return null;
    }
    if (!PlacementRules.preservesHash(old.column(), column)
        || getConvertedColumns(relation).contains(columnName)) {
      throw SqlException.unsupported(
          "converting column \"" + columnName + "\" could move rows to another bucket",
          "Only a change between integer types or to text is possible, without USING.");
    }
    return column.name();
  }

  private Set<String> getConvertedColumns(Relation relation) {
    return relation.oid() == after.targetOid()
            || relation.rootOid() != 0 && relation.rootOid() == after.targetOid()
        ? change.convertedColumns()
        : Set.of();
  }

  /** {@code previous} is null unless the table had the same placement before the statement. */
  private Table createTable(
      Relation relation,
      TablePlacement placement,
      @Nullable Table root,
      @Nullable Previous previous) {
    String shardKey = placement.shardKey();
    List<Column> columns =
        relation.attributes().stream()
            .map(
                attribute ->
                    shardKey == null ? attribute.column() : defineColumn(attribute, root, previous))
            .toList();
    String previousRoutingId =
        previous == null ? null : followColumn(previous, relation, previous.table().routingId());
    String routingId =
        root != null
            ? root.routingId()
            : shardKey == null || placement.keepsIds()
                ? null
                : chooseRoutingId(relation, columns, shardKey, previousRoutingId);
    List<GlobalUniqueKey> globalKeys =
        relation.uniqueKeys().stream()
            .filter(
                key ->
                    shardKey != null
                        && key.listExactColumns().stream()
                            .noneMatch(name -> name.equals(shardKey) || name.equals(routingId)))
            .map(
                key ->
                    keyBuilder.defineKey(
                        relation, key, root, previous == null ? null : previous.table()))
            .toList();
    var table =
        new Table(
            relation.name(),
            placement.kind(),
            shardKey,
            routingId,
            placement.parent(),
            columns,
            relation.indexes(),
            relation.hasDeferrableConstraints(),
            relation.hasCascades(),
            List.of(),
            relation.foreignKeys(),
            globalKeys,
            listTraits(relation, placement),
            defineEscrowColumns(relation));
    if (previous != null && routingId != null && !routingId.equals(previousRoutingId)) {
      tablesWithNewRoutingId.add(table);
    }
    return table;
  }

  private List<EscrowColumn> defineEscrowColumns(Relation relation) {
    var previousNumbers = new ArrayList<Integer>();
    before
        .findRelation(relation.oid())
        .ifPresent(
            old ->
                catalog.findTable(old.name()).stream()
                    .flatMap(table -> table.escrowColumns().stream())
                    .flatMap(column -> old.findAttribute(column.name()).stream())
                    .forEach(attribute -> previousNumbers.add(attribute.number())));
    return EscrowRules.defineColumns(
        relation,
        previousNumbers,
        relation.oid() == after.targetOid() ? change.escrowOptions() : Map.of());
  }

  private Column defineColumn(
      Relation.Attribute attribute, @Nullable Table root, @Nullable Previous previous) {
    if (root != null) {
      return SequenceRules.definePartitionColumn(
          attribute, root.findColumn(attribute.column().name()).orElseThrow());
    }
    Relation.Attribute old = previous == null ? null : previous.findAttribute(attribute.number());
    // After DDL that bypassed the proxies, the catalog can lack a column of the shard.
    return SequenceRules.defineColumn(
        attribute,
        previous == null || old == null
            ? null
            : previous.table().findColumn(old.column().name()).map(old::withColumn).orElse(null),
        hasRestart);
  }

  private List<Table.Trait> listTraits(Relation relation, TablePlacement placement) {
    return Stream.of(Table.Trait.values())
        .filter(
            trait ->
                switch (trait) {
                  case KEEPS_IDS -> placement.keepsIds();
                  case PARTITIONED -> relation.isPartitioned();
                  case PARTITION -> relation.rootOid() != 0;
                  // RoutineRules needs the other tables to decide this.
                  case ROW_LOCAL_TRIGGERS, NOTIFIES -> false;
                  case TRIGGERS ->
                      !relation.triggers().isEmpty()
                          || after.listPartitions(relation.oid()).stream()
                              .anyMatch(other -> !other.triggers().isEmpty());
                  case UNIFORM_PARTITIONS -> hasUniformPartitions(relation);
                })
        .toList();
  }

  private static @Nullable String chooseRoutingId(
      Relation relation,
      List<Column> columns,
      String shardKey,
      @Nullable String previousRoutingId) {
    Stream<String> uniqueColumns =
        relation.uniqueKeys().stream()
            .map(Relation.UniqueKey::listExactColumns)
            .filter(names -> !names.contains(shardKey))
            .flatMap(List::stream);
    return Stream.concat(Stream.ofNullable(previousRoutingId), uniqueColumns)
        .filter(
            name ->
                columns.stream()
                    .anyMatch(column -> column.name().equals(name) && column.isIdentity()))
        .findFirst()
        .orElse(null);
  }

  private void addRowChecks(Table table, Relation relation, Previous previous) {
    if (table.isDistributed() && relation.hasNewSequenceColumn(previous.relation())) {
      requireEmpty(
          table,
          "adding a column with an identity or a sequence",
          "Create a new table and copy the rows, or TRUNCATE this one first.");
    }
    if (table.kind() == Table.Kind.REFERENCE && relation.oid() == after.targetOid()) {
      rowChecks.add(
          RowCheck.requireEqualCopies(
              table,
              SqlException.unsupported(
                  "a volatile expression would give the copies of "
                      + table.name()
                      + " different rows",
                  "Add the column without a default, then fill it with UPDATE.")));
    }
  }

  private void requireEmpty(Table table, String operation, String hint) {
    rowChecks.add(
        RowCheck.requireNoRow(
            table,
            "true",
            SqlException.unsupported(
                operation + " is supported only while table " + table.name() + " is empty", hint)));
  }
}
