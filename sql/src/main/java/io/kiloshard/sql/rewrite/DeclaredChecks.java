package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes catalog queries show CHECK constraints as declared, without the lookups of the client's
 * time that shards store.
 */
public final class DeclaredChecks {
  private static final TableName VIEW_NAME =
      new TableName("information_schema", "check_constraints");

  private DeclaredChecks() {}

  /** Returns the text after one rewrite step, or null if the statement needs no more. */
  public static @Nullable String replaceReferences(Analysis analysis, List<Token> tokens) {
    String sql = analysis.sql();
    var splicer = new Splicer(sql);
    var replacedSpans = new HashSet<Span>();
    for (Source source : analysis.root().getSubtreeSources()) {
      if (source.getSystemRelationName().equals(VIEW_NAME.name())
          && replacedSpans.add(source.getItem().span())) {
        ViewExpander.replaceRelation(
            splicer, source, "SELECT * FROM kiloshard.pg_check_constraints()");
      }
    }
    if (replacedSpans.isEmpty()) {
      return RedirectedFunctions.replaceDefinitionCalls(sql, tokens);
    }
    ViewExpander.removeColumnSchemas(splicer, sql, VIEW_NAME::equals);
    return splicer.renderSpan(new Span(0, sql.length()));
  }
}
