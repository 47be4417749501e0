package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.RowHistory;
import io.kiloshard.core.catalog.SchemaHistory;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.sql.ddl.ChangeKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decides which rows that a bucket move has read stay right after one schema change. See
 * journal/ddl-during-growth.md.
 */
record MoveImpact(
    ChangeKind kind, Catalog before, Catalog after, ShardSchema oldSchema, ShardSchema newSchema) {
  /**
   * A constant as PostgreSQL prints it. It omits an implicit cast, which may depend on settings.
   */
  private static final Pattern CONSTANT =
      Pattern.compile("true|false|[\\d.]+|'(?:[^']++|'')*+'::(?<type>[\\w .]+(?:\\[])?)");

  private static final Set<String> PLAIN_TYPE_NAMES =
      Set.of("boolean", "smallint", "integer", "bigint", "numeric", "real", "double precision");

  /**
   * Returns {@code history} unchanged if moves must restart. {@code outdatedClaims} are truncated
   * next.
   */
  SchemaHistory addRowHistory(SchemaHistory history, Set<TableName> outdatedClaims) {
    // The statement has added something other than a column, such as a CHECK constraint.
    if (kind == ChangeKind.EXTEND_TABLE
        && !before.tables().isEmpty()
        && before.tables().equals(after.tables())) {
      return history;
    }
    var resetTables = new HashSet<TableName>();
    var newColumns = new ArrayList<String>();
    for (Table old : before.tables()) {
      Table next = after.findTable(old.name()).orElse(null);
      if (isReset(old, outdatedClaims)) {
        resetTables.add(old.name());
      } else if (next == null || outdatedClaims.contains(old.name()) || !preservesRows(old, next)) {
        return history;
      } else {
        listNewColumns(old, next)
            .forEach(column -> newColumns.add(RowHistory.formatColumn(next, column)));
      }
    }
    RowHistory rows = before.getRowHistory().addVersion(after.version(), resetTables, newColumns);
    boolean keepsAllRows = resetTables.isEmpty() && rows.baseVersion() < after.version();
    return history.withLayout(keepsAllRows ? before.getLayoutVersion() : after.version(), rows);
  }

  /** Tests whether the change removes all rows of {@code table}, and does nothing else to it. */
  private boolean isReset(Table table, Set<TableName> outdatedClaims) {
    return switch (kind) {
      case DROP_TABLE, DROP_TABLE_CASCADE -> after.findTable(table.name()).isEmpty();
      // The trigger of a global index would also write outbox records for a target's copies.
      case TRUNCATE, TRUNCATE_CASCADE ->
          outdatedClaims.contains(table.name())
              || hasNewFile(table) && table.globalIndexes().isEmpty();
      default -> false;
    };
  }

  private boolean preservesRows(Table old, Table next) {
    return !hasNewFile(old)
        && switch (kind) {
          case COMMENT,
              EMPTY_SCHEMA,
              GRANT,
              CREATE_TABLE,
              CREATE_VIEW,
              CREATE_INDEX,
              ALTER_INDEX,
              ALTER_SEQUENCE,
              TRUNCATE,
              TRUNCATE_CASCADE ->
              hasSameLayout(old, next);
          case DROP_TABLE, DROP_TABLE_CASCADE ->
              hasSameLayout(old, next) && !oldSchema.usesRowTypes();
          case CHANGE_DEFAULT -> hasSameLayout(old, next) && keepsDefaultsOfAddedColumns(old, next);
          case EXTEND_TABLE ->
              !oldSchema.usesRowTypes()
                  && old.isExtendedBy(next)
                  && listNewColumns(old, next).stream()
                      .allMatch(
                          column -> hasConstantDefault(column) && isDecodedExactly(next, column));
          default -> false;
        };
  }

  /**
   * Early minor releases of PostgreSQL 15 decode the default of an old row's new column as NULL.
   */
  private boolean isDecodedExactly(Table table, Column newColumn) {
    return newColumn.defaultExpression() == null
        || !newSchema.findRelation(table.name()).orElseThrow().needsFullIdentity(table);
  }

  private boolean hasNewFile(Table table) {
    return !oldSchema
        .findRelation(table.name())
        .map(Relation::fileNode)
        .equals(newSchema.findRelation(table.name()).map(Relation::fileNode));
  }

  private boolean keepsDefaultsOfAddedColumns(Table old, Table next) {
    return old.columns().stream()
        .filter(column -> !next.columns().contains(column))
        .map(column -> RowHistory.formatColumn(old, column))
        .noneMatch(before.getRowHistory().addedColumns()::contains);
  }

  private static boolean hasSameLayout(Table old, Table next) {
    return old.equals(next) || old.extractLayout().equals(next.extractLayout());
  }

  private static List<Column> listNewColumns(Table old, Table next) {
    return next.columns().subList(old.columns().size(), next.columns().size());
  }

  /** Tests whether a later INSERT gives {@code column} the value that existing rows have got. */
  private static boolean hasConstantDefault(Column column) {
    if (column.generation() != Column.Generation.NONE || column.defaultExpression() == null) {
      return column.generation() == Column.Generation.NONE;
    }
    Matcher constant = CONSTANT.matcher(column.defaultExpression());
    if (!constant.matches()) {
      return false;
    }
    String columnType = column.typeName().replaceFirst("\\([\\d,]+\\)", "");
    String constantType = Objects.requireNonNullElse(constant.group("type"), "numeric");
    return columnType.equals(constantType)
        || PLAIN_TYPE_NAMES.containsAll(List.of(columnType, constantType));
  }
}
