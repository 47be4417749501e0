package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.LockingClause;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Recognizes the statements that wait for an exclusive lock on one row, named by a unique key. */
public final class RowTargets {
  private RowTargets() {}

  /** Returns null for any other statement. */
  public static @Nullable RowTarget findTarget(Analysis analysis, int[] parameterTypes) {
    List<Source> sources = analysis.root().getSubtreeSources();
    Table table = sources.size() == 1 ? sources.getFirst().getTable() : null;
    Expression condition = table == null ? null : findLockingCondition(analysis);
    if (table == null || condition == null || !analysis.features().isEmpty()) {
      return null;
    }
    Map<String, RowTarget.KeyOperand> valuesByColumn = findEqualities(table, condition);
    return table.indexes().stream()
        .filter(
            index -> index.unique() && valuesByColumn.keySet().containsAll(index.getColumnNames()))
        .max(Comparator.comparing(Index::primary))
        .map(
            index ->
                new RowTarget(
                    table.name(),
                    index.name(),
                    index.getColumnNames().stream().map(valuesByColumn::get).toList(),
                    List.of(),
                    List.of()))
        .map(new Increments(analysis, table, parameterTypes)::extendTarget)
        .orElse(null);
  }

  /** Returns the literal or parameter under casts that preserve a value of the column's type. */
  static RowTarget.@Nullable Operand extractOperand(Expression expression, int columnTypeOid) {
    KeyKind kind =
        switch (columnTypeOid) {
          case TypeOids.INT2, TypeOids.INT4, TypeOids.INT8 -> KeyKind.INTEGER;
          case TypeOids.UUID -> KeyKind.UUID;
          default -> KeyKind.TEXT;
        };
    return switch (KeyValue.extractValue(expression, kind)) {
      case KeyValue.Parameter(int index) -> new RowTarget.Parameter(index);
      case KeyValue.Constant(String text) -> text == null ? null : new RowTarget.Constant(text);
      case null -> null;
    };
  }

  private static @Nullable Expression findLockingCondition(Analysis analysis) {
    if (analysis.root().getStatement() instanceof Modification modification) {
      return modification.where();
    }
    if (analysis.root().getStatement() instanceof Query query
        && query.locking() != null
        && query.body() instanceof QueryBody.Select select
        && analysis.root().getSources().equals(analysis.root().getSubtreeSources())
        && select.from().getFirst() instanceof FromItem.TableReference from) {
      LockingClause clause =
          LockingClause.findClause(query.locking().getText(analysis.sql()), from.getVisibleName());
      return clause != null
              && clause.strength().isExclusive()
              && clause.waitPolicy() == LockingClause.WaitPolicy.WAIT
          ? select.where()
          : null;
    }
    return null;
  }

  private static Map<String, RowTarget.KeyOperand> findEqualities(
      Table table, Expression condition) {
    var valuesByColumn = new HashMap<String, RowTarget.KeyOperand>();
    for (Expression conjunct : Comparison.flattenOperands(condition, Expression.Operator.AND)) {
      Comparison comparison = Comparison.matchExpression(conjunct);
      if (comparison == null || comparison.direction() != 0) {
        continue;
      }
      for (int index = 0; index < comparison.columns().size(); index++) {
        Expression value = comparison.values().get(index);
        table
            .findColumn(comparison.columns().get(index).names().getLast())
            .ifPresent(
                column -> {
                  RowTarget.Operand operand = extractOperand(value, column.typeOid());
                  if (operand != null) {
                    valuesByColumn.put(
                        column.name(), new RowTarget.KeyOperand(column.typeOid(), operand));
                  }
                });
      }
    }
    return valuesByColumn;
  }
}
