package io.kiloshard.sql.syntax;

import io.kiloshard.sql.syntax.Expression.Literal;
import io.kiloshard.sql.syntax.Expression.LiteralKind;
import io.kiloshard.sql.syntax.Expression.Operation;
import io.kiloshard.sql.syntax.Expression.Operator;
import java.util.ArrayList;
import java.util.List;

/** Parses operators by precedence climbing, with the precedence table of PostgreSQL's grammar. */
final class ExpressionParser {
  /** From the loosest binding to the tightest. */
  private enum Precedence {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    MEMBERSHIP,
    OTHER_OPERATOR,
    ADDITION,
    MULTIPLICATION,
    EXPONENT,
    TIME_ZONE,
    COLLATE,
    SIGN
  }

  private final Parser parser;
  private final TokenCursor cursor;

  ExpressionParser(Parser parser) {
    this.parser = parser;
    this.cursor = parser.cursor;
  }

  Expression parseExpression() {
    return parseAbove(Precedence.NONE);
  }

  List<Expression> parseExpressions() {
    return parser.parseList(this::parseExpression);
  }

  /** Parses an expression that ends before IN, SIMILAR, a comparison or a Boolean operator. */
  Expression parseArithmetic() {
    return parseAbove(Precedence.MEMBERSHIP);
  }

  /** Consumes a symbolic operator or {@code OPERATOR(schema.symbol)}. */
  void skipOperator() {
    if (cursor.next().is("operator")) {
      parser.skipGroup();
    }
  }

  /** Parses an expression whose operators all bind tighter than {@code floor}. */
  private Expression parseAbove(Precedence floor) {
    int depth = parser.increaseDepth();
    int start = parser.getOffset();
    Expression left = parsePrefix();
    for (Precedence level = peekPrecedence();
        level.compareTo(floor) > 0;
        level = peekPrecedence()) {
      var operands = new ArrayList<Expression>();
      operands.add(left);
      Operator operator = parseInfix(level, operands);
      var operation = new Operation(parser.getSpanFrom(start), operator, operands);
      if (level == Precedence.MEMBERSHIP) {
        parser.membershipTests.add(operation);
      }
      left = operation;
      parser.increaseDepth();
    }
    parser.restoreDepth(depth);
    return left;
  }

  private Expression parsePrefix() {
    Token token = cursor.peek();
    Precedence level;
    if (token.is("not")) {
      level = Precedence.NOT;
    } else if (token.is("-") || token.is("+")) {
      level = Precedence.SIGN;
    } else if (peekPrecedence() == Precedence.OTHER_OPERATOR) {
      level = Precedence.OTHER_OPERATOR;
    } else {
      return parser.operands.parseOperand();
    }
    skipOperator();
    Expression operand = parseAbove(level);
    Span span = parser.getSpanFrom(token.start());
    if (token.is("-")
        && operand instanceof Literal literal
        && literal.kind() == LiteralKind.NUMBER) {
      String value = literal.value();
      return new Literal(
          span, LiteralKind.NUMBER, value.startsWith("-") ? value.substring(1) : '-' + value);
    }
    return new Operation(span, Operator.OTHER, List.of(operand));
  }

  private Precedence peekPrecedence() {
    Token token = cursor.peek();
    if (Lexer.isOperator(token)) {
      return switch (token.value()) {
        case "=", "<", ">", "<=", ">=", "<>", "!=" -> Precedence.COMPARISON;
        case "+", "-" -> Precedence.ADDITION;
        case "*", "/", "%" -> Precedence.MULTIPLICATION;
        case "^" -> Precedence.EXPONENT;
        default -> Precedence.OTHER_OPERATOR;
      };
    }
    if (token.kind() != TokenKind.WORD) {
      return Precedence.NONE;
    }
    return switch (token.value()) {
      case "or" -> Precedence.OR;
      case "and" -> Precedence.AND;
      case "is", "isnull", "notnull" -> Precedence.IS;
      case "not", "between", "in", "like", "ilike", "overlaps" -> Precedence.MEMBERSHIP;
      case "similar" -> cursor.peek(1).is("to") ? Precedence.MEMBERSHIP : Precedence.NONE;
      case "operator" -> cursor.peek(1).is("(") ? Precedence.OTHER_OPERATOR : Precedence.NONE;
      case "at" -> cursor.peek(1).is("time") ? Precedence.TIME_ZONE : Precedence.NONE;
      case "collate" -> Precedence.COLLATE;
      default -> Precedence.NONE;
    };
  }

