package io.kiloshard.sql.analysis;

import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.Operation;
import java.util.List;
import java.util.Locale;

/**
 * An inequality between an expression and a literal or parameter.
 *
 * @param isLower whether {@code subject} must be greater than {@code limit}
 */
public record Bound(Expression subject, boolean isLower, boolean isInclusive, Expression limit) {
  /** Returns the bounds that are equivalent to {@code condition}, or an empty list. */
  public static List<Bound> matchCondition(String sql, Expression condition) {
    if (!(condition instanceof Operation operation)) {
      return List.of();
    }
    List<Expression> operands = operation.operands();
    List<Bound> bounds =
        switch (operation.operator()) {
          case LESS -> matchOperands(operands, false, false);
          case LESS_OR_EQUAL -> matchOperands(operands, false, true);
          case GREATER -> matchOperands(operands, true, false);
          case GREATER_OR_EQUAL -> matchOperands(operands, true, true);
          default ->
              operands.size() == 3
                      && readOperator(sql, operation, 0).equals("between")
                      && readOperator(sql, operation, 1).equals("and")
                  ? List.of(
                      new Bound(operands.get(0), true, true, operands.get(1)),
                      new Bound(operands.get(0), false, true, operands.get(2)))
                  : List.of();
        };
    return bounds.stream().allMatch(bound -> Comparison.findConstant(bound.limit) != null)
        ? bounds
        : List.of();
  }

  /** Returns the operator after the operand at {@code index}, in lower case. */
  static String readOperator(String sql, Operation operation, int index) {
    List<Expression> operands = operation.operands();
    return sql.substring(operands.get(index).span().end(), operands.get(index + 1).span().start())
        .replaceAll("[()\\s]", "")
        .toLowerCase(Locale.ROOT);
  }

  private static List<Bound> matchOperands(
      List<Expression> operands, boolean isLower, boolean isInclusive) {
    if (operands.size() != 2) {
      return List.of();
    }
    return Comparison.findConstant(operands.getLast()) != null
        ? List.of(new Bound(operands.getFirst(), isLower, isInclusive, operands.getLast()))
        : List.of(new Bound(operands.getLast(), !isLower, isInclusive, operands.getFirst()));
  }
}
