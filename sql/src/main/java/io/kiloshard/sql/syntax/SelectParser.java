package io.kiloshard.sql.syntax;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.Expression.Operation;
import io.kiloshard.sql.syntax.Expression.Operator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Parses one SELECT block. */
final class SelectParser {
  private final Parser parser;
  private final TokenCursor cursor;
  private final List<Expression> groupBy = new ArrayList<>();
  private final Map<String, Window> windows = new LinkedHashMap<>();
  private boolean hasGroupingSets;

  SelectParser(Parser parser) {
    this.parser = parser;
    this.cursor = parser.cursor;
  }

  QueryBody.Select parseSelect() {
    int start = parser.getOffset();
    boolean isDistinct = false;
    List<Expression> distinctOn = List.of();
    List<SelectItem> items;
    List<FromItem> from;
    if (cursor.isAt("table")) {
      var emptySpan = new Span(start, start);
      items = List.of(new SelectItem(emptySpan, new Expression.Star(emptySpan, List.of()), null));
      from = parser.fromItems.parseClause("table");
    } else {
      cursor.expectTokens("select");
      isDistinct = !cursor.acceptTokens("all") && cursor.acceptTokens("distinct");
      if (isDistinct && cursor.acceptTokens("on")) {
        distinctOn = parser.parseParenthesized(parser.expressions::parseExpressions);
      }
      items = isAtEmptySelectList() ? List.of() : parseItems();
      if (cursor.isAt("into")) {
        throw SqlException.unsupported(
            "SELECT INTO is not supported in this position", "Use CREATE TABLE AS.");
      }
      from = parser.fromItems.parseClause("from");
    }
    Expression where = parser.statements.parseWhere();
    int whereEnd = cursor.getPreviousEnd();
    Span groupBySpan = cursor.acceptTokens("group", "by") ? parseGroupBy() : null;
    Expression having = cursor.acceptTokens("having") ? parser.expressions.parseExpression() : null;
    Span windowsSpan = cursor.acceptTokens("window") ? parseWindows() : null;
    return new QueryBody.Select(
        parser.getSpanFrom(start),
        isDistinct,
        distinctOn,
        items,
        from,
        where,
        whereEnd,
        groupBy,
        groupBySpan,
        hasGroupingSets,
        having,
        windows,
        windowsSpan);
  }

  List<SelectItem> parseItems() {
    return parser.parseList(this::parseItem);
  }

  private boolean isAtEmptySelectList() {
    return cursor.isAtEnd()
        || cursor.isAtAny("from", "where", "union", "intersect", "except", "limit", ")", ";");
  }

  private SelectItem parseItem() {
    int start = parser.getOffset();
    Expression expression =
        cursor.acceptTokens("*")
            ? new Expression.Star(parser.getSpanFrom(start), List.of())
            : parser.expressions.parseExpression();
    boolean hasAlias = cursor.acceptTokens("as") || Keywords.isFunctionName(cursor.peek());
    String alias = hasAlias ? cursor.expectIdentifier() : null;
    return new SelectItem(parser.getSpanFrom(start), expression, alias);
  }

  private Span parseGroupBy() {
    int start = parser.getOffset();
    cursor.acceptAny("all", "distinct");
    groupBy.addAll(parser.parseList(this::parseGroupingElement));
    return parser.getSpanFrom(start);
  }

  private Expression parseGroupingElement() {
    int start = parser.getOffset();
    List<Expression> elements;
    if (cursor.acceptTokens("(", ")")) {
      elements = List.of();
    } else if (cursor.acceptTokens("grouping", "sets")
        || (cursor.peek(1).is("(") && cursor.acceptAny("rollup", "cube"))) {
      elements = parser.parseParenthesized(() -> parser.parseList(this::parseGroupingElement));
    } else {
      return parser.expressions.parseExpression();
    }
    hasGroupingSets = true;
    return new Operation(parser.getSpanFrom(start), Operator.GROUPING_SET, elements);
  }

  private Span parseWindows() {
    int start = parser.getOffset();
    do {
      String name = cursor.expectIdentifier();
      cursor.expectTokens("as");
      windows.put(name, parser.functions.parseWindow());
    } while (cursor.acceptTokens(","));
    return parser.getSpanFrom(start);
  }
}
