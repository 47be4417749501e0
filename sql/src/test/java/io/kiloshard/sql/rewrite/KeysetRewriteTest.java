package io.kiloshard.sql.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.sql.syntax.Parser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeysetRewriteTest {
  private static final String PREFIX = "SELECT * FROM t WHERE ";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      m = $1 AND (a < $2 OR b < $3 AND a = $4) | m = $1 AND ((a, b) < ($2, $3)) | {3=1}
      (a > 5) OR (5 = a AND 7 <= b) | (a, b) >= (5, 7) | {}
      a < 1 OR (a = 1 AND (b < 2 OR (b = 2 AND c < 3))) | (a, b, c) < (1, 2, 3) | {}
      a = 1 AND b = 2 AND c > 3 OR a > 1 OR a = 1 AND b > 2 | (a, b, c) > (1, 2, 3) | {}
      a < $1::date OR a = $2::date AND b < $3 | (a, b) < ($1::date, $3) | {1=0}
      a < $1 OR a = $2 AND b > $3 | (a) <= ($1) AND (a < $1 OR a = $2 AND b > $3) | {1=0}
      """)
  void rewritesKeysetConditionOnce(String condition, String expected, String expectedPairs) {
    KeysetRewrite rewrite = rewriteSql(PREFIX + condition);

    assertThat(rewrite.sql()).isEqualTo(PREFIX + expected);
    assertThat(rewrite.equalParameters()).hasToString(expectedPairs);
    assertThat(rewriteSql(rewrite.sql())).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a < 1 OR a = 2 AND b < 3",
        "a <= 1 OR a = 1 AND b < 3",
        "a < 1 OR b < 3",
        "a < 1 OR c = 1 AND b < 3",
        "a < 1 OR a = 1 AND b < 3 AND c = 4",
        "a < 1 OR a = 1 AND b < 3 OR a IS NULL",
        "a < 1 OR a = 1 AND b = 3",
        "a < $1::date OR a = $2 AND b < 3",
        "a < random() OR a = random() AND b < 3",
        "NOT (a < 1 OR a = 1 AND b < 3)",
        "a < 1 OR a = 1 AND (b < 3 OR b IS NULL)"
      })
  void keepsOtherConditions(String condition) {
    assertThat(rewriteSql(PREFIX + condition)).isNull();
  }

  private static KeysetRewrite rewriteSql(String sql) {
    return KeysetRewrite.rewriteStatement(sql, Parser.parseStatement(sql));
  }
}
