package io.kiloshard.sql.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.TestCatalog;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexAdvisorTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    SELECT amount FROM orders WHERE status = 1 AND merchant_id = $1 ORDER BY created_at DESC LIMIT 5 | CREATE INDEX CONCURRENTLY ON public.orders (merchant_id, created_at) INCLUDE (status, amount) WITH (global = true)
    UPDATE orders SET status = 2 WHERE order_number = 7                                              | CREATE UNIQUE INDEX ON public.orders (order_number)
    SELECT * FROM (SELECT * FROM buyers WHERE label = 3) b                                           | CREATE UNIQUE INDEX ON public.buyers (label)
    SELECT * FROM orders WHERE buyer_id = 1 AND status = 2                                           |
    SELECT status, count(*) FROM orders WHERE amount > 5 GROUP BY 1                                  |
    SELECT * FROM products WHERE price = 1                                                           |
    """)
  void suggestsIndexForScatteredEquality(String sql, String expected) {
    Analysis analysis =
        Analysis.analyzeStatement(
            sql,
            Parser.parseStatement(sql, Lexer.tokenize(sql)),
            TestCatalog.CATALOG,
            TestCatalog.SEARCH_PATH);
    assertThat(IndexAdvisor.suggestIndex(analysis).map(text -> text.replace("\"", "")).orElse(null))
        .isEqualTo(expected);
  }
}
