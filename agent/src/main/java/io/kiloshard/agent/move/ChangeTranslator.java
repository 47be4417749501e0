package io.kiloshard.agent.move;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.CatalogDelta;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.replication.ChangeEvent;
import io.kiloshard.replication.ChangeEvent.Operation;
import io.kiloshard.replication.ChangeEvent.RowChange;
import io.kiloshard.replication.ChangedRows;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns the events about moving rows into work for the target: a statement where the event
 * identifies the row and has exact values, otherwise {@link ChangedRows} to copy again.
 */
final class ChangeTranslator {
  /** A null {@code row} stands for a TRUNCATE. */
  record Change(MovingTable moving, @Nullable RowChange row) {}

  /** Describes tables that were created, extended or truncated after the snapshot. */
  interface TableDescriber {
    List<MovingTable> describeTables(Catalog catalog, List<Table> tables) throws SQLException;
  }

  /** Each takes up to 1 MB. The changes beyond them take one scan of their table. */
  private static final int MAX_FULL_CONDITION_COUNT = 32;

  private final long baseVersion;
  private final CopyProgress progress = new CopyProgress();
  private final TableDescriber describer;
  private final Map<TableName, MovingTable> movingTables = new LinkedHashMap<>();
  private final BucketSet buckets;

  /** For each reference table with an action, the columns whose update can run one. */
  private final Map<TableName, Set<String>> actionKeysByReferenceTable = new HashMap<>();

  private final Map<TableName, ChangedRows> changedRows = new HashMap<>();

  /** The conditions of earlier {@link #changedRows}, each small enough for index lookups. */
  private final Map<TableName, List<String>> fullConditions = new HashMap<>();

  private @Nullable Catalog catalog;

  private PartitionRoots partitionRoots = PartitionRoots.NONE;
  private long referenceActionCount;

  /** The count of actions whose effects the checksums cover. Before those, they cover all. */
  private long verifiedActionCount = Long.MAX_VALUE;

  /**
   * Whether an action can have a lasting effect on the outdated copy of a row that was copied again
   * since then.
   */
  private boolean hasRecopiedCascadingRow;

  /** Whether {@link #changedRows} has a row through which an action can reach other rows. */
  private boolean hasChangedParent;

  ChangeTranslator(long baseVersion, BucketSet buckets, TableDescriber describer) {
    this.baseVersion = baseVersion;
    this.buckets = buckets;
    this.describer = describer;
  }

  /** Ends the attempt unless the rows that it has copied are still right under {@code next}. */
  void adoptCatalog(Catalog next) {
    if (next.getRowHistory().baseVersion() != baseVersion) {
      // Later changes use the names of that catalog, which the target may only have prepared.
      throw Export.createSchemaChangeError();
    }
    catalog = next;
    next.tables().stream()
        .filter(table -> table.kind() == Table.Kind.REFERENCE && table.hasCascades())
        .forEach(
            table ->
                actionKeysByReferenceTable
                    .computeIfAbsent(table.name(), _ -> new HashSet<>())
                    .addAll(listActionKeys(next, table)));
  }

  private static List<String> listActionKeys(Catalog catalog, Table target) {
    return catalog.tables().stream()
        .flatMap(table -> table.foreignKeys().stream())
        .filter(key -> key.target().equals(target.name()))
        .filter(key -> key.cascadesUpdates() || key.assignsColumns())
        .flatMap(key -> key.targetColumns().stream())
        .toList();
  }

  /**
   * Must be called when checksums are about to verify the target. They can miss an action that
   * followed a deferred change.
   */
  void beginVerification(boolean hasDeferredChanges) {
    verifiedActionCount = hasDeferredChanges ? 0 : referenceActionCount;
    hasRecopiedCascadingRow = false;
  }

  /** Returns the catalog at the stream's position. */
  Catalog getCatalog() {
    return Objects.requireNonNull(catalog);
  }

