package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.Map;

/** Declares parameter types by name, because a user-defined type has another OID on each shard. */
public final class ParameterCasts {
  private ParameterCasts() {}

  /** Casts each parameter whose zero-based index is a key of {@code typeNames}. */
  public static String addCasts(String sql, Map<Integer, String> typeNames) {
    if (typeNames.isEmpty()) {
      return sql;
    }
    var splicer = new Splicer(sql);
    for (Token token : Lexer.tokenize(sql)) {
      String typeName =
          token.kind() == TokenKind.PARAMETER
              ? typeNames.get(Integer.parseInt(token.value()) - 1)
              : null;
      if (typeName != null) {
        splicer.replaceSpan(
            new Span(token.start(), token.end()), "($" + token.value() + "::" + typeName + ")");
      }
    }
    keepOutputNames(new TokenCursor(sql), splicer);
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /**
   * Replaces the parameters that {@link #addCasts} has cast, whose {@code parameterTypes} are
   * unspecified. A domain checks a bound NULL at once, but a literal only when it is evaluated.
   */
  public static String replaceOperandsByNull(String sql, int[] parameterTypes) {
    var splicer = new Splicer(sql);
    for (Token token : Lexer.tokenize(sql)) {
      if (token.kind() == TokenKind.PARAMETER
          && parameterTypes[Integer.parseInt(token.value()) - 1] == TypeOids.UNSPECIFIED) {
        splicer.replaceSpan(new Span(token.start(), token.end()), "NULL");
      }
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /** A cast would name an output that is only a parameter after its type. */
  private static void keepOutputNames(TokenCursor cursor, Splicer splicer) {
    while (cursor.acceptAny("select", ",")) {
      if (cursor.peek().kind() == TokenKind.PARAMETER) {
        Token parameter = cursor.next();
        if (cursor.isAtEnd() || cursor.isAtAny(",", "from")) {
          splicer.insertText(parameter.end(), " AS \"?column?\"");
        }
      }
      while (!cursor.isAtEnd() && !cursor.isAtAny(",", "from", "group", "order")) {
        cursor.skipBalanced();
      }
    }
  }

  /** Tests whether the first use of {@code $number} is a test for NULL, which gives it no type. */
  public static boolean lacksTypeContext(String sql, int number) {
    for (var cursor = new TokenCursor(sql); !cursor.isAtEnd(); ) {
      Token token = cursor.next();
      if (token.kind() == TokenKind.PARAMETER && token.value().equals(Integer.toString(number))) {
        return cursor.isAt("is", "null") || cursor.isAt("is", "not", "null");
      }
    }
    return false;
  }
}
