package io.kiloshard.sql.analysis;

import io.kiloshard.sql.syntax.Expression;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A value of a block: an expression, a column that a star expands to, or a column reference. */
public record Term(@Nullable Expression expression, @Nullable SourceColumn column) {
  public boolean isKeyOf(Source table) {
    return column != null && column.isKeyOf(table);
  }

  public boolean containsMatch(Predicate<Expression> predicate) {
    return expression != null && expression.containsMatch(predicate);
  }
}