  /** Returns the tables at the stream's position. */
  List<MovingTable> listTables() {
    return List.copyOf(movingTables.values());
  }

  /** Returns the description at the stream's position, or null for an obsolete table. */
  @Nullable MovingTable findCurrentDescription(MovingTable moving) {
    return moving.isObsolete(getCatalog()) ? null : movingTables.get(moving.table().name());
  }

  CopyProgress getProgress() {
    return progress;
  }

  void setPartitionRoots(PartitionRoots roots) {
    partitionRoots = roots;
  }

  void addTables(List<MovingTable> tables) {
    tables.forEach(moving -> movingTables.put(moving.table().name(), moving));
  }

  /** Counts the changes of reference rows that may have run a foreign key action. */
  long getReferenceActionCount() {
    return referenceActionCount;
  }

  /** Returns the event's changes of moving rows. */
  List<Change> selectChanges(ChangeEvent event) throws SQLException {
    return switch (event) {
      case RowChange row -> selectRowChange(row);
      case ChangeEvent.Truncate truncate -> selectTruncatedTables(truncate);
      default -> List.of();
    };
  }

  private List<Change> selectRowChange(RowChange row) throws SQLException {
    TableName name = row.relation().name();
    if (name.equals(Catalog.STORAGE_TABLE)) {
      applyCatalogChange(row.newRow().get("document"));
    }
    Set<String> actionKeys = actionKeysByReferenceTable.get(name);
    if (actionKeys != null
        && (row.operation() == Operation.DELETE
            || row.operation() == Operation.UPDATE && mayChangeAny(row, actionKeys))) {
      referenceActionCount++;
    }
    MovingTable moving = movingTables.get(partitionRoots.getMovingName(name));
    if (moving == null) {
      return List.of();
    }
    Table table = moving.table();
    if (table.hasTrait(Table.Trait.PARTITIONED)
        && table.findPrimaryKey().isEmpty()
        && !row.relation().hasFullIdentity()) {
      throw SqlException.unsupported(
          "table %s changed during the move, and its primary key does not identify a row of %s"
              .formatted(name, table.name()),
          "Define the primary key on the partitioned table.");
    }
    // PostgreSQL 18 also sends computed columns, which the target computes itself.
    table.columns().stream()
        .filter(column -> column.generation() == Column.Generation.COMPUTED)
        .forEach(column -> row.newRow().remove(column.name()));
    return buckets.contains(BucketRows.computeBucket(table, row.oldRow()))
        ? List.of(new Change(moving, row))
        : List.of();
  }

  /**
   * The target runs a TRUNCATE itself, but before it gets the rows that the same transaction wrote.
   * The catalog records only a transaction's first TRUNCATE of a table, and none of a new table.
   */
  private List<Change> selectTruncatedTables(ChangeEvent.Truncate truncate) {
    return truncate.relations().stream()
        .map(relation -> movingTables.get(relation.name()))
        .filter(Objects::nonNull)
        .map(moving -> new Change(moving, null))
        .toList();
  }

