package io.kiloshard.sql.rewrite;

import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Splicer;

/** Extends the WHERE clause of a SELECT, UPDATE or DELETE. */
public final class WhereClauses {
  private WhereClauses() {}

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
    Expression where =
        select != null ? select.where() : ((Modification) block.getStatement()).where();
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
