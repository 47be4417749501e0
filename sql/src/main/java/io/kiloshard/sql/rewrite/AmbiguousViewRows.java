package io.kiloshard.sql.rewrite;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;

/**
 * Finds out whether a view's unqualified name means its whole row, or a column of a system relation
 * or a function. In the probe, a shard infers the name's type for one parameter and the view's type
 * for another. The probe is valid in both cases, so it aborts no transaction.
 */
public final class AmbiguousViewRows {
  /**
   * A use of two parameters, from {@code number} on.
   *
   * @param spans the references that it replaces, or none if it is added to WHERE
   */
  private record Probe(Source source, List<Span> spans, int number) {
    String formatTest() {
      return "CASE WHEN coalesce($%d, NULL::%s) IS NULL THEN $%d ELSE %s END"
          .formatted(number, getViewName(source).toSql(), number + 1, formatName(source));
    }

    boolean findsWholeRow(int[] parameterTypes) {
      return parameterTypes[number - 1] == parameterTypes[number];
    }
  }

  private final String sql;
  private final List<Probe> probes = new ArrayList<>();

  /** {@code original} still has its views, whose names in FROM include {@code aliases}. */
  public AmbiguousViewRows(Analysis original, Set<String> aliases, int firstParameterNumber) {
    sql = original.sql();
    // A WITH entry is bound once for each reference to it.
    var spans = new HashSet<Span>();
    for (Source source : original.root().getSubtreeSources()) {
      if (source.getView() == null
          || !aliases.contains(source.getItem().getVisibleName())
          || source.getPossibleRowReferences().isEmpty()
          || !spans.add(source.getItem().span())) {
        continue;
      }
      List<Span> references = source.getPossibleRowReferences().stream().distinct().toList();
      if (needsPlainGroupingTerm(source)) {
        references = references.stream().filter(span -> isInSubquery(source, span)).toList();
        if (!source.isInAliasedJoin()) {
          probes.add(new Probe(source, List.of(), firstParameterNumber + 2 * probes.size()));
        }
      }
      if (!references.isEmpty()) {
        probes.add(new Probe(source, references, firstParameterNumber + 2 * probes.size()));
      }
    }
  }

  /** A subquery, or the row with a star, could not use an expression that replaces such a term. */
  private static boolean needsPlainGroupingTerm(Source source) {
    return !source.getBlock().getGroupings().isEmpty()
        && (!source.getRowReferences().isEmpty()
            || source.getPossibleRowReferences().stream()
                .anyMatch(span -> isInSubquery(source, span)));
  }

  private static boolean isInSubquery(Source source, Span reference) {
    return source.getBlock().getNestedBlocks().stream()
        .anyMatch(nested -> nested.span().contains(reference));
  }

  public String formatProbe() {
    var splicer = new Splicer(sql);
    var conditions = new LinkedHashMap<Block, String>();
    for (Probe probe : probes) {
      probe.spans.forEach(span -> splicer.replaceSpan(span, probe.formatTest()));
      if (probe.spans.isEmpty()) {
        conditions.merge(
            probe.source.getBlock(),
            probe.formatTest() + " IS NULL ",
            (first, second) -> first + "AND " + second);
      }
    }
    conditions.forEach((block, condition) -> WhereClauses.extendClause(splicer, block, condition));
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /**
   * Returns the statement in which the whole rows keep their type once the views are expanded,
   * apart from those of {@link #listGroupedRowAliases}.
   */
  public String addCasts(int[] probeParameterTypes) {
    var splicer = new Splicer(sql);
    for (Probe probe : probes) {
      if (probe.findsWholeRow(probeParameterTypes) && !needsPlainGroupingTerm(probe.source)) {
        String cast =
            ViewExpander.formatRowCast(formatName(probe.source), getViewName(probe.source));
        probe.spans.forEach(span -> splicer.replaceSpan(span, cast));
      }
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /** Returns the names that mean a whole row, and whose casts must follow the expansion. */
  public Set<String> listGroupedRowAliases(int[] probeParameterTypes) {
    var aliases = new HashSet<String>();
    probes.stream()
        .filter(probe -> needsPlainGroupingTerm(probe.source))
        .forEach(probe -> aliases.add(probe.source.getItem().getVisibleName()));
    probes.stream()
        .filter(probe -> !probe.findsWholeRow(probeParameterTypes))
        .forEach(probe -> aliases.remove(probe.source.getItem().getVisibleName()));
    return aliases;
  }

  private static String formatName(Source source) {
    return SqlText.quoteIdentifier(source.getItem().getVisibleName());
  }

  private static TableName getViewName(Source source) {
    return requireNonNull(source.getView()).name();
  }
}