  /** Returns the statement that repeats {@code change}, or null if it needs none. */
  @Nullable String translateChange(Change change) {
    MovingTable moving = change.moving;
    RowChange row = change.row;
    if (moving.isObsolete(getCatalog()) || !progress.isStarted(moving)) {
      return null;
    }
    if (row == null) {
      // The result set exempts the statement from the row count check of ImportWriter.
      return "WITH deleted AS (DELETE "
          + BucketRows.formatSelection(moving.table(), buckets)
          + ") SELECT 1";
    }
    // An insert could conflict with an outdated row that is about to be copied again.
    // A child must not arrive while the target still has the outdated version of its parent.
    // The stream does not tell whether a row version is in the copied pages.
    if (!moving.isDecodedExactly()
        || !progress.isComplete(moving)
        || hasChangedParent && moving.followsReferenceTable()
        || row.relation().hasFullIdentity()
            && (row.operation() != Operation.INSERT
                || changedRows.containsKey(moving.table().name()))) {
      addChangedRows(moving, row);
      if (moving.followsReferenceTable() && moving.table().hasCascades()) {
        hasChangedParent = true;
        hasRecopiedCascadingRow |=
            row.operation() == Operation.UPDATE && mayChangeActions(moving, row);
      }
      return null;
    }
    // The stream omits an unchanged TOAST value, which a trigger can have changed on the target.
    if (row.operation() == Operation.UPDATE
        && !row.newRow().keySet().containsAll(moving.triggerColumns())) {
      addChangedRows(moving, row);
    }
    String table = moving.table().name().toSql();
    return switch (row.operation()) {
      case INSERT ->
          "INSERT INTO %s %s OVERRIDING SYSTEM VALUE %s"
              .formatted(
                  table,
                  SqlText.formatColumnList(row.newRow().keySet().stream()),
                  row.newRow().values().stream()
                      .map(ChangeTranslator::formatValue)
                      .collect(Collectors.joining(",", "SELECT ", "")));
      case UPDATE -> formatUpdate(moving.table(), row);
      // RETURNING exempts the statement from the row count check of ImportWriter.
      case DELETE ->
          "DELETE FROM "
              + table
              + " WHERE "
              + formatRowCondition(moving.table(), row)
              + (moving.hasCascadedDeletes() ? " RETURNING 1" : "");
    };
  }

  /**
   * Tests whether an action can treat the old and the new version of an updated row differently.
   */
  private static boolean mayChangeActions(MovingTable moving, RowChange update) {
    List<ForeignKey> keys = moving.table().foreignKeys();
    return moving.hasKeyTrigger()
        || mayChangeAny(
            update,
            keys.stream()
                .filter(ForeignKey::hasAction)
                .flatMap(key -> key.columns().stream())
                .toList());
  }

  private void addChangedRows(MovingTable moving, RowChange row) {
    hasRecopiedCascadingRow |= moving.hasPrimaryKeyTrigger();
    TableName name = moving.table().name();
    ChangedRows rows =
        changedRows.computeIfAbsent(name, _ -> moving.createChangedRows(row.relation()));
    rows.addRows(row);
    if (!row.relation().hasFullIdentity()
        && rows.isNearlyFull()
        && fullConditions.values().stream().mapToInt(List::size).sum() < MAX_FULL_CONDITION_COUNT) {
      closeCondition(name);
    }
  }

  private void closeCondition(TableName name) {
    fullConditions
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add(Objects.requireNonNull(changedRows.remove(name)).formatCondition());
  }

  /** The stream has the old values of only the replica identity. */
  private static boolean mayChangeAny(RowChange row, Collection<String> columnNames) {
    return columnNames.stream()
        .anyMatch(
            name ->
                !row.relation().identity().contains(name)
                    || row.newRow().containsKey(name)
                        && !Objects.equals(row.oldRow().get(name), row.newRow().get(name)));
  }

