package io.kiloshard.sql.rewrite;

import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;

/** Extends the WHERE clause of a SELECT, UPDATE or DELETE. */
public final class WhereClauses {
  private WhereClauses() {}

  /**
   * Returns the statement with {@code condition} on {@code source} added to its outermost block.
   * The source must not be nullable, since WHERE would also remove the rows that an outer join
   * adds.
   */
  public static String restrictStatement(Analysis analysis, Source source, String condition) {
    if (source.isNullable() || source.getBlock() != analysis.root()) {
      throw new IllegalArgumentException(
          "source " + source.getQualifier() + " is nullable or not in the outermost block");
    }
    var splicer = new Splicer(analysis.sql());
    addCondition(splicer, analysis.root(), condition);
    return splicer.renderSpan(new Span(0, analysis.sql().length()));
  }

  /** Adds {@code condition} to the clause of {@code block}, which need not have one. */
  public static void addCondition(Splicer splicer, Block block, String condition) {
    QueryBody.Select select = block.getSelect();
    if (select != null) {
      select.expandTableCommand(splicer);
    }
    extendClause(splicer, block, condition);
  }

  /** As {@link #addCondition}, for a caller that has already expanded {@code TABLE name}. */
  public static void extendClause(Splicer splicer, Block block, String condition) {
    QueryBody.Select select = block.getSelect();
    Expression where = block.getWhere();
    if (where == null) {
      splicer.insertText(
          select != null ? select.whereEnd() : ((Modification) block.getStatement()).whereEnd(),
          " WHERE " + condition);
    } else {
      splicer.insertText(where.span().start(), "(");
      splicer.insertText(where.span().end(), ") AND " + condition);
    }
  }
}
