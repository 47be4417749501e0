package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.analysis.Term;
import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.SelectItem;
import io.kiloshard.sql.syntax.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a block whose output rows the shards can compute. The proxy merges them as a stream where
 * it can; otherwise a final query applies DISTINCT, ORDER BY and LIMIT.
 */
final class ScatterPlanner {
  private final QueryPlanner planner;
  private final PlanBuilder builder;
  private final Block block;
  private final Query query;
  private final Anchor anchor;
  private boolean dropsDuplicates;

  ScatterPlanner(QueryPlanner planner, Block block, Anchor anchor) {
    this.planner = planner;
    this.builder = planner.getBuilder();
    this.block = block;
    this.query = (Query) block.getStatement();
    this.anchor = anchor;
  }

  /**
   * Returns null if the outputs cannot be sorted or deduplicated after the shards have computed
   * them.
   */
  @Nullable Step planScatter() {
    if (block.hasTrait(Trait.UNKNOWN_OUTPUTS)
        && (block.getSelect() == null || !query.orderBy().isEmpty())) {
      return null;
    }
    if (takesOperandsInOrder()) {
      return planOperands();
    }
    dropsDuplicates = canDropDuplicates();
    Step merged = planMerge();
    return merged != null || block.hasTrait(Trait.UNKNOWN_OUTPUTS) || expandsSetsAfterSorting()
        ? merged
        : planFinalQuery();
  }

  /**
   * Tests for an unsorted page of a UNION ALL, which PostgreSQL fills from the first operand on.
   */
  private boolean takesOperandsInOrder() {
    return anchor.tables().size() > 1
        && query.limit() != null
        && query.orderBy().isEmpty()
        && block.getDistinctTerms().isEmpty()
        && !block.getOutputs().isEmpty()
        && !block.hasTrait(Trait.TESTED_FOR_EXISTENCE)
        && !block.locksRows()
        && PlanBuilder.isTransferable(describeOutputs());
  }

  /** Reads the first rows of each operand in a step of its own. */
  private Step planOperands() {
    LimitClause range =
        query.offset() == null
            ? LimitClause.extractRange(query, builder.getParameterTypes())
            : null;
    var operands = new StringJoiner(" UNION ALL ");
    for (Source table : anchor.tables()) {
      Step scatter =
          planner.createScatter(
              anchor,
              writer ->
                  renderSelect(writer.withOperand(table), List.of())
                      + (range == null
                          ? ResultClauses.ofOrdinals(block, writer, List.of()).formatShardLimit()
                          : ""));
      Intermediate rows =
          builder.addIntermediate(
              Binding.Role.GATHER,
              requireNonNull(
                  builder.mergeRows(
                      scatter, List.of(), range == null ? LimitClause.ALL : range, "", null)));
      operands.add(rows.formatQuery(rows.getColumnNames(), Intermediate::formatColumn));
    }
    return planner.createFinalStep(
        block,
        writer -> operands + ResultClauses.ofOrdinals(block, writer, List.of()).formatRowRange());
  }

  private List<ResultColumn> describeOutputs() {
    return builder.describeColumns(
        planner.createScatter(anchor, writer -> renderSelect(writer, List.of())));
  }

  /** The outer query may convert the values before it compares them. */
  private boolean canDropDuplicates() {
    return block.hasTrait(Trait.IGNORES_DUPLICATES)
        && block.getDistinctTerms().isEmpty()
        && !query.hasRowLimit()
        && !block.locksRows()
        && describeOutputs().stream().allMatch(ResultColumn::hasStableEquality);
  }

  /** PostgreSQL does not evaluate the select list of such a query. */
  private boolean ignoresOutputs() {
    return block.hasTrait(Trait.TESTED_FOR_EXISTENCE)
        && !block.hasTrait(Trait.AGGREGATED)
        && !block.hasTrait(Trait.NONDETERMINISTIC)
        && block.getSortTerms().isEmpty()
        && block.getDistinctTerms().isEmpty()
        && block.getOutputTerms().stream()
            .noneMatch(term -> term.containsMatch(Functions::returnsSet));
  }

