package io.kiloshard.sql.planner;

import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.Term;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The table whose buckets divide a block's FROM and WHERE: each input row derives from exactly one
 * of its rows. Tables that are joined to it within buckets are read in place, so the anchor's
 * bucket filter alone selects the result.
 *
 * @param tables one table, or one for each operand of a UNION ALL
 * @param partitioning null unless partitions of intermediate results divide the block instead
 */
record Anchor(List<Source> tables, @Nullable Partitioning partitioning) {
  /** Stands for a step that runs on one shard, where no distributed table is complete. */
  static final Anchor NONE = new Anchor(List.of());

  Anchor(List<Source> tables) {
    this(tables, null);
  }

  static Anchor ofPartitions(Partitioning partitioning) {
    return new Anchor(List.of(), partitioning);
  }

  /** Tests whether a step with this anchor runs more than once. */
  boolean isScatter() {
    return !tables.isEmpty() || partitioning != null;
  }

  /** Tests whether one execution of the step has all rows with one value of {@code term}. */
  boolean isKey(Term term) {
    return partitioning == null
        ? term.isKeyOf(tables.getFirst())
        : term.column() != null && partitioning.keyColumns().contains(term.column());
  }

  /** Returns the anchor that leaves the least data to move, or null if the block has none. */
  static @Nullable Anchor chooseAnchor(Block block) {
    return block.getSubtreeSources().stream().anyMatch(Anchor::isVolatileFunction)
        ? null
        : chooseBest(block, findCandidates(block));
  }

  /** PostgreSQL calls a function in FROM once, whereas each shard would call it again. */
  static boolean isVolatileFunction(Source source) {
    return source.getItem() instanceof FromItem.FunctionTable function
        && function.calls().stream().anyMatch(call -> call.containsMatch(Functions::isVolatile));
  }

  /** Tests whether a step with this anchor finds all relevant rows of {@code source} in place. */
  boolean coversSource(Source source) {
    return source.isDistributed()
        ? tables.stream().anyMatch(source::isColocatedWith)
        : !isScatter()
            || !source.isHome()
                && (partitioning == null || !partitioning.sources().contains(source));
  }

  /** Tests whether a step with this anchor reads in place every table that {@code block} locks. */
  boolean coversLocks(Block block) {
    return block.getSources().stream()
        .filter(Source::isLocked)
        .allMatch(source -> source.getSubquery() == null && coversSource(source));
  }

  boolean groupsWithinBuckets(Block block) {
    return block.getSelect() == null || block.groupsByKey(this::isKey) && canGroupMovedRows(block);
  }

  /**
   * A table that is sent to the shards has no primary key there, so each column must be grouped.
   */
  private boolean canGroupMovedRows(Block block) {
    return block.getSources().stream()
        .noneMatch(source -> !coversSource(source) && block.selectsUngroupableColumn(source));
  }

  static @Nullable Anchor chooseBest(Block block, List<Anchor> candidates) {
    Comparator<Anchor> byCoveredCount =
        Comparator.comparingLong(
            anchor -> block.getSubtreeSources().stream().filter(anchor::coversSource).count());
    return candidates.stream()
        .max(
            Comparator.<Anchor, Boolean>comparing(anchor -> anchor.coversLocks(block))
                .thenComparing(byCoveredCount)
                .thenComparing(anchor -> !anchor.isLookupTarget())
                .thenComparing(anchor -> anchor.groupsWithinBuckets(block)))
        .orElse(null);
  }

  /** A table that another refers to by its key is usually the smaller, and so the one to move. */
  private boolean isLookupTarget() {
    for (Source.Lookup lookup : tables.getFirst().getLookups()) {
      Source partner = lookup.partner().getSource();
      if (lookup.column().getKey() != null && partner != null && !coversSource(partner)) {
        return true;
      }
    }
    return false;
  }

  static List<Anchor> findCandidates(Block block) {
    if (block.getStatement() instanceof Query query
        && query.body() instanceof QueryBody.SetOperation operation) {
      return operation.isUnionAll() && !block.hasTrait(Trait.RECURSIVE)
          ? findUnionCandidate(block, operation)
          : List.of();
    }
    var candidates = new ArrayList<Anchor>();
    for (Source source : block.getSources()) {
      Block subquery = source.getSubquery();
      if (source.isNullable()) {
        continue;
      }
      if (source.isDistributed()) {
        candidates.add(new Anchor(List.of(source)));
      } else if (subquery != null
          && (subquery.getSortTerms().isEmpty() || ignoresInputOrder(block))) {
        candidates.addAll(findDividingCandidates(subquery));
      }
    }
    return candidates;
  }

  /** PostgreSQL keeps a subquery's order, and queries such as json_agg over it rely on that. */
  static boolean ignoresInputOrder(Block block) {
    return block.hasTrait(Trait.AGGREGATED)
        ? block.getAggregates().stream().allMatch(SplitPlanner::isDecomposable)
        : !block.getSortTerms().isEmpty() && !block.hasWindows();
  }

  /** Returns the candidates whose buckets also divide the block's result. */
  private static List<Anchor> findDividingCandidates(Block block) {
    if (((Query) block.getStatement()).hasRowLimit()
        || block.isEvaluatedOnce()
        || block.locksRows()
        || block.hasTrait(Trait.WRITES_HOME)) {
      return List.of();
    }
    return findCandidates(block).stream()
        .filter(
            anchor -> block.getSelect() == null || block.isPartitionedBy(anchor.tables.getFirst()))
        .filter(anchor -> anchor.canGroupMovedRows(block))
        .toList();
  }

  private static List<Anchor> findUnionCandidate(Block block, QueryBody.SetOperation operation) {
    var tables = new ArrayList<Source>();
    for (Block.Nested operand : block.getNestedBlocks().subList(0, operation.operands().size())) {
      Anchor anchor = chooseBest(operand.block(), findDividingCandidates(operand.block()));
      if (anchor == null || !operand.block().getSortTerms().isEmpty()) {
        return List.of();
      }
      tables.addAll(anchor.tables);
    }
    return List.of(new Anchor(tables));
  }
}
