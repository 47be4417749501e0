package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.Comparison;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.analysis.Term;
import io.kiloshard.sql.analysis.TermSignature;
import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.planner.exchange.PartitionHash;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.FunctionCall;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a SELECT whose groups or windows span buckets. The shards evaluate FROM and WHERE, and a
 * final query evaluates the other clauses over their rows. If every aggregate is decomposable, the
 * shards send one row of partial aggregates for each group instead.
 */
final class SplitPlanner {
  /** The aggregates that combine their own partial results. */
  private static final Set<String> SELF_COMBINING =
      Set.of(
          "sum",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "every",
          "bit_and",
          "bit_or",
          "bit_xor",
          "any_value",
          "range_agg",
          "range_intersect_agg");

  private static final Set<String> COUNTS = Set.of("count", "regr_count");

  /**
   * A column that the shards send.
   *
   * @param combiner the aggregate that combines its partial values, or null for a plain value
   */
  private record ShardColumn(Function<StepWriter, String> renderer, @Nullable String combiner) {}

  private final QueryPlanner planner;
  private final Block block;
  private final QueryBody.Select select;
  private final Anchor anchor;
  private final boolean aggregatesOnShards;
  private final List<ShardColumn> columns = new ArrayList<>();
  private final Map<TermSignature, Integer> valueIndexes = new HashMap<>();
  private final Set<TermSignature> groupedTerms = new HashSet<>();
  private final Set<Integer> dependentIndexes = new LinkedHashSet<>();
  private final Map<Span, Function<Intermediate, String>> replacements = new HashMap<>();
  private final Map<Integer, String> originalTypeNames = new HashMap<>();
  private boolean hasUngroupedColumn;

  /** The partial sums of variances, which are exact only if they have the type numeric. */
  private final List<Integer> exactSumIndexes = new ArrayList<>();

  /** The column whose distinct values each partition counts, or -1. */
  private int countedIndex = -1;

  private SplitPlanner(
      QueryPlanner planner, Block block, Anchor anchor, boolean aggregatesOnShards) {
    this.planner = planner;
    this.block = block;
    this.select = requireNonNull(block.getSelect());
    this.anchor = anchor;
    this.aggregatesOnShards = aggregatesOnShards;
  }

  /** Returns null if named columns cannot carry what the final query needs. */
  static @Nullable Step planSplit(QueryPlanner planner, Block block, Anchor anchor) {
    if (block.hasTrait(Trait.INDIVISIBLE) || block.hasTrait(Trait.UNKNOWN_OUTPUTS)) {
      return null;
    }
    if (block.hasTrait(Trait.AGGREGATED)
        && block.getAggregates().stream().allMatch(SplitPlanner::isDecomposable)) {
      var partial = new SplitPlanner(planner, block, anchor, true);
      partial.collectColumns();
      if (!partial.hasUngroupedColumn && !partial.hasNestedGroupings() && partial.hasExactSums()) {
        return partial.createSteps();
      }
    }
    var plain = new SplitPlanner(planner, block, anchor, false);
    plain.collectColumns();
    return plain.createSteps();
  }

  static boolean isDecomposable(FunctionCall aggregate) {
    String name = aggregate.getName();
    boolean isVariance =
        Variance.AGGREGATE_NAMES.contains(name)
            && aggregate.arguments().size() == 1
            && aggregate
                .arguments()
                .getFirst()
                .containsMatch(Expression.ColumnReference.class::isInstance);
    // The shards evaluate these arguments, and the FILTER of a DISTINCT aggregate, more than once.
    if ((name.equals("avg") || isVariance || aggregate.isDistinct() && aggregate.filter() != null)
        && aggregate.containsMatch(Functions::isVolatile)) {
      return false;
    }
    return aggregate.isDistinct()
        || (aggregate.orderBy().isEmpty()
            && (SELF_COMBINING.contains(name)
                || COUNTS.contains(name)
                || isVariance
                || List.of("avg", "grouping").contains(name)));
  }

