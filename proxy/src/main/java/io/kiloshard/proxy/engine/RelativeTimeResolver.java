package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import com.google.common.primitives.Ints;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.rewrite.RelativeWords;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Replaces "now", "today" and their relatives, which each shard would read from its own clock, by
 * the transaction's time. Only PostgreSQL knows which text is a time, so a shard parses the text
 * with each word misspelled in turn.
 */
public final class RelativeTimeResolver {
  /** Each word costs one more copy of the statement. */
  private static final int MAX_PROBE_CHARACTERS = 4 << 20;

  private static final String INVALID_WORD = "kiloshard";

  /**
   * Returns one result for each probe, and then the text for each of the relative words. Unlike a
   * date with hyphens, one without them may follow a time, as in '10:30 today'.
   */
  private static final String PROBE_QUERY =
"""
SELECT (SELECT string_agg(coalesce(kiloshard.has_invalid_time(probe, $2)::int::text, '?'), '' ORDER BY position)
          FROM json_array_elements_text($1) WITH ORDINALITY p(probe, position)),
       to_char(moment, ' YYYY-MM-DD HH24:MI:SS.USOF '), to_char(moment, ' YYYYMMDD '),
       to_char(moment::date + 1, ' YYYYMMDD '), to_char(moment::date - 1, ' YYYYMMDD ')
  FROM CAST($3 AS timestamptz) moment""";

  private final QueryContext context;
  private final Map<String, CompletableFuture<String>> timeTypeNames = new HashMap<>();
  private final Map<String, CompletableFuture<String>> resolvedValues = new HashMap<>();

  /** Creates a resolver for one statement, or for one batch of COPY rows. */
  public RelativeTimeResolver(QueryContext context) {
    this.context = context;
  }

  /** Resolves the text of one value. {@code type} is a name, or an OID of the home shard. */
  public CompletableFuture<String> resolveValue(String type, String value) {
    return timeTypeNames
        .computeIfAbsent(type, this::findTimeTypeName)
        .thenCompose(
            typeName -> {
              if (typeName.isEmpty()) {
                return completedFuture(value);
              }
              String sql = "SELECT " + SqlText.quoteLiteral(value) + "::" + typeName;
              return resolvedValues.computeIfAbsent(
                  sql,
                  _ ->
                      resolveLiterals(RelativeWords.findWords(sql), new int[0])
                          .thenApply(RelativeWords::readFirstLiteral));
            });
  }

  /** Returns the statement of {@code words} with absolute times. */
  CompletableFuture<String> resolveLiterals(RelativeWords words, int[] parameterTypes) {
    String allInvalid = words.replaceWords((_, _) -> INVALID_WORD);
    int wordCount = words.countWords();
    return runProbes(List.of(allInvalid), parameterTypes)
        .thenCompose(
            reply -> {
              if (wordCount == 1 || reply.getFirst().equals("0")) {
                return completedFuture(reply);
              }
              if ((long) wordCount * allInvalid.length() > MAX_PROBE_CHARACTERS) {
                throw SqlException.unsupported(
                    "a statement of this length with "
                        + wordCount
                        + " literals such as 'today' is not supported across shards",
                    "Use now() or CURRENT_DATE, or split the statement.");
              }
              return runProbes(
                  IntStream.range(0, wordCount)
                      .mapToObj(
                          invalidIndex ->
                              words.replaceWords(
                                  (index, word) -> index == invalidIndex ? INVALID_WORD : word))
                      .toList(),
                  parameterTypes);
            })
        .thenApply(
            reply ->
                words.replaceWords(
                    (index, word) ->
                        reply.getFirst().startsWith("1", index)
                            ? reply.get(
                                1 + RelativeWords.WORDS.indexOf(word.toLowerCase(Locale.ROOT)))
                            : word));
  }

  /** Returns the array of parameter types with which any shard can parse a statement. */
  public static String formatProbeTypes(int[] parameterTypes) {
    return Arrays.stream(parameterTypes)
        .map(
            oid ->
                oid == TypeOids.UNSPECIFIED || TypeOids.isUserDefined(oid) ? TypeOids.UNKNOWN : oid)
        .mapToObj(Integer::toString)
        .collect(joining(",", "{", "}"));
  }

  private CompletableFuture<List<String>> runProbes(List<String> probes, int[] parameterTypes) {
    return getGateway()
        .executeOnAnyShard(
            ShardCall.ofCatalogRead(
                PROBE_QUERY,
                new String(Json.encode(probes), UTF_8),
                formatProbeTypes(parameterTypes),
                StartTimes.formatTime(context.getStartTimes().transactionMicros())))
        .thenApply(RelativeTimeResolver::readRow);
  }

  /** Returns the type's name if it contains a date or time, and otherwise an empty string. */
  private CompletableFuture<String> findTimeTypeName(String type) {
    ShardCall call =
        ShardCall.ofCatalogRead(
            "SELECT CASE WHEN kiloshard.contains_type($1, '^(date|time)') THEN $1::text ELSE '' END",
            type);
    Integer typeOid = Ints.tryParse(type);
    return (typeOid == null || TypeOids.isUserDefined(typeOid)
            ? getGateway().executeOnShard(getGateway().getHomeShardId(), call)
            : getGateway().executeOnAnyShard(call))
        .thenApply(result -> readRow(result).getFirst());
  }

  private ShardGateway getGateway() {
    return context.getDetachedGateway();
  }

  private static List<String> readRow(Result result) {
    return Arrays.stream(result.rows().decodeRows().getFirst())
        .map(value -> new String(value, UTF_8))
        .toList();
  }
}
