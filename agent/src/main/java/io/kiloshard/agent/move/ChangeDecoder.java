package io.kiloshard.agent.move;

import io.kiloshard.agent.move.PublishedRelation.Rows;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketSet;
import io.netty.buffer.ByteBuf;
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
 * Turns {@code pgoutput} messages (protocol version 1) about moving rows into work for the target:
 * a statement where the message identifies the row and has exact values, otherwise {@link
 * ChangedRows} to copy again.
 */
final class ChangeDecoder {
  record Relation(MovingTable moving, PublishedRelation published) {
    Table getTable() {
      return moving.table();
    }
  }

  record Change(byte type, Relation relation, Rows rows) {}

  /** Describes tables that were created, extended or truncated after the snapshot. */
  interface TableDescriber {
    List<MovingTable> describeTables(Catalog catalog, List<Table> tables) throws SQLException;
  }

  private final long baseVersion;
  private final TableDescriber describer;
  private final Map<TableName, MovingTable> movingTables = new LinkedHashMap<>();
  private final BucketSet buckets;
  private final Map<Integer, PublishedRelation> relations = new HashMap<>();

  /** For each reference table with an action, the columns whose update can run one. */
  private final Map<TableName, Set<String>> actionKeysByReferenceTable = new HashMap<>();

  private final Map<TableName, ChangedRows> changedRows = new HashMap<>();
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

  ChangeDecoder(long baseVersion, BucketSet buckets, TableDescriber describer) {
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

  /** Returns the message's changes of moving rows. */
  List<Change> decodeMessage(ByteBuf message) throws SQLException {
    byte type = message.readByte();
    if (type == 'R') {
      PublishedRelation published = PublishedRelation.readRelation(message);
      relations.put(published.oid(), published);
    } else if (type == 'I' || type == 'U' || type == 'D') {
      PublishedRelation published = Objects.requireNonNull(relations.get(message.readInt()));
      if (published.name().equals(Catalog.STORAGE_TABLE)) {
        applyCatalogChange(published.readRows(message).newRow().get("document"));
      }
      Set<String> actionKeys = actionKeysByReferenceTable.get(published.name());
      if (actionKeys != null
          && (type == 'D'
              || type == 'U'
                  && mayChangeAny(
                      published, published.readRows(message.duplicate()), actionKeys))) {
        referenceActionCount++;
      }
      MovingTable moving = movingTables.get(partitionRoots.getMovingName(published.name()));
      return moving == null
          ? List.of()
          : decodeChange(type, new Relation(moving, published), message);
    }
    return type == 'T' ? decodeTruncate(message) : List.of();
  }

  /**
   * The target runs a TRUNCATE itself, but before it gets the rows that the same transaction wrote.
   * The catalog records only a transaction's first TRUNCATE of a table, and none of a new table.
   */
  private List<Change> decodeTruncate(ByteBuf message) {
    var changes = new ArrayList<Change>();
    int relationCount = message.readInt();
    message.skipBytes(1);
    for (int index = 0; index < relationCount; index++) {
      PublishedRelation published = Objects.requireNonNull(relations.get(message.readInt()));
      MovingTable moving = movingTables.get(published.name());
      if (moving != null) {
        changes.add(
            new Change((byte) 'T', new Relation(moving, published), new Rows(Map.of(), Map.of())));
      }
    }
    return changes;
  }

  /** Returns the statement that repeats {@code change}, or null if it needs none. */
  @Nullable String translateChange(Change change) {
    Relation relation = change.relation;
    MovingTable moving = relation.moving;
    if (moving.isObsolete(getCatalog())) {
      return null;
    }
    if (change.type == 'T') {
      // The result set exempts the statement from the row count check of ImportWriter.
      return "WITH deleted AS (DELETE "
          + BucketRows.formatSelection(moving.table(), buckets)
          + ") SELECT 1";
    }
    // An insert could conflict with an outdated row that is about to be copied again.
    // A child must not arrive while the target still has the outdated version of its parent.
    if (!moving.isDecodedExactly()
        || hasChangedParent && moving.followsReferenceTable()
        || relation.published.hasFullIdentity()
            && (change.type != 'I' || changedRows.containsKey(moving.table().name()))) {
      addChangedRows(change);
      if (moving.followsReferenceTable() && moving.table().hasCascades()) {
        hasChangedParent = true;
        hasRecopiedCascadingRow |= change.type == 'U' && mayChangeActions(change);
      }
      return null;
    }
    // The stream omits an unchanged TOAST value, which a trigger can have changed on the target.
    if (change.type == 'U' && !change.rows.newRow().keySet().containsAll(moving.triggerColumns())) {
      addChangedRows(change);
    }
    String table = relation.getTable().name().toSql();
    return switch (change.type) {
      case 'I' ->
          "INSERT INTO %s %s OVERRIDING SYSTEM VALUE %s"
              .formatted(
                  table,
                  SqlText.formatColumnList(change.rows.newRow().keySet().stream()),
                  change.rows.newRow().values().stream()
                      .map(ChangeDecoder::formatValue)
                      .collect(Collectors.joining(",", "SELECT ", "")));
      case 'U' -> formatUpdate(relation, change.rows.oldRow(), change.rows.newRow());
      // RETURNING exempts the statement from the row count check of ImportWriter.
      default ->
          "DELETE FROM "
              + table
              + " WHERE "
              + formatRowCondition(relation, change.rows.oldRow())
              + (moving.hasCascadedDeletes() ? " RETURNING 1" : "");
    };
  }

  /**
   * Tests whether an action can treat the old and the new version of an updated row differently.
   */
  private static boolean mayChangeActions(Change update) {
    MovingTable moving = update.relation.moving;
    List<ForeignKey> keys = moving.table().foreignKeys();
    return moving.hasKeyTrigger()
        || mayChangeAny(
            update.relation.published,
            update.rows,
            keys.stream()
                .filter(ForeignKey::hasAction)
                .flatMap(key -> key.columns().stream())
                .toList());
  }

  private void addChangedRows(Change change) {
    MovingTable moving = change.relation.moving;
    hasRecopiedCascadingRow |= moving.hasPrimaryKeyTrigger();
    changedRows
        .computeIfAbsent(
            moving.table().name(),
            _ -> moving.createChangedRows(change.relation.published.identity()))
        .addRows(change.rows);
  }

  /** The stream has the old values of only the replica identity. */
  private static boolean mayChangeAny(
      PublishedRelation published, Rows rows, Collection<String> columnNames) {
    return columnNames.stream()
        .anyMatch(
            name ->
                !published.identity().contains(name)
                    || rows.newRow().containsKey(name)
                        && !Objects.equals(rows.oldRow().get(name), rows.newRow().get(name)));
  }

  /** Returns the rows that the changes since the last call have left to be copied again. */
  Map<MovingTable, ChangedRows> takeChangedRows() {
    // An action on the target's outdated row may have reached rows that it missed on the source.
    if (hasRecopiedCascadingRow && referenceActionCount > verifiedActionCount) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a foreign key action of a reference table overlapped the update of a moving row");
    }
    Map<MovingTable, ChangedRows> taken = new HashMap<>();
    changedRows.forEach(
        (name, rows) -> taken.put(Objects.requireNonNull(movingTables.get(name)), rows));
    changedRows.clear();
    hasChangedParent = false;
    return taken;
  }