  private boolean hasExactSums() {
    if (exactSumIndexes.isEmpty()) {
      return true;
    }
    List<ResultColumn> described =
        planner.getBuilder().describeColumns(planner.createScatter(anchor, this::renderShardQuery));
    return exactSumIndexes.stream()
        .allMatch(index -> described.get(index).typeOid() == TypeOids.NUMERIC);
  }

  private void collectColumns() {
    for (Block.Grouping grouping : block.getGroupings()) {
      Term term = grouping.term();
      if (aggregatesOnShards || term.column() != null) {
        addValue(term);
        // A constant stays in the final query, since grouping sets treat it differently from a
        // column.
        if (term.column() != null || term.containsMatch(SplitPlanner::variesByRow)) {
          groupedTerms.add(createSignature(term));
        }
      }
    }
    block.getGroupings().forEach(grouping -> collectTerm(grouping.term()));
    block.getOutputTerms().forEach(this::collectTerm);
    block.getDistinctTerms().forEach(this::collectTerm);
    block.getSortTerms().forEach(this::collectTerm);
    for (Window window : select.windows().values()) {
      window.getExpressions().forEach(expression -> collectExpression(expression, false));
    }
    if (select.having() != null) {
      collectExpression(select.having(), false);
    }
    if (columns.isEmpty()) {
      columns.add(
          aggregatesOnShards
              ? new ShardColumn(_ -> "count(*)", "sum")
              : new ShardColumn(_ -> "1", null));
    }
  }

  /**
   * In ROLLUP (n * 2, n), an output spelled {@code (n) * 2} would be computed from n, which is NULL
   * in other sets. Only a shard can match such spellings.
   */
  private boolean hasNestedGroupings() {
    return select.hasGroupingSets()
        && groupedTerms.stream()
            .anyMatch(outer -> groupedTerms.stream().anyMatch(outer::mayContain));
  }

  private static boolean variesByRow(Expression node) {
    return node instanceof Expression.ColumnReference
        || node instanceof Expression.Subquery
        || node instanceof FunctionCall;
  }

  private void collectTerm(Term term) {
    if (term.expression() != null) {
      collectExpression(term.expression(), false);
    } else {
      collectColumn(requireNonNull(term.column()), false);
    }
  }

  private void collectExpression(Expression expression, boolean isInAggregate) {
    Span span = expression.span();
    Term term = block.createTerm(expression);
    if (replacements.containsKey(span)) {
      return;
    }
    if (term.column() != null) {
      replaceByColumn(span, collectColumn(term.column(), isInAggregate));
    } else if (!groupedTerms.isEmpty() && groupedTerms.contains(createSignature(term))) {
      replaceByColumn(span, addValue(term));
    } else if (expression instanceof Expression.Subquery) {
      for (Map.Entry<Span, SourceColumn> reference : block.getReferences().entrySet()) {
        if (span.contains(reference.getKey())) {
          replaceByColumn(reference.getKey(), collectColumn(reference.getValue(), isInAggregate));
        }
      }
    } else if (expression instanceof FunctionCall call && Functions.isAggregate(call)) {
      collectAggregate(call);
    } else {
      expression.getChildren().forEach(child -> collectExpression(child, isInAggregate));
    }
  }

  /** A column of a table that is grouped by its primary key may be grouped as well. */
  private int collectColumn(SourceColumn column, boolean isInAggregate) {
    int index = addValue(new Term(null, column));
    if (block.hasTrait(Trait.AGGREGATED) && !isInAggregate && !isGrouped(column)) {
      if (block.groupsByPrimaryKey(column.getSource())) {
        dependentIndexes.add(index);
      } else {
        hasUngroupedColumn = true;
      }
    }
    return index;
  }

