package io.kiloshard.agent.move;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.pgwire.client.ResponseBodies;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns {@code pgoutput} messages (protocol version 1) about moving rows into work for the target:
 * a statement where the message identifies the row and has exact values, otherwise {@link
 * ChangedRows} to copy again.
 */
final class ChangeDecoder {
  /** A published table. {@code identity} names the columns that identify a row. */
  record Relation(
      MovingTable moving, boolean fullIdentity, List<String> columns, Set<String> identity) {
    Table getTable() {
      return moving.table();
    }
  }

  /** An insert has equal rows, as has a delete. */
  record Change(
      byte type,
      Relation relation,
      Map<String, @Nullable String> oldRow,
      Map<String, @Nullable String> newRow) {}

  private static final TableName CATALOG_TABLE = new TableName("kiloshard", "catalog");

  private final Catalog catalog;
  private final Map<TableName, MovingTable> movingTables;
  private final BucketSet buckets;
  private final Map<Integer, Relation> relations = new HashMap<>();
  private final Set<Integer> cascadingReferenceOids = new HashSet<>();
  private Map<MovingTable, ChangedRows> changedRows = new HashMap<>();
  private long referenceActionCount;
  private boolean hasRecopiedCascadingRow;

  ChangeDecoder(Catalog catalog, List<MovingTable> tables, BucketSet buckets) {
    this.catalog = catalog;
    this.buckets = buckets;
    movingTables =
        tables.stream()
            .collect(Collectors.toMap(moving -> moving.table().name(), moving -> moving));
  }

  /** Counts the changes of reference rows that may have run a foreign key action. */
  long getReferenceActionCount() {
    return referenceActionCount;
  }

  /** Returns null unless the message changes a moving row. */
  @Nullable Change decodeMessage(ByteBuf message) {
    byte type = message.readByte();
    if (type == 'R') {
      readRelation(message);
    } else if (type == 'I' || type == 'U' || type == 'D') {
      int oid = message.readInt();
      if (type != 'I' && cascadingReferenceOids.contains(oid)) {
        referenceActionCount++;
      }
      Relation relation = relations.get(oid);
      return relation == null ? null : decodeChange(type, relation, message);
    }
    // TRUNCATE and tables that the catalog lacks come with a catalog change, which ends the
    // attempt.
    return null;
  }

  /** Returns the statement that repeats {@code change}, or null if it needs none. */
  @Nullable String translateChange(Change change) {
    Relation relation = change.relation;
    MovingTable moving = relation.moving;
    // An insert could conflict with an outdated row that is about to be copied again.
    if (!moving.inexactColumns().isEmpty()
        || relation.fullIdentity && (change.type != 'I' || changedRows.containsKey(moving))) {
      ChangedRows rows =
          changedRows.computeIfAbsent(moving, _ -> new ChangedRows(moving, relation.identity));
      var newRow = new HashMap<>(change.oldRow);
      newRow.putAll(change.newRow);
      rows.addRow(change.oldRow);
      rows.addRow(newRow);
      hasRecopiedCascadingRow |=
          change.type == 'U' && moving.followsReferenceTable() && moving.table().hasCascades();
      return null;
    }
    String table = relation.getTable().name().toSql();
    return switch (change.type) {
      case 'I' ->
          "INSERT INTO %s %s OVERRIDING SYSTEM VALUE %s"
              .formatted(
                  table,
                  SqlText.formatColumnList(change.newRow.keySet().stream()),
                  change.newRow.values().stream()
                      .map(ChangeDecoder::formatValue)
                      .collect(Collectors.joining(",", "SELECT ", "")));
      case 'U' -> formatUpdate(relation, change.oldRow, change.newRow);
      // RETURNING exempts the statement from the row count check of ImportWriter.
      default ->
          "DELETE FROM "
              + table
              + " WHERE "
              + formatRowCondition(relation, change.oldRow)
              + (moving.hasCascadedDeletes() ? " RETURNING 1" : "");
    };
  }

  /** Returns the rows that the changes since the last call have left to be copied again. */
  Map<MovingTable, ChangedRows> takeChangedRows() {
    // An action on the target's outdated row may have reached rows that it missed on the source.
    if (hasRecopiedCascadingRow && referenceActionCount > 0) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a foreign key action of a reference table overlapped the update of a moving row");
    }
    Map<MovingTable, ChangedRows> taken = changedRows;
    changedRows = new HashMap<>();
    return taken;
  }

  private void readRelation(ByteBuf message) {
    int oid = message.readInt();
    var name =
        new TableName(ResponseBodies.readString(message), ResponseBodies.readString(message));
    if (name.equals(CATALOG_TABLE)) {
      // Later changes use the names of the next catalog, which the target may only have prepared.
      throw Export.createSchemaChangeError();
    }
    MovingTable moving = movingTables.get(name);
    if (moving == null) {
      if (catalog
          .findTable(name)
          .filter(table -> table.kind() == Table.Kind.REFERENCE && table.hasCascades())
          .isPresent()) {
        cascadingReferenceOids.add(oid);
      }
      relations.remove(oid);
      return;
    }
    var relation =
        new Relation(moving, message.readByte() == 'f', new ArrayList<>(), new LinkedHashSet<>());
    for (int remaining = message.readShort(); remaining > 0; remaining--) {
      boolean isKey = (message.readByte() & 1) != 0;
      relation.columns.add(ResponseBodies.readString(message));
      if (isKey) {
        relation.identity.add(relation.columns.getLast());
      }
      message.skipBytes(2 * Integer.BYTES);
    }
    relations.put(oid, relation);
  }

  private @Nullable Change decodeChange(byte type, Relation relation, ByteBuf message) {
    // An update has a single tuple when its key is unchanged.
    Map<String, @Nullable String> oldRow = readTuple(relation, message);
    Map<String, @Nullable String> newRow =
        message.isReadable() ? readTuple(relation, message) : oldRow;
    return buckets.contains(BucketRows.computeBucket(relation.getTable(), oldRow))
        ? new Change(type, relation, oldRow, newRow)
        : null;
  }

  /** Reads a tuple's text values. Unchanged TOAST values are left out. */
  private static Map<String, @Nullable String> readTuple(Relation relation, ByteBuf message) {
    var row = new LinkedHashMap<String, @Nullable String>();
    message.skipBytes(1 + Short.BYTES);
    for (String column : relation.columns) {
      byte kind = message.readByte();
      if (kind != 'u') {
        row.put(
            column,
            kind == 'n' ? null : message.readString(message.readInt(), StandardCharsets.UTF_8));
      }
    }
    // PostgreSQL 18 also sends computed columns, which the target computes itself.
    relation.getTable().columns().stream()
        .filter(column -> column.generation() == Column.Generation.COMPUTED)
        .forEach(column -> row.remove(column.name()));
    return row;
  }

  private static @Nullable String formatUpdate(
      Relation relation,
      Map<String, @Nullable String> oldRow,
      Map<String, @Nullable String> newRow) {
    var assignments = new ArrayList<String>();
    var condition = new StringBuilder(formatRowCondition(relation, oldRow));
    for (Column column : relation.getTable().columns()) {
      if (column.isAlwaysIdentity()) {
        // It cannot be assigned. If its value changed, no row matches and the attempt restarts.
        condition.append(" AND ").append(formatEquality(column.name(), newRow));
      } else if (newRow.containsKey(column.name())) {
        assignments.add(formatEquality(column.name(), newRow));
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

  private static String formatRowCondition(Relation relation, Map<String, @Nullable String> row) {
    return relation.identity.stream()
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
