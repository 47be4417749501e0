package io.kiloshard.proxy.ddl;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.ddl.CheckTime;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds schema changes in which each shard would use the time of its own clock. */
final class ClockRules {
  private static final Pattern RELATIVE_TIME =
      Pattern.compile("(?i)[^a-z]*(now|today|tomorrow|yesterday)([^a-z].{0,40})?");

  /**
   * Finds a date or time constant, or a conversion to one, in the expressions that this transaction
   * has stored.
   */
  private static final String STORED_CONSTANT_QUERY =
      """
      SELECT EXISTS (
        SELECT FROM (SELECT xmin, adbin::text FROM pg_catalog.pg_attrdef
           UNION ALL SELECT xmin, conbin::text FROM pg_catalog.pg_constraint
           UNION ALL SELECT xmin, ev_action::text FROM pg_catalog.pg_rewrite
                     UNION ALL SELECT xmin, typdefaultbin::text FROM pg_catalog.pg_type
           UNION ALL SELECT xmin, concat(indexprs, indpred) FROM pg_catalog.pg_index) e(writer, tree)
         WHERE age(writer) <= 0 AND tree ~ ':(const|result)type (1082|1083|1114|1184|1266|3908|3910|3912) ')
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

  /** PostgreSQL converts a literal such as 'today' once, and a new shard would convert it later. */
  static Optional<RowCheck> createLiteralCheck(String sql) {
    return Lexer.tokenize(sql).stream()
        .filter(
            token ->
                token.kind() == TokenKind.STRING && RELATIVE_TIME.matcher(token.value()).matches())
        .findFirst()
        .map(
            token ->
                new RowCheck(
                    STORED_CONSTANT_QUERY,
                    "f",
                    SqlException.unsupported(
                        "the relative time '"
                            + token.value()
                            + "' in a schema definition is not supported across shards",
                        "Use now(), CURRENT_DATE or a fixed time.")));
  }
}