  private void collectAggregate(FunctionCall call) {
    String name = call.getName();
    if (!aggregatesOnShards || name.equals("grouping")) {
      call.getChildren().forEach(child -> collectExpression(child, !aggregatesOnShards));
    } else if (call.isDistinct() && !canSumDistinctCounts() && canCountInPartitions()) {
      countedIndex = addCountedValue(call.arguments().getFirst());
      replacements.put(
          call.span(),
          _ ->
              "coalesce(sum(%s)::pg_catalog.int8, 0)"
                  .formatted(Intermediate.formatColumn(countedIndex)));
    } else if (call.isDistinct() && !canSumDistinctCounts()) {
      call.getChildren()
          .forEach(
              child ->
                  collectDistinctInput(child, child.equals(call.filter()) ? null : call.filter()));
    } else if (name.equals("avg")) {
      // Multiplying by 1 turns real into double precision, in which avg accumulates.
      int sumIndex = addPartial(writer -> renderOverArgument(writer, "sum((%s) * 1)", call), "sum");
      int countIndex = addPartial(writer -> renderOverArgument(writer, "count(%s)", call), "sum");
      replacements.put(
          call.span(),
          rows ->
              "(%s / %s::numeric)"
                  .formatted(formatCombined(rows, sumIndex), formatCombined(rows, countIndex)));
    } else if (Variance.AGGREGATE_NAMES.contains(name)) {
      collectVariance(call);
    } else {
      boolean isCount = COUNTS.contains(name);
      int index =
          addPartial(writer -> writer.renderSpan(block, call.span()), isCount ? "sum" : name);
      String template = isCount ? "coalesce(%s, 0)" : "(%s)";
      replacements.put(call.span(), rows -> template.formatted(formatCombined(rows, index)));
    }
  }

  private void collectVariance(FunctionCall call) {
    int countIndex = addPartial(writer -> renderOverArgument(writer, "count(%s)", call), "sum");
    int sumIndex =
        addPartial(
            writer -> renderOverArgument(writer, "sum(%s)", call) + " * 1::pg_catalog.numeric",
            "sum");
    int squareIndex =
        addPartial(
            writer -> renderOverArgument(writer, "sum((%1$s)::pg_catalog.numeric * (%1$s))", call),
            "sum");
    exactSumIndexes.add(sumIndex);
    IntFunction<String> total = index -> "sum(" + Intermediate.formatColumn(index) + ")";
    replacements.put(
        call.span(),
        _ ->
            Variance.formatResult(
                call.getName(),
                total.apply(countIndex),
                total.apply(sumIndex),
                total.apply(squareIndex)));
  }

  /** Tests for an exchange in which all DISTINCT aggregates count the values of one expression. */
  private boolean canCountInPartitions() {
    List<FunctionCall> calls =
        block.getAggregates().stream().filter(FunctionCall::isDistinct).toList();
    return planner.usesExchange()
        && !select.hasGroupingSets()
        && calls.stream()
            .allMatch(
                call ->
                    call.getName().equals("count")
                        && call.filter() == null
                        && call.orderBy().isEmpty()
                        && !call.containsMatch(Functions::isVolatile)
                        && call.arguments()
                            .getFirst()
                            .containsMatch(Expression.ColumnReference.class::isInstance)
                        && !(call.arguments().getFirst() instanceof Expression.Operation row
                            && row.operator() == Expression.Operator.ROW))
        && calls.stream()
                .map(call -> createSignature(block.createTerm(call.arguments().getFirst())))
                .distinct()
                .count()
            == 1;
  }

  /** The column is separate from one by which the block groups, since it later holds a count. */
  private int addCountedValue(Expression input) {
    return valueIndexes.computeIfAbsent(
        new TermSignature(List.of(createSignature(block.createTerm(input)), "counted")),
        _ -> addPartial(writer -> writer.renderSpan(block, input.span()), null));
  }

