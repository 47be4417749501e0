package io.kiloshard.sql.rewrite;

import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.lexer.Token;
import io.kiloshard.sql.lexer.TokenCursor;
import io.kiloshard.sql.model.FromItem;
import io.kiloshard.sql.model.Span;
import io.kiloshard.sql.model.Splicer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes the row estimates and counters of system relations read their sums over all shards from a
 * parameter.
 */
public final class StatisticsRelations {
  private static final Pattern COUNTER_VIEW =
      Pattern.compile("pg_stat(io)?_(user|all)_(tables|indexes)");
  private static final Set<String> ESTIMATE_COLUMNS = Set.of("reltuples", "relpages");

  private StatisticsRelations() {}

  public static boolean isMentioned(List<Token> tokens) {
    for (Token token : tokens) {
      if (token.isIdentifier()
          && (ESTIMATE_COLUMNS.contains(token.value()) || token.value().startsWith("pg_stat"))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the rewritten text, or null if the statement reads no such value. */
  public static @Nullable String replaceReferences(Analysis analysis, int parameterNumber) {
    var splicer = new Splicer(analysis.sql());
    var replacedSpans = new HashSet<Span>();
    for (Source source : analysis.root().getSubtreeSources()) {
      if (!source.isHome() || source.getTable() != null) {
        continue;
      }
      var relation = (FromItem.TableReference) source.getItem();
      String name = relation.names().getLast();
      if (COUNTER_VIEW.matcher(name).matches() && replacedSpans.add(relation.span())) {
        ViewExpander.replaceRelation(
            splicer,
            source,
            "SELECT * FROM kiloshard.pg_stat_sums(NULL::pg_catalog.%s, $%d)"
                .formatted(name, parameterNumber));
      } else if (name.equals("pg_class")) {
        source
            .getBlock()
            .getReferences()
            .forEach(
                (span, column) -> {
                  List<String> names =
                      new TokenCursor(span.getText(analysis.sql())).expectQualifiedName();
                  if (ESTIMATE_COLUMNS.contains(column.getName())
                      && column.getSource() == null
                      && (names.size() == 1
                          || names.get(names.size() - 2).equals(relation.getVisibleName()))
                      && replacedSpans.add(span)) {
                    splicer.replace(
                        span,
                        "kiloshard.%s($%d, %s.oid)"
                            .formatted(column.getName(), parameterNumber, source.getQualifier()));
                  }
                });
      }
    }
    return replacedSpans.isEmpty() ? null : splicer.render(new Span(0, analysis.sql().length()));
  }
}
