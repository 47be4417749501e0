package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.View;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.model.FromItem;
import io.kiloshard.sql.model.QueryBody;
import io.kiloshard.sql.model.Span;
import io.kiloshard.sql.model.Splicer;
import io.kiloshard.sql.parser.Parser;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces views by their queries, so that the planner sees the tables that they read. */
public final class ViewExpander {
  private ViewExpander() {}

  /** Expands one level of views. Returns null if the statement uses none. */
  public static @Nullable String expandViews(Analysis analysis) {
    for (Block write : analysis.writes()) {
      View target = write.getSources().getFirst().getView();
      if (target != null) {
        throw SqlException.unsupported(
            "writing to view " + target.name() + " is not supported", "Write to its tables.");
      }
    }
    var splicer = new Splicer(analysis.sql());
    // A WITH entry is bound once for each reference to it.
    var expandedSpans = new HashSet<Span>();
    for (Source source : analysis.root().getSubtreeSources()) {
      View view = source.getView();
      if (view != null && expandedSpans.add(source.getItem().span())) {
        replaceRelation(splicer, source, view.query());
      }
    }
    return expandedSpans.isEmpty() ? null : splicer.render(new Span(0, analysis.sql().length()));
  }

  /** Throws 0A000 for a view that no statement could read. */
  public static void checkSupported(View view, Catalog catalog) {
    try {
      Analysis.analyzeStatement(
          view.query(), Parser.parseStatement(view.query()), catalog, List.of());
    } catch (SqlException error) {
      throw SqlException.unsupported(
          "the query of view " + view.name() + " is not supported: " + error.getMessage(),
          "See docs/sql.md for the supported statements.");
    }
  }

  static void replaceRelation(Splicer splicer, Source source, String query) {
    var reference = (FromItem.TableReference) source.getItem();
    QueryBody.Select select = source.getBlock().getSelect();
    if (select != null && select.isTableCommand()) {
      splicer.replace(new Span(select.span().start(), reference.span().start()), "SELECT * FROM ");
    }
    List<String> columnNames =
        reference.alias() == null ? List.of() : reference.alias().columnNames();
    splicer.replace(
        reference.span(),
        "("
            + query
            + ") AS "
            + source.getQualifier()
            + SqlText.formatColumnList(columnNames.stream()));
  }
}
