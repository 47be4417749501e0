package io.kiloshard.sql.rewrite;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.sql.syntax.Expression.Literal;
import io.kiloshard.sql.syntax.Expression.LiteralKind;
import io.kiloshard.sql.syntax.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link LiteralTemplate} of a text without parsing it, if the text equals a parsed one
 * except for the values of the template's literals. Immutable.
 *
 * <p>Only plain strings and decimal numbers may differ, and a number must keep its sign and its
 * type. The two texts then have the same tokens otherwise, and so the same syntax tree.
 */
public final class LiteralPattern {
  private static final int NO_MATCH = -1;

  /**
   * A literal that may differ.
   *
   * @param prefix the text between the previous such literal and this one
   */
  private record Placeholder(
      String prefix, int parameterIndex, boolean isString, boolean isNegative, int typeOid) {
    /** Returns the offset after the literal at {@code start}, or {@link #NO_MATCH}. */
    int findEnd(String sql, int start) {
      if (isString) {
        return findStringEnd(sql, start);
      }
      if (sql.startsWith("-", start) != isNegative) {
        return NO_MATCH;
      }
      int end = findDigitsEnd(sql, isNegative ? start + 1 : start);
      return end != NO_MATCH && sql.startsWith(".", end) ? findDigitsEnd(sql, end + 1) : end;
    }

    /** Returns null if the literal would get another template. */
    @Nullable String readValue(String sql, int start, int end) {
      if (isString) {
        String value = sql.substring(start + 1, end - 1).replace("''", "'");
        return NowLiterals.isNow(value) ? null : value;
      }
      String value = sql.substring(start, end);
      return LiteralExtractor.getNumberType(value) == typeOid ? value : null;
    }
  }

  private final LiteralTemplate template;
  private final List<Placeholder> placeholders = new ArrayList<>();
  private final String suffix;

  /** {@code template} must come from parsing {@code sql}, or a prefix of it. */
  public LiteralPattern(String sql, LiteralTemplate template) {
    this.template = template;
    List<Literal> literals = template.getLiterals();
    int[] types = template.getParameterTypes();
    int offset = 0;
    for (int index : sortIndexesByOffset(literals)) {
      Literal literal = literals.get(index);
      int start = literal.span().start();
      int end = literal.span().end();
      var placeholder =
          new Placeholder(
              sql.substring(offset, start),
              index,
              literal.kind() == LiteralKind.STRING,
              literal.value().startsWith("-"),
              types[index]);
      if (placeholder.findEnd(sql, start) == end
          && literal.value().equals(placeholder.readValue(sql, start, end))) {
        placeholders.add(placeholder);
        offset = end;
      }
    }
    suffix = sql.substring(offset);
  }

  /** Returns a hash of the characters outside numbers and strings, for finding candidates. */
  public static int hashShape(String sql) {
    int hash = 0;
    boolean isInString = false;
    for (int index = 0; index < sql.length(); index++) {
      char character = sql.charAt(index);
      if (character == '\'') {
        isInString = !isInString;
      } else if (!isInString && !isDigit(character)) {
        hash = 31 * hash + character;
      }
    }
    return hash;
  }

  /** Returns the template with the values of {@code sql}, or null if {@code sql} does not match. */
  public @Nullable LiteralTemplate matchText(String sql) {
    Parameters original = template.getParameters();
    byte[][] values = original.values().clone();
    int offset = 0;
    for (Placeholder placeholder : placeholders) {
      if (!sql.startsWith(placeholder.prefix, offset)) {
        return null;
      }
      int start = offset + placeholder.prefix.length();
      offset = placeholder.findEnd(sql, start);
      String value = offset == NO_MATCH ? null : placeholder.readValue(sql, start, offset);
      if (value == null) {
        return null;
      }
      values[placeholder.parameterIndex] = value.getBytes(UTF_8);
    }
    return offset + suffix.length() == sql.length() && sql.endsWith(suffix)
        ? new LiteralTemplate(
            template, new Parameters(original.formats(), values, original.resultFormats()))
        : null;
  }

  /**
   * Returns the spans of the parsed text's literals that have another value in one of {@code
   * matches}.
   */
  public Set<Span> findVaryingLiterals(List<LiteralTemplate> matches) {
    byte[][] values = template.getParameters().values();
    return IntStream.range(0, values.length)
        .filter(
            index ->
                matches.stream()
                    .anyMatch(
                        match ->
                            !Arrays.equals(match.getParameters().values()[index], values[index])))
        .mapToObj(index -> template.getLiterals().get(index).span())
        .collect(Collectors.toSet());
  }

  private static List<Integer> sortIndexesByOffset(List<Literal> literals) {
    return IntStream.range(0, literals.size())
        .boxed()
        .sorted(Comparator.comparingInt(index -> literals.get(index).span().start()))
        .toList();
  }

  private static int findStringEnd(String sql, int start) {
    int end = start;
    // A doubled quote looks like the start of an adjacent string.
    while (sql.startsWith("'", end)) {
      int closingQuote = sql.indexOf('\'', end + 1);
      if (closingQuote < 0) {
        return NO_MATCH;
      }
      end = closingQuote + 1;
    }
    return end == start ? NO_MATCH : end;
  }

  private static int findDigitsEnd(String sql, int start) {
    int end = start;
    while (end < sql.length() && isDigit(sql.charAt(end))) {
      end++;
    }
    return end == start ? NO_MATCH : end;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }
}
