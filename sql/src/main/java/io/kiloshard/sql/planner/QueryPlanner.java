package io.kiloshard.sql.planner;

import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.ColumnNames;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.ChooseExchangeNode;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Span;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Plans the uncorrelated blocks of one statement, recursively. A block with an anchor is scattered
 * and then finished on one shard. Any other block runs on one shard over the rows of its parts.
 */
final class QueryPlanner {
  private final Analysis analysis;
  private final PlanBuilder builder;
  private final boolean broadcastsTables;
  private final TableFetcher fetcher = new TableFetcher(this);
  private final Map<Block, Step> plannedBlocks = new HashMap<>();
  private final Set<Span> blocksLockedInPlace = new HashSet<>();
  private final Map<Block, Intermediate> materializedBlocks = new HashMap<>();
  private final Map<Span, Block> evaluatedCommonTables = new HashMap<>();
  private final Map<Span, Intermediate> functionResults = new HashMap<>();
  private boolean keepsSubqueriesInPlace;
  private @Nullable ExchangeGraph exchange;
  private @Nullable JoinDistributor distributor;

  /**
   * Creates a planner.
   *
   * @param broadcastsTables whether a join across buckets sends the other tables to the anchor's
   *     shards. If false, it gathers both sides on one shard
   */
  QueryPlanner(Analysis analysis, PlanBuilder builder, boolean broadcastsTables) {
    this.analysis = analysis;
    this.builder = builder;
    this.broadcastsTables = broadcastsTables;
  }

  Analysis getAnalysis() {
    return analysis;
  }

  String getSql() {
    return analysis.sql();
  }

  PlanBuilder getBuilder() {
    return builder;
  }

  TableFetcher getFetcher() {
    return fetcher;
  }

  /** Makes a step on one shard read the tables of its subqueries, and not their results. */
  void keepSubqueriesInPlace() {
    keepsSubqueriesInPlace = true;
  }

  boolean keepsSubqueriesInPlace() {
    return keepsSubqueriesInPlace;
  }

  /** Makes the intermediate results stay in the agents, where steps can read them by partition. */
  void useExchange(ChooseExchangeNode.Costs costs) {
    builder.useExchange();
    exchange = new ExchangeGraph(builder);
    distributor = new JoinDistributor(this, costs);
  }

  boolean usesExchange() {
    return exchange != null;
  }

  JoinDistributor getDistributor() {
    return requireNonNull(distributor);
  }

  ExchangeGraph getExchange() {
    return requireNonNull(exchange);
  }

  /**
   * Tests whether the proxy can apply the block's order and range. It sees no row of an exchange.
   */
  boolean canMergeRows(Block block) {
    var query = (Query) block.getStatement();
    return exchange == null || isRoot(block) || query.orderBy().isEmpty() && !query.hasRowLimit();
  }

  boolean isRoot(Block block) {
    return block == analysis.root();
  }

  /** Returns the step that yields the block's result, after adding the steps that it reads. */
  Step planQuery(Block block) {
    Step step = plannedBlocks.get(block);
    if (step == null) {
      Anchor anchor =
          distributor == null ? Anchor.chooseAnchor(block) : distributor.distributeBlock(block);
      step = anchor == null ? null : planAnchored(block, anchor);
      if (step == null) {
        step = planOnOneShard(block);
      }
      plannedBlocks.put(block, step);
    }
    return step;
  }

  /** A locking clause has no effect on an intermediate result, so it must be part of a scatter. */
  void checkLocks() {
    if (!analysis.lockingBlocks().stream()
        .allMatch(block -> blocksLockedInPlace.contains(block.getStatement().span()))) {
      throw createLockError();
    }
  }

  /**
   * Accepts the locking clause of {@code block} if a step with {@code anchor} has all its tables.
   */
  void recordLocks(Block block, Anchor anchor) {
    if (anchor.coversLocks(block)) {
      blocksLockedInPlace.add(block.getStatement().span());
    }
  }

  static SqlException createLockError() {
    return SqlException.unsupported(
        "FOR UPDATE or FOR SHARE is not supported here across shards",
        "Select the keys first, then lock the rows by key.");
  }

  Step planOnOneShard(Block block) {
    return createFinalStep(block, writer -> writer.renderBlock(block));
  }

  /** Tests whether every step must read the block's rows from one intermediate result. */
  boolean isMaterialized(Block block) {
    return block.isEvaluatedOnce() || materializedBlocks.containsKey(block);
  }

