package io.kiloshard.sql.rewrite;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/**
 * The occurrences of "now", "today", "tomorrow" and "yesterday" in a statement's string literals.
 */
public final class RelativeWords {
  public static final List<String> WORDS = List.of("now", "today", "tomorrow", "yesterday");
  private static final Pattern WORD =
      Pattern.compile(
          "(?<![a-z])(" + String.join("|", WORDS) + ")(?![a-z])", Pattern.CASE_INSENSITIVE);

  private final String sql;
  private final List<Token> literals;

  public RelativeWords(String sql, List<Token> tokens) {
    this.sql = sql;
    literals =
        tokens.stream()
            .filter(token -> token.kind() == TokenKind.STRING && containsWord(token.value()))
            .toList();
  }

  public static boolean containsWord(String text) {
    return WORD.matcher(text).find();
  }

  /** Tests UTF-8 text. It allocates nothing for a time in digits, which has neither "w" nor "y". */
  public static boolean containsWord(byte[] data, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      int lowerCase = data[offset] | 0x20;
      if (lowerCase == 'w' || lowerCase == 'y') {
        return containsWord(new String(data, start, end - start, ISO_8859_1));
      }
    }
    return false;
  }

  public int countWords() {
    return (int)
        literals.stream().flatMap(literal -> WORD.matcher(literal.value()).results()).count();
  }

  /** Returns the statement in which {@code replacer} has mapped each word, given with its index. */
  public String replaceWords(BiFunction<Integer, String, String> replacer) {
    var splicer = new Splicer(sql);
    var index = new AtomicInteger();
    for (Token literal : literals) {
      String value =
          WORD.matcher(literal.value())
              .replaceAll(match -> replacer.apply(index.getAndIncrement(), match.group()));
      if (!value.equals(literal.value())) {
        splicer.replaceSpan(new Span(literal.start(), literal.end()), SqlText.quoteLiteral(value));
      }
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /** Tests whether a value of the type can contain a date or time. */
  public static boolean mayHoldTime(int typeOid) {
    return TypeOids.isUserDefined(typeOid) || TypeOids.holdsTime(typeOid);
  }

  public static RelativeWords findWords(String sql) {
    return new RelativeWords(sql, Lexer.tokenize(sql));
  }

  /** Returns the value of the string that follows the first keyword of {@code sql}. */
  public static String readFirstLiteral(String sql) {
    return Lexer.tokenize(sql).get(1).value();
  }
}
