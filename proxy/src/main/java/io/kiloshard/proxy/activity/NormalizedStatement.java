package io.kiloshard.proxy.activity;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.List;

/**
 * A statement whose constants are replaced by parameters.
 *
 * @param queryId a hash that ignores constants, comments, whitespace and the case of words
 */
record NormalizedStatement(long queryId, String text) {
  /** Only this many characters of a statement count. */
  static final int MAX_SOURCE_LENGTH = 16 << 10;

  private static final int MAX_TEXT_LENGTH = 2048;
  private static final long FNV_PRIME = 0x100000001b3L;

  static NormalizedStatement normalizeText(String sql) {
    String source = sql.substring(0, Math.min(sql.length(), MAX_SOURCE_LENGTH));
    List<Token> tokens = tokenizePrefix(source);
    int parameterNumber = Lexer.findParameters(tokens).length();
    var text = new StringBuilder();
    long hash = 1;
    int offset = tokens.isEmpty() ? 0 : tokens.getFirst().start();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      int start = token.start();
      if (isSign(tokens, index)) {
        token = tokens.get(++index);
      }
      boolean isConstant = isConstant(token);
      hash =
          addToHash(hash, isConstant || token.kind() == TokenKind.PARAMETER ? "" : token.value());
      if (text.length() < MAX_TEXT_LENGTH) {
        text.append(source, offset, start);
        text.append(isConstant ? "$" + ++parameterNumber : source.substring(start, token.end()));
      }
      offset = token.end();
    }
    return new NormalizedStatement(
        hash, SessionActivity.truncateText(text.toString(), MAX_TEXT_LENGTH));
  }

  /** The end of a truncated text can lie inside a string or a comment. */
  private static List<Token> tokenizePrefix(String source) {
    try {
      return Lexer.tokenize(source);
    } catch (SqlException error) {
      int position = Integer.parseInt(error.getFields().getOrDefault('P', "1"));
      int end = Math.min(source.offsetByCodePoints(0, position - 1), source.length() - 1);
      return tokenizePrefix(source.substring(0, end));
    }
  }

  private static boolean isConstant(Token token) {
    return token.kind() == TokenKind.STRING
        || token.kind() == TokenKind.BIT_STRING
        || token.kind() == TokenKind.NUMBER;
  }

  /** Tests for a minus between an operator, a comma or an opening parenthesis, and a number. */
  private static boolean isSign(List<Token> tokens, int index) {
    if (index == 0 || index + 1 == tokens.size() || !tokens.get(index).is("-")) {
      return false;
    }
    Token previous = tokens.get(index - 1);
    return tokens.get(index + 1).kind() == TokenKind.NUMBER
        && previous.kind() == TokenKind.SYMBOL
        && !previous.is(")")
        && !previous.is("]");
  }

  private static long addToHash(long hash, String value) {
    for (int index = 0; index < value.length(); index++) {
      hash = (hash ^ value.charAt(index)) * FNV_PRIME;
    }
    return (hash ^ ' ') * FNV_PRIME;
  }
}
