package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.pgwire.client.ResponseBodies;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns {@code pgoutput} messages (protocol version 1) about moving rows into SQL for the target.
 */
final class ChangeDecoder {
  /** A published table. {@code identity} names the columns that identify a row. */
  private record Relation(
      Table table,
      boolean hasCascadedDeletes,
      boolean fullIdentity,
      List<String> columns,
      Set<String> identity) {}

  /**
   * Selects the tables whose rows a reference table's DELETE may have removed from the target
   * before the stream does. After an updating action, a row that is not found could still exist
   * with other values, so the tables of such a foreign key, and those below them, are left out.
   */
  private static final String LIST_CASCADED_TABLES_SQL =
      """
      WITH RECURSIVE cascaded(table_oid) AS (
        SELECT unnest(?::text[])::regclass::oid
         UNION
        SELECT conrelid FROM pg_constraint JOIN cascaded ON confrelid = table_oid
         WHERE confdeltype = 'c' AND conrelid NOT IN (SELECT conrelid FROM pg_constraint WHERE %s))
      SELECT table_oid::int4 FROM cascaded
      """
          .formatted(BucketRows.UPDATING_FOREIGN_KEY_CONDITION);

  private static final TableName CATALOG_TABLE = new TableName("kiloshard", "catalog");

  private final Map<TableName, Table> movingTables;
  private final BucketSet buckets;
  private final Map<Integer, Relation> relations = new HashMap<>();
  private final Set<Integer> cascadedTableOids;

  ChangeDecoder(Connection source, Catalog catalog, BucketSet buckets) throws SQLException {
    Object[] referenceNames =
        catalog.tables().stream()
            .filter(table -> table.kind() == Table.Kind.REFERENCE)
            .map(table -> table.name().toSql())
            .toArray();
    cascadedTableOids =
        Set.copyOf(
            Queries.queryColumn(
                source,
                Integer.class,
                LIST_CASCADED_TABLES_SQL,
                source.createArrayOf("text", referenceNames)));
    this.buckets = buckets;
    movingTables =
        BucketRows.listTables(catalog, buckets).stream()
            .collect(Collectors.toMap(Table::name, table -> table));
  }

  /** Returns the statement that repeats the change, or null if the message needs none. */
  @Nullable String decodeMessage(ByteBuf message) {
    byte type = message.readByte();
    if (type == 'R') {
      readRelation(message);
    } else if (type == 'I' || type == 'U' || type == 'D') {
      Relation relation = relations.get(message.readInt());
      return relation == null ? null : decodeChange(type, relation, message);
    }
    // TRUNCATE and tables that the catalog lacks come with a catalog change, which ends the
    // attempt.
    return null;
  }

  private void readRelation(ByteBuf message) {
    int oid = message.readInt();
    var name =
        new TableName(ResponseBodies.readString(message), ResponseBodies.readString(message));
    if (name.equals(CATALOG_TABLE)) {
      // Later changes use the names of the next catalog, which the target may only have prepared.
      throw Export.createSchemaChangeError();
    }
    Table table = movingTables.get(name);
    if (table == null) {
      relations.remove(oid);
      return;
    }
    var relation =
        new Relation(
            table,
            cascadedTableOids.contains(oid),
            message.readByte() == 'f',
            new ArrayList<>(),
            new LinkedHashSet<>());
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

  private @Nullable String decodeChange(byte type, Relation relation, ByteBuf message) {
    // An update has a single tuple when its key is unchanged.
    Map<String, @Nullable String> oldRow = readTuple(relation, message);
    Map<String, @Nullable String> newRow =
        message.isReadable() ? readTuple(relation, message) : oldRow;
    if (!buckets.contains(BucketRows.computeBucket(relation.table, oldRow))) {
      return null;
    }
    String table = relation.table.name().toSql();
    return switch (type) {
      case 'I' ->
          "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (%s)"
              .formatted(
                  table,
                  newRow.keySet().stream()
                      .map(SqlText::quoteIdentifier)
                      .collect(Collectors.joining(",")),
                  newRow.values().stream()
                      .map(ChangeDecoder::formatValue)
                      .collect(Collectors.joining(",")));
      case 'U' -> formatUpdate(relation, oldRow, newRow);
      // RETURNING exempts the statement from the row count check of ImportWriter.
      default ->
          "DELETE FROM "
              + table
              + " WHERE "
              + formatRowCondition(relation, oldRow)
              + (relation.hasCascadedDeletes ? " RETURNING 1" : "");
    };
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
    relation.table.columns().stream()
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
    for (Column column : relation.table.columns()) {
      if (column.generation() == Column.Generation.IDENTITY_ALWAYS) {
        // It cannot be assigned. If its value changed, no row matches and the attempt restarts.
        condition.append(" AND ").append(formatEquality(column.name(), newRow));
      } else if (newRow.containsKey(column.name())) {
        assignments.add(formatEquality(column.name(), newRow));
      }
    }
    return assignments.isEmpty() && oldRow.equals(newRow)
        ? null
        : "UPDATE "
            + relation.table.name().toSql()
            + " SET "
            + String.join(",", assignments)
            + " WHERE "
            + condition;
  }

  private static String formatRowCondition(Relation relation, Map<String, @Nullable String> row) {
    if (!relation.fullIdentity) {
      return relation.identity.stream()
          .map(column -> formatKeyEquality(relation.table.findColumn(column).orElseThrow(), row))
          .collect(Collectors.joining(" AND "));
    }
    // Text is compared, because some types have no equality or a loose one. The key can use an
    // index.
    String shardKey = relation.table.shardKey();
    var condition = new StringBuilder(shardKey == null ? "true" : formatEquality(shardKey, row));
    row.forEach(
        (column, value) ->
            condition.append(
                " AND format('%%L', %s) = quote_nullable(%s::text) COLLATE \"C\""
                    .formatted(SqlText.quoteIdentifier(column), formatValue(value))));
    return "ctid = (SELECT ctid FROM "
        + relation.table.name().toSql()
        + " WHERE "
        + condition
        + " LIMIT 1)";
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
