package io.kiloshard.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of SET.
 *
 * @param isRow whether the columns are parenthesized, so that the value is a row or a subquery
 * @param subscripts the array subscripts in the targets
 */
public record Assignment(
    Span span, List<String> columns, boolean isRow, List<Expression> subscripts, Expression value) {
  /** Returns the expression for one column, or null if it is a field of a subquery or a star. */
  public @Nullable Expression findValue(int columnIndex) {
    if (!isRow) {
      return value;
    }
    List<Expression> fields = value.getChildren();
    return fields.size() == columns.size() ? fields.get(columnIndex) : null;
  }
}
