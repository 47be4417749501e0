package io.kiloshard.sql.rewrite;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.sql.planner.ParsedStatement;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class LiteralPatternTest {
  private static final Pattern LITERAL_MARKER = Pattern.compile("\\?");

  private static final List<String> SHAPES =
      List.of(
          "SELECT a FROM t WHERE id=? AND b>? LIMIT ?",
          "SELECT ? FROM t WHERE a -? = (?) OR b !=? OFFSET ?",
          "SELECT a FROM t WHERE a IN (?, ?) AND b = lower(?) -- it's ?",
          "SELECT a FROM t WHERE a = date ? AND b = ?::numeric AND c = E?",
          "UPDATE t SET a = a + ?, b = ? WHERE c BETWEEN ? AND ?",
          "INSERT INTO t VALUES (?, -?), (- ?, ?) /* ? */",
          "DELETE FROM t WHERE a = ?\n?");

  private static final List<String> LITERALS =
      List.of(
          "1",
          "42",
          "007",
          "-3",
          "-0",
          "2147483647",
          "2147483648",
          "-2147483648",
          "-2147483649",
          "9223372036854775808",
          "123456789012345678901",
          "1.5",
          "20.25",
          "-0.5",
          "1.",
          ".5",
          "1e3",
          "0x1F",
          "1_0",
          "1.2.3",
          "''",
          "'a'",
          "'it''s'",
          "''''",
          "'é€'",
          "'a\\'",
          "'\\x80'",
          "'*/'",
          "'\n1'",
          "'a'\n'b'",
          "' NOW '",
          "'today'",
          "'1'",
          "'-1'",
          "'",
          "E'a'",
          "$$a$$",
          "$1",
          "NULL",
          "1 OR 1=1",
          "'a' OR 'b'='b'",
          "1; SELECT 1",
          "");

  @Test
  void matchesOtherValuesOfTheSameTypes() {
    String sql = "UPDATE t SET a = 'x', b = -1.5 WHERE id = 7;";
    String other = "UPDATE t SET a = 'it''s 1', b = -20.25 WHERE id = 1234;";
    var pattern =
        new LiteralPattern(
            sql, requireNonNull(ParsedStatement.findSharedTemplate(sql.replace(";", ""))));
    LiteralTemplate template = requireNonNull(pattern.matchText(other));
    assertThat(template.getSql()).isEqualTo("UPDATE t SET a = $1, b = $2 WHERE id = $3");
    assertThat(template.getParameters().values())
        .isDeepEqualTo(Parameters.ofText("it's 1", "-20.25", "1234").values());
    assertThat(LiteralPattern.hashShape(other)).isEqualTo(LiteralPattern.hashShape(sql));
  }

  @Test
  void everyMatchEqualsTheTemplateThatParsingGives() {
    var random = new Random(1);
    int matchCount = 0;
    for (int round = 0; round < 4_000; round++) {
      String shape = SHAPES.get(round % SHAPES.size());
      String[] literals = new String[5];
      Arrays.setAll(literals, _ -> LITERALS.get(random.nextInt(LITERALS.size())));
      String sql = fillShape(shape, literals);
      LiteralTemplate parsed = ParsedStatement.findSharedTemplate(sql);
      if (parsed == null) {
        continue;
      }
      var pattern = new LiteralPattern(sql, parsed);
      assertThat(pattern.matchText(sql)).as(sql).isNotNull();
      for (String literal : LITERALS) {
        String[] changed = literals.clone();
        changed[random.nextInt(changed.length)] = literal;
        String other = fillShape(shape, changed);
        LiteralTemplate matched = pattern.matchText(other);
        if (matched != null && !other.equals(sql)) {
          matchCount++;
          LiteralTemplate expected = ParsedStatement.findSharedTemplate(other);
          assertThat(expected).as("%s after %s", other, sql).isNotNull();
          assertThat(matched.getSql()).as(other).isEqualTo(requireNonNull(expected).getSql());
          assertThat(matched.getParameterTypes()).as(other).isEqualTo(expected.getParameterTypes());
          assertThat(matched.getParameters().values())
              .as(other)
              .isDeepEqualTo(expected.getParameters().values());
        }
      }
    }
    assertThat(matchCount).isGreaterThan(1_000);
  }

  private static String fillShape(String shape, String[] literals) {
    var remaining = List.of(literals).iterator();
    return LITERAL_MARKER
        .matcher(shape)
        .replaceAll(_ -> Matcher.quoteReplacement(remaining.next()));
  }
}
