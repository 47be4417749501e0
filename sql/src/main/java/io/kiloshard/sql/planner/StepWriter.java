package io.kiloshard.sql.planner;

import static io.kiloshard.core.catalog.SqlText.formatColumnList;
import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.analysis.Term;
import io.kiloshard.sql.rewrite.WhereClauses;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Renders parts of the client's text for one step. A table or subquery that the step cannot read in
 * place is replaced by the result of earlier steps, and WITH entries are inlined.
 *
 * @param filterParameter the number of the bucket bitmap parameter, or 0 for no bucket filter
 * @param condition one more predicate for the WHERE clause of the anchor's block, or an empty
 *     string
 * @param operandTable null, or the anchor's table of the only operand of a UNION ALL that yields
 *     rows
 */
record StepWriter(
    QueryPlanner planner,
    Anchor anchor,
    int filterParameter,
    String condition,
    @Nullable Source operandTable) {
  StepWriter(QueryPlanner planner, Anchor anchor, int filterParameter) {
    this(planner, anchor, filterParameter, "", null);
  }

  StepWriter withCondition(String newCondition) {
    return new StepWriter(planner, anchor, filterParameter, newCondition, operandTable);
  }

  StepWriter withOperand(Source table) {
    return new StepWriter(planner, anchor, filterParameter, condition, table);
  }

  String renderSpan(Block block, Span span) {
    return renderSpan(block, span, Map.of());
  }

  String renderSpan(Block block, Span span, Map<Span, String> replacements) {
    var splicer = new Splicer(planner.getSql());
    replacements.forEach(splicer::replaceSpan);
    addEdits(
        splicer,
        block,
        part ->
            span.contains(part)
                && replacements.keySet().stream().noneMatch(replaced -> replaced.contains(part)));
    return splicer.renderSpan(span);
  }

  String renderTerm(Block block, Term term) {
    return term.expression() != null
        ? renderSpan(block, term.expression().span())
        : requireNonNull(term.column()).getSql();
  }

  String renderBlock(Block block) {
    String text = renderSpan(block, block.getStatement().span());
    if (!block.hasTrait(Trait.RECURSIVE)) {
      return text;
    }
    CommonTable entry = requireNonNull(block.getCommonTable());
    String name = quoteIdentifier(entry.name());
    return "WITH RECURSIVE %s%s AS (%s) TABLE %s"
        .formatted(name, formatColumnList(entry.columnNames().stream()), text, name);
  }

  private boolean isScatter() {
    return anchor.isScatter();
  }

  private void addEdits(Splicer splicer, Block block, Predicate<Span> isRendered) {
    block.getStatement().with().forEach(entry -> splicer.replaceSpan(entry.span(), ""));
    QueryBody.Select select = block.getSelect();
    if (select != null) {
      select.expandTableCommand(splicer);
    }
    List<Source> sources =
        block.getSources().stream()
            .filter(source -> isRendered.test(source.getItem().span()))
            .toList();
    sources.forEach(source -> addSourceEdits(splicer, block, source));
    addFilters(splicer, block, sources);
    for (Block.Nested nested : block.getNestedBlocks()) {
      if (isRendered.test(nested.span())) {
        addSubqueryEdits(splicer, nested.block(), nested.span());
      }
    }
  }

  private void addSourceEdits(Splicer splicer, Block block, Source source) {
    Block subquery = source.getSubquery();
    Span span = source.getItem().span();
    if (subquery != null && source.getItem() instanceof FromItem.DerivedTable derived) {
      addSubqueryEdits(splicer, subquery, derived.querySpan());
    } else if (subquery != null) {
      splicer.replaceSpan(span, renderCommonTable(source, subquery));
    } else if (isScatter()
        && source.getItem() instanceof FromItem.FunctionTable function
        && isCalledOnce(source, function)) {
      splicer.replaceSpan(span, planner.renderFunctionRows(function));
    } else if (!anchor.coversSource(source)) {
      splicer.replaceSpan(span, planner.getFetcher().renderFetchedTable(source, anchor));
      if (planner.usesExchange()) {
        source
            .listFiltersOfUnusedColumns()
            .forEach(filter -> splicer.replaceSpan(filter.span(), "true"));
      }
      if (block.groupsByPrimaryKey(source)) {
        // An intermediate result has no primary key, so the dependent columns must be grouped too.
        int groupByEnd = requireNonNull(requireNonNull(block.getSelect()).groupBySpan()).end();
        source
            .getGroupableColumns()
            .forEach(column -> splicer.insertText(groupByEnd, ", " + column.getSql()));
      }
    }
  }

  /** Tests for a volatile function in FROM whose arguments depend on no row. */
  private static boolean isCalledOnce(Source source, FromItem.FunctionTable function) {
    return Anchor.isVolatileFunction(source)
        && function.calls().stream()
            .noneMatch(call -> call.containsMatch(Expression.ColumnReference.class::isInstance));
  }

  private void addSubqueryEdits(Splicer splicer, Block subquery, Span span) {
    if (needsOwnPlan(subquery)) {
      splicer.replaceSpan(span, '(' + renderPlanned(subquery) + ')');
    } else {
      addEdits(splicer, subquery, part -> true);
    }
  }

  private String renderCommonTable(Source reference, Block body) {
    if (body.hasTrait(Trait.CORRELATED)) {
      throw SqlException.unsupported(
          "a WITH query that refers to an outer query is not supported across shards",
          "Write it as a subquery in FROM.");
    }
    String query = needsOwnPlan(body) ? renderPlanned(body) : renderBlock(body);
    // A plain subquery would run again for each row of a correlated reader, and could get a
    // reader's condition before its own.
    if (planner.findMaterialized(body) == null
        && !body.hasTrait(Trait.RECURSIVE)
        && planner.getAnalysis().isMaterialized(requireNonNull(body.getCommonTable()))) {
      query = "WITH kiloshard_entry AS MATERIALIZED (" + query + ") TABLE kiloshard_entry";
    }
    return "(%s) AS %s%s"
        .formatted(
            query,
            reference.getQualifier(),
            formatColumnList(reference.getColumns().stream().map(SourceColumn::getName)));
  }

  /** Shards must not each evaluate a subquery that could give them different results. */
  private boolean needsOwnPlan(Block subquery) {
    List<Source> sources = subquery.getSubtreeSources();
    if (subquery.hasTrait(Trait.CORRELATED)
        || planner.keepsSubqueriesInPlace() && !isScatter() && !planner.isMaterialized(subquery)) {
      return false;
    }
    // In place, it would lock rows only on the shards that the outer query needs.
    if (subquery.locksRows() && sources.stream().anyMatch(Source::isDistributed)) {
      return true;
    }
    if (sources.stream()
        .anyMatch(source -> source.isDistributed() && anchor.coversSource(source))) {
      return false;
    }
    return !sources.stream().allMatch(anchor::coversSource)
        || planner.isMaterialized(subquery)
        || (isScatter() && subquery.hasTrait(Trait.NONDETERMINISTIC));
  }

  private String renderPlanned(Block subquery) {
    if (!planner.isMaterialized(subquery) && (!isScatter() || computesFromTotals(subquery))) {
      Step step = planner.planQuery(subquery);
      if (!step.isScatter()
          && (!isScatter() || step.query().buckets().equals(BucketConstraint.NONE))) {
        return step.statement().sql();
      }
    }
    Intermediate rows = planner.materializeQuery(subquery);
    // An intermediate result has a column even if its query has none.
    return rows.formatQuery(
        subquery.getOutputs().isEmpty() ? List.of() : rows.getColumnNames(),
        index -> renderOutput(subquery, index));
  }

  /**
   * Tests for a query that computes an expression from one row of partial aggregates for each
   * shard. Inside a scatter, PostgreSQL evaluates that expression only if a row needs it.
   */
  private static boolean computesFromTotals(Block query) {
    Anchor queryAnchor = Anchor.chooseAnchor(query);
    return queryAnchor != null
        && query.hasTrait(Trait.AGGREGATED)
        && !query.hasTrait(Trait.NONDETERMINISTIC)
        && !query.hasTrait(Trait.INDIVISIBLE)
        && query.getGroupings().isEmpty()
        && query.getSubtreeSources().stream().allMatch(queryAnchor::coversSource)
        && query.getAggregates().stream()
            .allMatch(call -> !call.isDistinct() && SplitPlanner.isDecomposable(call))
        && query.getOutputTerms().stream()
            .anyMatch(term -> !query.getAggregates().contains(term.expression()));
  }

  /** Refers to an output in an intermediate result. An untyped literal must stay so in a UNION. */
  String renderOutput(Block block, int index) {
    if (!block.hasTrait(Trait.UNKNOWN_OUTPUTS)
        && index < block.getOutputs().size()
        && !block.isInGroupingSet(index)
        && block.getOutputs().get(index).term().expression()
            instanceof Expression.Literal literal) {
      return literal.span().getText(planner.getSql());
    }
    return Intermediate.formatColumn(index);
  }

  private void addFilters(Splicer splicer, Block block, List<Source> sources) {
    var predicates = new ArrayList<String>();
    var joinedTables = new ArrayList<Source>();
    for (Source source : sources) {
      if (anchor.tables().contains(source)) {
        predicates.addAll(source.getPushedFilters());
        if (filterParameter > 0 && source.isInAliasedJoin()) {
          Span table = source.getItem().span();
          splicer.insertText(table.start(), "(SELECT * FROM ");
          splicer.insertText(
              table.end(),
              " WHERE %s) AS %s"
                  .formatted(source.formatBucketFilter(filterParameter), source.getQualifier()));
        } else if (filterParameter > 0) {
          predicates.add(source.formatBucketFilter(filterParameter));
        }
        predicates.add(operandTable == null || operandTable == source ? "" : "false");
        predicates.add(condition);
      } else if (filterParameter > 0 && source.isDistributed() && anchor.coversSource(source)) {
        joinedTables.add(source);
      }
    }
    predicates.addAll(
        new JoinedTableFilters(splicer, joinedTables, filterParameter).addFilters(block));
    String filter =
        predicates.stream().filter(predicate -> !predicate.isEmpty()).collect(joining(" AND "));
    if (!filter.isEmpty()) {
      WhereClauses.extendClause(splicer, block, filter);
    }
  }
}
