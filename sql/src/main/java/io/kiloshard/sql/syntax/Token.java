package io.kiloshard.sql.syntax;

/** A token and its half-open range of UTF-16 offsets in the source text. */
public record Token(TokenKind kind, String value, int start, int end) {
  /** Tests for an unquoted word, given in lower case, or a symbol. */
  public boolean is(String wordOrSymbol) {
    return (kind == TokenKind.WORD || kind == TokenKind.SYMBOL) && value.equals(wordOrSymbol);
  }

  public boolean isIdentifier() {
    return kind == TokenKind.WORD || kind == TokenKind.QUOTED_IDENTIFIER;
  }
}
