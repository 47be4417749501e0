package io.kiloshard.sql.analysis;

import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.ColumnReference;
import io.kiloshard.sql.syntax.Expression.Operation;
import io.kiloshard.sql.syntax.Expression.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column, or a row of columns, compared with literals or parameters.
 *
 * @param direction -1 if the columns must be less than the values, 1 if greater, and 0 for equality
 */
public record Comparison(
    List<ColumnReference> columns, List<Expression> values, int direction, boolean isInclusive) {
  /** Returns null for any other expression. The columns may be on either side. */
  public static @Nullable Comparison matchExpression(Expression expression) {
    if (!(expression instanceof Operation operation) || operation.operands().size() != 2) {
      return null;
    }
    return switch (operation.operator()) {
      case LESS -> matchOperands(operation, -1, false);
      case LESS_OR_EQUAL -> matchOperands(operation, -1, true);
      case EQUAL -> matchOperands(operation, 0, true);
      case GREATER_OR_EQUAL -> matchOperands(operation, 1, true);
      case GREATER -> matchOperands(operation, 1, false);
      default -> null;
    };
  }

  /** Returns the operands of nested uses of {@code operator}, or else the expression itself. */
  public static List<Expression> flattenOperands(Expression expression, Operator operator) {
    return expression instanceof Operation operation && operation.operator() == operator
        ? operation.operands().stream()
            .flatMap(operand -> flattenOperands(operand, operator).stream())
            .toList()
        : List.of(expression);
  }

  /** Returns the literal or parameter under any casts, or null for another expression. */
  public static @Nullable Expression findConstant(Expression expression) {
    return switch (expression) {
      case Expression.Cast cast -> findConstant(cast.operand());
      case Expression.Literal _, Expression.Parameter _ -> expression;
      default -> null;
    };
  }

  private static @Nullable Comparison matchOperands(
      Operation operation, int direction, boolean isInclusive) {
    List<Expression> left = getRowElements(operation.operands().getFirst());
    List<Expression> right = getRowElements(operation.operands().getLast());
    Comparison comparison = matchSides(left, right, direction, isInclusive);
    return comparison != null ? comparison : matchSides(right, left, -direction, isInclusive);
  }

  private static List<Expression> getRowElements(Expression expression) {
    return expression instanceof Operation row && row.operator() == Operator.ROW
        ? row.operands()
        : List.of(expression);
  }

  private static @Nullable Comparison matchSides(
      List<Expression> columns, List<Expression> values, int direction, boolean isInclusive) {
    boolean matches =
        !columns.isEmpty()
            && columns.size() == values.size()
            && columns.stream().allMatch(ColumnReference.class::isInstance)
            && values.stream().allMatch(value -> findConstant(value) != null);
    return matches
        ? new Comparison(
            columns.stream().map(ColumnReference.class::cast).toList(),
            values,
            direction,
            isInclusive)
        : null;
  }
}
