package io.kiloshard.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.InternalCall;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Splits SQL into tokens in linear time, by the rules of PostgreSQL's scanner with {@code
 * standard_conforming_strings = on}. Whitespace and comments produce no token.
 */
public final class Lexer {
  private static final int MAX_IDENTIFIER_BYTES = 63;
  private static final int MAX_PARAMETER_NUMBER = 65_535;

  /** Bounds the time for which a query occupies an event loop, and the memory of its plan. */
  private static final long MAX_TOKEN_COUNT =
      Math.min(500_000, Runtime.getRuntime().maxMemory() / 512);

  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final String NON_STANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";

  private final String sql;
  private final List<Token> tokens = new ArrayList<>();
  private int offset;

  private Lexer(String sql) {
    this.sql = sql;
  }

  /** Returns the tokens of {@code sql}, or throws 42601 if it has a malformed token. */
  public static List<Token> tokenize(String sql) {
    var lexer = new Lexer(sql);
    while (lexer.offset < sql.length()) {
      lexer.scanToken();
    }
    return lexer.tokens;
  }

  /** Returns the zero-based indexes of the parameters among {@code tokens}. */
  public static BitSet findParameters(List<Token> tokens) {
    var indexes = new BitSet();
    for (Token token : tokens) {
      if (token.kind() == TokenKind.PARAMETER) {
        indexes.set(Integer.parseInt(token.value()) - 1);
      }
    }
    return indexes;
  }

  /** Tests whether {@code token} is an operator, as opposed to punctuation. */
  public static boolean isOperator(Token token) {
    return token.kind() == TokenKind.SYMBOL
        && OPERATOR_CHARACTERS.indexOf(token.value().charAt(0)) >= 0
        && !token.is("=>");
  }

  static SqlException createSyntaxError(String message, int offset) {
    return new SqlException(SqlState.SYNTAX_ERROR, message)
        .withField('P', Integer.toString(offset + 1));
  }