  @Nullable Intermediate findMaterialized(Block block) {
    return materializedBlocks.get(block);
  }

  Intermediate materializeQuery(Block reference) {
    Block block =
        reference.isEvaluatedOnce()
            ? evaluatedCommonTables.computeIfAbsent(reference.getStatement().span(), _ -> reference)
            : reference;
    Intermediate rows = materializedBlocks.get(block);
    if (rows == null) {
      rows = builder.addIntermediate(Binding.Role.SUBQUERY, planQuery(block));
      if (block.hasTrait(Block.Trait.IGNORES_DUPLICATES)
          && rows.columns().stream().allMatch(ResultColumn::hasStableEquality)) {
        builder.setDistinctCombiner();
      }
      materializedBlocks.put(block, rows);
    }
    materializedBlocks.put(reference, rows);
    return rows;
  }

  /** Returns the FROM entry that replaces {@code function} by the rows of one call. */
  String renderFunctionRows(FromItem.FunctionTable function) {
    if (function.calls().stream()
        .anyMatch(call -> call.containsMatch(Expression.Subquery.class::isInstance))) {
      throw SqlException.unsupported(
          "a volatile function in FROM with a subquery as its argument is not supported across shards",
          "Call it in a WITH query.");
    }
    Intermediate rows =
        functionResults.computeIfAbsent(
            function.span(),
            span ->
                builder.addIntermediate(
                    Binding.Role.SUBQUERY,
                    builder.createStep(
                        "SELECT * FROM " + span.getText(getSql()),
                        null,
                        BucketConstraint.NONE,
                        Access.READ)));
    String name =
        function.alias() != null
            ? function.getVisibleName()
            : ColumnNames.getImplicitName(function.calls().getFirst());
    return "(%s) AS %s"
        .formatted(
            rows.formatQuery(rows.getColumnNames(), Intermediate::formatColumn),
            quoteIdentifier(name));
  }

  Step createScatter(Anchor anchor, Function<StepWriter, String> renderer) {
    return createScatter(anchor, Access.READ, renderer);
  }

  /** The first rendering adds the earlier steps, which fixes the number of the bitmap parameter. */
  Step createScatter(Anchor anchor, Access access, Function<StepWriter, String> renderer) {
    String sql = renderer.apply(new StepWriter(this, anchor, 0));
    if (anchor.partitioning() != null) {
      builder.checkNoOidInput(sql);
      return builder
          .createStep(sql, null, BucketConstraint.NONE, access)
          .withPartitioning(anchor.partitioning());
    }
    int filterParameter = builder.getParameterTypes().length + 1;
    String filteredSql = renderer.apply(new StepWriter(this, anchor, filterParameter));
    builder.checkNoOidInput(sql);
    BucketConstraint buckets =
        BucketConstraint.createUnion(anchor.tables().stream().map(fetcher::findBuckets).toList());
    return builder.createStep(sql, filteredSql, buckets, access);
  }

  /** Creates a step that evaluates the rest of {@code block} on one shard. */
  Step createFinalStep(Block block, Function<StepWriter, String> renderer) {
    String sql = renderer.apply(new StepWriter(this, Anchor.NONE, 0));
    boolean needsHome =
        analysis.hasFeature(Analysis.Feature.PREFERS_HOME)
            || block.getSubtreeSources().stream().anyMatch(Source::isHome);
    return builder.createStep(
        sql, null, needsHome ? BucketConstraint.HOME : BucketConstraint.NONE, Access.READ);
  }

  private @Nullable Step planAnchored(Block block, Anchor anchor) {
    // The columns of a system relation are unknown, so it is always read in place.
    boolean joinsSystemRelation =
        block.getSources().stream()
            .anyMatch(source -> source.isHome() && source.getTable() == null);
    if (joinsSystemRelation || (!broadcastsTables && joinsAcrossBuckets(block, anchor))) {
      return null;
    }
    if (block.getSelect() == null
        || anchor.groupsWithinBuckets(block) && !block.hasTrait(Block.Trait.WRITES_HOME)) {
      return new ScatterPlanner(this, block, anchor).planScatter();
    }
    return SplitPlanner.planSplit(this, block, anchor);
  }

  private static boolean joinsAcrossBuckets(Block block, Anchor anchor) {
    return block.getSubtreeSources().stream()
        .anyMatch(source -> !anchor.coversSource(source) && !source.getLookups().isEmpty());
  }
}