  /**
   * Adds the step that replaces the counted values by their number. Equal values of a group meet in
   * one partition, so the counts of all partitions add up, and no task needs a whole group.
   */
  private Intermediate countInPartitions(Intermediate rows) {
    List<Integer> valueColumns = valueIndexes.values().stream().sorted().toList();
    List<PartitionHash.Key> keys = ResultPlanner.listKeys(rows, valueColumns);
    valueIndexes.values().remove(countedIndex);
    String sql =
        formatPartialQuery(
            index ->
                index == countedIndex
                    ? "count(DISTINCT " + Intermediate.formatColumn(index) + ")"
                    : formatCombined(rows, index),
            rows.formatRelation());
    Step step =
        planner
            .getBuilder()
            .createStep(sql, null, BucketConstraint.NONE, ShardStatement.Access.READ);
    if (!keys.isEmpty()) {
      planner.getExchange().setPartitionKeys(rows, keys);
      step = step.withPartitioning(Partitioning.of(rows));
    }
    return planner.getBuilder().addIntermediate(Binding.Role.PARTIAL_AGGREGATE, step);
  }

  /** One key lies in one bucket, so counts of distinct keys add up if no shard divides a group. */
  private boolean canSumDistinctCounts() {
    return !select.hasGroupingSets()
        && block.getAggregates().stream()
            .filter(FunctionCall::isDistinct)
            .allMatch(this::countsDistinctKeys);
  }

  private boolean countsDistinctKeys(FunctionCall call) {
    return call.getName().equals("count")
        && anchor.isKey(block.createTerm(call.arguments().getFirst()));
  }

  /**
   * The shards also group by the inputs of a DISTINCT aggregate, which keeps every value. An input
   * may fail on the rows that {@code filter} excludes, so it is NULL for those.
   */
  private void collectDistinctInput(Expression input, @Nullable Expression filter) {
    if (input instanceof Expression.Operation row && row.operator() == Expression.Operator.ROW) {
      row.operands().forEach(operand -> collectDistinctInput(operand, filter));
    } else if (input instanceof Expression.Literal) {
      if (valueIndexes.isEmpty()) {
        // Without GROUP BY, a shard that has no input row would still send one.
        addValue(block.createTerm(input));
      }
    } else {
      replaceByColumn(
          input.span(),
          filter == null ? addValue(block.createTerm(input)) : addFilteredValue(input, filter));
    }
  }

  private int addFilteredValue(Expression input, Expression filter) {
    return valueIndexes.computeIfAbsent(
        new TermSignature(
            List.of(
                createSignature(block.createTerm(filter)),
                createSignature(block.createTerm(input)))),
        _ ->
            addPartial(
                writer ->
                    "CASE WHEN %s THEN %s END"
                        .formatted(
                            writer.renderSpan(block, filter.span()),
                            writer.renderSpan(block, input.span())),
                null));
  }

  private String renderOverArgument(StepWriter writer, String template, FunctionCall call) {
    String text = template.formatted(writer.renderSpan(block, call.arguments().getFirst().span()));
    Expression filter = call.filter();
    return filter == null
        ? text
        : text + " FILTER (WHERE " + writer.renderSpan(block, filter.span()) + ')';
  }

  /** A column of a type without equality travels as text, by which a query can group. */
  private int addValue(Term term) {
    Column definition = term.column() == null ? null : term.column().findDefinition();
    boolean needsText =
        block.hasTrait(Trait.AGGREGATED) && definition != null && !Source.isGroupable(definition);
    int index =
        valueIndexes.computeIfAbsent(
            createSignature(term),
            _ ->
                addPartial(
                    writer ->
                        writer.renderTerm(block, term) + (needsText ? "::pg_catalog.text" : ""),
                    null));
    if (needsText) {
      originalTypeNames.put(index, requireNonNull(definition).typeName());
    }
    return index;
  }

  /** Refers to the value at {@code index} in the final query. */
  private String formatValue(int index) {
    String typeName = originalTypeNames.get(index);
    String column = Intermediate.formatColumn(index);
    return typeName == null ? column : "(" + column + "::" + typeName + ")";
  }

  private int addPartial(Function<StepWriter, String> renderer, @Nullable String combiner) {
    columns.add(new ShardColumn(renderer, combiner));
    return columns.size() - 1;
  }

