package io.kiloshard.sql.syntax;

import io.kiloshard.sql.syntax.Expression.Literal;
import io.kiloshard.sql.syntax.Expression.LiteralKind;
import java.util.ArrayList;
import java.util.List;

/** Parses queries: set operations, VALUES, and the clauses that order, limit and lock a result. */
final class QueryParser {
  private final Parser parser;
  private final TokenCursor cursor;

  QueryParser(Parser parser) {
    this.parser = parser;
    this.cursor = parser.cursor;
  }

  Query parseQuery() {
    return parseQueryAfterWith(parser.getOffset(), parser.statements.parseWith());
  }

  Query parseQueryAfterWith(int start, List<CommonTable> with) {
    int depth = parser.increaseDepth();
    int bodyStart = parser.getOffset();
    var operands = new ArrayList<>(List.of(parseSetOperand()));
    boolean isUnionAll = true;
    boolean isDistinct = true;
    while (cursor.isAtAny("union", "intersect", "except")) {
      isUnionAll &= cursor.isAt("union", "all");
      cursor.next();
      isDistinct &= !cursor.acceptTokens("all");
      cursor.acceptTokens("distinct");
      operands.add(parseSetOperand());
    }
    Query inner =
        operands.size() == 1
            ? operands.getFirst()
            : wrapBody(
                new QueryBody.SetOperation(
                    parser.getSpanFrom(bodyStart), operands, isUnionAll, isDistinct));
    Query query = parseResultClauses(start, with.isEmpty() ? inner.with() : with, inner);
    parser.restoreDepth(depth);
    return query;
  }

  /** Parses ORDER BY if it is next. */
  List<SortItem> parseOrderBy() {
    return cursor.acceptTokens("order", "by") ? parser.parseList(this::parseSortItem) : List.of();
  }

  private Query parseSetOperand() {
    int start = parser.getOffset();
    if (cursor.isAt("(")) {
      return parser.parseParenthesized(this::parseQuery);
    }
    if (cursor.acceptTokens("values")) {
      List<QueryBody.ValuesRow> rows = parser.parseList(this::parseValuesRow);
      return wrapBody(new QueryBody.Values(parser.getSpanFrom(start), rows));
    }
    return wrapBody(new SelectParser(parser).parseSelect());
  }

  private QueryBody.ValuesRow parseValuesRow() {
    int start = parser.getOffset();
    List<Expression> cells = parser.parseParenthesized(parser.expressions::parseExpressions);
    return new QueryBody.ValuesRow(parser.getSpanFrom(start), cells);
  }

  /** As in PostgreSQL, clauses after a parenthesized query are merged into that query. */
  private Query parseResultClauses(int start, List<CommonTable> with, Query inner) {
    List<SortItem> orderBy = inner.orderBy().isEmpty() ? parseOrderBy() : inner.orderBy();
    Expression limit = inner.limit();
    Expression offset = inner.offset();
    boolean withTies = inner.withTies();
    Span locking = inner.locking();
    while (true) {
      if (limit == null && cursor.acceptTokens("limit")) {
        limit = cursor.acceptTokens("all") ? null : parser.expressions.parseExpression();
      } else if (limit == null && cursor.acceptTokens("fetch")) {
        limit = parseFetchCount();
        withTies = cursor.acceptTokens("with", "ties");
        cursor.acceptTokens("only");
      } else if (offset == null && cursor.acceptTokens("offset")) {
        offset = parser.expressions.parseExpression();
        cursor.acceptAny("row", "rows");
      } else if (locking == null && cursor.isAt("for")) {
        locking = cursor.acceptTokens("for", "read", "only") ? null : parseLocking();
      } else {
        Span span = parser.getSpanFrom(start);
        return new Query(span, with, inner.body(), orderBy, limit, offset, withTies, locking);
      }
    }
  }

  private Expression parseFetchCount() {
    cursor.acceptAny("first", "next");
    Expression count =
        cursor.isAtAny("row", "rows")
            ? new Literal(parser.getSpanFrom(cursor.getPreviousEnd()), LiteralKind.NUMBER, "1")
            : parser.expressions.parseArithmetic();
    cursor.acceptAny("row", "rows");
    return count;
  }

  private Span parseLocking() {
    int start = parser.getOffset();
    while (cursor.acceptTokens("for")) {
      cursor.acceptTokens("no");
      cursor.acceptTokens("key");
      if (!cursor.acceptTokens("share")) {
        cursor.expectTokens("update");
      }
      if (cursor.acceptTokens("of")) {
        parser.parseList(cursor::expectQualifiedName);
      }
      if (!cursor.acceptTokens("nowait")) {
        cursor.acceptTokens("skip", "locked");
      }
    }
    return parser.getSpanFrom(start);
  }

  private SortItem parseSortItem() {
    Expression expression = parser.expressions.parseExpression();
    int optionsStart = cursor.getPreviousEnd();
    boolean usesOperator = cursor.acceptTokens("using");
    if (usesOperator) {
      parser.expressions.skipOperator();
    }
    boolean descending = !cursor.acceptTokens("asc") && cursor.acceptTokens("desc");
    boolean nullsFirst =
        cursor.acceptTokens("nulls", "first")
            || (!cursor.acceptTokens("nulls", "last") && descending);
    return new SortItem(
        expression, descending, nullsFirst, parser.getSpanFrom(optionsStart), usesOperator);
  }

  private static Query wrapBody(QueryBody body) {
    return new Query(body.span(), List.of(), body, List.of(), null, null, false, null);
  }
}
