package io.kiloshard.sql.rewrite;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.LockingClause;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Moves the outermost query's locking clause into the derived tables that it applies to. PostgreSQL
 * does the same, and with a LIMIT such a table locks its rows whatever the outer conditions are.
 */
public final class DerivedTableLocks {
  private DerivedTableLocks() {}

  /** Returns null unless a locked source is such a page, and all others are pages or tables. */
  public static @Nullable String moveClauses(Analysis analysis) {
    Block root = analysis.root();
    List<Source> locked = root.getSources().stream().filter(Source::isLocked).toList();
    if (locked.stream().noneMatch(DerivedTableLocks::isShardedPage)
        || !locked.stream()
            .allMatch(source -> source.getTable() != null || isShardedPage(source))) {
      return null;
    }
    Span clauses = requireNonNull(((Query) root.getStatement()).locking());
    var splicer = new Splicer(analysis.sql());
    var remainingClauses = new StringJoiner(" ");
    for (Source source : locked) {
      String name = source.getItem().getVisibleName();
      LockingClause clause =
          requireNonNull(LockingClause.findClause(clauses.getText(analysis.sql()), name));
      if (source.getItem() instanceof FromItem.DerivedTable page) {
        splicer.insertText(page.querySpan().end() - 1, "\n" + clause.formatForAll());
      } else {
        remainingClauses.add(clause.formatFor(SqlText.quoteIdentifier(name)));
      }
    }
    splicer.replaceSpan(clauses, remainingClauses.toString());
    return splicer.renderSpan(new Span(0, analysis.sql().length()));
  }

  private static boolean isShardedPage(Source source) {
    return source.getItem() instanceof FromItem.DerivedTable table
        && !table.isLateral()
        && !source.isNullable()
        && table.query().limit() != null
        && table.query().locking() == null
        && requireNonNull(source.getSubquery()).getSources().stream()
            .anyMatch(Source::isDistributed);
  }
}
