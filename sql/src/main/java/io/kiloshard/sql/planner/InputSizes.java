package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.ChooseExchangeNode;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Query;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Estimates the bytes of a statement's tables and subqueries from the shards' statistics. */
final class InputSizes {
  private static final long ONE_ROW_BYTES = 64;

  private final QueryPlanner planner;
  private final ChooseExchangeNode.Costs costs;
  private final Map<JoinInput, Long> estimates = new HashMap<>();

  InputSizes(QueryPlanner planner, ChooseExchangeNode.Costs costs) {
    this.planner = planner;
    this.costs = costs;
  }

  long getMaxBroadcastBytes() {
    return costs.maxBroadcastBytes();
  }

  long sumBytes(Collection<JoinInput> inputs) {
    return inputs.stream().mapToLong(this::estimateBytes).sum();
  }

  long estimateBytes(JoinInput input) {
    Long byteCount = estimates.get(input);
    if (byteCount == null) {
      Block subquery = input.subquery();
      byteCount =
          Math.max(
              subquery == null
                  ? estimateStep(
                      planner.getFetcher().createLocalStep(requireNonNull(input.source())))
                  : estimateSubquery(subquery),
              ONE_ROW_BYTES);
      estimates.put(input, byteCount);
    }
    return byteCount;
  }

  /** One shard finds only some matches of a join across buckets, so it would estimate too few. */
  private long estimateSubquery(Block subquery) {
    if (subquery.hasTrait(Trait.AGGREGATED) && subquery.getGroupings().isEmpty()) {
      return ONE_ROW_BYTES;
    }
    List<Source> sources = subquery.getSubtreeSources();
    Anchor anchor = Anchor.chooseAnchor(subquery);
    boolean isLocal =
        anchor != null
            && sources.stream().filter(Source::isDistributed).allMatch(anchor::coversSource);
    if (sources.stream().anyMatch(InputSizes::refersToCommonTable)
        || !isLocal && ((Query) subquery.getStatement()).limit() == null) {
      return sumBytes(JoinInput.listInputs(subquery, Anchor.NONE));
    }
    return estimateStep(
        planner
            .getBuilder()
            .createStep(
                subquery.getStatement().span().getText(planner.getSql()),
                null,
                sources.stream().anyMatch(Source::isDistributed)
                    ? BucketConstraint.ALL
                    : BucketConstraint.HOME,
                Access.READ));
  }

  private static boolean refersToCommonTable(Source source) {
    return source.getItem() instanceof FromItem.TableReference && source.getTable() == null;
  }

  private long estimateStep(Step step) {
    return costs.estimator().applyAsLong(step.query());
  }
}