  /**
   * PostgreSQL calls the set-returning functions of a sorted query after ORDER BY and DISTINCT ON.
   */
  private boolean expandsSetsAfterSorting() {
    return !query.orderBy().isEmpty()
        && block.getOutputTerms().stream()
            .anyMatch(
                term ->
                    term.containsMatch(Functions::returnsSet)
                        && !block.getSortTerms().contains(term)
                        && !block.getDistinctTerms().contains(term));
  }

  private @Nullable Step planMerge() {
    LimitClause range =
        block.hasTrait(Trait.TESTED_FOR_EXISTENCE) && !query.hasRowLimit()
            ? LimitClause.FIRST_ROW
            : LimitClause.extractRange(query, builder.getParameterTypes());
    if (range == null
        || !planner.canMergeRows(block)
        || needsFinalDistinct()
        || sortsByVolatileOutput()) {
      return null;
    }
    String locking = query.locking() == null ? "" : query.locking().getText(planner.getSql());
    Intermediate candidates =
        locking.isEmpty() || !range.hasLimit() ? null : planLockCandidates(range);
    String condition =
        candidates == null
            ? ""
            : "(%s) IN (SELECT * FROM %s)"
                .formatted(formatRowIdentity(), candidates.formatRelation());
    boolean returnsOldKeys =
        !locking.isEmpty() && candidates == null && SnapshotSortKeys.isApplicable(block);
    Step scatter =
        planner.createScatter(
            anchor,
            locking.isEmpty() ? Access.READ : Access.WRITE,
            writer ->
                returnsOldKeys
                    ? SnapshotSortKeys.renderSelect(writer, block)
                    : renderSelect(
                        writer.withCondition(condition),
                        block.getSortTerms(),
                        candidates == null ? List.of() : List.of(formatRowIdentity())));
    Step merged = builder.mergeRows(scatter, query.orderBy(), range, locking, candidates);
    if (merged == null) {
      return null;
    }
    planner.recordLocks(block, anchor);
    if (candidates != null
        && block.getSources().stream().allMatch(ScatterPlanner::hasImmutableKey)) {
      merged = merged.withMerge(requireNonNull(merged.merge()).withImmutableKeys());
    }
    return !planner.usesExchange()
            && block.getSubtreeSources().size() == 1
            && !block.hasTrait(Trait.AGGREGATED)
        ? merged.asLookupOf(anchor.tables().getFirst())
        : merged;
  }

  private static boolean hasImmutableKey(Source source) {
    Table table = requireNonNull(source.getTable());
    RowIdentity identity = RowIdentity.findIdentity(table);
    return table.findPrimaryKey().filter(key -> !table.isDeferrable(key)).isPresent()
        && identity != null
        && identity.isImmutable();
  }

  /** With the LIMIT on each shard, every shard would lock that many rows. */
  private Intermediate planLockCandidates(LimitClause range) {
    Step scatter =
        planner.createScatter(
            anchor,
            writer ->
                "SELECT %s FROM %s"
                    .formatted(
                        Stream.concat(
                                Stream.of(formatRowIdentity()),
                                block.getSortTerms().stream()
                                    .map(term -> writer.renderTerm(block, term)))
                            .collect(joining(", ")),
                        renderInput(writer, requireNonNull(block.getSelect()))));
    Step merged = builder.mergeRows(scatter, query.orderBy(), range, "", null);
    if (merged == null || range.withTies()) {
      throw QueryPlanner.createLockError();
    }
    return builder.allocateParameters(Binding.Role.CANDIDATES, merged);
  }

