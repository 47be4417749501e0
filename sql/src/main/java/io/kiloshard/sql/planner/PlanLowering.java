package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.CacheablePage;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.LimitNode;
import io.kiloshard.sql.plan.LockRowsNode;
import io.kiloshard.sql.plan.LookupJoinNode;
import io.kiloshard.sql.plan.MergeSortNode;
import io.kiloshard.sql.plan.ModifyNode;
import io.kiloshard.sql.plan.PartitionFilter;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.PlanningContext;
import io.kiloshard.sql.plan.RouteNode;
import io.kiloshard.sql.plan.RowSourceNode;
import io.kiloshard.sql.plan.ScatterNode;
import io.kiloshard.sql.plan.ShardQuery;
import io.kiloshard.sql.plan.WithNode;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the steps of a distributed plan into a tree of nodes. */
record PlanLowering(
    int[] parameterTypes,
    BitSet singleUseParameters,
    @Nullable PartitionFilter partition,
    PlanningContext context) {
  /** Returns the value for {@link ShardQuery#singleUseParameters}. */
  static BitSet findSingleUseParameters(Analysis analysis) {
    var used = new BitSet();
    var repeated = new BitSet();
    if (analysis.root().getSubtreeSources().size() == 1) {
      for (Token token : Lexer.tokenize(analysis.sql())) {
        if (token.kind() == TokenKind.PARAMETER) {
          int index = Integer.parseInt(token.value()) - 1;
          (used.get(index) ? repeated : used).set(index);
        }
      }
    }
    used.andNot(repeated);
    return used;
  }

  /** The page {@code cacheable} applies only to a plan of one step. */
  PlanNode createTree(DistributedPlan plan, @Nullable CacheablePage cacheable) {
    if (plan.intermediates().isEmpty()) {
      return createNode(plan.lastStep(), cacheable);
    }
    List<Binding> bindings = plan.intermediates().stream().map(this::createBinding).toList();
    PlanNode body = createNode(plan.lastStep(), null);
    DistributedPlan.Prefix prefix = plan.prefix();
    if (prefix == null) {
      return new WithNode(bindings, body);
    }
    Intermediate driver = plan.intermediates().getFirst();
    return new LookupJoinNode(
        new Binding(
            driver.role(), prefix.rows(), driver.columns(), driver.firstParameterIndex(), null),
        new WithNode(bindings.subList(1, bindings.size()), body),
        prefix.page(),
        parameterTypes);
  }

  private Binding createBinding(Intermediate rows) {
    Step combiner = rows.combiner();
    return new Binding(
        rows.role(),
        createNode(rows.step(), null),
        rows.columns(),
        rows.firstParameterIndex(),
        combiner == null ? null : createNode(combiner, null));
  }

  /** The parent node decides how many rows it reads. */
  private Binding createUnlimitedBinding(Intermediate rows) {
    return new Binding(
        rows.role(),
        createRowSource(rows.step(), null),
        rows.columns(),
        rows.firstParameterIndex(),
        null);
  }

  private PlanNode createNode(Step step, @Nullable CacheablePage cacheable) {
    Merge merge = step.merge();
    if (merge == null) {
      return step.isScatter()
          ? new ModifyNode(createQuery(step))
          : new RouteNode(createQuery(step), null, null, false);
    }
    RowSourceNode rows = createRowSource(step, cacheable);
    if (merge.lockCandidates() != null) {
      return new LockRowsNode(
          createUnlimitedBinding(merge.lockCandidates()),
          rows,
          merge.range(),
          Lexer.tokenize(merge.locking()).stream().anyMatch(token -> token.is("locked")),
          merge.hasImmutableKeys());
    }
    return merge.range().equals(LimitClause.ALL) ? rows : new LimitNode(rows, merge.range());
  }

  private RowSourceNode createRowSource(Step step, @Nullable CacheablePage cacheable) {
    Merge merge = requireNonNull(step.merge());
    var scatter =
        new ScatterNode(
            createQuery(step),
            merge.visibleColumnCount(),
            merge.locking(),
            step.isLookup(),
            step.isLookup() && merge.sortKeys().isEmpty() && merge.locking().isEmpty()
                ? PartitionLookupPlanner.planPage(step.statement(), context)
                : null,
            partition);
    return merge.sortKeys().isEmpty()
        ? scatter
        : new MergeSortNode(scatter, merge.sortKeys(), cacheable);
  }

  private ShardQuery createQuery(Step step) {
    ShardQuery query = step.query();
    return new ShardQuery(
        query.statement(),
        query.buckets(),
        parameterTypes,
        query.usedParameters(),
        singleUseParameters);
  }
}
