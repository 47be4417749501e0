package io.kiloshard.sql.analysis;

import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.SelectItem;
import java.util.Objects;

/** Names an output without an alias, as {@code FigureColname} in PostgreSQL's parser does. */
public final class ColumnNames {
  private static final String UNNAMED = "?column?";

  /** A weak name, from a type or from CASE, gives way to that of an enclosing cast. */
  private record Name(String text, boolean isStrong) {}

  private ColumnNames() {}

  public static String getOutputName(SelectItem item) {
    return item.alias() != null ? item.alias() : deriveName(item.expression()).text();
  }

  public static String getImplicitName(Expression expression) {
    return deriveName(expression).text();
  }

  private static Name deriveName(Expression expression) {
    return switch (expression) {
      case Expression.ColumnReference column -> new Name(column.names().getLast(), true);
      case Expression.FunctionCall call -> new Name(call.names().getLast(), true);
      case Expression.FieldSelection selection ->
          new Name(Objects.requireNonNullElse(selection.field(), UNNAMED), true);
      case Expression.Cast(_, Expression.Star star, _, _, _) when !star.qualifier().isEmpty() ->
          new Name(star.qualifier().getLast(), true);
      case Expression.Cast cast ->
          deriveNameOrElse(
              cast.operand(), cast.typeName().substring(cast.typeName().lastIndexOf('.') + 1));
      case Expression.Subquery subquery -> new Name(getFirstOutputName(subquery.query()), true);
      case Expression.Operation operation ->
          switch (operation.operator()) {
            case COLLATE, SUBSCRIPT -> deriveName(operation.operands().getFirst());
            case CASE_WITH_ELSE -> deriveNameOrElse(operation.operands().getLast(), "case");
            case CASE -> new Name("case", false);
            case ARRAY, ARRAY_QUERY -> new Name("array", true);
            case EXISTS -> new Name("exists", true);
            case ROW -> new Name("row", true);
            case OVERLAPS -> new Name("overlaps", true);
            case IS_NORMALIZED -> new Name("is_normalized", true);
            case AT_TIME_ZONE -> new Name("timezone", true);
            default -> new Name(UNNAMED, false);
          };
      default -> new Name(UNNAMED, false);
    };
  }

  private static Name deriveNameOrElse(Expression expression, String weakName) {
    Name name = deriveName(expression);
    return name.isStrong() ? name : new Name(weakName, false);
  }

  private static String getFirstOutputName(Query query) {
    return switch (query.body()) {
      case QueryBody.Select select ->
          select.items().isEmpty() ? UNNAMED : getOutputName(select.items().getFirst());
      case QueryBody.SetOperation operation -> getFirstOutputName(operation.operands().getFirst());
      case QueryBody.Values _ -> "column1";
    };
  }
}