  /** A change that stores no newer catalog has no history, and may have done anything. */
  private void applyCatalogChange(@Nullable String document) throws SQLException {
    Catalog next =
        document == null
            ? getCatalog()
            : Json.decode(document.getBytes(StandardCharsets.UTF_8), Catalog.class);
    // TRUNCATE or DROP of a partition removes other rows of its top-level table on the target.
    if (next.version() <= getCatalog().version()
        || movingTables.values().stream()
            .anyMatch(moving -> moving.table().hasTrait(Table.Trait.PARTITIONED))) {
      throw Export.createSchemaChangeError();
    }
    adoptCatalog(next);
    movingTables.values().removeIf(moving -> moving.isObsolete(next));
    changedRows.keySet().retainAll(movingTables.keySet());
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

  private List<Change> decodeChange(byte type, Relation relation, ByteBuf message) {
    if (relation.getTable().hasTrait(Table.Trait.PARTITIONED)
        && relation.getTable().findPrimaryKey().isEmpty()
        && !relation.published.hasFullIdentity()) {
      throw SqlException.unsupported(
          "table "
              + relation.published.name()
              + " changed during the move, and its primary key does not identify a row of "
              + relation.getTable().name(),
          "Define the primary key on the partitioned table.");
    }
    Rows rows = relation.published.readRows(message);
    // PostgreSQL 18 also sends computed columns, which the target computes itself.
    relation.getTable().columns().stream()
        .filter(column -> column.generation() == Column.Generation.COMPUTED)
        .forEach(column -> rows.newRow().remove(column.name()));
    return buckets.contains(BucketRows.computeBucket(relation.getTable(), rows.oldRow()))
        ? List.of(new Change(type, relation, rows))
        : List.of();
  }

  private static @Nullable String formatUpdate(
      Relation relation,
      Map<String, @Nullable String> oldRow,
      Map<String, @Nullable String> newRow) {
    var assignments = new ArrayList<String>();
    String condition = formatRowCondition(relation, oldRow);
    for (Column column : relation.getTable().columns()) {
      String name = column.name();
      if (column.isAlwaysIdentity()) {
        // It cannot be assigned, and only the old values of the replica identity are known.
        if (!relation.published.identity().contains(name)
            || !Objects.equals(oldRow.get(name), newRow.get(name))) {
          return formatReplacement(relation.getTable(), condition, newRow);
        }
      } else if (newRow.containsKey(name)) {
        assignments.add(formatEquality(name, newRow));
      }
    }
    return assignments.isEmpty() && oldRow.equals(newRow)
        ? null
        : "UPDATE "
            + relation.getTable().name().toSql()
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

  private static String formatRowCondition(Relation relation, Map<String, @Nullable String> row) {
    return relation.published.identity().stream()
        .map(column -> formatKeyEquality(relation.getTable().findColumn(column).orElseThrow(), row))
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
