package io.kiloshard.proxy.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.json.Json;
import io.kiloshard.sql.rewrite.CallReplacer;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the parameters that no shard knows to the {@code current_setting} calls inside a larger
 * statement, as the first argument of {@code kiloshard.current_setting}.
 */
final class SettingCalls {
  private SettingCalls() {}

  /** Tests for a call whose argument is, or may evaluate to, the name of such a parameter. */
  static boolean mayReadProxySetting(List<Token> tokens) {
    return !listReadNames(tokens).isEmpty();
  }

  /** Returns the current values of those such parameters that the query {@code text} can read. */
  static Map<String, @Nullable String> findReadValues(Session session, StatementText text) {
    var values = new TreeMap<String, @Nullable String>();
    if (text.mayReadProxySetting() && text.isAnalyzableQuery()) {
      listReadNames(Lexer.tokenize(text.sql()))
          .forEach(name -> values.put(name, SettingCommands.findLocalValue(session, name)));
    }
    return values;
  }

  private static Set<String> listReadNames(List<Token> tokens) {
    Set<String> names = Set.of();
    for (int index = 1; index + 3 < tokens.size(); index++) {
      if (isFunctionName(tokens.get(index)) && tokens.get(index + 1).is("(")) {
        Token argument = tokens.get(index + 2);
        if (argument.kind() != TokenKind.STRING || Lexer.isOperator(tokens.get(index + 3))) {
          return SettingCommands.NAMES_UNKNOWN_TO_SHARDS;
        }
        String name = argument.value().toLowerCase(Locale.ROOT);
        if (SettingCommands.NAMES_UNKNOWN_TO_SHARDS.contains(name)) {
          names = new HashSet<>(names);
          names.add(name);
        }
      }
    }
    return names;
  }

  static String supplyValues(Session session, StatementText text) {
    if (!text.mayReadProxySetting()) {
      return text.sql();
    }
    var values = new TreeMap<String, @Nullable String>();
    SettingCommands.NAMES_UNKNOWN_TO_SHARDS.forEach(
        name -> values.put(name, SettingCommands.findLocalValue(session, name)));
    String callStart =
        "kiloshard.current_setting("
            + SqlText.quoteLiteral(new String(Json.encode(values), UTF_8))
            + ", ";
    return requireNonNull(
        CallReplacer.replaceAll(
            text.sql(),
            Lexer.tokenize(text.sql()),
            (name, cursor) -> isFunctionName(name) && cursor.acceptTokens("(") ? callStart : null));
  }

  private static boolean isFunctionName(Token token) {
    return token.isIdentifier() && token.value().equals("current_setting");
  }
}
