package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.sql.syntax.StatementSplitter;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.List;
import java.util.function.Predicate;

/**
 * Rewrites a logged statement so that it defines the same on an empty shard, but needs neither the
 * state of its original session nor an object that the log lacks, such as the invalid index of a
 * failed REINDEX CONCURRENTLY.
 */
public final class ReplayFallback {
  private ReplayFallback() {}

  /** Returns a change that names the table of {@code sql}, if that is an ALTER TABLE. */
  public static DdlStatement.SchemaChange parseChange(String sql) {
    String statement = DoBlockParser.extractStatement(sql);
    return new TokenCursor(statement).isAt("alter", "table")
            && DdlParser.parseDdl(statement) instanceof DdlStatement.SchemaChange change
        ? change
        : new DdlStatement.SchemaChange(sql, ChangeKind.OTHER);
  }

  /**
   * Returns the statements that replace {@code sql}. The other arguments describe the new shard.
   */
  public static List<String> rewriteStatement(
      String sql,
      Catalog catalog,
      Predicate<String> isExistingColumn,
      List<BackfillTime.DomainDefault> domainDefaults) {
    var cursor = new TokenCursor(sql);
    if (cursor.isAt("comment", "on", "index")) {
      return List.of();
    }
    if (cursor.isAt("drop") || cursor.isAt("alter", "index")) {
      cursor.next();
      cursor.next();
      int end = cursor.getPreviousEnd();
      return List.of(
          cursor.isAt("if", "exists")
              ? sql
              : sql.substring(0, end) + " IF EXISTS " + sql.substring(end));
    }
    // ADD COLUMN evaluates its default although the table is empty.
    String unevaluatedSql =
        BackfillTime.substituteValues(sql, catalog, _ -> "NULL", isExistingColumn, domainDefaults);
    return unevaluatedSql.equals(sql)
        ? List.of(sql)
        : StatementSplitter.splitStatements(unevaluatedSql);
  }
}
