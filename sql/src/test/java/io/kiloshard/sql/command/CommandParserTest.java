package io.kiloshard.sql.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandParserTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "PREPARE TRANSACTION 'x'",
        "COMMIT PREPARED 'x'",
        "ROLLBACK PREPARED 'x'",
        "FETCH BACKWARD 1 FROM c",
        "MOVE -1 c",
        "FETCH 0 c",
        "SELECT pg_notify('a', note) FROM t",
        "SELECT kiloshard.queue_notification('a', 'b')",
        "SELECT \"set_config\"('a', 'b', false) FROM t",
        "SELECT pg_advisory_lock(1) WHERE false",
        "SELECT pg_try_advisory_lock(1) ISNULL",
        "CREATE VIEW v AS SELECT pg_catalog.set_config('a', 'b', false)",
        "SELECT kiloshard.next_ids(2), kiloshard.next_id()",
        "SELECT lastval()"
      })
  void refusesWhatSharedBackendsCannotDo(String sql) {
    assertThatThrownBy(() -> parseStatement(sql))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.getSqlState()).isEqualTo("0A000"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 'set_config(', next_id FROM t",
        "INSERT INTO next_id (a) VALUES (1)",
        "SELECT current_setting('a') || 'b'"
      })
  void leavesOtherStatementsToThePlanner(String sql) {
    assertThat(parseStatement(sql)).isEmpty();
  }

  @Test
  void randomTokensRaiseOnlySqlErrors() {
    List<String> words =
        List.of(
            ("begin commit rollback set reset show prepare execute declare fetch close select transaction to all"
                    + " as for from cursor local session time zone interval read only set_config kiloshard next_id ( ) , . = - * ; 1 1.5 'x' $1")
                .split(" "));
    var random = new Random(1);
    var sqlStates = new HashSet<String>();
    for (int iteration = 0; iteration < 300_000; iteration++) {
      try {
        parseStatement(
            random
                .ints(random.nextInt(7), 0, words.size())
                .mapToObj(words::get)
                .collect(Collectors.joining(" ")));
      } catch (SqlException e) {
        sqlStates.add(e.getSqlState());
      }
    }
    assertThat(sqlStates).contains("42601").isSubsetOf("42601", "42883", "0A000");
  }

  private static List<?> parseStatement(String sql) {
    List<Token> tokens = Lexer.tokenize(sql);
    Command command = CommandParser.parseSessionCommand(sql, tokens);
    return command == null ? SessionCallParser.parseSessionCalls(sql, tokens) : List.of(command);
  }
}
