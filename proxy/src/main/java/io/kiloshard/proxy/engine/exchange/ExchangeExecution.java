package io.kiloshard.proxy.engine.exchange;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ExchangeCall.Partitions;
import io.kiloshard.core.shard.ExchangeCall.Read;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.pgwire.value.RowComparator;
import io.kiloshard.proxy.engine.merge.MergeStream;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.ExchangeNode;
import io.kiloshard.sql.plan.ExchangeStage;
import io.kiloshard.sql.plan.ResultColumn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One execution of an {@link ExchangeNode}. A stage starts when the previous one has stored all its
 * rows, so the sizes of its inputs are known, and no row reaches the client before every table has
 * been read. Confined to the session's event loop.
 */
public final class ExchangeExecution {
  /** The merge holds two batches of each part. */
  private static final int MERGE_BYTES = 8 << 20;

  private static final int MIN_BATCH_BYTES = 2 << 10;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final ExchangeNode node;
  private final ExchangeLimits limits;
  private final ShardGateway gateway;
  private final Parameters parameters;
  private final List<StageOutput> outputs = new ArrayList<>();

  private ExchangeExecution(
      ExchangeNode node, ExchangeLimits limits, ShardGateway session, Parameters clientParameters) {
    this.node = node;
    this.limits = limits;
    // Outside its transaction, a task can import the snapshot of a cut, and frees its backend.
    gateway =
        session.hasWritten() || session.hasSingleSnapshot()
            ? session
            : session.withoutTransaction();
    int arrayCount =
        node.stages().getLast().variant().query().parameterTypes().length
            - clientParameters.values().length;
    int addedCount = Math.max(arrayCount, 0);
    parameters = clientParameters.appendValues(new short[addedCount], new byte[addedCount][]);
  }

  /** The agents keep the result's rows until it has ended, has failed or is closed. */
  public static CompletableFuture<Result> execute(
      ExchangeNode node, ExchangeLimits limits, ShardGateway gateway, Parameters parameters) {
    gateway.expectLaterQueries();
    var execution = new ExchangeExecution(node, limits, gateway, parameters);
    return execution.releaseAtEnd(Futures.callSafely(execution::runNextStage));
  }

  private CompletableFuture<Result> runNextStage() {
    int stageIndex = outputs.size();
    ExchangeStage stage = node.stages().get(stageIndex);
    var output = new StageOutput();
    var runner =
        new StageRunner(
            gateway,
            limits,
            node.stages(),
            List.copyOf(outputs),
            output,
            selectFormats(stage),
            isBroadcast(stageIndex),
            stage.distribution() == ExchangeStage.Distribution.RESULT
                && !node.sortKeys().isEmpty());
    outputs.add(output);
    long startNanos = Environment.getNanos();
    return runner
        .runTasks()
        .thenCompose(
            parts -> {
              gateway.finishStep();
              gateway
                  .getStatistics()
                  .addStage(
                      "Exchange Stage "
                          + outputs.size()
                          + ": "
                          + runner.describeRun()
                          + " millis="
                          + TimeUnit.NANOSECONDS.toMillis(Environment.getNanos() - startNanos),
                      output.sizes.getTotalBytes());
              releaseUnusedOutputs();
              if (outputs.size() < node.stages().size()) {
                return runNextStage();
              }
              return MergeStream.mergeResults(
                  openParts(output, parts),
                  new RowComparator(node.sortKeys()),
                  stage.columns().size(),
                  runner.resolveRange());
            });
  }

  private Parameters selectFormats(ExchangeStage stage) {
    int columnCount = stage.columns().size();
    return switch (stage.distribution()) {
      case RESULT ->
          parameters.withBinaryColumns(columnCount, columnCount + node.sortKeys().size());
      case HASH ->
          parameters
              .withResultFormats(ResultColumn.listFormats(stage.columns()))
              .withBinaryColumns(columnCount, columnCount + 1);
      case ROUND_ROBIN, SINGLE ->
          parameters.withResultFormats(ResultColumn.listFormats(stage.columns()));
    };
  }

  private boolean isBroadcast(int stageIndex) {
    var broadcast = new ExchangeStage.Input(stageIndex, ExchangeStage.Share.ALL);
    return node.stages().stream().anyMatch(stage -> stage.variant().inputs().contains(broadcast));
  }

  private void releaseUnusedOutputs() {
    List<ExchangeStage> laterStages = node.stages().subList(outputs.size(), node.stages().size());
    for (int index = 0; index < outputs.size() - 1; index++) {
      int stageIndex = index;
      if (laterStages.stream().noneMatch(stage -> stage.readsStage(stageIndex))) {
        outputs.get(index).releaseRows(gateway);
      }
    }
  }

  private List<Result> openParts(StageOutput output, List<StageRunner.ResultPart> parts) {
    int batchBytes = Math.clamp(MERGE_BYTES / parts.size(), MIN_BATCH_BYTES, MAX_BATCH_BYTES);
    ShardGateway reader = gateway.withoutTransaction().withoutValidation();
    return parts.stream()
        .sorted(Comparator.comparingInt(StageRunner.ResultPart::partition))
        .map(
            part -> {
              var partitions =
                  new Partitions(output.exchangeId, part.partition(), part.partition() + 1);
              long byteCount = output.sizes.countBytes(partitions.start(), partitions.end());
              return new Result(
                  RowBatch.EMPTY,
                  "",
                  byteCount == 0
                      ? null
                      : new PartReader(
                          reader, part.shardId(), new Read(partitions, 0, batchBytes), byteCount));
            })
        .toList();
  }

  private CompletableFuture<Result> releaseAtEnd(CompletableFuture<Result> batch) {
    return batch
        .whenComplete(
            (result, failure) -> {
              if (failure != null || result.continuation() == null) {
                releaseOutputs();
              }
            })
        .thenApply(
            result ->
                result.continuation() == null
                    ? result
                    : new Result(result.rows(), "", new Remainder(result.continuation())));
  }

  private void releaseOutputs() {
    outputs.forEach(output -> output.releaseRows(gateway));
  }

  /** The unread rows of the result. */
  private final class Remainder implements Result.Continuation {
    private final Result.Continuation merge;

    Remainder(Result.Continuation merge) {
      this.merge = merge;
    }

    @Override
    public CompletableFuture<Result> fetchNext() {
      return releaseAtEnd(merge.fetchNext());
    }

    @Override
    public CompletableFuture<Void> close() {
      releaseOutputs();
      return merge.close();
    }
  }

  /** The unread rows of one task of the last stage. */
  private record PartReader(ShardGateway gateway, int shardId, Read read, long remainingBytes)
      implements Result.Continuation {
    @Override
    public CompletableFuture<Result> fetchNext() {
      return gateway
          .executeOnShard(shardId, ShardCall.ofExchange(read))
          .thenApply(this::createBatch);
    }

    @Override
    public CompletableFuture<Void> close() {
      return CompletableFuture.allOf();
    }

    private Result createBatch(Result reply) {
      RowBatch rows = reply.rows();
      long position = reply.getAffectedRowCount();
      if (position == Read.END || rows.length() >= remainingBytes) {
        read.partitions().checkByteCount(rows.length(), remainingBytes);
        return Result.ofRows(rows);
      }
      return new Result(
          rows,
          "",
          new PartReader(
              gateway, shardId, read.withPosition(position), remainingBytes - rows.length()));
    }
  }
}