  /** Returns the list of a row's bucket and the values that identify it within the bucket. */
  private String formatRowIdentity() {
    var columns = new ArrayList<String>();
    for (Source source : block.getSources()) {
      List<SourceColumn> key = source.getPrimaryKey();
      // An update changes the ctid, so that the row is found again only after later ones.
      boolean acceptsCtid = block.getSources().size() == 1 && query.orderBy().isEmpty();
      FromItem.Alias alias = source.getItem().alias();
      if (source.getTable() == null
          || (key.isEmpty() && !acceptsCtid)
          || (alias != null && !alias.columnNames().isEmpty())) {
        throw QueryPlanner.createLockError();
      }
      List<String> values = key.stream().map(SourceColumn::getSql).toList();
      if (key.isEmpty()) {
        // Each partition numbers its rows by itself.
        columns.add(
            source.getTable().hasTrait(Table.Trait.PARTITIONED)
                ? "ctid, tableoid::pg_catalog.int8"
                : "ctid");
      } else if (source.isNullable()) {
        // A NULL key would equal no candidate.
        columns.add("ROW(" + String.join(", ", values) + ")::pg_catalog.text");
      } else {
        columns.addAll(values);
      }
    }
    Source first = anchor.tables().getFirst();
    return "(%s)::int4, %s"
        .formatted(
            requireNonNull(first.getTable()).formatBucketExpression(first.getQualifier()),
            String.join(", ", columns));
  }

  private boolean needsFinalDistinct() {
    QueryBody.Select select = block.getSelect();
    return select != null
        && select.isDistinct()
        && (!select.distinctOn().isEmpty()
            || block.getDistinctTerms().stream().noneMatch(anchor::isKey));
  }

  /** A hidden copy of such an output would have another value than the visible one. */
  private boolean sortsByVolatileOutput() {
    List<Span> nondeterministicSubqueries =
        block.getNestedBlocks().stream()
            .filter(nested -> nested.block().hasTrait(Trait.NONDETERMINISTIC))
            .map(Block.Nested::span)
            .toList();
    Predicate<Expression> isVolatile =
        node -> Functions.isVolatile(node) || nondeterministicSubqueries.contains(node.span());
    return block.getSortTerms().stream()
        .anyMatch(term -> term.containsMatch(isVolatile) && block.getOutputTerms().contains(term));
  }

  private Step planFinalQuery() {
    var result = new ResultPlanner(planner, block);
    Step scatter =
        planner.createScatter(
            anchor,
            writer -> renderSelect(writer, result.getHiddenTerms()) + result.formatTopRows(writer));
    return result.finishRows(scatter, !needsFinalDistinct());
  }

  /** Renders the block without ORDER BY and LIMIT, with {@code hidden} after its outputs. */
  private String renderSelect(StepWriter writer, List<Term> hidden) {
    return renderSelect(writer, hidden, List.of());
  }

  private String renderSelect(StepWriter writer, List<Term> hidden, List<String> trailingItems) {
    var items = new ArrayList<String>();
    QueryBody.Select select = block.getSelect();
    String input;
    if (select == null) {
      List<String> columns =
          block.getOutputTerms().stream().map(term -> writer.renderTerm(block, term)).toList();
      items.add(Intermediate.formatSelectList(block.getOutputNames(), columns::get));
      input =
          "(%s) u(%s)"
              .formatted(writer.renderSpan(block, query.body().span()), String.join(", ", columns));
    } else {
      for (SelectItem item : ignoresOutputs() ? List.<SelectItem>of() : select.items()) {
        items.add(select.isTableCommand() ? "*" : writer.renderSpan(block, item.span()));
      }
      input = renderInput(writer, select);
    }
    if (items.isEmpty() && !planner.isRoot(block)) {
      // An intermediate result needs a column to have a row count.
      items.add("1");
    }
    for (int index = 0; index < hidden.size(); index++) {
      items.add(writer.renderTerm(block, hidden.get(index)) + " AS kiloshard_sort_" + (index + 1));
    }
    items.addAll(trailingItems);
    String distinct = ResultClauses.ofOrdinals(block, writer, hidden).formatDistinct();
    if (distinct.isEmpty() && dropsDuplicates) {
      distinct = "DISTINCT ";
    }
    return "SELECT " + distinct + String.join(", ", items) + " FROM " + input;
  }

  private String renderInput(StepWriter writer, QueryBody.Select select) {
    return writer.renderSpan(
        block, new Span(select.from().getFirst().span().start(), select.span().end()));
  }
}
