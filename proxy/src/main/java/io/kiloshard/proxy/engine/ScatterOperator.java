package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.engine.bucket.KeyPruner;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.proxy.engine.paging.LookupSearch;
import io.kiloshard.proxy.engine.paging.ScatterPlan;
import io.kiloshard.proxy.routing.ScatterGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.MergeSortNode;
import io.kiloshard.sql.plan.PartitionFilter;
import io.kiloshard.sql.plan.RowSourceNode;
import io.kiloshard.sql.plan.ScatterNode;
import io.kiloshard.sql.plan.ShardQuery;
import io.kiloshard.sql.plan.ShortKeyList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link ScatterNode} together with the {@link MergeSortNode} and {@link LimitNode} above
 * it, since the order and the range decide what each shard is asked for.
 */
final class ScatterOperator implements CursorOperator {
  private final ScatterNode scatter;
  private final ShardQuery query;
  private final List<SortKey> sortKeys;
  private final LimitClause range;
  private final ScatterPlan merger;
  private final @Nullable LookupSearch lookup;

  ScatterOperator(RowSourceNode node, LimitClause range) {
    scatter = node.getScatter();
    query = scatter.query();
    this.range = range;
    sortKeys = node instanceof MergeSortNode sort ? sort.sortKeys() : List.of();
    lookup =
        scatter.isLookup() && sortKeys.isEmpty() && scatter.locking().isEmpty()
            ? new LookupSearch(scatter)
            : null;
    merger =
        new ScatterPlan(
            query.statement(),
            scatter.visibleColumnCount(),
            sortKeys,
            range.withTies(),
            scatter.locking(),
            node instanceof MergeSortNode sort ? sort.cacheable() : null,
            ShortKeyList.findList(query));
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    RowRange rows = resolveRange(range, parameters);
    return readRange(context, parameters, rows.offset(), rows.limit());
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    RowRange rows = resolveRange(range, parameters);
    Explanation input = explainRange(context, parameters, rows.offset(), rows.limit());
    return range.equals(LimitClause.ALL)
        ? input
        : Explanation.ofParent("Limit (" + formatRange(rows) + ")", input);
  }

  RowRange resolveRange(LimitClause clause, Parameters parameters) {
    return createResolver(parameters).resolveRange(clause);
  }

  static String formatRange(RowRange rows) {
    return "offset="
        + rows.offset()
        + " limit="
        + (rows.limit() == ScatterPlan.NO_LIMIT ? "all" : rows.limit());
  }

  CompletableFuture<Result> readRange(
      QueryContext context, Parameters parameters, long offset, long limit) {
    if (lookup == null || offset > 0 || limit == 0) {
      return mergeShards(context.getGateway(), parameters, offset, limit);
    }
    return lookup.readRows(
        context.getGateway(),
        resolveBuckets(parameters),
        query.selectArguments(parameters),
        limit,
        gateway -> mergeShards(gateway, parameters, 0, limit));
  }

  private CompletableFuture<Result> mergeShards(
      ScatterGateway gateway, Parameters parameters, long offset, long limit) {
    PartitionFilter partition = scatter.partition();
    OptionalLong partitionHash =
        partition == null
            ? OptionalLong.empty()
            : createResolver(parameters).hashPartition(partition.column(), partition.value());
    return merger.execute(
        partitionHash.isEmpty() ? gateway : gateway.restrictToPartition(partitionHash.getAsLong()),
        resolveBuckets(parameters),
        query.selectArguments(parameters),
        () -> KeyPruner.createPruner(query, parameters),
        offset,
        limit);
  }

  /** As {@link #execute}, over only the rows of {@code buckets}. */
  CompletableFuture<Result> readBuckets(
      QueryContext context, Parameters parameters, BucketSet buckets) {
    RowRange rows = resolveRange(range, parameters);
    return merger.execute(
        context.getGateway(),
        buckets,
        query.selectArguments(parameters),
        rows.offset(),
        rows.limit());
  }

