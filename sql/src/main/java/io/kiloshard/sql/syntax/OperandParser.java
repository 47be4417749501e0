package io.kiloshard.sql.syntax;

import io.kiloshard.sql.syntax.Expression.ColumnReference;
import io.kiloshard.sql.syntax.Expression.Literal;
import io.kiloshard.sql.syntax.Expression.LiteralKind;
import io.kiloshard.sql.syntax.Expression.Operation;
import io.kiloshard.sql.syntax.Expression.Operator;
import java.util.ArrayList;
import java.util.List;

/** Parses the operands of operators: constants, names, constructors, casts and subscripts. */
final class OperandParser {

  private final Parser parser;
  private final TokenCursor cursor;

  OperandParser(Parser parser) {
    this.parser = parser;
    this.cursor = parser.cursor;
  }

  /** The caller restores the depth that each postfix operator adds. */
  Expression parseOperand() {
    int start = parser.getOffset();
    Expression operand = parsePrimary();
    while (true) {
      if (cursor.acceptTokens("::")) {
        operand = TypeName.parseType(parser).createCast(parser.getSpanFrom(start), operand);
      } else if (cursor.isAt("[")) {
        var operands = new ArrayList<>(List.of(operand));
        parseSubscript(operands);
        operand = createOperation(start, Operator.SUBSCRIPT, operands);
      } else if (cursor.acceptTokens(".")) {
        String field = cursor.acceptTokens("*") ? null : cursor.expectIdentifier();
        operand = new Expression.FieldSelection(parser.getSpanFrom(start), operand, field);
      } else {
        return operand;
      }
      parser.increaseDepth();
    }
  }

  /** Parses {@code [index]} or a slice, and adds the bounds that are present. */
  void parseSubscript(List<Expression> bounds) {
    cursor.expectTokens("[");
    if (!cursor.isAt(":")) {
      bounds.add(parser.expressions.parseExpression());
    }
    if (cursor.acceptTokens(":") && !cursor.isAt("]")) {
      bounds.add(parser.expressions.parseExpression());
    }
    cursor.expectTokens("]");
  }

  Expression.Subquery parseSubquery() {
    int start = parser.getOffset();
    Query query = parser.parseParenthesized(parser.queries::parseQuery);
    return new Expression.Subquery(parser.getSpanFrom(start), query);
  }

  Expression parsePrimary() {
    Token token = cursor.peek();
    return switch (token.kind()) {
      case NUMBER -> parseLiteral(LiteralKind.NUMBER);
      case STRING -> parseString();
      case BIT_STRING -> parseLiteral(LiteralKind.BIT_STRING);
      case PARAMETER -> new Expression.Parameter(consumeSpan(), Integer.parseInt(token.value()));
      case WORD -> parseWord(token);
      case QUOTED_IDENTIFIER -> parseName();
      case SYMBOL, END -> parser.isAtParenthesizedQuery() ? parseSubquery() : parseGroup();
    };
  }

  private Expression parseGroup() {
    int start = parser.getOffset();
    List<Expression> elements = parser.parseParenthesized(parser.expressions::parseExpressions);
    return elements.size() == 1
        ? elements.getFirst()
        : createOperation(start, Operator.ROW, elements);
  }

  private Expression parseWord(Token token) {
    boolean isCall = cursor.peek(1).is("(");
    return switch (token.value()) {
      case "null" -> parseLiteral(LiteralKind.NULL);
      case "true", "false" -> parseLiteral(LiteralKind.BOOLEAN);
      case "default" -> new Expression.DefaultValue(consumeSpan());
      case "case" -> parseCase();
      case "cast" -> parseCast();
      case "array" -> {
        cursor.next();
        yield isCall
            ? createOperation(token.start(), Operator.ARRAY_QUERY, List.of(parseSubquery()))
            : parseArrayElements(token.start());
      }
      case "exists" ->
          isCall
              ? createOperation(cursor.next().start(), Operator.EXISTS, List.of(parseSubquery()))
              : parseName();
      case "row" -> isCall ? parseRow() : parseName();
      default ->
          Keywords.isValueFunction(token) ? parser.functions.parseValueFunction() : parseName();
    };
  }

