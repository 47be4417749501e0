package io.kiloshard.sql.rewrite;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import org.junit.jupiter.api.Test;

class RewriteTest {
  private static LiteralTemplate extractLiterals(String sql) {
    return requireNonNull(LiteralExtractor.extractLiterals(sql, Parser.parseStatement(sql)));
  }

  @Test
  void parametersHaveTheTypesOfTheirLiterals() {
    LiteralTemplate template =
        extractLiterals(
            "INSERT INTO t VALUES (-2147483648, 2147483648, 9223372036854775808, 1.0, 'a', date '2026-01-01', NULL)");
    assertThat(template.getSql())
        .isEqualTo("INSERT INTO t VALUES ($1, $2, $3, $4, $5, $6::date, NULL)");
    assertThat(template.getParameterTypes())
        .containsExactly(TypeOids.INT4, TypeOids.INT8, TypeOids.NUMERIC, TypeOids.NUMERIC, 0, 0);
  }

  @Test
  void keepsLiteralsThatAParameterCannotReplace() {
    String template =
        "SELECT a + 1 FROM t WHERE b LIKE%s AND 'x' IS NULL AND c > interval '1' day AND d = concat('y') GROUP BY a + 1 ORDER BY 1 LIMIT 5";
    assertThat(extractLiterals(template.replace("%s", "'z'")).getSql())
        .isEqualTo(template.replace("%s", " $1"));
  }

  @Test
  void replacesTransactionTimeButNotNamesThatResembleIt() {
    String sql = "SELECT pg_catalog.now(), LOCALTIME(3), now, t.current_date AS current_date";
    assertThat(TransactionTime.replaceCalls(sql, Lexer.tokenize(sql), 2))
        .isEqualTo(
            "SELECT kiloshard.now($2::timestamptz), kiloshard.localtime($2::time(3)), now, t.current_date AS current_date");
  }
}
