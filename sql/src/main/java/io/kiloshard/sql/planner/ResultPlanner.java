package io.kiloshard.sql.planner;

import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Term;
import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.planner.exchange.PartitionHash;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a block's DISTINCT, ORDER BY and LIMIT to rows that several shards or partitions compute.
 * Those rows have the block's outputs, and then its other distinct and sort terms.
 */
final class ResultPlanner {
  private final QueryPlanner planner;
  private final PlanBuilder builder;
  private final Block block;
  private final Query query;
  private final List<Term> hiddenTerms;

  ResultPlanner(QueryPlanner planner, Block block) {
    this.planner = planner;
    this.block = block;
    builder = planner.getBuilder();
    query = (Query) block.getStatement();
    List<Term> outputs = block.getOutputTerms();
    hiddenTerms =
        Stream.concat(block.getDistinctTerms().stream(), block.getSortTerms().stream())
            .filter(term -> !outputs.contains(term))
            .distinct()
            .toList();
  }

  List<Term> getHiddenTerms() {
    return hiddenTerms;
  }

  /** Returns the clauses after which one shard or partition has only rows that can matter. */
  String formatTopRows(StepWriter writer) {
    ResultClauses clauses = ResultClauses.ofOrdinals(block, writer, hiddenTerms);
    String limit = clauses.formatShardLimit();
    return (!limit.isEmpty() || hasDistinctOn() ? clauses.formatOrderBy() : "") + limit;
  }

  /** {@code isDistinct} tells whether no two executions of {@code scatter} have equal rows. */
  Step finishRows(Step scatter, boolean isDistinct) {
    Intermediate rows =
        builder.addIntermediate(Binding.Role.GATHER, builder.concatenateRows(scatter));
    if (!block.getDistinctTerms().isEmpty() && !hasDistinctOn()) {
      builder.setDistinctCombiner();
    }
    List<PartitionHash.Key> keys =
        isDistinct || !planner.usesExchange()
            ? List.of()
            : listKeys(rows, block.getDistinctTerms().stream().map(this::findColumnIndex).toList());
    if (!keys.isEmpty()) {
      return planPartitions(
          rows,
          keys,
          true,
          (_, term) -> Intermediate.formatColumn(findColumnIndex(term)),
          _ -> rows.formatRelation());
    }
    List<String> names = rows.getColumnNames().subList(0, block.getOutputs().size());
    return planner.createFinalStep(
        block,
        writer -> {
          var clauses =
              new ResultClauses(
                  block, writer, term -> Intermediate.formatColumn(findColumnIndex(term)));
          return "SELECT "
              + clauses.formatDistinct()
              + Intermediate.formatSelectList(names, index -> writer.renderOutput(block, index))
              + " FROM "
              + rows.formatRelation()
              + clauses.formatOrderBy()
              + clauses.formatRowRange();
        });
  }

  /** Returns those of the columns of {@code rows} that have a hash. */
  static List<PartitionHash.Key> listKeys(Intermediate rows, List<Integer> columnIndexes) {
    var keys = new ArrayList<PartitionHash.Key>();
    for (int index : columnIndexes.stream().distinct().toList()) {
      PartitionHash hash = PartitionHash.findHash(List.of(rows.columns().get(index)));
      if (hash != null) {
        keys.add(new PartitionHash.Key(index, hash));
      }
    }
    return keys;
  }

  /**
   * Plans the block over each partition of {@code rows}, which must hold whole groups and windows.
   *
   * @param hasDistinctKeys whether each of {@code keys} is one of the block's distinct terms
   * @param inputRenderer renders the clauses from FROM to WINDOW, without the first keyword
   */
  Step planPartitions(
      Intermediate rows,
      List<PartitionHash.Key> keys,
      boolean hasDistinctKeys,
      BiFunction<StepWriter, Term, String> termRenderer,
      Function<StepWriter, String> inputRenderer) {
    planner.getExchange().setPartitionKeys(rows, keys);
    Anchor anchor = Anchor.ofPartitions(Partitioning.of(rows));
    List<Term> terms =
        Stream.concat(block.getOutputTerms().stream(), hiddenTerms.stream()).toList();
    List<String> names =
        Stream.concat(
                block.getOutputNames().stream(), hiddenTerms.stream().map(_ -> "kiloshard_sort"))
            .toList();
    Function<StepWriter, String> selectRenderer =
        writer ->
            "SELECT "
                + ResultClauses.ofOrdinals(block, writer, hiddenTerms).formatDistinct()
                + Intermediate.formatSelectList(
                    names, index -> termRenderer.apply(writer, terms.get(index)))
                + " FROM "
                + inputRenderer.apply(writer);
    boolean isDistinct = hasDistinctKeys || block.getDistinctTerms().isEmpty();
    Step merged = isDistinct ? planMerge(anchor, selectRenderer, terms) : null;
    return merged != null
        ? merged
        : finishRows(
            planner.createScatter(
                anchor, writer -> selectRenderer.apply(writer) + formatTopRows(writer)),
            isDistinct);
  }

  /** The outer query copies the sort columns, so that a volatile one is evaluated once. */
  private @Nullable Step planMerge(
      Anchor anchor, Function<StepWriter, String> selectRenderer, List<Term> terms) {
    LimitClause range = LimitClause.extractRange(query, builder.getParameterTypes());
    if (range == null || !planner.canMergeRows(block)) {
      return null;
    }
    List<String> columns = ExchangeGraph.listNames(terms);
    var items =
        new StringBuilder(Intermediate.formatSelectList(block.getOutputNames(), columns::get));
    block
        .getSortTerms()
        .forEach(term -> items.append(", ").append(columns.get(findColumnIndex(term))));
    Step step =
        planner.createScatter(
            anchor,
            writer ->
                "SELECT %s FROM (%s%s) q(%s)"
                    .formatted(
                        items,
                        selectRenderer.apply(writer),
                        hasDistinctOn()
                            ? ResultClauses.ofOrdinals(block, writer, hiddenTerms).formatOrderBy()
                            : "",
                        String.join(", ", columns)));
    return builder.mergeRows(step, query.orderBy(), range, "", null);
  }

  private int findColumnIndex(Term term) {
    int index = block.findOutputIndex(term);
    index = index >= 0 ? index : block.getOutputTerms().indexOf(term);
    return index >= 0 ? index : block.getOutputs().size() + hiddenTerms.indexOf(term);
  }

  private boolean hasDistinctOn() {
    QueryBody.Select select = block.getSelect();
    return select != null && !select.distinctOn().isEmpty();
  }
}
