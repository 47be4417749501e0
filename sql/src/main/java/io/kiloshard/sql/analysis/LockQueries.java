package io.kiloshard.sql.analysis;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.LockingClause;
import io.kiloshard.sql.syntax.Modification;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders queries that lock the rows of a write without performing it. */
public final class LockQueries {
  private LockQueries() {}

  /** Returns null if the query could have side effects other than those of the user's routines. */
  public static @Nullable String formatQuery(String sql, Modification write) {
    if (!write.with().isEmpty()) {
      return null;
    }
    var clause =
        new LockingClause(
            write.mayDelete()
                ? LockingClause.Strength.UPDATE
                : LockingClause.Strength.NO_KEY_UPDATE,
            List.of(),
            LockingClause.WaitPolicy.WAIT);
    return formatQuery(
        formatFrom(sql, write),
        formatCondition(sql, write),
        clause.formatFor(SqlText.quoteIdentifier(write.table().getVisibleName())));
  }

  /**
   * Renders a query that locks nothing, and returns a checksum of {@code columnNames} in the rows
   * that {@code write} selects. Returns null where {@link #formatQuery(String, Modification)} does.
   */
  public static @Nullable String formatChecksumQuery(
      String sql, Modification write, List<String> columnNames) {
    if (formatQuery(sql, write) == null) {
      return null;
    }
    String qualifier = SqlText.quoteIdentifier(write.table().getVisibleName()) + '.';
    return "SELECT pg_catalog.sum(pg_catalog.hashtextextended(ROW(%s)::pg_catalog.text, 0)) FROM %s WHERE (%s)"
        .formatted(
            columnNames.stream()
                .map(name -> qualifier + SqlText.quoteIdentifier(name))
                .collect(joining(", ")),
            formatFrom(sql, write),
            formatCondition(sql, write));
  }

  private static String formatFrom(String sql, Modification write) {
    return Stream.<FromItem>concat(Stream.of(write.table()), write.from().stream())
        .map(item -> item.span().getText(sql))
        .collect(joining(", "));
  }

  private static String formatCondition(String sql, Modification write) {
    return write.where() == null ? "true" : write.where().span().getText(sql);
  }

  static @Nullable String formatQuery(String from, String condition, String locking) {
    String query = "SELECT FROM %s WHERE (%s) %s".formatted(from, condition, locking);
    return callsVolatileFunction(query) ? null : query;
  }

  /** Considers only PostgreSQL's own functions. */
  public static boolean callsVolatileFunction(String sql) {
    return Lexer.tokenize(sql).stream()
        .anyMatch(token -> token.isIdentifier() && Functions.isVolatileName(token.value()));
  }
}
