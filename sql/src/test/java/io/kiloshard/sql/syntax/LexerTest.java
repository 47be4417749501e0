package io.kiloshard.sql.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LexerTest {
  private static List<String> getValues(String sql) {
    return Lexer.tokenize(sql).stream().map(Token::value).toList();
  }

  @Test
  void decodesEveryStringStyle() {
    assertThat(
            getValues(
                "'it''s', E'a\\'\\n\\303\\251\\x41\\u00e9', $t$ $$;' $t$, U&'d!0061t' UESCAPE '!'"))
        .containsExactly("it's", ",", "a'\néAé", ",", " $$;' ", ",", "dat");
  }

  @Test
  void joinsStringsOnlyAcrossLineBreaks() {
    assertThat(getValues("'a' -- comment\r\n 'b' 'c'")).containsExactly("ab", "c");
  }

  @Test
  void foldsAndTruncatesIdentifiersAsPostgresDoes() {
    assertThat(getValues("ÉcOLE \"Mixed\"\"Case\" " + "é".repeat(40)))
        .containsExactly("École", "Mixed\"Case", "é".repeat(31));
  }

  @Test
  void separatesTrailingSignsFromStandardOperatorsOnly() {
    assertThat(getValues("a<=-1 @-2 */* /* nested */ */3e-2"))
        .containsExactly("a", "<=", "-", "1", "@-", "2", "*", "3e-2");
  }

  @Test
  void splitsAtSemicolonsOutsideStringsAndComments() {
    assertThat(
            StatementSplitter.splitStatements("; SELECT ';' /* ; */; -- ;\nSELECT $$;$$, \";\";;"))
        .containsExactly("SELECT ';'", "SELECT $$;$$, \";\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'a", "\"a", "E'a\\'", "$a$ $b$", "/* /* */", "DELETE FROM t\0 WHERE a"})
  void rejectsMalformedTokens(String sql) {
    assertThatThrownBy(() -> Lexer.tokenize(sql))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.SYNTAX_ERROR));
  }

  @Provide
  Arbitrary<String> generateText() {
    return Arbitraries.strings().withChars("'\"$\\eEuUxb&019.-+*/<=:; \n\0é\ud83d").ofMaxLength(24);
  }

  @Property(tries = 50_000, seed = "1")
  void eachTokenOfArbitraryTextIsReproducedByItsSpan(@ForAll("generateText") String sql) {
    List<Token> tokens;
    try {
      tokens = Lexer.tokenize(sql);
    } catch (SqlException error) {
      assertThat(error.getSqlState()).startsWith("42");
      return;
    }
    int previousEnd = 0;
    for (Token token : tokens) {
      assertThat(token.start()).isBetween(previousEnd, token.end() - 1);
      assertThat(getValues(sql.substring(token.start(), token.end())))
          .containsExactly(token.value());
      previousEnd = token.end();
    }
  }
}
