package io.kiloshard.sql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of a query between WITH and ORDER BY. */
public sealed interface QueryBody {
  Span span();

  /**
   * One SELECT block. {@code TABLE name} is a block whose star has an empty span.
   *
   * @param whereEnd the offset where the WHERE clause ends, or where it would be inserted
   * @param groupBy ROLLUP, CUBE and GROUPING SETS appear as operations over their expressions
   * @param groupBySpan the text after GROUP BY
   * @param windowsSpan the text after WINDOW
   */
  record Select(
      Span span,
      boolean isDistinct,
      List<Expression> distinctOn,
      List<SelectItem> items,
      List<FromItem> from,
      @Nullable Expression where,
      int whereEnd,
      List<Expression> groupBy,
      @Nullable Span groupBySpan,
      boolean hasGroupingSets,
      @Nullable Expression having,
      Map<String, Window> windows,
      @Nullable Span windowsSpan)
      implements QueryBody {
    public boolean isTableCommand() {
      return !items.isEmpty() && items.getFirst().span().start() == span.start();
    }

    /** Replaces the keyword of {@code TABLE name}, which accepts no subquery or alias. */
    public void expandTableCommand(Splicer splicer) {
      if (isTableCommand()) {
        splicer.replaceSpan(
            new Span(span.start(), from.getFirst().span().start()), "SELECT * FROM ");
      }
    }
  }

  /**
   * A chain of UNION, INTERSECT and EXCEPT. Precedence is left to the text.
   *
   * @param isUnionAll whether every operator is UNION ALL
   * @param isDistinct whether no operator has ALL
   */
  record SetOperation(Span span, List<Query> operands, boolean isUnionAll, boolean isDistinct)
      implements QueryBody {}

  record Values(Span span, List<ValuesRow> rows) implements QueryBody {}

  /** The span includes the row's parentheses. */
  record ValuesRow(Span span, List<Expression> cells) {}
}
