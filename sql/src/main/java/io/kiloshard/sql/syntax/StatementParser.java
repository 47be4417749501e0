package io.kiloshard.sql.syntax;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.FromItem.TableReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses WITH, INSERT, UPDATE, DELETE and CALL. */
final class StatementParser {
  private final Parser parser;
  private final TokenCursor cursor;

  StatementParser(Parser parser) {
    this.parser = parser;
    this.cursor = parser.cursor;
  }

  /** A CALL is routed as the SELECT of a function with the same name and arguments. */
  Statement parseOutermostStatement() {
    int start = parser.getOffset();
    if (!cursor.acceptTokens("call")) {
      return parseStatement();
    }
    Expression call = parser.expressions.parseExpression();
    Span span = parser.getSpanFrom(start);
    var select =
        new QueryBody.Select(
            span,
            false,
            List.of(),
            List.of(new SelectItem(call.span(), call, null)),
            List.of(),
            null,
            span.end(),
            List.of(),
            null,
            false,
            null,
            Map.of(),
            null);
    return new Query(span, List.of(), select, List.of(), null, null, false, null);
  }

  Statement parseStatement() {
    int start = parser.getOffset();
    List<CommonTable> with = parseWith();
    if (cursor.acceptTokens("insert", "into")) {
      return parseInsert(start, with);
    }
    if (cursor.isAtAny("update", "delete")) {
      return parseModification(start, with);
    }
    if (cursor.isAt("merge", "into")) {
      throw SqlException.unsupported(
          "MERGE is not supported inside another statement", "Run it as a separate statement.");
    }
    return parser.queries.parseQueryAfterWith(start, with);
  }

  /** Parses WITH if it is next. */
  List<CommonTable> parseWith() {
    if (!cursor.isAt("with")) {
      return List.of();
    }
    boolean isRecursive = cursor.peek(1).is("recursive") && Keywords.isColumnName(cursor.peek(2));
    var entries = new ArrayList<CommonTable>();
    do {
      int start = cursor.next().start();
      if (isRecursive && entries.isEmpty()) {
        cursor.expectTokens("recursive");
      }
      entries.add(parseCommonTable(start, isRecursive));
    } while (cursor.isAt(","));
    return entries;
  }

  /** Parses WHERE if it is next. */
  @Nullable Expression parseWhere() {
    if (cursor.isAt("where", "current", "of")) {
      throw SqlException.unsupported(
          "WHERE CURRENT OF is not supported", "Identify the row by its primary key.");
    }
    return cursor.acceptTokens("where") ? parser.expressions.parseExpression() : null;
  }

  private CommonTable parseCommonTable(int start, boolean isRecursive) {
    String name = cursor.expectIdentifier();
    List<String> columnNames = cursor.isAt("(") ? cursor.expectIdentifierList() : List.of();
    cursor.expectTokens("as");
    CommonTable.Materialization materialization =
        cursor.acceptTokens("not", "materialized")
            ? CommonTable.Materialization.NOT_MATERIALIZED
            : cursor.acceptTokens("materialized")
                ? CommonTable.Materialization.MATERIALIZED
                : CommonTable.Materialization.UNSPECIFIED;
    int bodyStart = parser.getOffset();
    Statement body = parser.parseParenthesized(this::parseStatement);
    if (cursor.isAtAny("search", "cycle")) {
      throw SqlException.unsupported(
          "SEARCH and CYCLE clauses are not supported",
          "Track the path in an array column of the recursive query.");
    }
    Span bodySpan = parser.getSpanFrom(bodyStart);
    return new CommonTable(
        parser.getSpanFrom(start), name, columnNames, body, bodySpan, isRecursive, materialization);
  }

  private Insert parseInsert(int start, List<CommonTable> with) {
    TableReference table = parser.fromItems.parseTarget(false);
    boolean hasColumns = cursor.isAt("(") && !parser.isAtParenthesizedQuery();
    int columnsStart = hasColumns ? parser.getOffset() : cursor.getPreviousEnd();
    List<String> columns = hasColumns ? cursor.expectIdentifierList() : List.of();
    Span columnsSpan = parser.getSpanFrom(columnsStart);
    String overriding = parseOverriding();
    int sourceStart = parser.getOffset();
    Query source = cursor.acceptTokens("default", "values") ? null : parser.queries.parseQuery();
    Span sourceSpan = parser.getSpanFrom(sourceStart);
    Insert.OnConflict onConflict = cursor.isAt("on") ? parseOnConflict() : null;
    List<SelectItem> returning = parseReturning();
    return new Insert(
        parser.getSpanFrom(start),
        with,
        table,
        columns,
        columnsSpan,
        overriding,
        source,
        sourceSpan,
        onConflict,
        returning);
  }

  /** Parses OVERRIDING if it is next, and returns "system" or "user". */
  @Nullable String parseOverriding() {
    if (!cursor.acceptTokens("overriding")) {
      return null;
    }
    String kind = cursor.expectIdentifier();
    cursor.expectTokens("value");
    return kind;
  }

  /** The conflict target only selects an index and is never evaluated, so it has no node. */
  private Insert.OnConflict parseOnConflict() {
    int start = parser.getOffset();
    cursor.expectTokens("on", "conflict");
    if (cursor.acceptTokens("on", "constraint")) {
      cursor.expectIdentifier();
    } else if (parser.skipGroup()) {
      parseWhere();
    }
    List<Assignment> assignments = List.of();
    if (!cursor.acceptTokens("do", "nothing")) {
      cursor.expectTokens("do", "update");
      assignments = parseAssignments();
    }
    Expression where = parseWhere();
    return new Insert.OnConflict(parser.getSpanFrom(start), assignments, where);
  }

  private Modification parseModification(int start, List<CommonTable> with) {
    boolean isUpdate = cursor.acceptTokens("update");
    if (!isUpdate) {
      cursor.expectTokens("delete", "from");
    }
    TableReference table = parser.fromItems.parseTarget(true);
    List<Assignment> assignments = isUpdate ? parseAssignments() : List.of();
    List<FromItem> from = parser.fromItems.parseClause(isUpdate ? "from" : "using");
    Expression where = parseWhere();
    int whereEnd = cursor.getPreviousEnd();
    List<SelectItem> returning = parseReturning();
    return new Modification(
        parser.getSpanFrom(start), with, table, assignments, from, where, whereEnd, returning);
  }

  List<Assignment> parseAssignments() {
    cursor.expectTokens("set");
    return parser.parseList(this::parseAssignment);
  }

  private Assignment parseAssignment() {
    int start = parser.getOffset();
    var subscripts = new ArrayList<Expression>();
    boolean isRow = cursor.isAt("(");
    List<String> columns =
        isRow
            ? parser.parseParenthesized(() -> parser.parseList(() -> parseColumn(subscripts)))
            : List.of(parseColumn(subscripts));
    cursor.expectTokens("=");
    Expression value = parser.expressions.parseExpression();
    return new Assignment(parser.getSpanFrom(start), columns, isRow, subscripts, value);
  }

  private String parseColumn(List<Expression> subscripts) {
    String column = cursor.expectIdentifier();
    while (cursor.isAtAny("[", ".")) {
      if (cursor.acceptTokens(".")) {
        cursor.expectIdentifier();
      } else {
        parser.operands.parseSubscript(subscripts);
      }
    }
    return column;
  }

  private List<SelectItem> parseReturning() {
    return cursor.acceptTokens("returning") ? new SelectParser(parser).parseItems() : List.of();
  }
}
