package io.kiloshard.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.util.regex.Pattern;

/** Decodes the escape sequences of {@code E'…'} and {@code U&'…'} tokens. */
public final class Escapes {
  /** Numeric escapes can form invalid text, and the meaning of \v depends on the server version. */
  private static final Pattern UNCERTAIN_ESCAPE = Pattern.compile("(?is)u&|e'.*\\\\[0-7xuv]");

  private Escapes() {}

  /** Tests for a string token whose escapes only a shard can validate and decode. */
  public static boolean needsShard(String sql, Token token) {
    return sql.charAt(token.start()) != '\''
        && UNCERTAIN_ESCAPE.matcher(sql).region(token.start(), token.end()).lookingAt();
  }

  /** Octal and hexadecimal escapes denote bytes, so the content is assembled as UTF-8. */
  static String decodeBackslashes(String content, int tokenStart) {
    var bytes = new ByteArrayOutputStream();
    var pendingText = new StringBuilder();
    int index = 0;
    while (index < content.length()) {
      char character = content.charAt(index++);
      if (character != '\\') {
        pendingText.append(character);
        continue;
      }
      char escape = content.charAt(index++);
      int radix = escape == 'x' ? 16 : 8;
      int digitStart = escape == 'x' ? index : index - 1;
      int digitEnd = findDigitEnd(content, digitStart, index + 2, radix);
      if (digitEnd > digitStart) {
        bytes.writeBytes(pendingText.toString().getBytes(UTF_8));
        pendingText.setLength(0);
        bytes.write(Integer.parseInt(content, digitStart, digitEnd, radix));
        index = digitEnd;
      } else if (escape == 'u' || escape == 'U') {
        int digitCount = escape == 'u' ? 4 : 8;
        if (findDigitEnd(content, index, index + digitCount, 16) != index + digitCount) {
          // The same mistake in a U&'…' token is a syntax error.
          throw Lexer.createSyntaxError("invalid Unicode escape", tokenStart)
              .withField('C', SqlState.INVALID_ESCAPE_SEQUENCE);
        }
        index = appendCodePoint(pendingText, content, index, digitCount, tokenStart);
      } else {
        int controlIndex = "bfnrt".indexOf(escape);
        pendingText.append(controlIndex < 0 ? escape : "\b\f\n\r\t".charAt(controlIndex));
      }
    }
    return bytes.toString(UTF_8) + pendingText;
  }

  static String decodeUnicode(String content, char escape, int tokenStart) {
    var text = new StringBuilder();
    int index = 0;
    while (index < content.length()) {
      char character = content.charAt(index++);
      if (character != escape) {
        text.append(character);
      } else if (index < content.length() && content.charAt(index) == escape) {
        text.append(content.charAt(index++));
      } else if (content.startsWith("+", index)) {
        index = appendCodePoint(text, content, index + 1, 6, tokenStart);
      } else {
        index = appendCodePoint(text, content, index, 4, tokenStart);
      }
    }
    return text.toString();
  }

  /** Returns the index after the digits. */
  private static int appendCodePoint(
      StringBuilder text, String content, int start, int digitCount, int tokenStart) {
    int end = start + digitCount;
    if (findDigitEnd(content, start, end, 16) != end) {
      throw Lexer.createSyntaxError("invalid Unicode escape", tokenStart);
    }
    long codePoint = Long.parseLong(content, start, end, 16);
    if (codePoint == 0 || codePoint > Character.MAX_CODE_POINT) {
      throw Lexer.createSyntaxError("invalid Unicode escape value", tokenStart);
    }
    text.appendCodePoint((int) codePoint);
    return end;
  }

  private static int findDigitEnd(String content, int start, int limit, int radix) {
    int index = start;
    while (index < Math.min(limit, content.length())
        && content.charAt(index) < 0x80
        && Character.digit(content.charAt(index), radix) >= 0) {
      index++;
    }
    return index;
  }
}
