package io.kiloshard.proxy.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.DistributedPlan;
import io.kiloshard.sql.plan.Intermediate;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.Merge;
import io.kiloshard.sql.plan.Step;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One run of a distributed plan. Each step's result becomes parameters of the later steps. */
final class PlanExecution {
  /** A generic plan assumes short arrays, and would join two long ones by nested loops. */
  private static final Map<String, String> CUSTOM_PLAN =
      Map.of("plan_cache_mode", "force_custom_plan");

  private static final int MAX_GENERIC_PLAN_BYTES = 16 << 10;
  private static final int PREFIX_GROWTH_FACTOR = 8;

  private final DistributedQuery query;
  private final DistributedPlan plan;
  private final ShardGateway gateway;
  private final Parameters clientParameters;
  private final short[] formats;
  private final byte[][] values;
  private final BucketResolver resolver;
  private final IntermediateMemory.Reservation reservation;
  private long heldBytes;
  private long prefixLength;
  private boolean isPrefixTruncated;

  PlanExecution(
      DistributedQuery query,
      DistributedPlan plan,
      ShardGateway gateway,
      Parameters clientParameters) {
    this.query = query;
    this.plan = plan;
    this.gateway = gateway;
    this.clientParameters = clientParameters;
    reservation = query.getMemory().createReservation();
    values = Arrays.copyOf(clientParameters.values(), plan.parameterTypes().length);
    formats = new short[values.length];
    for (int index = 0; index < formats.length; index++) {
      formats[index] =
          index < clientParameters.values().length
              ? clientParameters.getFormat(index)
              : Parameters.BINARY_FORMAT;
    }
    resolver =
        new BucketResolver(
            plan.parameterTypes(),
            new Parameters(formats, values, clientParameters.resultFormats()));
  }

  CompletableFuture<Result> executePlan() {
    return Futures.callSafely(plan.readsPrefix() ? this::executeOverPrefix : this::executeSteps)
        .whenComplete((_, _) -> reservation.setSize(0));
  }

  private CompletableFuture<Result> executeOverPrefix() {
    LimitClause range = requireNonNull(plan.intermediates().getFirst().step().merge()).range();
    long limit = resolver.resolveLimit(range);
    prefixLength =
        Math.min(resolver.resolveOffset(range), Integer.MAX_VALUE)
            + Math.min(limit, Integer.MAX_VALUE);
    return fillPage(limit);
  }

  /** Ends at the latest when the prefix exceeds the limit on intermediate results. */
  private CompletableFuture<Result> fillPage(long limit) {
    return executeSteps()
        .thenCompose(
            result -> Results.collectRows(result, query.getMemory().getMaxStatementBytes()))
        .thenCompose(
            page -> {
              if (page.rows().rowCount() >= limit || !isPrefixTruncated) {
                return completedFuture(page);
              }
              prefixLength *= PREFIX_GROWTH_FACTOR;
              return fillPage(limit);
            });
  }

  private CompletableFuture<Result> executeSteps() {
    heldBytes = 0;
    return Futures.runSequentially(plan.intermediates(), this::materializeRows)
        .thenCompose(_ -> executeStep(plan.lastStep(), clientParameters.resultFormats(), false));
  }

  private CompletableFuture<Result> executeStep(
      Step step, short[] resultFormats, boolean isPrefix) {
    Parameters arguments = createArguments(step, resultFormats);
    ShardGateway target = chooseGateway();
    var call = new ShardCall(step.statement(), arguments);
    if (!step.isScatter()) {
      return RoutedQuery.executeOnBucket(target, resolver.findSingleBucket(step.buckets()), call);
    }
    BucketSet buckets = resolver.resolveNonEmpty(step.buckets());
    Merge merge = step.merge();
    if (merge == null) {
      return target.runAtomically(
          scope ->
              scope
                  .scatterCall(buckets, _ -> call)
                  .thenApply(
                      replies ->
                          Results.concatenate(replies.stream().map(ShardResult::result).toList())));
    }
    long offset = isPrefix ? 0 : resolver.resolveOffset(merge.range());
    long limit = isPrefix ? prefixLength : resolver.resolveLimit(merge.range());
    Intermediate candidates = merge.lockCandidates();
    if (candidates == null) {
      return query.getScatterPlan(step).execute(target, buckets, arguments, offset, limit);
    }
    // As in PostgreSQL, the rows that OFFSET skips are locked too.
    var range = new RowRange(limit == 0 ? 0 : offset, limit, false);
    return new LimitedLock(
            range.getEnd(),
            count -> readCandidates(candidates, buckets, count),
            rows -> lockCandidates(step, resultFormats, candidates, rows))
        .lockRows()
        .thenCompose(results -> query.getScatterPlan(step).mergeResults(results, range));
  }

