package io.kiloshard.proxy.engine.exchange;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ExchangeCall;
import io.kiloshard.core.shard.ExchangeCall.Task;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.PartitionSizes;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.plan.ExchangeStage;
import io.kiloshard.sql.plan.ShardQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of one stage, one at a time on each shard. Confined to the event loop. */
final class StageRunner {
  /** A smaller task is not worth its round trips. */
  private static final int MIN_TASK_BYTES = 256 << 10;

  /** The time of a task that scans an input for each row grows with the square of its size. */
  private static final int RESCANNING_TASK_BYTES = 16 << 10;

  private static final int MAX_SLICE_COUNT = 256;
  private static final long MAX_MERGED_ROW_BYTES = 128 << 20;

  /** The shard that holds one partition of a {@link ExchangeStage.Distribution#RESULT} stage. */
  record ResultPart(int shardId, int partition) {}

  private final ShardGateway gateway;
  private final ExchangeLimits limits;
  private final List<ExchangeStage> stages;
  private final ExchangeStage stage;
  private final List<StageOutput> earlierOutputs;
  private final StageOutput output;
  private final ExchangeStage.Variant variant;
  private final BucketResolver resolver;
  private final ShardStatement statement;
  private final Parameters arguments;
  private final long maxOutputBytes;
  private final Set<ResultPart> resultParts = new LinkedHashSet<>();
  private final boolean isSorted;
  private int partCount;
  private int taskCount;
  private long rowCount;

  /** The sum of the mean row size of each task, which a sorted merge holds at least. */
  private long mergedRowBytes;

  /** Once set, the other tasks stop at their next fetch. */
  private @Nullable SqlException failure;

  /**
   * Creates a runner for the stage that follows those of {@code earlierOutputs}.
   *
   * @param parameters all parameters of the plan, with the result formats of this stage
   * @param isBroadcast whether a later task reads all rows of {@code output}
   * @param isSorted whether the proxy merges the rows of the tasks in order
   */
  StageRunner(
      ShardGateway gateway,
      ExchangeLimits limits,
      List<ExchangeStage> stages,
      List<StageOutput> earlierOutputs,
      StageOutput output,
      Parameters parameters,
      boolean isBroadcast,
      boolean isSorted) {
    this.isSorted = isSorted;
    this.gateway = gateway;
    this.limits = limits;
    this.stages = stages;
    stage = stages.get(earlierOutputs.size());
    this.earlierOutputs = earlierOutputs;
    this.output = output;
    maxOutputBytes = isBroadcast ? limits.memoryBytes() : Long.MAX_VALUE;
    ExchangeStage.KeyFilter filter = stage.keyFilter();
    variant =
        filter != null
                && earlierOutputs.get(filter.partnerIndex()).sizes.getTotalBytes()
                    <= filter.maxPartnerBytes()
            ? filter.variant()
            : stage.variant();
    ShardQuery query = variant.query();
    resolver = new BucketResolver(query.parameterTypes(), parameters);
    statement = query.statement().appendSql(formatLimit(resolveRange()));
    arguments = query.selectArguments(parameters);
  }

  String describeRun() {
    return "tasks="
        + taskCount
        + " rows="
        + rowCount
        + " bytes="
        + output.sizes.getTotalBytes()
        + (variant.equals(stage.variant()) ? "" : " key_filter=on");
  }

  RowRange resolveRange() {
    return resolver.resolveRange(stage.range());
  }

  /** Completes when all tasks have ended, also after a failure. */
  CompletableFuture<List<ResultPart>> runTasks() {
    ShardQuery query = variant.query();
    return (statement.filteredSql() != null || query.buckets().equals(BucketConstraint.HOME)
            ? scanBuckets(resolver.resolveNonEmpty(query.buckets()))
            : processPartitions())
        .thenApply(
            _ -> {
              if (failure != null) {
                throw failure;
              }
              return List.copyOf(resultParts);
            });
  }

  private static String formatLimit(RowRange range) {
    return range.getEnd() == Long.MAX_VALUE
        ? ""
        : " FETCH FIRST " + range.getEnd() + (range.withTies() ? " ROWS WITH TIES" : " ROWS ONLY");
  }

  private CompletableFuture<?> scanBuckets(BucketSet buckets) {
    // A redirect creates other tasks. Those that were refused have stored nothing.
    Map<BucketSet, Task> tasks = new HashMap<>();
    checkMemory(PartitionRange.ALL);
    return gateway
        .scatterCall(
            buckets,
            share ->
                createCall(
                    tasks.computeIfAbsent(share, _ -> createTask(PartitionRange.ALL, partCount++))))
        .thenCompose(
            portals ->
                Futures.mapConcurrently(
                    portals,
                    portal ->
                        storeRows(
                                portal.shardId(),
                                Objects.requireNonNull(tasks.get(portal.buckets())),
                                portal.result())
                            .exceptionally(this::recordFailure)));
  }

  private CompletableFuture<?> processPartitions() {
    var shardIds = new ArrayList<Integer>();
    gateway
        .splitByShard(BucketSet.ALL)
        .forEach(share -> shardIds.add(gateway.findOwner(share.findNext(0))));
    Collections.shuffle(shardIds, Environment.getRandom());
    var ranges =
        new ArrayDeque<>(
            dividePartitions(shardIds.size()).stream().flatMap(this::sliceRange).toList());
    ranges.forEach(this::checkMemory);
    if (isSorted && ranges.size() > ExchangeCall.PARTITION_COUNT) {
      throw limits.createMemoryError();
    }
    return Futures.mapConcurrently(
        shardIds,
        shardId -> {
          var end = new CompletableFuture<Void>();
          runNextTask(shardId, shardIds.indexOf(shardId), ranges, end);
          return end;
        });
  }

