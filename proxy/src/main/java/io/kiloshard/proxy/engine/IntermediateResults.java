package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.ColumnArrays;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.exchange.ArraySettings;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The parameters of one execution, with the intermediate results that it has read so far. */
final class IntermediateResults {
  private static final int MAX_GENERIC_PLAN_BYTES = 16 << 10;

  private final QueryContext session;
  private final IntermediateMemory memory;
  private final IntermediateMemory.Reservation reservation;
  private Parameters parameters;
  private long heldBytes;

  private IntermediateResults(
      QueryContext session, Parameters parameters, IntermediateMemory memory) {
    this.session = session;
    this.parameters = parameters;
    this.memory = memory;
    reservation = memory.createReservation();
  }

  /** Runs {@code body}, and then releases the memory of its results. */
  static CompletableFuture<Result> runWithResults(
      QueryContext session,
      Parameters parameters,
      IntermediateMemory memory,
      Function<IntermediateResults, CompletableFuture<Result>> body) {
    var results = new IntermediateResults(session, parameters, memory);
    return Futures.callSafely(() -> body.apply(results))
        .whenComplete((_, _) -> results.reservation.setSize(0));
  }

  Parameters getParameters() {
    return parameters;
  }

  /** Returns the context for a step that reads the results. */
  QueryContext getContext() {
    ShardGateway gateway = session.getGateway();
    return SubstatementContext.createContext(
        session,
        heldBytes > MAX_GENERIC_PLAN_BYTES
            ? gateway.withSettings(ArraySettings.selectOverrides(session.getSettings()))
            : gateway);
  }

  CompletableFuture<Result> executeOperator(Operator operator) {
    return operator.execute(getContext(), parameters);
  }

  /** Runs the binding's input, and returns its row count. */
  CompletableFuture<Integer> materializeRows(CompiledBinding binding) {
    return materializeRows(binding, binding.input()::execute);
  }

  CompletableFuture<Integer> materializeRows(
      CompiledBinding binding,
      BiFunction<QueryContext, Parameters, CompletableFuture<Result>> reader) {
    var rows = binding.createArrays();
    return reader
        .apply(getContext(), parameters.withResultFormats(binding.getResultFormats()))
        .thenCompose(
            result -> Results.consumeBatches(result, batch -> appendBatch(binding, rows, batch)))
        .thenApply(
            _ -> {
              int rowCount = rows.getRowCount();
              parameters = binding.bindRows(parameters, rows);
              return rowCount;
            });
  }

  /** Reads {@code result} to its end, and counts it against the limit on intermediate results. */
  CompletableFuture<Result> holdRows(Result result) {
    var rows = new RowBatchBuilder();
    return Results.consumeBatches(
            result,
            batch -> {
              addBytes(batch.length());
              rows.appendBatch(batch);
              return CompletableFuture.allOf();
            })
        .thenApply(_ -> Result.ofRows(rows.buildCompact()));
  }

  /**
   * At the size limit, partial aggregates of equal groups are combined, which must free a quarter.
   */
  private CompletableFuture<Void> appendBatch(
      CompiledBinding binding, ColumnArrays rows, RowBatch batch) {
    long otherBytes = heldBytes - rows.getByteCount();
    rows.appendRows(batch);
    long availableBytes = memory.getMaxStatementBytes() - otherBytes;
    Operator combiner = binding.combiner();
    if (combiner == null || rows.getByteCount() <= availableBytes) {
      addBytes(otherBytes + rows.getByteCount() - heldBytes);
      return CompletableFuture.allOf();
    }
    return combiner
        .execute(
            getContext(),
            binding.bindRows(parameters, rows).withResultFormats(binding.getResultFormats()))
        .thenCompose(
            result ->
                Results.consumeBatches(
                    result,
                    combined -> {
                      rows.appendRows(combined);
                      return rows.getByteCount() <= availableBytes * 3 / 4
                          ? CompletableFuture.allOf()
                          : failedFuture(memory.createLimitError());
                    }))
        .thenAccept(_ -> addBytes(otherBytes + rows.getByteCount() - heldBytes));
  }

  private void addBytes(long byteCount) {
    heldBytes += byteCount;
    reservation.setSize(heldBytes);
  }
}
