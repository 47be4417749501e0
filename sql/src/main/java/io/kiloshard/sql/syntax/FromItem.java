package io.kiloshard.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of FROM or USING. Its span includes its alias. */
public sealed interface FromItem {
  Span span();

  @Nullable Alias alias();

  /** Returns the name that qualifies this entry's columns, or an empty string. */
  default String getVisibleName() {
    Alias alias = alias();
    return alias == null ? "" : alias.name();
  }

  record Alias(String name, List<String> columnNames) {}

  /** A table, a view or a reference to a WITH entry. */
  record TableReference(
      Span span, Span nameSpan, List<String> names, @Nullable Alias alias, boolean isSampled)
      implements FromItem {
    @Override
    public String getVisibleName() {
      return alias == null ? names.getLast() : alias.name();
    }
  }

  /** A subquery. {@code querySpan} includes its parentheses. */
  record DerivedTable(
      Span span, Span querySpan, Query query, boolean isLateral, @Nullable Alias alias)
      implements FromItem {}

  /** One function call, or several in ROWS FROM. */
  record FunctionTable(
      Span span, List<Expression> calls, boolean hasOrdinality, @Nullable Alias alias)
      implements FromItem {}

  /** A cross join is an inner join without a condition. */
  enum JoinType {
    INNER,
    LEFT,
    RIGHT,
    FULL;

    public boolean preservesLeft() {
      return this == LEFT || this == FULL;
    }

    public boolean preservesRight() {
      return this == RIGHT || this == FULL;
    }
  }

  record Join(
      Span span,
      JoinType type,
      FromItem left,
      FromItem right,
      @Nullable Expression condition,
      List<String> usingColumns,
      boolean isNatural,
      @Nullable Alias alias)
      implements FromItem {}
}
