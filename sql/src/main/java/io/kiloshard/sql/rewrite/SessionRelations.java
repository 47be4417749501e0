package io.kiloshard.sql.rewrite;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@code pg_settings} and {@code pg_cursors} read the client's session from a JSON parameter,
 * instead of a shared backend's.
 */
public final class SessionRelations {
  private SessionRelations() {}

  /** Returns the rewritten text, or null if the statement reads neither view. */
  public static @Nullable String replaceReferences(Analysis analysis, int parameterNumber) {
    var splicer = new Splicer(analysis.sql());
    var replacedSpans = new HashSet<Span>();
    for (Source source : analysis.root().getSubtreeSources()) {
      String query =
          switch (source.getSystemRelationName()) {
            case "pg_settings" -> "SELECT * FROM kiloshard.pg_settings($%d)";
            case "pg_cursors" -> {
              checkNameLookup(source);
              yield "SELECT jsonb_array_elements_text($%d::jsonb -> 'cursors') AS name";
            }
            default -> null;
          };
      if (query != null && replacedSpans.add(source.getItem().span())) {
        ViewExpander.replaceRelation(splicer, source, query.formatted(parameterNumber));
      }
    }
    if (replacedSpans.isEmpty()) {
      return null;
    }
    ViewExpander.removeColumnSchemas(
        splicer,
        analysis.sql(),
        name -> name.schema().equals("pg_catalog") && name.name().matches("pg_(settings|cursors)"));
    return splicer.renderSpan(new Span(0, analysis.sql().length()));
  }

  /** Accepts the query with which psycopg tests whether a cursor exists. */
  private static void checkNameLookup(Source source) {
    QueryBody.Select select = source.getBlock().getSelect();
    if (select == null
        || select.where() == null
        || source.isReadAsWhole()
        || source.getBlock().getReferences().values().stream()
            .anyMatch(column -> !column.getName().equals("name"))) {
      throw SqlException.unsupported(
          "pg_cursors supports only a lookup by name",
          "Use SELECT 1 FROM pg_cursors WHERE name = ...");
    }
  }
}
