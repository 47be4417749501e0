package io.kiloshard.sql.analysis;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.LockingClause;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Statement;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Recognizes the statements that wait for an exclusive lock on rows of one table. */
public final class RowTargets {
  private RowTargets() {}

  /** Returns null for any other statement. */
  public static @Nullable RowTarget findTarget(Analysis analysis, int[] parameterTypes) {
    RowTarget target = findRows(analysis, parameterTypes);
    String lockSql = target == null ? null : formatLockQuery(analysis, target);
    if (target == null || lockSql == null) {
      return target;
    }
    List<Token> parameters =
        Lexer.tokenize(lockSql).stream()
            .filter(token -> token.kind() == TokenKind.PARAMETER)
            .toList();
    List<Integer> indexes =
        parameters.stream().map(token -> Integer.parseInt(token.value()) - 1).distinct().toList();
    var splicer = new Splicer(lockSql);
    for (Token token : parameters) {
      splicer.replaceSpan(
          new Span(token.start(), token.end()),
          "$" + (indexes.indexOf(Integer.parseInt(token.value()) - 1) + 1));
    }
    return target.withLockQuery(
        new RowTarget.LockQuery(splicer.renderSpan(new Span(0, lockSql.length())), indexes));
  }

  private static @Nullable String formatLockQuery(Analysis analysis, RowTarget target) {
    Source source = analysis.root().getSources().getFirst();
    Expression where = analysis.root().getWhere();
    return switch (analysis.root().getStatement()) {
      case Modification write -> LockQueries.formatQuery(analysis.sql(), write);
      case Query query ->
          LockQueries.formatQuery(
              source.getItem().span().getText(analysis.sql()),
              where == null ? "true" : where.span().getText(analysis.sql()),
              requireNonNull(query.locking()).getText(analysis.sql()));
      case Insert _ -> formatKeyLockQuery(requireNonNull(source.getTable()), target);
    };
  }

  /** A trigger can skip the row of an upsert, or change its key. */
  private static @Nullable String formatKeyLockQuery(Table table, RowTarget target) {
    List<String> names =
        table.indexes().stream()
            .filter(index -> index.name().equals(target.indexName()))
            .findFirst()
            .orElseThrow()
            .getColumnNames();
    var condition = new StringJoiner(" AND ");
    for (int index = 0; index < names.size(); index++) {
      RowTarget.Operand value = target.keyValues().get(index).value();
      condition.add(
          SqlText.quoteIdentifier(names.get(index))
              + " = "
              + (value.constant() != null
                  ? SqlText.quoteLiteral(value.constant())
                  : "$" + (value.parameterIndex() + 1)));
    }
    return table.hasTrait(Table.Trait.TRIGGERS)
        ? null
        : LockQueries.formatQuery(table.name().toSql(), condition.toString(), "FOR NO KEY UPDATE");
  }

  private static @Nullable RowTarget findRows(Analysis analysis, int[] parameterTypes) {
    List<Source> sources = analysis.root().getSubtreeSources();
    Table table = sources.size() == 1 ? sources.getFirst().getTable() : null;
    if (table == null || !analysis.features().isEmpty()) {
      return null;
    }
    Statement statement = analysis.root().getStatement();
    Expression condition;
    if (statement instanceof Modification modification) {
      condition = modification.where();
    } else if (statement instanceof Query query
        && query.body() instanceof QueryBody.Select select
        && waitsForExclusiveLock(analysis, query, select)) {
      condition = select.where();
    } else {
      return statement instanceof Insert insert
          ? findUpsertTarget(analysis.sql(), table, insert)
          : null;
    }
    RowTarget keyed =
        condition == null ? null : findKeyTarget(table, findEqualities(table, condition));
    if (keyed != null) {
      return new Increments(analysis, table, parameterTypes).extendTarget(keyed);
    }
    return analysis.root().hasTrait(Block.Trait.NONDETERMINISTIC)
            || !analysis.root().getNestedBlocks().isEmpty()
            || (statement instanceof Query query && query.hasRowLimit())
        ? null
        : createConditionTarget(analysis.sql(), table, condition);
  }

  private static @Nullable RowTarget findKeyTarget(
      Table table, Map<String, RowTarget.KeyOperand> valuesByColumn) {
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
        .orElse(null);
  }

