package io.kiloshard.proxy.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.engine.RelativeTimeResolver;
import io.kiloshard.proxy.engine.SubstatementContext;
import io.kiloshard.proxy.session.setting.SettingValues;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.rewrite.RepeatedLiterals;
import io.kiloshard.sql.syntax.Escapes;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the values that a prepared statement's date, time and interval literals had at its Parse,
 * by rewriting them into a form that no setting affects. Only PostgreSQL knows which text has such
 * a type, so a shard parses the statement with each candidate misspelled in turn.
 */
final class TimeLiteralConverter {
  private static final List<String> TIME_SETTINGS =
      List.of("datestyle", "intervalstyle", "timezone");

  /** The limit of the statement's length times its number of candidates. */
  private static final int MAX_PROBE_CHARACTERS = 64 << 20;

  private static final String CONVERT_QUERY =
      "SELECT to_json(kiloshard.convert_time_literals(ARRAY(SELECT json_array_elements_text($1)), $2, %d))"
          .formatted(MAX_PROBE_CHARACTERS);

  /** A quoted or an unquoted element of an array, a range or a row, at any depth. */
  private static final Pattern ELEMENT =
      Pattern.compile("(?<=\")(?!,)[^\\[\\](){}\"\\\\]++(?=\\\\*\")|[^,\\[\\](){}\"\\\\]++");

  private static final Pattern CONTAINER_START = Pattern.compile("\\s*[\\[({]");
  private static final Pattern SCALAR = Pattern.compile("^[^'\\\\]++$");

  private final StatementText text;

  /** The settings under which the literals must be read. Null once they depend on none. */
  private @Nullable SettingValues literalSettings;

  private StatementText convertedText;

  TimeLiteralConverter(StatementText text) {
    this.text = text;
    convertedText = text;
  }

  /** Returns the text with the values that its literals had before a setting changed. */
  StatementText getConvertedText() {
    return convertedText;
  }

  boolean haveSettingsChanged(Session session) {
    SettingValues current = session.getSettingValues();
    SettingValues parsed = literalSettings;
    if (parsed == null || parsed.equals(current)) {
      return false;
    }
    return TIME_SETTINGS.stream()
        .anyMatch(name -> !parsed.getValue(name).equals(current.getValue(name)));
  }

  /**
   * A shard reads the literals at each execution. PostgreSQL reads them at Parse, and again only
   * after a change of the search path or of the statement's tables.
   */
  CompletableFuture<?> updateText(
      Session session, @Nullable StatementPlan previousPlan, int[] parameterTypes) {
    if (text.isCopy()) {
      return CompletableFuture.allOf();
    }
    if (previousPlan == null
        || literalSettings != null && !haveSettingsChanged(session)
        || !previousPlan.searchPath().equals(session.getSearchPath())
        || TypeChanges.mayAffectStatement(
            text.sql(), previousPlan.catalog(), session.getGateway().getPlanningCatalog())) {
      literalSettings = session.getSettingValues();
      convertedText = text;
    }
    if (!haveSettingsChanged(session)) {
      return CompletableFuture.allOf();
    }
    Map<String, String> settings =
        TIME_SETTINGS.stream()
            .collect(Collectors.toMap(name -> name, requireNonNull(literalSettings)::getValue));
    return convertLiterals(session, settings, text.sql(), parameterTypes)
        .thenAccept(
            sql -> {
              convertedText = StatementText.parseStatement(sql);
              literalSettings = null;
            });
  }

  /** Returns {@code sql} with the values that its literals have under {@code settings}. */
  private static CompletableFuture<String> convertLiterals(
      Session session, Map<String, String> settings, String sql, int[] parameterTypes) {
    // A shard can prepare only data statements.
    if (!new TokenCursor(sql)
        .isAtAny("select", "with", "values", "(", "insert", "update", "delete", "merge")) {
      return completedFuture(sql);
    }
    List<String> pieces =
        splitAtCandidates(RepeatedLiterals.expandComparisons(sql, TimeLiteralConverter::mayBeTime));
    if (pieces.size() == 1) {
      return completedFuture(sql);
    }
    return SubstatementContext.createContext(session, session.getGateway().withSettings(settings))
        .getDetachedGateway()
        .executeOnAnyShard(
            ShardCall.ofCatalogRead(
                CONVERT_QUERY,
                new String(Json.encode(pieces), UTF_8),
                RelativeTimeResolver.formatProbeTypes(parameterTypes)))
        .thenApply(
            result -> {
              String[] values =
                  Json.decode(result.rows().decodeRows().getFirst()[0], String[].class);
              boolean hasTime = false;
              for (int index = 0; index < values.length; index++) {
                if (values[index] != null) {
                  pieces.set(2 * index + 1, values[index]);
                  hasTime = true;
                }
              }
              return hasTime ? String.join("", pieces) : sql;
            });
  }

  /** Returns the parts of {@code sql}, with a possible date or time at each odd index. */
  private static List<String> splitAtCandidates(String sql) {
    var pieces = new ArrayList<String>();
    var rest = new StringBuilder();
    int sqlOffset = 0;
    for (Token token : Lexer.tokenize(sql)) {
      if (token.kind() != TokenKind.STRING || !mayBeTime(token.value())) {
        continue;
      }
      String value = token.value();
      Pattern pattern = CONTAINER_START.matcher(value).lookingAt() ? ELEMENT : SCALAR;
      List<MatchResult> candidates =
          pattern
              .matcher(value)
              .results()
              .filter(
                  match ->
                      mayBeTime(match.group())
                          && !match.group().contains("'")
                          && !RelativeWords.containsWord(match.group()))
              .toList();
      if (candidates.isEmpty() || Escapes.needsShard(sql, token)) {
        continue;
      }
      rest.append(sql, sqlOffset, token.start()).append("'");
      int valueOffset = 0;
      for (MatchResult candidate : candidates) {
        pieces.add(rest + escapeText(value.substring(valueOffset, candidate.start())));
        pieces.add(candidate.group());
        rest.setLength(0);
        valueOffset = candidate.end();
      }
      rest.append(escapeText(value.substring(valueOffset))).append('\'');
      sqlOffset = token.end();
    }
    pieces.add(rest.append(sql, sqlOffset, sql.length()).toString());
    return pieces;
  }

  private static boolean mayBeTime(String text) {
    return text.chars().anyMatch(Character::isDigit);
  }

  private static String escapeText(String text) {
    return text.replace("'", "''");
  }
}
