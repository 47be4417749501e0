package io.kiloshard.sql.planner;

import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Routine;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.ReferenceEntries;
import io.kiloshard.sql.analysis.RoutineCalls;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.rewrite.ViewExpander;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the reads of a table that a WITH entry changes, those in functions too, into entries before
 * the first write. In PostgreSQL those reads see the table as it was before the statement, so
 * {@link StagedWritePlanner} must run them first.
 */
final class ReadHoister {
  private ReadHoister() {}

  /** Returns the equivalent statement, or null if no read needs to move or one of them cannot. */
  static @Nullable String hoistReads(Analysis analysis) {
    if (!StagedWritePlanner.hasSeparableEntries(analysis)) {
      return null;
    }
    var dependencies = new StageDependencies(analysis);
    if (dependencies.hasIndirectDependency()) {
      return ReferenceEntries.findWriteInQuery(analysis) != null
          ? null
          : hoistCalls(analysis, dependencies.listDependentCalls());
    }
    List<Source> reads = dependencies.listDependentSources();
    if (reads.isEmpty()
        || analysis.hasFeature(Analysis.Feature.AMBIGUOUS_NAMES)
        || analysis.hasFeature(Analysis.Feature.SHARD_LOCAL_VALUE)
        || !analysis.lockingBlocks().isEmpty()
        || hasWritingCall(analysis)
        || !reads.stream().allMatch(read -> canHoist(analysis, read))) {
      return null;
    }
    String sql = analysis.sql();
    var splicer = new Splicer(sql);
    var entries = new StringBuilder();
    // A WITH entry is bound once for each reference to it.
    var hoistedSpans = new HashSet<Span>();
    for (Source read : reads) {
      if (hoistedSpans.add(read.getItem().span())) {
        String name = "kiloshard_read_" + hoistedSpans.size();
        entries.append(" %s AS (%s),".formatted(name, formatRead(analysis, read)));
        splicer.replaceSpan(read.getItem().span(), name + " AS " + read.getQualifier());
      }
    }
    ViewExpander.removeColumnSchemas(
        splicer, analysis, source -> source.getTable() == null ? null : source.getTable().name());
    return insertEntries(analysis, splicer, entries.toString());
  }

  /**
   * Returns the statement with the results of {@code calls}, or null if one of them cannot move.
   */
  private static @Nullable String hoistCalls(Analysis analysis, List<RoutineCalls.Call> calls) {
    if (calls.isEmpty()
        || hasWritingCall(analysis)
        || !calls.stream().allMatch(ReadHoister::canHoistCall)) {
      return null;
    }
    var splicer = new Splicer(analysis.sql());
    var entries = new StringBuilder();
    var hoistedSpans = new HashSet<Span>();
    for (RoutineCalls.Call call : calls) {
      Span span = call.expression().span();
      if (hoistedSpans.add(span)) {
        String name = "kiloshard_call_" + hoistedSpans.size();
        entries.append(" %s AS (SELECT %s),".formatted(name, span.getText(analysis.sql())));
        splicer.replaceSpan(
            span,
            "(SELECT %1$s.%2$s FROM %1$s)".formatted(name, quoteIdentifier(call.routine().name())));
      }
    }
    return insertEntries(analysis, splicer, entries.toString());
  }

  /**
   * Tests for a call that has one value in the whole statement, and that a subquery can replace.
   */
  private static boolean canHoistCall(RoutineCalls.Call call) {
    Routine routine = call.routine();
    return routine.isDeclaredStable()
        && !routine.isVolatile()
        && !routine.returnsSet()
        && !routine.isAggregate()
        && call.expression() instanceof Expression.FunctionCall function
        && function.arguments().stream()
            .noneMatch(argument -> argument.containsMatch(ReadHoister::mayVary))
        && call.block().getSources().stream()
            .noneMatch(
                source ->
                    source.getItem() instanceof FromItem.FunctionTable table
                        && table.calls().contains(function));
  }

  private static boolean mayVary(Expression node) {
    return node instanceof Expression.ColumnReference
        || node instanceof Expression.Star
        || node instanceof Expression.Subquery
        || node instanceof Expression.FunctionCall;
  }

  /** Renders the statement with {@code entries}, which end with a comma, before its first write. */
  private static String insertEntries(Analysis analysis, Splicer splicer, String entries) {
    String sql = analysis.sql();
    int entryStart = findFirstWriteOffset(analysis);
    splicer.insertText(
        entryStart + (sql.startsWith(",", entryStart) ? "," : "WITH").length(), entries);
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /** With parameters of one bucket, such a statement has one snapshot and no size limit. */
  static boolean mayRunUnchanged(Analysis analysis) {
    return !Routing.analyzeRouting(analysis).buckets().equals(BucketConstraint.ALL)
        && !StagedWritePlanner.needsStages(analysis);
  }

  /** Such a function could run before the entries that this class adds. */
  private static boolean hasWritingCall(Analysis analysis) {
    return analysis.routineCalls().getCalls().stream()
        .anyMatch(
            call ->
                call.routine().readsTables()
                    && call.routine().writesTables()
                    && call.expression().span().start() < findFirstWriteOffset(analysis));
  }

  private static int findFirstWriteOffset(Analysis analysis) {
    return analysis.root().getStatement().with().stream()
        .filter(entry -> !(entry.body() instanceof Query))
        .mapToInt(entry -> entry.span().start())
        .min()
        .orElse(0);
  }

  /** A read without a condition would pass the whole table through the proxy. */
  private static boolean canHoist(Analysis analysis, Source read) {
    Block block = read.getBlock();
    return block.getSelect() != null
        && !listConditions(analysis, read).isEmpty()
        && !block.hasTrait(Block.Trait.INDIVISIBLE)
        && !block.groupsByPrimaryKey(read);
  }

  private static String formatRead(Analysis analysis, Source read) {
    List<SourceColumn> columns = read.getReferencedColumns();
    return "SELECT %s FROM %s WHERE %s"
        .formatted(
            columns.isEmpty()
                ? "1"
                : columns.stream().map(SourceColumn::getSql).collect(joining(", ")),
            read.getItem().span().getText(analysis.sql()),
            String.join(" AND ", listConditions(analysis, read)));
  }

  /** Returns the conditions that hold for {@code read} in every reference to its WITH entry. */
  private static List<String> listConditions(Analysis analysis, Source read) {
    List<String> conditions = listOwnConditions(analysis, read);
    analysis.root().getSubtreeSources().stream()
        .filter(other -> other.getItem().span().equals(read.getItem().span()))
        .forEach(other -> conditions.retainAll(listOwnConditions(analysis, other)));
    return conditions;
  }

  /**
   * Returns the conditions on {@code read} alone, and its joins to entries before the first write.
   */
  private static List<String> listOwnConditions(Analysis analysis, Source read) {
    var conditions = new ArrayList<>(read.formatFilters(analysis.sql()));
    for (Source.Lookup lookup : read.getLookups()) {
      Source partner = lookup.partner().getSource();
      if (partner != null && precedesWrites(analysis, partner)) {
        conditions.add(
            "%s IN (SELECT %s FROM %s)"
                .formatted(
                    lookup.column().getSql(),
                    lookup.partner().getSql(),
                    partner.getItem().span().getText(analysis.sql())));
      }
    }
    return conditions;
  }

  private static boolean precedesWrites(Analysis analysis, Source source) {
    CommonTable entry = source.getSubquery() == null ? null : source.getSubquery().getCommonTable();
    return entry != null && entry.span().end() <= findFirstWriteOffset(analysis);
  }
}