  private Parameters createArguments(Step step, short[] resultFormats) {
    return step.selectArguments(new Parameters(formats, values, resultFormats));
  }

  private ShardGateway chooseGateway() {
    return heldBytes > MAX_GENERIC_PLAN_BYTES ? gateway.withSettings(CUSTOM_PLAN) : gateway;
  }

  private CompletableFuture<RowBatch> readCandidates(
      Intermediate candidates, BucketSet buckets, long rowCount) {
    Parameters arguments =
        createArguments(candidates.step(), ColumnArrays.getResultFormats(candidates.columns()));
    return query
        .getScatterPlan(candidates.step())
        .execute(chooseGateway(), buckets, arguments, 0, rowCount)
        .thenCompose(this::holdRows)
        .thenApply(Result::rows);
  }

  private CompletableFuture<List<Result>> lockCandidates(
      Step step, short[] resultFormats, Intermediate candidates, RowBatch rows) {
    var arrays = new ColumnArrays(candidates.columns());
    arrays.appendRows(rows);
    arrays.drainArrays(values, candidates.firstParameterIndex());
    int[] buckets =
        rows.decodeRows().stream().mapToInt(row -> DataRows.getInt(row[0], 0)).toArray();
    return query
        .getScatterPlan(step)
        .readShards(chooseGateway(), BucketSet.of(buckets), createArguments(step, resultFormats))
        .thenCompose(results -> Futures.mapConcurrently(results, this::holdRows));
  }

  /** Reads {@code result} to its end, and counts it against the limit on intermediate results. */
  private CompletableFuture<Result> holdRows(Result result) {
    var rows = new RowBatchBuilder();
    return Results.consumeBatches(
            result,
            batch -> {
              heldBytes += batch.length();
              reservation.setSize(heldBytes);
              rows.appendBatch(batch);
              return CompletableFuture.allOf();
            })
        .thenApply(_ -> Result.ofRows(rows.buildCompact()));
  }

  private CompletableFuture<Void> materializeRows(Intermediate intermediate) {
    boolean isPrefix =
        plan.readsPrefix()
            && intermediate.firstParameterIndex() == clientParameters.values().length;
    var rows = new ColumnArrays(intermediate.columns());
    return executeStep(
            intermediate.step(), ColumnArrays.getResultFormats(intermediate.columns()), isPrefix)
        .thenCompose(
            result ->
                Results.consumeBatches(result, batch -> appendBatch(intermediate, rows, batch)))
        .thenRun(
            () -> {
              if (isPrefix) {
                isPrefixTruncated = rows.getRowCount() == prefixLength;
              }
              heldBytes += rows.getByteCount();
              rows.drainArrays(values, intermediate.firstParameterIndex());
            });
  }

  /**
   * At the size limit, partial aggregates of equal groups are combined, which must free a quarter.
   */
  private CompletableFuture<Void> appendBatch(
      Intermediate intermediate, ColumnArrays rows, RowBatch batch) {
    rows.appendRows(batch);
    long availableBytes = query.getMemory().getMaxStatementBytes() - heldBytes;
    Step combiner = intermediate.combiner();
    if (combiner == null || rows.getByteCount() <= availableBytes) {
      reservation.setSize(heldBytes + rows.getByteCount());
      return CompletableFuture.allOf();
    }
    rows.drainArrays(values, intermediate.firstParameterIndex());
    return executeStep(combiner, ColumnArrays.getResultFormats(intermediate.columns()), false)
        .thenCompose(
            result ->
                Results.consumeBatches(
                    result,
                    combined -> {
                      rows.appendRows(combined);
                      return rows.getByteCount() <= availableBytes * 3 / 4
                          ? CompletableFuture.allOf()
                          : failedFuture(query.getMemory().createLimitError());
                    }))
        .thenAccept(_ -> {});
  }
}
