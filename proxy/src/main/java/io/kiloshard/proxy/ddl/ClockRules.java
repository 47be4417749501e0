package io.kiloshard.proxy.ddl;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.CheckTime;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.syntax.Lexer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds schema changes in which each shard would use the time of its own clock. */
final class ClockRules {
  private static final String INVALID_DATETIME_FORMAT = "22007";

  /** Finds a text constant such as 'today' that a stored expression casts to a date or time. */
  private static final String STORED_CAST_QUERY =
      """
      SELECT EXISTS (
        SELECT FROM (SELECT xmin, adbin::text, pg_get_expr(adbin, adrelid) FROM pg_catalog.pg_attrdef
           UNION ALL SELECT xmin, ev_action::text, pg_get_ruledef(oid) FROM pg_catalog.pg_rewrite WHERE oid >= 16384
           UNION ALL SELECT xmin, typdefaultbin::text, typdefault FROM pg_catalog.pg_type) e(writer, tree, definition)
         WHERE age(writer) <= 0
           AND tree ~ ':resulttype (1082|1083|1114|1184|1266|3908|3910|3912) :resultcollid 0 :coerceformat'
           AND definition ~* '''[^'']*\\m(now|today|tomorrow|yesterday)\\M')
      """;

  private ClockRules() {}

  /**
   * Throws 0A000 if a stored CHECK can read a shard's clock: by parsing a text such as 'today', or
   * through a spelling that {@link CheckTime} did not recognize, such as {@code (born).age}.
   */
  static void requireClientTime(ShardSchema schema) {
    if (!schema.timeParsingCheckNames().isEmpty()) {
      throw SqlException.unsupported(
          "a cast from text to a date or time in CHECK constraint \""
              + schema.timeParsingCheckNames().getFirst()
              + "\" is not supported",
          "Use to_date or to_timestamp, which do not read the clock.");
    }
    if (schema.checkDefinitions().stream()
        .anyMatch(definition -> !CheckTime.rewriteChecks(definition).equals(definition))) {
      throw SqlException.unsupported(
          "this spelling of a time function in a CHECK constraint is not supported",
          "Write a plain call, such as now() or age(column).");
    }
  }

  static Optional<RowCheck> createCastCheck(String sql) {
    return new RelativeWords(sql, Lexer.tokenize(sql)).countWords() == 0
        ? Optional.empty()
        : Optional.of(new RowCheck(STORED_CAST_QUERY, "f", createRelativeTimeError()));
  }

  /**
   * PostgreSQL converts a literal such as 'today' once, and a new shard would convert it later.
   * Only PostgreSQL knows which text is a time, so one shard tries {@code sql} with each such word
   * misspelled, and rolls that back.
   */
  static CompletableFuture<Void> refuseRelativeLiterals(
      CatalogAccess access, int shardId, String sql) {
    var words = new RelativeWords(sql, Lexer.tokenize(sql));
    var probing =
        new CatalogAccess(access.gateway().withSettings(Map.of("client_min_messages", "warning")));
    return Futures.runSequentially(
        IntStream.range(0, words.countWords()).boxed().toList(),
        invalidIndex -> {
          String probe =
              words.replaceWords((index, word) -> index.equals(invalidIndex) ? "kiloshard" : word);
          return probing
              .executeAndRollBack(shardId, probe)
              .thenAccept(
                  error -> {
                    if (error
                        .filter(
                            found ->
                                found.hasSqlState(INVALID_DATETIME_FORMAT)
                                    && found.getMessage().contains("kiloshard"))
                        .isPresent()) {
                      throw createRelativeTimeError();
                    }
                  });
        });
  }

  private static SqlException createRelativeTimeError() {
    return SqlException.unsupported(
        "a relative time such as 'now' or 'today' in a schema definition is not supported across shards",
        "Use now(), CURRENT_DATE or a fixed time.");
  }
}
