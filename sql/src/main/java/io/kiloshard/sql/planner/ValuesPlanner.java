package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.plan.SqlTemplate;
import io.kiloshard.sql.plan.ValuesPlan;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.QueryBody.ValuesRow;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.IntStream;

/** Plans a valid INSERT ... VALUES whose defaults {@link InsertDefaults} has expanded. */
public final class ValuesPlanner {
  private final String sql;
  private final Insert insert;
  private final Table table;
  private final List<Column> columns;
  private final boolean evaluatesAllKeys;
  private final List<SqlTemplate> evaluatedCells = new ArrayList<>();
  private int nextIdIndex;
  private int nextEvaluatedIndex;

  private ValuesPlanner(String sql, Insert insert, Table table, boolean evaluatesAllKeys) {
    this.sql = sql;
    this.insert = insert;
    this.table = table;
    this.evaluatesAllKeys = evaluatesAllKeys;
    columns =
        insert.columns().isEmpty()
            ? table.columns()
            : insert.columns().stream().map(name -> table.findColumn(name).orElseThrow()).toList();
  }

  /**
   * Creates the plan.
   *
   * @param evaluatesAllKeys whether a shard also converts keys that are literals or parameters
   */
  public static ValuesPlan planValues(
      String sql, Insert insert, Table table, int parameterCount, boolean evaluatesAllKeys) {
    return new ValuesPlanner(sql, insert, table, evaluatesAllKeys).planRows(parameterCount);
  }

  private ValuesPlan planRows(int parameterCount) {
    List<ValuesRow> rows = requireNonNull(InsertDefaults.findValuesRows(insert));
    int generatedIdCount = 0;
    for (ValuesRow row : rows) {
      for (int index = 0; index < row.cells().size(); index++) {
        generatedIdCount += isGeneratedId(row, index) ? 1 : 0;
      }
    }
    nextIdIndex = parameterCount;
    nextEvaluatedIndex = parameterCount + generatedIdCount;
    List<ValuesPlan.Row> plannedRows = rows.stream().map(this::planRow).toList();
    int targetStart = insert.table().span().start();
    String target =
        table.isDistributed()
            ? sql.substring(targetStart, insert.columnsSpan().end()) + " OVERRIDING SYSTEM VALUE "
            : sql.substring(targetStart, insert.sourceSpan().start()) + ' ';
    var suffix = new SqlTemplate(sql.substring(insert.sourceSpan().end(), insert.span().end()));
    return new ValuesPlan(
        new SqlTemplate("INSERT INTO " + target + "VALUES "),
        plannedRows,
        suffix,
        generatedIdCount,
        evaluatedCells,
        insert.onConflict() != null,
        !insert.getAssignments().isEmpty());
  }

  private ValuesPlan.Row planRow(ValuesRow row) {
    var cells = new ArrayList<String>();
    var idIndexes = IntStream.builder();

    KeyValue key = null;
    KeyValue explicitId = null;
    for (int index = 0; index < row.cells().size(); index++) {
      Expression cell = row.cells().get(index);
      String columnName = columns.get(index).name();
      boolean isKey = columnName.equals(table.shardKey());
      KeyKind kind = KeyKind.findForColumn(table, columnName);
      KeyValue value = kind == null || evaluatesAllKeys ? null : KeyValue.extractValue(cell, kind);
      String cellSql = cell.span().getText(sql);

      if (isGeneratedId(row, index)) {

        if (!isKey) {
          idIndexes.add(nextIdIndex);
        }
        value = new KeyValue.Parameter(nextIdIndex++);
        cellSql = "$" + nextIdIndex;
      } else if (columns.get(index).isSequenceIdentity() && takesDefault(row, index)) {
        evaluatedCells.add(new SqlTemplate(requireNonNull(columns.get(index).defaultExpression())));

        value = new KeyValue.Parameter(nextEvaluatedIndex++);
        cellSql = "$" + nextEvaluatedIndex;
      } else if (kind == null
          && isRowConstructor(cell)
          && cell.containsMatch(this::needsOtherShard)) {
        // Only an assignment converts each field to the type that the column has for it.
        cellSql = evaluateFields(cell);
      } else if (kind != null && value == null || cell.containsMatch(this::needsOtherShard)) {
        String typeName = columns.get(index).typeName();
        boolean usesText =
            cell.containsMatch(Expression.Subquery.class::isInstance)
                && ResultColumn.lacksBinaryFormat(typeName);
        evaluatedCells.add(
            new SqlTemplate(
                kind == null
                    ? formatValue(cell, columns.get(index)) + (usesText ? "::pg_catalog.text" : "")
                    : formatKeyCast(cellSql, kind)));
        value = new KeyValue.Parameter(nextEvaluatedIndex++);
        cellSql = "$" + nextEvaluatedIndex + (usesText ? "::" + typeName : "");
      }
      cells.add(cellSql);
      if (isKey) {
        key = value;
      } else if (kind != null && !isGeneratedId(row, index)) {
        explicitId = value;
      }
    }
    return new ValuesPlan.Row(
        new SqlTemplate('(' + String.join(", ", cells) + ')'),
        key,
        explicitId,
        idIndexes.build().toArray(),
        mayReturnFewerRows() ? addNumber(cells) : null);
  }

