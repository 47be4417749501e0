package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.List;

/**
 * Keeps a trigger of a reference table from firing when the other copies receive the rows that the
 * home copy has stored. The replica role cannot do that, because it also disables foreign keys.
 */
public final class TriggerGuard {
  /** Is "on" in the statements that apply rows to a copy. Clients cannot set it. */
  public static final String SETTING = "kiloshard.applies_copy";

  /** Each copy runs the foreign key actions itself, and so also the triggers that they fire. */
  private static final String CONDITION =
      "(pg_catalog.current_setting('%s', true) IS DISTINCT FROM 'on' OR pg_catalog.pg_trigger_depth() > 0)"
          .formatted(SETTING);

  private TriggerGuard() {}

  /**
   * Adds the condition to a CREATE TRIGGER on a reference table. Other statements are unchanged.
   */
  public static String addGuard(String sql, Catalog catalog, List<String> searchPath) {
    var cursor = new TokenCursor(sql);
    boolean isCreate = cursor.acceptTokens("create");
    cursor.acceptTokens("or", "replace");
    cursor.acceptTokens("constraint");
    if (!isCreate || !cursor.acceptTokens("trigger") || sql.contains(SETTING)) {
      return sql;
    }
    while (!cursor.acceptTokens("on")) {
      cursor.skipBalanced();
    }
    if (catalog
        .resolveTable(cursor.expectQualifiedName(), searchPath)
        .filter(table -> table.kind() == Table.Kind.REFERENCE)
        .isEmpty()) {
      return sql;
    }
    while (!cursor.isAtAny("when", "execute")) {
      cursor.skipBalanced();
    }
    var splicer = new Splicer(sql);
    if (cursor.acceptTokens("when")) {
      splicer.insertText(cursor.peek().start(), "(" + CONDITION + " AND ");
      cursor.skipBalanced();
      splicer.insertText(cursor.getPreviousEnd(), ")");
    } else {
      splicer.insertText(cursor.peek().start(), "WHEN " + CONDITION + " ");
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }
}
