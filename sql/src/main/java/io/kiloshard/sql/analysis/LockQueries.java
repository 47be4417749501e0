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
        Stream.<FromItem>concat(Stream.of(write.table()), write.from().stream())
            .map(item -> item.span().getText(sql))
            .collect(joining(", ")),
        write.where() == null ? "true" : write.where().span().getText(sql),
        clause.formatFor(SqlText.quoteIdentifier(write.table().getVisibleName())));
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