  private void replaceByColumn(Span span, int index) {
    replacements.put(span, _ -> formatValue(index));
  }

  private boolean isGrouped(SourceColumn column) {
    return groupedTerms.contains(createSignature(new Term(null, column)));
  }

  private TermSignature createSignature(Term term) {
    return TermSignature.of(planner.getSql(), block, term);
  }

  private Step createSteps() {
    PlanBuilder builder = planner.getBuilder();
    var query = (Query) block.getStatement();
    Map<Integer, Term> keyTerms = planner.usesExchange() ? addPartitionTerms() : Map.of();
    Span locking = query.hasRowLimit() ? null : query.locking();
    if (locking != null) {
      planner.recordLocks(block, anchor);
    }
    Step scatter =
        planner.createScatter(
            anchor,
            locking == null ? ShardStatement.Access.READ : ShardStatement.Access.WRITE,
            this::renderShardQuery);
    Intermediate shardRows =
        builder.addIntermediate(
            aggregatesOnShards ? Binding.Role.PARTIAL_AGGREGATE : Binding.Role.GATHER,
            builder.concatenateRows(
                scatter, locking == null ? "" : locking.getText(planner.getSql())));
    Intermediate rows = countedIndex < 0 ? shardRows : countInPartitions(shardRows);
    if (aggregatesOnShards && !valueIndexes.isEmpty() && !planner.usesExchange()) {
      builder.setCombiner(
          formatPartialQuery(index -> formatCombined(rows, index), rows.formatRelation()));
    }
    List<PartitionHash.Key> keys = ResultPlanner.listKeys(rows, List.copyOf(keyTerms.keySet()));
    if (keys.isEmpty()) {
      return planner.createFinalStep(block, writer -> renderFinalQuery(writer, rows));
    }
    List<TermSignature> distinctTerms =
        block.getDistinctTerms().stream().map(this::createSignature).toList();
    return new ResultPlanner(planner, block)
        .planPartitions(
            rows,
            keys,
            keys.stream()
                .allMatch(
                    key ->
                        distinctTerms.contains(
                            createSignature(requireNonNull(keyTerms.get(key.columnIndex()))))),
            (writer, term) -> renderFinalTerm(writer, formatReplacements(rows), term),
            writer -> renderFinalInput(writer, rows));
  }

  /** Returns by column index the terms that are equal within each group and window partition. */
  private Map<Integer, Term> addPartitionTerms() {
    var termLists = new ArrayList<>(block.listWindowPartitions());
    if (block.hasTrait(Trait.AGGREGATED)) {
      termLists.addFirst(block.getGroupings().stream().map(Block.Grouping::term).toList());
    }
    var keyTerms = new LinkedHashMap<Integer, Term>();
    if (termLists.isEmpty()
        || block.getOutputs().isEmpty()
        || select.hasGroupingSets()
        || Stream.concat(block.getOutputTerms().stream(), block.getSortTerms().stream())
            .anyMatch(term -> term.containsMatch(Functions::returnsSet))) {
      return keyTerms;
    }
    for (Term term : termLists.getFirst()) {
      TermSignature signature = createSignature(term);
      if (!term.containsMatch(node -> needsWholeGroup(node) || Functions.returnsSet(node))
          && (term.column() != null || term.containsMatch(SplitPlanner::variesByRow))
          && termLists.stream()
              .allMatch(
                  terms -> terms.stream().map(this::createSignature).anyMatch(signature::equals))) {
        keyTerms.put(addValue(term), term);
      }
    }
    keyTerms.keySet().removeAll(originalTypeNames.keySet());
    return keyTerms;
  }

  private String renderShardQuery(StepWriter writer) {
    var input = new Span(select.from().getFirst().span().start(), select.whereEnd());
    return formatPartialQuery(
            index -> columns.get(index).renderer().apply(writer), writer.renderSpan(block, input))
        + renderGroupFilter(writer);
  }