  /** Returns conditions for the rows that the changes since the last call have left to copy. */
  Map<MovingTable, List<String>> takeChangedRows() {
    // An action on the target's outdated row may have reached rows that it missed on the source.
    if (hasRecopiedCascadingRow && referenceActionCount > verifiedActionCount) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a foreign key action of a reference table overlapped the update of a moving row");
    }
    List.copyOf(changedRows.keySet()).forEach(this::closeCondition);
    Map<MovingTable, List<String>> taken = new HashMap<>();
    fullConditions.forEach(
        (name, conditions) ->
            taken.put(Objects.requireNonNull(movingTables.get(name)), conditions));
    fullConditions.clear();
    hasChangedParent = false;
    return taken;
  }

  /** A change that stores no newer catalog has no history, and may have done anything. */
  private void applyCatalogChange(@Nullable String document) throws SQLException {
    CatalogDelta delta =
        document == null
            ? CatalogDelta.ofWhole(getCatalog())
            : CatalogDelta.decodeDocument(document.getBytes(StandardCharsets.UTF_8));
    Catalog next = delta.appliesTo(getCatalog()) ? delta.applyTo(getCatalog()) : getCatalog();
    // TRUNCATE or DROP of a partition removes other rows of its top-level table on the target.
    if (next.version() <= getCatalog().version()
        || movingTables.values().stream()
            .anyMatch(moving -> moving.table().hasTrait(Table.Trait.PARTITIONED))) {
      throw Export.createSchemaChangeError();
    }
    adoptCatalog(next);
    movingTables.values().removeIf(moving -> moving.isObsolete(next));
    changedRows.keySet().retainAll(movingTables.keySet());
    fullConditions.keySet().retainAll(movingTables.keySet());
    List<Table> changedTables =
        BucketRows.listTables(next, buckets).stream().filter(this::needsDescription).toList();
    if (!changedTables.isEmpty()) {
      addTables(describer.describeTables(next, changedTables));
    }
  }

  private boolean needsDescription(Table table) {
    MovingTable known = movingTables.get(table.name());
    return known == null || known.table().columns().size() != table.columns().size();
  }

  private static @Nullable String formatUpdate(Table table, RowChange row) {
    Map<String, @Nullable String> oldRow = row.oldRow();
    Map<String, @Nullable String> newRow = row.newRow();
    var assignments = new ArrayList<String>();
    String condition = formatRowCondition(table, row);
    for (Column column : table.columns()) {
      String name = column.name();
      if (column.isAlwaysIdentity()) {
        // It cannot be assigned, and only the old values of the replica identity are known.
        if (!row.relation().identity().contains(name)
            || !Objects.equals(oldRow.get(name), newRow.get(name))) {
          return formatReplacement(table, condition, newRow);
        }
      } else if (newRow.containsKey(name)) {
        assignments.add(formatEquality(name, newRow));
      }
    }
    return assignments.isEmpty() && oldRow.equals(newRow)
        ? null
        : "UPDATE "
            + table.name().toSql()
            + " SET "
            + String.join(",", assignments)
            + " WHERE "
            + condition;
  }

  /** Deletes a row and inserts its new version, with the old values that {@code newRow} lacks. */
  private static String formatReplacement(
      Table table, String condition, Map<String, @Nullable String> newRow) {
    List<String> names = table.listStoredColumnNames();
    return "WITH deleted AS (DELETE FROM %1$s WHERE %2$s RETURNING *) INSERT INTO %1$s %3$s OVERRIDING SYSTEM VALUE SELECT %4$s FROM deleted"
        .formatted(
            table.name().toSql(),
            condition,
            SqlText.formatColumnList(names.stream()),
            names.stream()
                .map(
                    name ->
                        newRow.containsKey(name)
                            ? formatValue(newRow.get(name))
                            : SqlText.quoteIdentifier(name))
                .collect(Collectors.joining(",")));
  }

  private static String formatRowCondition(Table table, RowChange row) {
    return row.relation().identity().stream()
        .map(column -> formatKeyEquality(table.findColumn(column).orElseThrow(), row.oldRow()))
        .collect(Collectors.joining(" AND "));
  }

  /** Without the cast, PostgreSQL reads the literal for a composite type as an anonymous record. */
  private static String formatKeyEquality(Column column, Map<String, @Nullable String> row) {
    return formatEquality(column.name(), row)
        + (TypeOids.isUserDefined(column.typeOid()) ? "::" + column.typeName() : "");
  }

  private static String formatEquality(String column, Map<String, @Nullable String> row) {
    return SqlText.quoteIdentifier(column) + "=" + formatValue(row.get(column));
  }

  private static String formatValue(@Nullable String value) {
    return value == null ? "NULL" : SqlText.quoteLiteral(value);
  }
}
