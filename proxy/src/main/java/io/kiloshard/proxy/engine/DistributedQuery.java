package io.kiloshard.proxy.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.proxy.engine.paging.ScatterPlan;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.plan.CacheablePage;
import io.kiloshard.sql.plan.DistributedPlan;
import io.kiloshard.sql.plan.Intermediate;
import io.kiloshard.sql.plan.Merge;
import io.kiloshard.sql.plan.Step;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The equivalent plans of a statement that needs several buckets. Thread-safe. */
final class DistributedQuery {
  private final List<DistributedPlan> plans;
  private final boolean locksBeforeLastCall;
  private final IntermediateMemory memory;
  private final IdentityHashMap<Step, ScatterPlan> scatterPlans = new IdentityHashMap<>();

  DistributedQuery(
      List<DistributedPlan> plans, IntermediateMemory memory, @Nullable CacheablePage cacheable) {
    this.plans = plans;
    this.memory = memory;
    Merge lastMerge = plans.getFirst().lastStep().merge();
    locksBeforeLastCall =
        (lastMerge != null && lastMerge.lockCandidates() != null)
            || plans.getFirst().intermediates().stream()
                .anyMatch(rows -> rows.step().statement().access() != ShardStatement.Access.READ);
    for (DistributedPlan plan : plans) {
      plan.intermediates().forEach(intermediate -> addScatterPlan(intermediate.step(), null));
      addScatterPlan(plan.lastStep(), plan.intermediates().isEmpty() ? cacheable : null);
    }
  }

  DistributedPlan getFirstPlan() {
    return plans.getFirst();
  }

  IntermediateMemory getMemory() {
    return memory;
  }

  ScatterPlan getScatterPlan(Step step) {
    return requireNonNull(scatterPlans.get(step));
  }

  CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    for (DistributedPlan plan : plans) {
      TextFormatCheck.checkPlan(plan, context.getSettings());
    }
    ShardGateway gateway = context.getGateway();
    return locksBeforeLastCall
        ? gateway.runAtomically(scope -> executePlan(0, scope, parameters))
        : executePlan(0, gateway, parameters);
  }

  /** Describes the first plan. Buckets that depend on an earlier step are an upper bound. */
  List<String> explain(ShardGateway gateway, Parameters parameters) {
    DistributedPlan plan = plans.getFirst();
    Parameters padded = parameters;
    while (padded.values().length < plan.parameterTypes().length) {
      // An empty value is no valid array, so it stands for all buckets.
      padded = padded.appendValue(Parameters.BINARY_FORMAT, new byte[0]);
    }
    var resolver = new BucketResolver(plan.parameterTypes(), padded);
    var lines = new ArrayList<String>();
    for (Intermediate intermediate : plan.intermediates()) {
      boolean isPrefix = plan.readsPrefix() && lines.isEmpty();
      explainStep(intermediate.step(), gateway, resolver, lines);
      int first = intermediate.firstParameterIndex();
      lines.add(
          "  Result: $%d to $%d%s"
              .formatted(
                  first + 1,
                  first + intermediate.columns().size(),
                  isPrefix ? ", extended until the page is full" : ""));
    }
    explainStep(plan.lastStep(), gateway, resolver, lines);
    return lines;
  }

  private void explainStep(
      Step step, ShardGateway gateway, BucketResolver resolver, List<String> lines) {
    Merge merge = step.merge();
    if (merge != null && merge.lockCandidates() != null) {
      explainStep(merge.lockCandidates().step(), gateway, resolver, lines);
      lines.add(
          "Lock (" + merge.locking() + ", on the shards of those rows, until the page is full)");
    } else if (step.isScatter()) {
      BucketSet buckets = resolver.resolveNonEmpty(step.buckets());
      int shardCount = gateway.countShards(buckets);
      lines.add(
          "%s (buckets=%d shards=%d)"
              .formatted(merge == null ? "Atomic Scatter" : "Scatter", buckets.size(), shardCount));
      if (merge != null) {
        getScatterPlan(step)
            .explain(
                shardCount,
                resolver.parameters(),
                resolver.resolveOffset(merge.range()),
                resolver.resolveLimit(merge.range()))
            .forEach(line -> lines.add("  " + line));
        return;
      }
    } else {
      lines.add(RoutedQuery.formatRoute(resolver.findSingleBucket(step.buckets())));
    }
    lines.add("  Shard Query: " + step.statement().sql());
  }

  private CompletableFuture<Result> executePlan(
      int index, ShardGateway gateway, Parameters parameters) {
    CompletableFuture<Result> result =
        new PlanExecution(this, plans.get(index), gateway, parameters).executePlan();
    if (index + 1 == plans.size()) {
      return result;
    }
    return result.exceptionallyCompose(
        failure ->
            SqlException.from(failure).hasSqlState(SqlState.PROGRAM_LIMIT_EXCEEDED)
                ? executePlan(index + 1, gateway, parameters)
                : failedFuture(failure));
  }

  private void addScatterPlan(Step step, @Nullable CacheablePage cacheable) {
    Merge merge = step.merge();
    if (merge == null) {
      return;
    }
    if (merge.lockCandidates() != null) {
      addScatterPlan(merge.lockCandidates().step(), null);
    }
    var sortKeys = new ArrayList<SortKey>();
    for (Merge.SortColumn column : merge.sortColumns()) {
      int columnIndex = merge.visibleColumnCount() + sortKeys.size();
      sortKeys.add(
          new SortKey(columnIndex, column.typeOid(), column.descending(), column.nullsFirst()));
    }
    scatterPlans.put(
        step,
        new ScatterPlan(
            step.statement(),
            merge.visibleColumnCount(),
            sortKeys,
            merge.range().withTies(),
            merge.locking(),
            cacheable));
  }
}