  private List<PartitionRange> dividePartitions(int shardCount) {
    var partitioned = new ArrayList<PartitionSizes>();
    long partitionedBytes = 0;
    long broadcastBytes = 0;
    for (ExchangeStage.Input input : variant.inputs()) {
      PartitionSizes sizes = earlierOutputs.get(input.stageIndex()).sizes;
      if (input.isPartitioned()) {
        partitioned.add(sizes);
        partitionedBytes += sizes.getTotalBytes();
      } else {
        broadcastBytes += sizes.getTotalBytes();
      }
    }
    long shareBytes = Math.max(partitionedBytes / shardCount * 17 / 16, MIN_TASK_BYTES);
    // Every task receives the broadcast rows again, which must not take most of its time.
    long targetBytes =
        stage.rescansInputs()
            ? Math.max(Math.min(RESCANNING_TASK_BYTES, limits.getTaskBytes()), broadcastBytes / 16)
            : Math.min(shareBytes, Math.max(limits.getTaskBytes(), broadcastBytes));
    return PartitionRange.ALL.divideRange(
        partitioned, Math.min(targetBytes, limits.memoryBytes() - broadcastBytes));
  }

  /** Divides the rows of a frequent key, if the stage allows that. Each slice reads them all. */
  private Stream<PartitionRange> sliceRange(PartitionRange range) {
    long byteCount = 0;
    for (ExchangeStage.Input input : variant.inputs()) {
      if (input.share() == ExchangeStage.Share.SLICES) {
        byteCount =
            earlierOutputs.get(input.stageIndex()).sizes.countBytes(range.start(), range.end());
      }
    }
    return range.sliceRows(
        Math.clamp(Math.ceilDiv(byteCount, limits.memoryBytes() / 4), 1, MAX_SLICE_COUNT));
  }

  private void runNextTask(
      int shardId, int shardIndex, Queue<PartitionRange> ranges, CompletableFuture<Void> end) {
    PartitionRange range = failure == null ? ranges.poll() : null;
    if (range == null) {
      end.complete(null);
      return;
    }
    Task task = createTask(range, isSorted ? partCount++ : shardIndex);
    Futures.callSafely(() -> gateway.executeOnShard(shardId, createCall(task)))
        .thenCompose(portal -> storeRows(shardId, task, portal))
        .exceptionally(this::recordFailure)
        .thenRun(() -> runNextTask(shardId, shardIndex, ranges, end));
  }

  private CompletableFuture<Boolean> storeRows(int shardId, Task task, Result portal) {
    output.addShard(shardId);
    if (stage.distribution() == ExchangeStage.Distribution.RESULT) {
      resultParts.add(new ResultPart(shardId, task.outputPartition()));
    }
    return Results.consumeBatches(
            portal,
            sizes -> {
              output.addSizes(shardId, sizes);
              if (output.sizes.getTotalBytes() > maxOutputBytes) {
                throw new TaskLimitException(limits);
              }
              return failure == null
                  ? CompletableFuture.allOf()
                  : CompletableFuture.failedFuture(failure);
            })
        .thenApply(
            commandTag -> {
              long taskRowCount = Result.ofCommand(commandTag).getAffectedRowCount();
              taskCount++;
              rowCount += taskRowCount;
              if (isSorted) {
                checkMergeMemory(task.outputPartition(), taskRowCount);
              }
              return true;
            });
  }

  private void checkMergeMemory(int partition, long taskRowCount) {
    mergedRowBytes += output.sizes.countBytes(partition, partition + 1) / Math.max(taskRowCount, 1);
    if (mergedRowBytes > MAX_MERGED_ROW_BYTES) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "one row of each sorted part of this result exceeds "
                  + MAX_MERGED_ROW_BYTES
                  + " bytes in all")
          .withHint("Select narrower rows, or omit ORDER BY.");
    }
  }

  private boolean recordFailure(Throwable cause) {
    if (failure == null) {
      failure = SqlException.from(cause);
    }
    return false;
  }

  private void checkMemory(PartitionRange range) {
    if (createTask(range, 0).countInputBytes() > limits.memoryBytes()) {
      throw variant.inputs().size() == 1
          ? limits.createMemoryError()
          : new TaskLimitException(limits);
    }
  }

  private List<ExchangeCall.Input> createInputs(PartitionRange range) {
    return variant.inputs().stream()
        .map(
            input -> {
              PartitionRange read =
                  switch (input.share()) {
                    case ALL -> PartitionRange.ALL;
                    case PARTITIONS -> new PartitionRange(range.start(), range.end());
                    case SLICES -> range;
                  };
              ExchangeStage source = stages.get(input.stageIndex());
              return earlierOutputs
                  .get(input.stageIndex())
                  .createInput(
                      read, limits.getBatchBytes(), source.firstParameterIndex(), source.columns());
            })
        .toList();
  }

  private Task createTask(PartitionRange range, int partIndex) {
    int partition =
        switch (stage.distribution()) {
          case HASH -> Task.BY_LAST_COLUMN;
          case ROUND_ROBIN -> Task.ROUND_ROBIN;
          case SINGLE -> 0;
          case RESULT -> Objects.checkIndex(partIndex, ExchangeCall.PARTITION_COUNT);
        };
    return new Task(createInputs(range), output.exchangeId, partition);
  }

  private ShardCall createCall(Task task) {
    return new ShardCall(statement, arguments).withFetchSize(0).withExchange(task);
  }
}