  /** Parses a typed literal, a function call, a column reference or a qualified star. */
  private Expression parseName() {
    Token first = cursor.peek();
    int start = first.start();
    if (cursor.acceptTokens("collation", "for")) {
      return parser.functions.parseCall(start, List.of("pg_collation_for"));
    }
    if (!(cursor.peek(1).is("(") ? Keywords.isFunctionName(first) : Keywords.isColumnName(first))) {
      throw cursor.createSyntaxError();
    }
    int firstIndex = cursor.getIndex();
    TypeName type = TypeName.parseElementType(parser);
    if (cursor.peek().kind() == TokenKind.STRING) {
      Expression literal = parseString();
      type.skipIntervalFields(parser);
      return type.createCast(parser.getSpanFrom(start), literal);
    }
    cursor.setIndex(firstIndex);
    var names = new ArrayList<String>();
    do {
      if (cursor.acceptTokens("*")) {
        return new Expression.Star(parser.getSpanFrom(start), names);
      }
      names.add(cursor.expectIdentifier());
    } while (cursor.acceptTokens("."));
    return cursor.isAt("(")
        ? parser.functions.parseCall(start, names)
        : new ColumnReference(parser.getSpanFrom(start), names);
  }

  private Expression parseCase() {
    int start = cursor.next().start();
    var operands = new ArrayList<Expression>();
    if (!cursor.isAt("when")) {
      operands.add(parser.expressions.parseExpression());
    }
    while (cursor.acceptAny("when", "then")) {
      operands.add(parser.expressions.parseExpression());
    }
    boolean hasElse = cursor.acceptTokens("else");
    if (hasElse) {
      operands.add(parser.expressions.parseExpression());
    }
    cursor.expectTokens("end");
    return createOperation(start, hasElse ? Operator.CASE_WITH_ELSE : Operator.CASE, operands);
  }

  private Expression parseCast() {
    int start = parser.getOffset();
    cursor.expectTokens("cast", "(");
    Expression operand = parser.expressions.parseExpression();
    cursor.expectTokens("as");
    TypeName type = TypeName.parseType(parser);
    cursor.expectTokens(")");
    return type.createCast(parser.getSpanFrom(start), operand);
  }

  private Expression parseRow() {
    int start = cursor.next().start();
    List<Expression> fields =
        cursor.acceptTokens("(", ")")
            ? List.of()
            : parser.parseParenthesized(parser.expressions::parseExpressions);
    return createOperation(start, Operator.ROW, fields);
  }

  private Expression parseArrayElements(int start) {
    int depth = parser.increaseDepth();
    cursor.expectTokens("[");
    List<Expression> elements =
        cursor.isAt("]") ? List.of() : parser.parseList(this::parseArrayElement);
    cursor.expectTokens("]");
    parser.restoreDepth(depth);
    return createOperation(start, Operator.ARRAY, elements);
  }

  private Expression parseArrayElement() {
    return cursor.isAt("[")
        ? parseArrayElements(parser.getOffset())
        : parser.expressions.parseExpression();
  }

  private Expression parseString() {
    boolean needsShard = Escapes.needsShard(cursor.getSql(), cursor.peek());
    return parseLiteral(needsShard ? LiteralKind.ESCAPED_STRING : LiteralKind.STRING);
  }

  private Expression parseLiteral(LiteralKind kind) {
    String value = cursor.peek().value();
    return new Literal(consumeSpan(), kind, value);
  }

  private Span consumeSpan() {
    return parser.getSpanFrom(cursor.next().start());
  }

  private Expression createOperation(int start, Operator operator, List<Expression> operands) {
    return new Operation(parser.getSpanFrom(start), operator, operands);
  }
}
