package io.kiloshard.sql.syntax;

import io.kiloshard.sql.syntax.Expression.FunctionCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Parses function calls, with their aggregate and window clauses. */
final class FunctionParser {
  private final Parser parser;
  private final TokenCursor cursor;

  FunctionParser(Parser parser) {
    this.parser = parser;
    this.cursor = parser.cursor;
  }

  /** Parses a keyword such as CURRENT_TIMESTAMP. Its precision becomes an argument. */
  Expression parseValueFunction() {
    Token keyword = cursor.next();
    List<String> names = List.of(keyword.value());
    if (cursor.isAt("(")) {
      return parseCall(keyword.start(), names);
    }
    Span span = parser.getSpanFrom(keyword.start());
    return new FunctionCall(span, names, List.of(), false, List.of(), null, null);
  }

  /** Parses from the opening parenthesis of a call that begins at {@code start}. */
  Expression parseCall(int start, List<String> names) {
    cursor.expectTokens("(");
    List<String> calledNames =
        names.equals(List.of("trim"))
            ? List.of(
                cursor.isAt("leading") ? "ltrim" : cursor.isAt("trailing") ? "rtrim" : "btrim")
            : names;
    boolean isDistinct = !cursor.acceptTokens("all") && cursor.acceptTokens("distinct");
    List<Expression> arguments =
        cursor.acceptTokens("*") || cursor.isAt(")") ? List.of() : parseArguments(names.getLast());
    List<Expression> orderBy = parseSortExpressions();
    cursor.expectTokens(")");
    if (cursor.acceptTokens("within", "group")) {
      orderBy = parser.parseParenthesized(this::parseSortExpressions);
    }
    Expression filter = null;
    if (cursor.acceptTokens("filter", "(", "where")) {
      filter = parser.expressions.parseExpression();
      cursor.expectTokens(")");
    }
    Window window = null;
    if (cursor.acceptTokens("over")) {
      window =
          cursor.isAt("(")
              ? parseWindow()
              : new Window(cursor.expectIdentifier(), List.of(), List.of());
    }
    return new FunctionCall(
        parser.getSpanFrom(start), calledNames, arguments, isDistinct, orderBy, filter, window);
  }

  Window parseWindow() {
    cursor.expectTokens("(");
    String baseName =
        cursor.isAtAny("partition", "order", "rows", "range", "groups", ")")
            ? null
            : cursor.expectIdentifier();
    List<Expression> partitionBy =
        cursor.acceptTokens("partition", "by") ? parser.expressions.parseExpressions() : List.of();
    var orderAndFrame = new ArrayList<>(parseSortExpressions());
    if (cursor.acceptAny("rows", "range", "groups")) {
      parseFrame(orderAndFrame);
    }
    cursor.expectTokens(")");
    return new Window(baseName, partitionBy, orderAndFrame);
  }

  private void parseFrame(List<Expression> offsets) {
    cursor.acceptTokens("between");
    do {
      if (!cursor.acceptAny("current", "unbounded")) {
        offsets.add(parser.expressions.parseExpression());
      }
      cursor.acceptAny("row", "preceding", "following");
    } while (cursor.acceptTokens("and"));
    if (cursor.acceptTokens("exclude")) {
      cursor.acceptAny("current", "no");
      cursor.acceptAny("row", "group", "ties", "others");
    }
  }

  /** Some functions of the SQL standard separate their arguments with keywords. */
  private List<Expression> parseArguments(String functionName) {
    return switch (functionName) {
      case "extract" -> {
        if (cursor.peek(1).is("from")) {
          cursor.setIndex(cursor.getIndex() + 2);
        }
        yield parser.expressions.parseExpressions();
      }
      case "position" -> parseSeparated(parser.expressions::parseArithmetic, "in", ",");
      case "substring", "overlay" ->
          parseSeparated(this::parseArgument, ",", "from", "for", "placing", "similar", "escape");
      case "trim" -> {
        cursor.acceptAny("both", "leading", "trailing");
        cursor.acceptTokens("from");
        yield parseSeparated(this::parseArgument, ",", "from");
      }
      case "normalize" -> {
        Expression text = parseArgument();
        if (cursor.acceptTokens(",")) {
          cursor.expectIdentifier();
        }
        yield List.of(text);
      }
      default -> parser.parseList(this::parseArgument);
    };
  }

  private List<Expression> parseSeparated(
      Supplier<Expression> argumentParser, String... separators) {
    var arguments = new ArrayList<Expression>();
    do {
      arguments.add(argumentParser.get());
    } while (cursor.acceptAny(separators));
    return arguments;
  }

  private Expression parseArgument() {
    cursor.acceptTokens("variadic");
    if (cursor.peek(1).is("=>") || cursor.peek(1).is(":=")) {
      cursor.expectIdentifier();
      cursor.next();
    }
    return parser.expressions.parseExpression();
  }

  private List<Expression> parseSortExpressions() {
    return parser.queries.parseOrderBy().stream().map(SortItem::expression).toList();
  }
}
