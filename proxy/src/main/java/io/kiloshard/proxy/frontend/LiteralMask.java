package io.kiloshard.proxy.frontend;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;

/** Prepares a client's SQL for logs and listings. */
final class LiteralMask {
  private static final int MAX_LOGGED_CHARACTERS = 2048;
  private static final int MAX_MASKED_CHARACTERS = 64 * 1024;

  private LiteralMask() {}

  /** Returns one line without the literals and comments of {@code sql}, which may hold secrets. */
  static String maskLiterals(String sql) {
    if (sql.length() > MAX_MASKED_CHARACTERS) {
      return "(" + sql.length() + " characters)";
    }
    var masked = new StringBuilder();
    int previousEnd = 0;
    try {
      for (Token token : Lexer.tokenize(sql)) {
        masked.append(token.start() > previousEnd && previousEnd > 0 ? " " : "");
        switch (token.kind()) {
          case STRING, BIT_STRING, NUMBER -> masked.append('?');
          default -> masked.append(sql, token.start(), token.end());
        }
        previousEnd = token.end();
      }
    } catch (SqlException e) {
      return "(malformed)";
    }
    masked.setLength(Math.min(masked.length(), MAX_LOGGED_CHARACTERS));
    return replaceControlCharacters(masked.toString());
  }

  static String replaceControlCharacters(String text) {
    return text.replaceAll("\\p{Cntrl}", " ");
  }
}