  private void scanToken() {
    char first = peekCharacter(0);
    char second = peekCharacter(1);
    if (isWhitespace(first)) {
      offset++;
    } else if (isIdentifierStart(first)) {
      scanWordOrPrefixedString(first, second);
    } else if (isDigit(first) || (first == '.' && isDigit(second))) {
      scanNumber();
    } else if (first == '-' && second == '-') {
      offset = findLineEnd(offset);
    } else if (first == '/' && second == '*') {
      skipBlockComment();
    } else if (first == '\'') {
      int start = offset;
      addToken(TokenKind.STRING, scanQuoted(false), start);
    } else if (first == '"') {
      int start = offset;
      addToken(TokenKind.QUOTED_IDENTIFIER, truncateIdentifier(scanQuoted(false)), start);
    } else if (first == '$') {
      scanParameterOrDollarString();
    } else if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      scanOperators();
    } else if (first == 0) {
      throw createSyntaxError("SQL text contains a NUL character", offset);
    } else {
      scanPunctuation(first, second);
    }
  }

  private void scanPunctuation(char first, char second) {
    String symbol =
        switch (first) {
          case ',' -> ",";
          case '(' -> "(";
          case ')' -> ")";
          case ':' -> second == ':' ? "::" : second == '=' ? ":=" : ":";
          default -> String.valueOf(first);
        };
    offset += symbol.length();
    addToken(TokenKind.SYMBOL, symbol, offset - symbol.length());
  }

  private void scanWordOrPrefixedString(char first, char second) {
    int start = offset;
    char prefix = foldCase(first);
    if (second == '\'' && prefix == 'e') {
      offset++;
      addToken(TokenKind.STRING, Escapes.decodeBackslashes(scanQuoted(true), start), start);
    } else if (second == '\'' && (prefix == 'b' || prefix == 'x')) {
      offset++;
      scanQuoted(false);
      addToken(TokenKind.BIT_STRING, sql.substring(start, offset), start);
    } else if (prefix == 'u' && second == '&' && "'\"".indexOf(peekCharacter(2)) >= 0) {
      scanUnicodeToken();
    } else {
      while (isIdentifierPart(peekCharacter(0))) {
        offset++;
      }
      addToken(TokenKind.WORD, truncateIdentifier(foldCase(sql.substring(start, offset))), start);
    }
  }

  private void scanUnicodeToken() {
    int start = offset;
    offset += 2;
    boolean isString = peekCharacter(0) == '\'';
    String content = scanQuoted(false);
    int next = skipWhitespace(offset);
    char escape = '\\';
    if (sql.regionMatches(true, next, "uescape", 0, 7)) {
      int quote = skipWhitespace(next + 7);
      if (sql.startsWith("'", quote) && sql.startsWith("'", quote + 2)) {
        escape = sql.charAt(quote + 1);
        offset = quote + 3;
      }
    }
    String value = Escapes.decodeUnicode(content, escape, start);
    if (isString) {
      addToken(TokenKind.STRING, value, start);
    } else {
      addToken(TokenKind.QUOTED_IDENTIFIER, truncateIdentifier(value), start);
    }
  }

  /** Scans from the opening quote. Backslash escapes are kept for the caller to decode. */
  private String scanQuoted(boolean hasBackslashEscapes) {
    int start = offset;
    char quote = sql.charAt(offset++);
    var content = new StringBuilder();
    while (offset < sql.length()) {
      char character = sql.charAt(offset++);
      if (character == '\\' && hasBackslashEscapes && offset < sql.length()) {
        content.append(character).append(sql.charAt(offset++));
      } else if (character != quote) {
        content.append(character);
      } else if (peekCharacter(0) == quote) {
        content.append(sql.charAt(offset++));
      } else if (quote == '"' || !skipStringContinuation()) {
        return content.toString();
      }
    }
    throw createSyntaxError(
        quote == '"' ? "unterminated quoted identifier" : "unterminated quoted string", start);
  }

  /** Two strings separated by whitespace that contains a line break are one string. */
  private boolean skipStringContinuation() {
    int next = skipWhitespace(offset);
    if (!sql.startsWith("'", next)
        || (sql.indexOf('\n', offset, next) < 0 && sql.indexOf('\r', offset, next) < 0)) {
      return false;
    }
    offset = next + 1;
    return true;
  }

  private void scanParameterOrDollarString() {
    int start = offset++;
    if (isDigit(peekCharacter(0))) {
      int number = 0;
      while (isDigit(peekCharacter(0))) {
        number = Math.min(number * 10 + sql.charAt(offset++) - '0', MAX_PARAMETER_NUMBER + 1);
      }
      if (number == 0 || number > MAX_PARAMETER_NUMBER) {
        throw new SqlException("42P02", "there is no parameter " + sql.substring(start, offset));
      }
      addToken(TokenKind.PARAMETER, Integer.toString(number), start);
      return;
    }
    while (isIdentifierStart(peekCharacter(0)) || isDigit(peekCharacter(0))) {
      offset++;
    }
    if (peekCharacter(0) != '$') {
      throw createSyntaxError("syntax error at or near \"$\"", start);
    }
    String delimiter = sql.substring(start, ++offset);
    int contentEnd = sql.indexOf(delimiter, offset);
    if (contentEnd < 0) {
      throw createSyntaxError("unterminated dollar-quoted string", start);
    }
    String content = sql.substring(offset, contentEnd);
    offset = contentEnd + delimiter.length();
    addToken(TokenKind.STRING, content, start);
  }

  /** Trailing letters stay in the token: the shard's version decides whether 0x1F is valid. */
  private void scanNumber() {
    int start = offset;
    skipDigits();
    if (peekCharacter(0) == '.' && peekCharacter(1) != '.') {
      offset++;
      skipDigits();
    }
    if (foldCase(peekCharacter(0)) == 'e'
        && isSign(peekCharacter(1))
        && isDigit(peekCharacter(2))) {
      offset += 2;
    }
    while (isIdentifierStart(peekCharacter(0)) || isDigit(peekCharacter(0))) {
      offset++;
    }
    addToken(TokenKind.NUMBER, sql.substring(start, offset), start);
  }

  private void skipDigits() {
    while (isDigit(peekCharacter(0)) || peekCharacter(0) == '_') {
      offset++;
    }
  }

  /** Trailing signs are separate tokens unless the operator has a non-standard character. */
  private void scanOperators() {
    int start = offset;
    int end = start;
    boolean keepsSigns = false;
    while (end < sql.length()
        && OPERATOR_CHARACTERS.indexOf(sql.charAt(end)) >= 0
        && !sql.startsWith("--", end)
        && !sql.startsWith("/*", end)) {
      keepsSigns |= NON_STANDARD_OPERATOR_CHARACTERS.indexOf(sql.charAt(end++)) >= 0;
    }
    offset = end;
    while (!keepsSigns && offset > start + 1 && isSign(sql.charAt(offset - 1))) {
      offset--;
    }
    addToken(TokenKind.SYMBOL, sql.substring(start, offset), start);
    while (offset < end) {
      String sign = sql.charAt(offset++) == '+' ? "+" : "-";
      addToken(TokenKind.SYMBOL, sign, offset - 1);
    }
  }

  private void skipBlockComment() {
    if (sql.startsWith(InternalCall.MARKER, offset)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "the comment " + InternalCall.MARKER + " is reserved");
    }
    int start = offset;
    int depth = 0;
    do {
      if (offset >= sql.length()) {
        throw createSyntaxError("unterminated /* comment", start);
      }
      int depthChange = sql.startsWith("/*", offset) ? 1 : sql.startsWith("*/", offset) ? -1 : 0;
      depth += depthChange;
      offset += depthChange == 0 ? 1 : 2;
    } while (depth > 0);
  }

  /** Returns the first offset from {@code start} outside whitespace and line comments. */
  private int skipWhitespace(int start) {
    int index = start;
    while (index < sql.length()) {
      if (isWhitespace(sql.charAt(index))) {
        index++;
      } else if (sql.startsWith("--", index)) {
        index = findLineEnd(index);
      } else {
        break;
      }
    }
    return index;
  }

  private int findLineEnd(int start) {
    int index = start;
    while (index < sql.length() && sql.charAt(index) != '\n' && sql.charAt(index) != '\r') {
      index++;
    }
    return index;
  }

  private void addToken(TokenKind kind, String value, int start) {
    if (tokens.size() == MAX_TOKEN_COUNT) {
      throw new SqlException(
              SqlState.STATEMENT_TOO_COMPLEX,
              "the query has more than " + MAX_TOKEN_COUNT + " tokens")
          .withHint("Use COPY, an array parameter, or several statements.");
    }
    tokens.add(new Token(kind, value, start, offset));
  }

  private char peekCharacter(int distance) {
    return offset + distance < sql.length() ? sql.charAt(offset + distance) : 0;
  }

  private static String truncateIdentifier(String identifier) {
    if (identifier.length() <= MAX_IDENTIFIER_BYTES / 3) {
      return identifier;
    }
    CharBuffer characters = CharBuffer.wrap(identifier);
    UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(MAX_IDENTIFIER_BYTES), true);
    return identifier.substring(0, characters.position());
  }

  /** In a UTF8 database, PostgreSQL folds only ASCII letters. */
  private static String foldCase(String word) {
    char[] characters = word.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      characters[index] = foldCase(characters[index]);
    }
    return new String(characters);
  }

  private static char foldCase(char character) {
    return character >= 'A' && character <= 'Z' ? (char) (character + 'a' - 'A') : character;
  }

  private static boolean isWhitespace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private static boolean isSign(char character) {
    return character == '+' || character == '-';
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isIdentifierStart(char character) {
    char folded = foldCase(character);
    return (folded >= 'a' && folded <= 'z') || character == '_' || character >= 0x80;
  }

  private static boolean isIdentifierPart(char character) {
    return isIdentifierStart(character) || isDigit(character) || character == '$';
  }
}