  /** Returns all rows of each owner of {@code buckets}, for {@link #mergeResults}. */
  CompletableFuture<List<Result>> readShards(
      QueryContext context, BucketSet buckets, Parameters parameters, short[] trailingFormats) {
    return merger.readShards(
        context.getGateway(), buckets, query.selectArguments(parameters), trailingFormats);
  }

  /** Returns the shards' query without its order, limit and locking clause. */
  ShardCall createCall(Parameters parameters) {
    return new ShardCall(query.statement(), query.selectArguments(parameters));
  }

  CompletableFuture<Result> mergeResults(List<Result> results, RowRange rows) {
    return merger.mergeResults(results, rows);
  }

  /** A sorted merge needs the next row of every shard, which locks those rows. */
  boolean canFetchOnDemand(Parameters parameters) {
    return sortKeys.isEmpty() && resolveRange(range, parameters).offset() == 0;
  }

  @Override
  public boolean isPlainRead() {
    return scatter.locking().isEmpty() && query.statement().access() == ShardStatement.Access.READ;
  }

  @Override
  public boolean canOpenCursor() {
    return !scatter.locking().isEmpty() && !range.hasLimit();
  }

  @Override
  public CompletableFuture<Result> openCursor(
      QueryContext context, Parameters parameters, int maxBytes) {
    if (canFetchOnDemand(parameters)) {
      return openUnsortedCursor(context, parameters);
    }
    RowRange rows = resolveRange(range, parameters);
    return merger
        .openPortals(
            context.getGateway(), resolveBuckets(parameters), query.selectArguments(parameters))
        .thenApply(
            portals ->
                new Result(
                    RowBatch.EMPTY,
                    "",
                    new WholeFetch(
                        portals.stream().map(ShardResult::result).toList(),
                        () -> merger.mergePortals(portals, rows),
                        maxBytes)));
  }

  /** Tests whether the result is the shards' rows, in any order and without a limit. */
  boolean returnsUnmergedRows(Parameters parameters) {
    return canFetchOnDemand(parameters)
        && resolveRange(range, parameters).limit() == ScatterPlan.NO_LIMIT;
  }

  CompletableFuture<Result> openUnsortedCursor(QueryContext context, Parameters parameters) {
    var call =
        new ShardCall(
            query.statement().appendSql(" " + scatter.locking()),
            query.selectArguments(parameters));
    return ModifyOperator.scatterAtomically(
        context, resolveBuckets(parameters), _ -> call.withFetchSize(0));
  }

  Explanation explainRange(ExplainContext context, Parameters parameters, long offset, long limit) {
    BucketSet buckets = resolveBuckets(parameters);
    Optional<Integer> shardCount = countShards(context, buckets);
    ScatterPlan.Method method =
        merger.describeMethod(
            shardCount.orElse(1), query.selectArguments(parameters), offset, limit);
    var leaf =
        new Explanation(
            "Scatter " + formatBuckets(buckets, shardCount), method.queries(), List.of());
    return sortKeys.isEmpty()
        ? leaf
        : Explanation.ofParent("Merge Sort (" + method.name() + ")", leaf);
  }

  static Optional<Integer> countShards(ExplainContext context, BucketSet buckets) {
    return context.querySession(
        session -> completedFuture(session.getGateway().countShards(buckets)));
  }

  static String formatBuckets(BucketSet buckets, Optional<Integer> shardCount) {
    return "(buckets="
        + buckets.size()
        + shardCount.map(count -> " shards=" + count).orElse("")
        + ")";
  }

  private BucketSet resolveBuckets(Parameters parameters) {
    return createResolver(parameters).resolveNonEmpty(query.buckets());
  }

  private BucketResolver createResolver(Parameters parameters) {
    return new BucketResolver(query.parameterTypes(), parameters);
  }
}
