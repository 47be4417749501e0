package io.kiloshard.proxy.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.RelativeTimeResolver;
import io.kiloshard.proxy.engine.SubstatementContext;
import io.kiloshard.proxy.session.setting.SettingValues;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a statement's date and timestamp literals into a form that no setting affects: the local
 * time in ISO format with its UTC offset. Each of those types reads its own part of that text.
 */
final class TimeLiteralConverter {
  /**
   * Returns that form for each text, or null for a text that is not a timestamp, or that can be
   * either a date or a time, such as 040506.
   */
  private static final String CONVERT_QUERY =
"""
SELECT json_agg(
  CASE WHEN kiloshard.has_invalid_time(format('SELECT %L::timestamptz, %1$L::timestamp', literal), '{}') IS FALSE
       THEN (SELECT to_char(local_time, 'YYYY-MM-DD HH24:MI:SS.US')
                    || CASE WHEN local_time < utc_time THEN to_char(utc_time - local_time, '-HH24:MI:SS')
                            ELSE to_char(local_time - utc_time, '+HH24:MI:SS') END
                    || to_char(local_time, ' BC')
               FROM CAST(literal AS timestamp) local_time, timezone('UTC', literal::timestamptz) utc_time
              WHERE local_time::date = literal::date
                AND CASE WHEN kiloshard.has_invalid_time(format('SELECT %L::time', literal), '{}') IS FALSE
                         THEN local_time::time = literal::time ELSE true END)
  END ORDER BY position)
  FROM json_array_elements_text($1) WITH ORDINALITY l(literal, position)""";

  private static final List<String> TIME_SETTINGS = List.of("datestyle", "timezone");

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

  /**
   * Returns {@code sql} with the values that its literals have under {@code settings}. Arrays,
   * ranges and the literals of a very long statement are not converted.
   */
  private static CompletableFuture<String> convertLiterals(
      QueryContext session, Map<String, String> settings, String sql, int[] parameterTypes) {
    List<Token> literals =
        Lexer.tokenize(sql).stream().filter(TimeLiteralConverter::mayBeDate).toList();
    if (literals.isEmpty()
        || 2L * literals.size() * sql.length() > RelativeTimeResolver.MAX_PROBE_CHARACTERS) {
      return completedFuture(sql);
    }
    QueryContext context =
        SubstatementContext.createContext(session, session.getGateway().withSettings(settings));
    String texts = new String(Json.encode(literals.stream().map(Token::value).toList()), UTF_8);
    return context
        .getDetachedGateway()
        .executeOnAnyShard(ShardCall.ofCatalogRead(CONVERT_QUERY, texts))
        .thenCompose(
            result -> {
              String[] values =
                  Json.decode(result.rows().decodeRows().getFirst()[0], String[].class);
              var candidates = new LinkedHashMap<Token, String>();
              for (int index = 0; index < values.length; index++) {
                if (values[index] != null) {
                  candidates.put(literals.get(index), values[index]);
                }
              }
              return replaceTimeLiterals(context, sql, parameterTypes, candidates);
            });
  }

  /** A literal has such a type if a shard rejects a word in its position, and accepts the value. */
  private static CompletableFuture<String> replaceTimeLiterals(
      QueryContext context, String sql, int[] parameterTypes, Map<Token, String> candidates) {
    if (candidates.isEmpty()) {
      return completedFuture(sql);
    }
    var probes = new ArrayList<String>();
    candidates.forEach(
        (literal, value) -> {
          probes.add(replaceLiterals(sql, Map.of(literal, RelativeTimeResolver.INVALID_WORD)));
          probes.add(replaceLiterals(sql, Map.of(literal, value)));
        });
    return new RelativeTimeResolver(context)
        .runProbes(probes, parameterTypes)
        .thenApply(
            reply -> {
              List<Token> literals = List.copyOf(candidates.keySet());
              for (int index = 0; index < literals.size(); index++) {
                if (!reply.getFirst().startsWith("10", 2 * index)) {
                  candidates.remove(literals.get(index));
                }
              }
              return replaceLiterals(sql, candidates);
            });
  }

  private static boolean mayBeDate(Token token) {
    return token.kind() == TokenKind.STRING
        && token.value().chars().anyMatch(Character::isDigit)
        && !RelativeWords.containsWord(token.value());
  }

  private static String replaceLiterals(String sql, Map<Token, String> values) {
    var splicer = new Splicer(sql);
    values.forEach(
        (literal, value) ->
            splicer.replaceSpan(
                new Span(literal.start(), literal.end()), SqlText.quoteLiteral(value)));
    return splicer.renderSpan(new Span(0, sql.length()));
  }
}
