package io.kiloshard.sql.syntax;

/** The lexical classes of PostgreSQL's scanner. */
public enum TokenKind {
  /** A keyword or an unquoted identifier. The value is in lower case. */
  WORD,
  /** The value is the identifier without quotes. */
  QUOTED_IDENTIFIER,
  /** A character string in any quoting style. The value is the decoded content. */
  STRING,
  /** {@code B'…'} or {@code X'…'}. The value is the source text. */
  BIT_STRING,
  /** An unsigned numeric literal. The value is the source text. */
  NUMBER,
  /** {@code $n}. The value is n in decimal. */
  PARAMETER,
  /** An operator or punctuation. */
  SYMBOL,
  /** Returned by {@link TokenCursor} after the last token. The lexer never produces it. */
  END
}