  /** Consumes an operator of {@code level} and adds its remaining operands. */
  private Operator parseInfix(Precedence level, List<Expression> operands) {
    return switch (level) {
      case IS -> parseIsTest(operands);
      case COMPARISON -> parseComparison(operands);
      case MEMBERSHIP -> parseMembership(operands);
      case TIME_ZONE -> {
        cursor.expectTokens("at", "time", "zone");
        operands.add(parseAbove(level));
        yield Operator.AT_TIME_ZONE;
      }
      case COLLATE -> {
        cursor.expectTokens("collate");
        cursor.expectQualifiedName();
        yield Operator.COLLATE;
      }
      default -> {
        while (peekPrecedence() == level) {
          skipOperator();
          operands.add(parseRightOperand(level));
        }
        yield level == Precedence.OR
            ? Operator.OR
            : level == Precedence.AND ? Operator.AND : Operator.OTHER;
      }
    };
  }

  private Expression parseRightOperand(Precedence level) {
    return cursor.acceptAny("any", "some", "all") ? parseQuantifiedOperand() : parseAbove(level);
  }

  private Expression parseQuantifiedOperand() {
    return parser.isAtParenthesizedQuery()
        ? parser.operands.parseSubquery()
        : parser.parseParenthesized(this::parseExpression);
  }

  private Operator parseComparison(List<Expression> operands) {
    String symbol = cursor.next().value();
    if (symbol.equals("=") && cursor.acceptAny("any", "some")) {
      Operator operator = parser.isAtParenthesizedQuery() ? Operator.IN_QUERY : Operator.IN_ARRAY;
      operands.add(parseQuantifiedOperand());
      return operator;
    }
    boolean isQuantified = cursor.isAtAny("any", "some", "all");
    operands.add(parseRightOperand(Precedence.COMPARISON));
    if (isQuantified) {
      return Operator.OTHER;
    }
    return switch (symbol) {
      case "=" -> Operator.EQUAL;
      case "<" -> Operator.LESS;
      case "<=" -> Operator.LESS_OR_EQUAL;
      case ">" -> Operator.GREATER;
      case ">=" -> Operator.GREATER_OR_EQUAL;
      default -> Operator.OTHER;
    };
  }

  private Operator parseIsTest(List<Expression> operands) {
    if (!cursor.next().is("is")) {
      return Operator.OTHER;
    }
    boolean isNegated = cursor.acceptTokens("not");
    if (cursor.acceptTokens("distinct", "from")) {
      operands.add(parseAbove(Precedence.IS));
    } else if (cursor.acceptTokens("json")) {
      cursor.acceptAny("value", "scalar", "array", "object");
    } else if (!cursor.acceptAny("null", "true", "false", "unknown", "document")) {
      cursor.acceptAny("nfc", "nfd", "nfkc", "nfkd");
      cursor.expectTokens("normalized");
      return isNegated ? Operator.OTHER : Operator.IS_NORMALIZED;
    }
    return Operator.OTHER;
  }

  private Operator parseMembership(List<Expression> operands) {
    boolean isNegated = cursor.acceptTokens("not");
    if (cursor.acceptTokens("in")) {
      if (parser.isAtParenthesizedQuery()) {
        operands.add(parser.operands.parseSubquery());
        return isNegated ? Operator.OTHER : Operator.IN_QUERY;
      }
      operands.addAll(parser.parseParenthesized(this::parseExpressions));
      return isNegated ? Operator.OTHER : Operator.IN_LIST;
    }
    Operator operator = Operator.OTHER;
    if (cursor.acceptTokens("between")) {
      boolean isSymmetric = cursor.acceptTokens("symmetric");
      if (!isSymmetric) {
        cursor.acceptTokens("asymmetric");
      }
      operator = isNegated || isSymmetric ? Operator.OTHER : Operator.BETWEEN;
      operands.add(parseAbove(Precedence.NOT));
      cursor.expectTokens("and");
    } else if (cursor.acceptTokens("overlaps")) {
      operator = Operator.OVERLAPS;
    } else if (!cursor.acceptAny("like", "ilike")) {
      cursor.expectTokens("similar", "to");
    }
    operands.add(parseRightOperand(Precedence.MEMBERSHIP));
    if (cursor.acceptTokens("escape")) {
      operands.add(parseArithmetic());
    }
    return operator;
  }
}
