package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.ReferenceEntries;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Statement;

/** Keeps a write from putting a row in the wrong bucket or on only one copy of a table. */
public final class WriteGuard {
  private WriteGuard() {}

  /**
   * Returns the statement's text with each assignment to a shard key or routing ID wrapped in a
   * function that fails if the value changes. ORMs assign every column, so the same value must
   * work.
   */
  public static String guardWrites(Analysis analysis) {
    String sql = analysis.sql();
    var splicer = new Splicer(sql);
    for (Block write : analysis.writes()) {
      Source target = write.getSources().getFirst();
      Table table = target.getTable();
      if (table == null) {
        throw SqlException.unsupported(
            "writing to system relation " + target.getQualifier() + " is not supported",
            "Use SET or a DDL statement.");
      }
      if (write != analysis.root() && write != ReferenceEntries.findWriteInQuery(analysis)) {
        checkWriteInWith(write.getStatement(), table);
      }
      for (Assignment assignment : write.getStatement().getAssignments()) {
        for (int index = 0; index < assignment.columns().size(); index++) {
          String column = assignment.columns().get(index);
          if (locatesRow(table, column)) {
            Span value = findValue(assignment, index).span();
            String oldValue = target.getQualifier() + '.' + SqlText.quoteIdentifier(column);
            splicer.insertText(value.start(), "kiloshard.keep_key(" + oldValue + ", ");
            splicer.insertText(
                value.end(),
                ", " + SqlText.quoteLiteral(column) + (table.isDistributed() ? ")" : ", true)"));
          }
        }
      }
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /** The primary key of a reference table finds a changed row in the other copies. */
  private static boolean locatesRow(Table table, String column) {
    return table.kind() == Table.Kind.REFERENCE
        ? table.findPrimaryKey().filter(key -> key.getColumnNames().contains(column)).isPresent()
        : KeyKind.findForColumn(table, column) != null;
  }

  private static void checkWriteInWith(Statement write, Table table) {
    if (table.kind() == Table.Kind.REFERENCE
        || (table.isDistributed() && write instanceof Insert)) {
      throw SqlException.unsupported(
          "this write to table " + table.name() + " is not supported inside WITH",
          "Run it as a separate statement in the same transaction.");
    }
  }

  private static Expression findValue(Assignment assignment, int columnIndex) {
    Expression value = assignment.findValue(columnIndex);
    if (value == null || value instanceof Expression.DefaultValue) {
      throw SqlException.unsupported(
          "assigning DEFAULT or a subquery's row to column \"%s\" is not supported, because the column locates the row"
              .formatted(assignment.columns().get(columnIndex)),
          "Leave the column out of the SET list.");
    }
    return value;
  }
}
