package io.kiloshard.sql.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.analysis.Analysis;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParserTest {
  /** Puts brackets around each operation and cast. */
  private static void markOperations(Expression expression, Splicer splicer) {
    if (expression instanceof Expression.Operation || expression instanceof Expression.Cast) {
      splicer.insertText(expression.span().start(), "{");
      splicer.insertText(expression.span().end(), "}");
    }
    expression.getChildren().forEach(child -> markOperations(child, splicer));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{NOT {k IN (1, 2)}}",
        "{{k = 1} OR {a AND {k = 2}}}",
        "{{k = 1} IS NOT TRUE}",
        "{{a BETWEEN 1 AND k} = true}",
        "{{a NOT BETWEEN 1 AND 2} AND {k = 3}}",
        "{a IS DISTINCT FROM {k = 1}}",
        "{k = {1 + {2 * {-{3::int}}}}}",
        "{k = {'a' COLLATE \"C\"}}",
        "{{a LIKE {'x' || b} ESCAPE '!'} OR c}",
        "{{k = 1} OR {b::bool}}",
        "{((SELECT 1) UNION SELECT 2) = ({(SELECT 1) + 1})}",
        "{{{timestamp with time zone 'epoch'} AT TIME ZONE 'UTC'} + {interval '1' day}}",
      })
  void groupsOperatorsByPostgresPrecedence(String expected) {
    String sql = "SELECT " + expected.replaceAll("[{}]", "");
    var select = (QueryBody.Select) ((Query) Parser.parseStatement(sql)).body();
    var splicer = new Splicer(sql);
    markOperations(select.items().getFirst().expression(), splicer);
    assertThat(splicer.renderSpan(select.items().getFirst().span())).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"(", "NOT ", "- ", "ARRAY[", "CASE WHEN ", "(SELECT ", "f(", "1 IS NULL = "})
  void refusesDeepNesting(String prefix) {
    assertThatThrownBy(() -> Parser.parseStatement("SELECT " + prefix.repeat(100_000) + "1"))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX));
  }

  @ParameterizedTest
  @ValueSource(strings = {" + 1", " OR k = 1", " UNION ALL SELECT 1"})
  void acceptsLongChains(String suffix) {
    String sql = "SELECT 1" + suffix.repeat(20_000);
    assertThat(Parser.parseStatement(sql).span().end()).isEqualTo(sql.length());
  }

  @Test
  void refusesDepthThatWithEntriesAddUp() {
    var sql = new StringBuilder("WITH t0 AS (SELECT 1)");
    for (int index = 0; index < 90; index++) {
      sql.append(", t%d AS (SELECT %s(TABLE t%d))".formatted(index + 1, "NOT ".repeat(150), index));
    }
    String text = sql + " TABLE t90";
    Statement statement = Parser.parseStatement(text);
    assertThatThrownBy(
            () ->
                Analysis.analyzeStatement(
                    text, statement, Catalog.createInitial(List.of(0)), List.of()))
        .hasMessageContaining("nested more than");
  }

  @Provide
  Arbitrary<String> generateTokens() {
    String tokens =
        "select from where with as a a t t . * , , ( ( ) ) [ ] 1 'x' $1 = and in join on using union"
            + " values order group by limit :: case end over any array row exists lateral set";
    return Arbitraries.of(tokens.split(" ", -1))
        .list()
        .ofMaxSize(10)
        .map(list -> String.join(" ", list));
  }

  @Property(tries = 20_000, seed = "1")
  void arbitraryTokensGiveAnAnalysisOrASyntaxError(@ForAll("generateTokens") String tokens) {
    for (String prefix : List.of("select ", "select * from ", "update t set a = ")) {
      String sql = prefix + tokens;
      try {
        Statement statement = Parser.parseStatement(sql);
        Analysis analysis =
            Analysis.analyzeStatement(
                sql, statement, Catalog.createInitial(List.of(0)), List.of("public"));
        assertThat(analysis.root().getStatement().span().getText(sql)).isEqualTo(sql.strip());
      } catch (SqlException error) {
        assertThat(error.getSqlState()).isEqualTo(SqlState.SYNTAX_ERROR);
      }
    }
  }
}