  /** Statements with the same condition and parameters wait for the same rows. */
  private static RowTarget createConditionTarget(
      String sql, Table table, @Nullable Expression condition) {
    String text = condition == null ? "" : condition.span().getText(sql);
    var values = new ArrayList<RowTarget.KeyOperand>();
    values.add(new RowTarget.KeyOperand(TypeOids.TEXT, RowTarget.Operand.ofConstant(text)));
    if (condition != null) {
      addParameters(condition, values);
    }
    return new RowTarget(table.name(), RowTarget.NO_INDEX, values, List.of(), List.of());
  }

  private static void addParameters(Expression expression, List<RowTarget.KeyOperand> values) {
    if (expression instanceof Expression.Parameter parameter) {
      values.add(
          new RowTarget.KeyOperand(
              TypeOids.UNSPECIFIED, RowTarget.Operand.ofParameter(parameter.number() - 1)));
    }
    expression.getChildren().forEach(child -> addParameters(child, values));
  }

  private static @Nullable RowTarget findUpsertTarget(String sql, Table table, Insert insert) {
    if (insert.getAssignments().isEmpty()
        || insert.source() == null
        || !(insert.source().body() instanceof QueryBody.Values values)
        || values.rows().size() != 1
        // With two unique keys, the row that conflicts need not be the one that the first names.
        || table.indexes().stream().filter(Index::unique).count() != 1
        || !conflictsOnListedIndex(sql, table, requireNonNull(insert.onConflict()))) {
      return null;
    }
    List<String> names =
        insert.columns().isEmpty()
            ? table.columns().stream().map(Column::name).toList()
            : insert.columns();
    List<Expression> cells = values.rows().getFirst().cells();
    var valuesByColumn = new HashMap<String, RowTarget.KeyOperand>();
    for (int index = 0; index < Math.min(names.size(), cells.size()); index++) {
      addKeyValue(table, names.get(index), cells.get(index), valuesByColumn);
    }
    return findKeyTarget(table, valuesByColumn);
  }

  /** {@link Table#indexes} lacks those with a predicate or a leading expression. */
  private static boolean conflictsOnListedIndex(String sql, Table table, Insert.OnConflict clause) {
    Set<String> columnNames = Set.copyOf(clause.listTargetColumns(sql));
    String constraintName = clause.findConstraintName(sql);
    return table.indexes().stream()
        .filter(Index::unique)
        .anyMatch(
            index ->
                index.name().equals(constraintName)
                    || Set.copyOf(index.getColumnNames()).equals(columnNames));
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
      case KeyValue.Parameter(int index) -> RowTarget.Operand.ofParameter(index);
      case KeyValue.Constant(String text) ->
          text == null ? null : RowTarget.Operand.ofConstant(text);
      case null -> null;
    };
  }

  private static boolean waitsForExclusiveLock(
      Analysis analysis, Query query, QueryBody.Select select) {
    LockingClause clause =
        query.locking() != null
                && !select.from().isEmpty()
                && select.from().getFirst() instanceof FromItem.TableReference from
            ? LockingClause.findClause(
                query.locking().getText(analysis.sql()), from.getVisibleName())
            : null;
    return clause != null
        && clause.strength().isExclusive()
        && clause.waitPolicy() == LockingClause.WaitPolicy.WAIT;
  }

  private static Map<String, RowTarget.KeyOperand> findEqualities(
      Table table, Expression condition) {
    var valuesByColumn = new HashMap<String, RowTarget.KeyOperand>();
    for (Expression conjunct : Comparison.flattenOperands(condition, Expression.Operator.AND)) {
      Comparison comparison = Comparison.matchExpression(conjunct);
      if (comparison != null && comparison.direction() == 0) {
        for (int index = 0; index < comparison.columns().size(); index++) {
          String name = comparison.columns().get(index).names().getLast();
          addKeyValue(table, name, comparison.values().get(index), valuesByColumn);
        }
      }
    }
    return valuesByColumn;
  }

  private static void addKeyValue(
      Table table,
      String name,
      Expression value,
      Map<String, RowTarget.KeyOperand> valuesByColumn) {
    Column column = table.findColumn(name).orElse(null);
    RowTarget.Operand operand = column == null ? null : extractOperand(value, column.typeOid());
    if (column != null && operand != null) {
      valuesByColumn.put(name, new RowTarget.KeyOperand(column.typeOid(), operand));
    }
  }
}
