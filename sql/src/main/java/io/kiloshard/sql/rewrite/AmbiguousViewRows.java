package io.kiloshard.sql.rewrite;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Finds out whether a view's unqualified name means its whole row, or a column of a system relation
 * or a function. In the probe, a shard infers the name's type for one parameter and the view's type
 * for another. The probe is valid in both cases, so it aborts no transaction.
 */
public final class AmbiguousViewRows {
  private final String sql;
  private final List<Source> sources;
  private final int firstParameterNumber;

  /** {@code original} still has its views, whose names in FROM include {@code aliases}. */
  public AmbiguousViewRows(Analysis original, Set<String> aliases, int firstParameterNumber) {
    sql = original.sql();
    this.firstParameterNumber = firstParameterNumber;
    // A WITH entry is bound once for each reference to it.
    var spans = new HashSet<Span>();
    sources =
        original.root().getSubtreeSources().stream()
            .filter(
                source ->
                    source.getView() != null
                        && aliases.contains(source.getItem().getVisibleName())
                        && !source.getPossibleRowReferences().isEmpty()
                        && !needsPlainGroupingTerm(source)
                        && spans.add(source.getItem().span()))
            .toList();
  }

  /** A subquery, or the row with a star, could not use an expression that replaces such a term. */
  private static boolean needsPlainGroupingTerm(Source source) {
    Block block = source.getBlock();
    return !block.getGroupings().isEmpty()
        && (!source.getRowReferences().isEmpty()
            || block.getNestedBlocks().stream()
                .anyMatch(
                    nested ->
                        source.getPossibleRowReferences().stream()
                            .anyMatch(nested.span()::contains)));
  }

  public String formatProbe() {
    return replaceReferences(
        (source, number) ->
            "CASE WHEN coalesce($%d, NULL::%s) IS NULL THEN $%d ELSE %s END"
                .formatted(number, getViewName(source).toSql(), number + 1, formatName(source)));
  }

  /** Returns the statement in which the whole rows keep their type once the views are expanded. */
  public String addCasts(int[] probeParameterTypes) {
    return replaceReferences(
        (source, number) ->
            probeParameterTypes[number - 1] == probeParameterTypes[number]
                ? ViewExpander.formatRowCast(formatName(source), getViewName(source))
                : formatName(source));
  }

  /** {@code formatter} gets each source with the first of its two parameter numbers. */
  private String replaceReferences(BiFunction<Source, Integer, String> formatter) {
    var splicer = new Splicer(sql);
    int number = firstParameterNumber;
    for (Source source : sources) {
      String text = formatter.apply(source, number);
      Set.copyOf(source.getPossibleRowReferences())
          .forEach(span -> splicer.replaceSpan(span, text));
      number += 2;
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  private static String formatName(Source source) {
    return SqlText.quoteIdentifier(source.getItem().getVisibleName());
  }

  private static TableName getViewName(Source source) {
    return requireNonNull(source.getView()).name();
  }
}
