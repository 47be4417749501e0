package io.kiloshard.sql.rewrite;

import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.ServerState;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes the row estimates and counters of system relations read their sums over all shards from a
 * parameter.
 */
public final class StatisticsRelations {
  private static final Set<String> ESTIMATE_COLUMNS =
      Set.of("reltuples", "relpages", "relallvisible", "relallfrozen");
  private static final Set<String> FREEZE_COLUMNS =
      Set.of("relfrozenxid", "relminmxid", "datfrozenxid", "datminmxid");

  private final Analysis analysis;
  private final int parameterNumber;
  private final Splicer splicer;
  private final Set<Span> replacedSpans = new HashSet<>();

  private StatisticsRelations(Analysis analysis, int parameterNumber) {
    this.analysis = analysis;
    this.parameterNumber = parameterNumber;
    splicer = new Splicer(analysis.sql());
  }

  /** Returns the rewritten text, or null if the statement reads no such value. */
  public static @Nullable String replaceReferences(Analysis analysis, int parameterNumber) {
    var rewrite = new StatisticsRelations(analysis, parameterNumber);
    analysis.root().getSubtreeSources().forEach(rewrite::rewriteSource);
    return rewrite.replacedSpans.isEmpty()
        ? null
        : rewrite.splicer.renderSpan(new Span(0, analysis.sql().length()));
  }

  private void rewriteSource(Source source) {
    String name = source.getSystemRelationName();
    if (name.equals("pg_class") || name.equals("pg_database")) {
      checkFreezeColumns(source.getBlock());
    }
    if (ServerState.SUMMED_VIEWS.matcher(name).matches()
        || (name.equals("pg_class") && source.isReadAsWhole())) {
      if (replacedSpans.add(source.getItem().span())) {
        analysis.checkRowTypeUnused(source);
        ViewExpander.replaceRelation(
            splicer,
            source,
            "SELECT * FROM kiloshard.pg_stat_sums(NULL::pg_catalog.%s, $%d)"
                .formatted(name, parameterNumber));
      }
    } else if (name.equals("pg_class")) {
      source
          .getBlock()
          .getReferences()
          .forEach((span, column) -> rewriteColumn(source, span, column));
    }
  }

  /** Replacing only the column keeps the indexes of pg_class in use. */
  private void rewriteColumn(Source source, Span span, SourceColumn column) {
    if (!ESTIMATE_COLUMNS.contains(column.getName()) || column.getSource() != null) {
      return;
    }
    List<String> names = new TokenCursor(span.getText(analysis.sql())).expectQualifiedName();
    String visibleName = ((FromItem.TableReference) source.getItem()).getVisibleName();
    if ((names.size() == 1 || names.get(names.size() - 2).equals(visibleName))
        && replacedSpans.add(span)) {
      splicer.replaceSpan(
          span,
          "kiloshard.%s($%d, %s.oid)"
              .formatted(column.getName(), parameterNumber, source.getQualifier()));
    }
  }

  /**
   * pg_dump lists the home shard's values, but an age computed from them would hide other shards.
   */
  private void checkFreezeColumns(Block block) {
    List<Span> outputSpans =
        analysis.root().getItems().stream().map(item -> item.expression().span()).toList();
    block
        .getReferences()
        .forEach(
            (span, column) -> {
              if (column.getSource() == null
                  && FREEZE_COLUMNS.contains(column.getName())
                  && !outputSpans.contains(span)) {
                throw ServerState.createError("an expression over column " + column.getName());
              }
            });
  }
}
