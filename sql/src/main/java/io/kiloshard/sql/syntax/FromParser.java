package io.kiloshard.sql.syntax;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.FromItem.Alias;
import io.kiloshard.sql.syntax.FromItem.Join;
import io.kiloshard.sql.syntax.FromItem.JoinType;
import io.kiloshard.sql.syntax.FromItem.TableReference;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses tables, derived tables, table functions and joins. */
final class FromParser {
  private final Parser parser;
  private final TokenCursor cursor;

  FromParser(Parser parser) {
    this.parser = parser;
    this.cursor = parser.cursor;
  }

  /** Parses the items after {@code keyword} if that is next. */
  List<FromItem> parseClause(String keyword) {
    return cursor.acceptTokens(keyword) ? parser.parseList(this::parseJoins) : List.of();
  }

  /** Parses the target of an INSERT, whose alias needs AS, or of an UPDATE or DELETE. */
  TableReference parseTarget(boolean allowsBareAlias) {
    int start = parser.getOffset();
    TableReference table = parseTableName();
    boolean hasAlias =
        cursor.acceptTokens("as")
            || (allowsBareAlias && !cursor.isAt("set") && Keywords.isColumnName(cursor.peek()));
    Alias alias = hasAlias ? new Alias(cursor.expectIdentifier(), List.of()) : null;
    return new TableReference(
        parser.getSpanFrom(start), table.nameSpan(), table.names(), alias, false);
  }

  private FromItem parseJoins() {
    int depth = parser.increaseDepth();
    FromItem item = parsePrimary();
    while (cursor.isAtAny("join", "inner", "left", "right", "full", "cross", "natural")) {
      item = parseJoin(item);
      parser.increaseDepth();
    }
    parser.restoreDepth(depth);
    return item;
  }

  private Join parseJoin(FromItem left) {
    boolean isCross = cursor.acceptTokens("cross");
    boolean isNatural = cursor.acceptTokens("natural");
    JoinType type = JoinType.INNER;
    if (cursor.isAtAny("inner", "left", "right", "full")) {
      type = JoinType.valueOf(cursor.next().value().toUpperCase(Locale.ROOT));
      cursor.acceptTokens("outer");
    }
    cursor.expectTokens("join");
    boolean isQualified = !isCross && !isNatural;
    FromItem right = isQualified ? parseJoins() : parsePrimary();
    Expression condition = null;
    List<String> usingColumns = List.of();
    if (isQualified && cursor.acceptTokens("using")) {
      usingColumns = cursor.expectIdentifierList();
    } else if (isQualified) {
      cursor.expectTokens("on");
      condition = parser.expressions.parseExpression();
    }
    Span span = parser.getSpanFrom(left.span().start());
    return new Join(span, type, left, right, condition, usingColumns, isNatural, null);
  }

  private FromItem parsePrimary() {
    int start = parser.getOffset();
    boolean isLateral = cursor.acceptTokens("lateral");
    if (parser.isAtParenthesizedQuery()) {
      Expression.Subquery subquery = parser.operands.parseSubquery();
      Alias alias = parseAlias();
      return new FromItem.DerivedTable(
          parser.getSpanFrom(start), subquery.span(), subquery.query(), isLateral, alias);
    }
    if (cursor.isAt("(")) {
      return parseParenthesizedJoin(start);
    }
    if (cursor.acceptTokens("rows", "from")) {
      return parseFunctionTable(
          start, parser.parseParenthesized(parser.expressions::parseExpressions));
    }
    if (isAtFunctionCall()) {
      return parseFunctionTable(start, List.of(parser.operands.parsePrimary()));
    }
    TableReference table = parseTableName();
    Alias alias = parseAlias();
    boolean isSampled = cursor.acceptTokens("tablesample");
    if (isSampled) {
      cursor.expectQualifiedName();
      do {
        parseSampleArgument();
      } while (cursor.acceptTokens("repeatable"));
    }
    return new TableReference(
        parser.getSpanFrom(start), table.nameSpan(), table.names(), alias, isSampled);
  }

  /** The model has no node for this argument, so it must not hide a table or a function. */
  private void parseSampleArgument() {
    Expression argument = parser.parseParenthesized(parser.expressions::parseExpression);
    if (!(argument instanceof Expression.Literal || argument instanceof Expression.Parameter)) {
      throw SqlException.unsupported(
          "an expression as a TABLESAMPLE argument is not supported",
          "Use a constant or a parameter.");
    }
  }

  private FromItem parseParenthesizedJoin(int start) {
    if (!(parser.parseParenthesized(this::parseJoins) instanceof Join join)) {
      throw cursor.createSyntaxError();
    }
    Alias alias = parseAlias();
    return new Join(
        parser.getSpanFrom(start),
        join.type(),
        join.left(),
        join.right(),
        join.condition(),
        join.usingColumns(),
        join.isNatural(),
        alias);
  }

  private boolean isAtFunctionCall() {
    int distance = 1;
    while (cursor.peek(distance).is(".")) {
      distance += 2;
    }
    return Keywords.isValueFunction(cursor.peek())
        || (cursor.peek(distance).is("(") && !cursor.isAt("only"));
  }

  private FromItem parseFunctionTable(int start, List<Expression> calls) {
    boolean hasOrdinality = cursor.acceptTokens("with", "ordinality");
    Alias alias = parseAlias();
    return new FromItem.FunctionTable(parser.getSpanFrom(start), calls, hasOrdinality, alias);
  }

  private TableReference parseTableName() {
    boolean isParenthesized = cursor.acceptTokens("only") && cursor.acceptTokens("(");
    if (!Keywords.isColumnName(cursor.peek())) {
      throw cursor.createSyntaxError();
    }
    int start = parser.getOffset();
    List<String> names = cursor.expectQualifiedName();
    Span nameSpan = parser.getSpanFrom(start);
    cursor.acceptTokens(isParenthesized ? ")" : "*");
    return new TableReference(nameSpan, nameSpan, names, null, false);
  }

  private @Nullable Alias parseAlias() {
    if (!cursor.acceptTokens("as") && !Keywords.isColumnName(cursor.peek())) {
      return null;
    }
    String name = cursor.isAt("(") ? "" : cursor.expectIdentifier();
    List<String> columnNames =
        cursor.isAt("(")
            ? parser.parseParenthesized(() -> parser.parseList(this::parseAliasColumn))
            : List.of();
    return new Alias(name, columnNames);
  }

  private String parseAliasColumn() {
    String name = cursor.expectIdentifier();
    if (cursor.peek().isIdentifier()) {
      TypeName.parseType(parser);
    }
    return name;
  }
}
