package io.kiloshard.sql.rewrite;

import static java.util.Objects.requireNonNull;

import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Splicer;
import org.jspecify.annotations.Nullable;

/** Extends the WHERE clause of a SELECT, UPDATE or DELETE. */
public final class WhereClauses {
  private WhereClauses() {}

  /** Adds {@code condition} to the clause of {@code block}, which need not have one. */
  public static void addCondition(Splicer splicer, Block block, String condition) {
    if (block.getStatement() instanceof Modification modification) {
      addCondition(splicer, modification.where(), modification.whereEnd(), condition);
    } else {
      QueryBody.Select select = requireNonNull(block.getSelect());
      select.expandTableCommand(splicer);
      addCondition(splicer, select.where(), select.whereEnd(), condition);
    }
  }

  private static void addCondition(
      Splicer splicer, @Nullable Expression where, int whereEnd, String condition) {
    if (where == null) {
      splicer.insertText(whereEnd, " WHERE " + condition + " ");
    } else {
      splicer.insertText(where.span().start(), "(");
      splicer.insertText(where.span().end(), ") AND " + condition + " ");
    }
  }
}