  /** PostgreSQL applies a condition on grouped values before it evaluates the aggregates. */
  private String renderGroupFilter(StepWriter writer) {
    if (!aggregatesOnShards
        || select.having() == null
        || select.hasGroupingSets()
        || block.getGroupings().isEmpty()
        || !originalTypeNames.isEmpty()) {
      return "";
    }
    var conditions = new StringJoiner(") AND (", " HAVING (", ")").setEmptyValue("");
    Comparison.flattenOperands(select.having(), Expression.Operator.AND).stream()
        .filter(condition -> !condition.containsMatch(SplitPlanner::needsWholeGroup))
        .forEach(condition -> conditions.add(writer.renderSpan(block, condition.span())));
    return conditions.toString();
  }

  private static boolean needsWholeGroup(Expression node) {
    return node instanceof Expression.Subquery
        || Functions.isVolatile(node)
        || node instanceof FunctionCall call && Functions.isAggregate(call);
  }

  private String formatPartialQuery(IntFunction<String> columnFormatter, String input) {
    var groupBy = new StringJoiner(", ", " GROUP BY ", "").setEmptyValue("");
    if (aggregatesOnShards) {
      valueIndexes.values().stream()
          .sorted()
          .forEach(index -> groupBy.add(Integer.toString(index + 1)));
    }
    String items =
        IntStream.range(0, columns.size()).mapToObj(columnFormatter).collect(joining(", "));
    return "SELECT " + items + " FROM " + input + groupBy;
  }

  /** The cast undoes the widening of a second sum, from bigint to numeric. */
  private String formatCombined(Intermediate rows, int index) {
    String combiner = columns.get(index).combiner();
    String column = Intermediate.formatColumn(index);
    return combiner == null
        ? column
        : "%s(%s)::%s".formatted(combiner, column, rows.columns().get(index).typeName());
  }

  private Map<Span, String> formatReplacements(Intermediate rows) {
    var texts = new HashMap<Span, String>();
    replacements.forEach((span, formatter) -> texts.put(span, formatter.apply(rows)));
    return texts;
  }

  private String renderFinalTerm(StepWriter writer, Map<Span, String> texts, Term term) {
    return term.expression() == null
        ? formatValue(addValue(term))
        : writer.renderSpan(block, term.expression().span(), texts);
  }

  private String renderFinalQuery(StepWriter writer, Intermediate rows) {
    Map<Span, String> texts = formatReplacements(rows);
    Function<Term, String> termFormatter = term -> renderFinalTerm(writer, texts, term);
    var clauses = new ResultClauses(block, writer, termFormatter);
    List<String> values = block.getOutputTerms().stream().map(termFormatter).toList();
    return "SELECT "
        + clauses.formatDistinct()
        + Intermediate.formatSelectList(block.getOutputNames(), values::get)
        + " FROM "
        + renderFinalInput(writer, rows)
        + clauses.formatOrderBy()
        + clauses.formatRowRange();
  }

  private String renderFinalInput(StepWriter writer, Intermediate rows) {
    Map<Span, String> texts = formatReplacements(rows);
    var sql = new StringBuilder(rows.formatRelation());
    if (select.groupBySpan() != null) {
      var splicer = new Splicer(planner.getSql());
      for (Block.Grouping grouping : block.getGroupings()) {
        splicer.replaceSpan(
            grouping.span(),
            grouping.outputIndex() < 0
                ? renderFinalTerm(writer, texts, grouping.term())
                : Integer.toString(grouping.outputIndex() + 1));
      }
      sql.append(" GROUP BY ").append(splicer.renderSpan(select.groupBySpan()));
      dependentIndexes.forEach(index -> sql.append(", ").append(Intermediate.formatColumn(index)));
    }
    if (select.having() != null) {
      sql.append(" HAVING ").append(writer.renderSpan(block, select.having().span(), texts));
    }
    if (select.windowsSpan() != null) {
      sql.append(" WINDOW ").append(writer.renderSpan(block, select.windowsSpan(), texts));
    }
    return sql.toString();
  }
}