  private boolean mayReturnFewerRows() {
    return table.isDistributed()
        && !insert.returning().isEmpty()
        && (insert.onConflict() != null || table.hasTrait(Table.Trait.TRIGGERS));
  }

  private ValuesPlan.NumberedRow addNumber(List<String> cells) {
    Column key = table.getShardKeyColumn();
    int keyIndex = columns.indexOf(key);
    var typedCells = new ArrayList<>(cells);
    typedCells.set(
        keyIndex,
        formatKeyCast(
            cells.get(keyIndex), requireNonNull(KeyKind.findForColumn(table, key.name()))));
    return ValuesPlan.NumberedRow.of(typedCells, keyIndex);
  }

  /**
   * Returns SQL that has the fields of {@code row}, with parameters for those to be evaluated
   * first.
   */
  private String evaluateFields(Expression row) {
    var fields = new StringJoiner(", ", "ROW(", ")");
    for (Expression field : row.getChildren()) {
      String fieldSql = field.span().getText(sql);
      if (!field.containsMatch(this::needsOtherShard)) {
        fields.add(fieldSql);
      } else if (isRowConstructor(field)) {
        fields.add(evaluateFields(field));
      } else {
        evaluatedCells.add(new SqlTemplate(fieldSql));
        fields.add("$" + ++nextEvaluatedIndex);
      }
    }
    return fields.toString();
  }

  private static boolean isRowConstructor(Expression expression) {
    return expression instanceof Expression.Operation operation
        && operation.operator() == Expression.Operator.ROW;
  }

  private boolean isGeneratedId(ValuesRow row, int index) {
    return table.isDistributed() && columns.get(index).isIdentity() && takesDefault(row, index);
  }

  private boolean takesDefault(ValuesRow row, int index) {
    return row.cells().get(index) instanceof Expression.DefaultValue
        || "user".equals(insert.overriding());
  }

  private boolean needsOtherShard(Expression expression) {
    return expression instanceof Expression.Subquery
        || table.isDistributed()
            && expression instanceof Expression.FunctionCall call
            && Functions.writesHome(call);
  }

  /** A subquery can have a user-defined type, which the row's shard infers from {@code column}. */
  private String formatValue(Expression cell, Column column) {
    String cellSql = cell.span().getText(sql);
    return cell.containsMatch(Expression.Subquery.class::isInstance)
        ? InsertDefaults.formatAssignment(table, column, cellSql)
        : cellSql;
  }

  private static String formatKeyCast(String expression, KeyKind kind) {
    String typeName =
        switch (kind) {
          case INTEGER, ID -> "int8";
          case TEXT -> "text";
          case UUID -> "uuid";
        };
    return "(" + expression + ")::pg_catalog." + typeName;
  }
}
