package io.kiloshard.sql.syntax;

import io.kiloshard.core.error.SqlException;
import java.util.ArrayList;
import java.util.List;

/** A position in a token list, for recursive-descent parsers. Words are given in lower case. */
public final class TokenCursor {
  private final String sql;
  private final List<Token> tokens;
  private final Token endToken;
  private int index;

  public TokenCursor(String sql) {
    this(sql, Lexer.tokenize(sql));
  }

  public TokenCursor(String sql, List<Token> tokens) {
    this.sql = sql;
    this.tokens = tokens;
    this.endToken = new Token(TokenKind.END, "", sql.length(), sql.length());
  }

  public String getSql() {
    return sql;
  }

  public int getIndex() {
    return index;
  }

  public void setIndex(int index) {
    this.index = index;
  }

  public boolean isAtEnd() {
    return index >= tokens.size();
  }

  public Token peek() {
    return peek(0);
  }

  /** Returns the token {@code distance} ahead, or an END token. */
  public Token peek(int distance) {
    return index + distance < tokens.size() ? tokens.get(index + distance) : endToken;
  }

  /** Consumes one token. At the end of input it throws a syntax error. */
  public Token next() {
    if (isAtEnd()) {
      throw createSyntaxError();
    }
    return tokens.get(index++);
  }

  /** Returns the end offset of the last consumed token. */
  public int getPreviousEnd() {
    return index == 0 ? 0 : tokens.get(index - 1).end();
  }

  /** Tests whether the next tokens are this sequence of words or symbols. */
  public boolean isAt(String... sequence) {
    for (int distance = 0; distance < sequence.length; distance++) {
      if (!peek(distance).is(sequence[distance])) {
        return false;
      }
    }
    return true;
  }

  /** Consumes the whole sequence if it is next, and otherwise nothing. */
  public boolean acceptTokens(String... sequence) {
    boolean matches = isAt(sequence);
    index += matches ? sequence.length : 0;
    return matches;
  }

  /** Tests whether the next token is one of {@code alternatives}. */
  public boolean isAtAny(String... alternatives) {
    for (String alternative : alternatives) {
      if (peek().is(alternative)) {
        return true;
      }
    }
    return false;
  }

  public boolean acceptAny(String... alternatives) {
    boolean matches = isAtAny(alternatives);
    index += matches ? 1 : 0;
    return matches;
  }

  public void expectTokens(String... sequence) {
    for (String expected : sequence) {
      if (!acceptTokens(expected)) {
        throw createSyntaxError();
      }
    }
  }

  /** Consumes a token of {@code kind} and returns its value. */
  public String expectValue(TokenKind kind) {
    if (peek().kind() != kind) {
      throw createSyntaxError();
    }
    return next().value();
  }

  public String expectIdentifier() {
    if (!peek().isIdentifier()) {
      throw createSyntaxError();
    }
    return next().value();
  }

  /** Consumes identifiers separated by dots. */
  public List<String> expectQualifiedName() {
    return expectIdentifiers(".");
  }

  /** Consumes a parenthesized list of identifiers. */
  public List<String> expectIdentifierList() {
    expectTokens("(");
    List<String> names = expectIdentifiers(",");
    expectTokens(")");
    return names;
  }

  /** Requires that only semicolons remain. */
  public void expectEnd() {
    while (!isAtEnd()) {
      expectTokens(";");
    }
  }

  /** Consumes one token or, at an opening parenthesis or bracket, the whole balanced group. */
  public void skipBalanced() {
    int depth = 0;
    do {
      Token token = next();
      depth += token.is("(") || token.is("[") ? 1 : token.is(")") || token.is("]") ? -1 : 0;
    } while (depth > 0);
  }

  /** Creates PostgreSQL's 42601 error for the next token. */
  public SqlException createSyntaxError() {
    Token token = peek();
    String location =
        isAtEnd() ? "end of input" : "or near \"" + sql.substring(token.start(), token.end()) + '"';
    return Lexer.createSyntaxError(
        "syntax error at " + location, sql.codePointCount(0, token.start()));
  }

  private List<String> expectIdentifiers(String separator) {
    var names = new ArrayList<String>();
    do {
      names.add(expectIdentifier());
    } while (acceptTokens(separator));
    return names;
  }
}
