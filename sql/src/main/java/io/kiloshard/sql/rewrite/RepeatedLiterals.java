package io.kiloshard.sql.rewrite;

import static java.util.stream.Collectors.joining;

import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.Operation;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * PostgreSQL copies the left operand of BETWEEN and IN into several comparisons, each of which can
 * give an untyped literal another type. This rewrite writes those comparisons out.
 */
public final class RepeatedLiterals {
  private final String sql;
  private final Splicer splicer;

  private RepeatedLiterals(String sql) {
    this.sql = sql;
    splicer = new Splicer(sql);
  }

  /** Returns {@code sql} with one copy for each use of a literal that {@code filter} accepts. */
  public static String expandComparisons(String sql, Predicate<String> filter) {
    var rewrite = new RepeatedLiterals(sql);
    int startOffset = Integer.MAX_VALUE;
    // The parser lists an operation after those inside it, which the next pass expands.
    for (Operation test : Parser.listMembershipTests(sql).reversed()) {
      if (test.span().end() <= startOffset
          && hasLiteral(test.operands().getFirst(), filter)
          && rewrite.expandTest(test)) {
        startOffset = test.span().start();
      }
    }
    return startOffset == Integer.MAX_VALUE
        ? sql
        : expandComparisons(rewrite.splicer.renderSpan(new Span(0, sql.length())), filter);
  }

  private static boolean hasLiteral(Expression operand, Predicate<String> filter) {
    return isRow(operand)
        ? operand.getChildren().stream().anyMatch(field -> hasLiteral(field, filter))
        : operand instanceof Expression.Literal literal
            && literal.kind() == Expression.LiteralKind.STRING
            && filter.test(literal.value());
  }

  private static boolean isRow(Expression expression) {
    return expression instanceof Operation operation
        && operation.operator() == Expression.Operator.ROW;
  }

  /** Returns false if {@code test} has only one comparison. */
  private boolean expandTest(Operation test) {
    Expression left = test.operands().getFirst();
    List<Expression> items = test.operands().subList(1, test.operands().size());
    var cursor = new TokenCursor(sql.substring(left.span().end(), items.getFirst().span().start()));
    while (cursor.isAt(")")) {
      cursor.next();
    }
    String negation = cursor.acceptTokens("not") ? "NOT " : "";
    String condition;
    if (cursor.acceptTokens("between")) {
      condition = formatRange(left, items.getFirst(), items.getLast());
      if (cursor.isAt("symmetric")) {
        condition += " OR " + formatRange(left, items.getLast(), items.getFirst());
      }
    } else {
      List<List<Expression>> groups = groupItems(left, items);
      if (!cursor.isAt("in") || groups.size() < 2) {
        return false;
      }
      condition = groups.stream().map(group -> formatList(left, group)).collect(joining(" OR "));
    }
    splicer.replaceSpan(test.span(), "(" + negation + "(" + condition + "))");
    return true;
  }

  /** The items without a column reference get one common type, unless they are rows. */
  private static List<List<Expression>> groupItems(Expression left, List<Expression> items) {
    var groups = new ArrayList<List<Expression>>();
    var constants = new ArrayList<Expression>();
    for (Expression item : items) {
      if (isRow(left) || item.containsMatch(Expression.ColumnReference.class::isInstance)) {
        groups.add(List.of(item));
      } else {
        constants.add(item);
      }
    }
    if (!constants.isEmpty()) {
      groups.addFirst(constants);
    }
    return groups;
  }

  private String formatRange(Expression value, Expression low, Expression high) {
    return "%1$s >= %2$s AND %1$s <= %3$s"
        .formatted(formatOperand(value), formatOperand(low), formatOperand(high));
  }

  private String formatList(Expression value, List<Expression> items) {
    return formatOperand(value)
        + (items.size() == 1 ? " = (" : " IN (")
        + items.stream().map(this::formatOperand).collect(joining(", ", "", ")"));
  }

  private String formatOperand(Expression operand) {
    return "(" + operand.span().getText(sql) + ")";
  }
}
