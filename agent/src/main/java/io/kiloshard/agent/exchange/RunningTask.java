package io.kiloshard.agent.exchange;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ExchangeCall;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.PartitionSizes;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardRequest.Fetch;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** An {@link ExchangeCall.Task} from its arrival to its last row. Confined to the event loop. */
final class RunningTask {
  private static final int MAX_NOTICE_COUNT = 100;

  /** The replies from which one run is made. */
  private static final class Run {
    final List<RowBatch> batches = new ArrayList<>();
    final List<SqlException> notices = new ArrayList<>();
    final CompletableFuture<ShardReply> lastReply = new CompletableFuture<>();
    long byteCount;
  }

  final Object origin;
  final ExchangeCall.Task definition;
  private final Execute request;
  private final TransactionId transactionId;
  private final ShardExchanges.RequestExecutor executor;
  private final Executor loop;

  /** Can only fail. */
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

  private int portalId;

  RunningTask(
      Object origin,
      Execute request,
      ExchangeCall.Task definition,
      ShardExchanges.RequestExecutor executor,
      Executor loop) {
    this.origin = origin;
    this.request = request;
    this.definition = definition;
    this.executor = executor;
    this.loop = loop;
    transactionId = Objects.requireNonNull(request.transaction()).id();
  }

  long getQueryId() {
    return request.queryId();
  }

  boolean hasOutput() {
    return definition.outputPartition() != ExchangeCall.Task.NO_OUTPUT;
  }

  boolean isInTransaction(TransactionId id) {
    return transactionId.equals(id);
  }

  boolean hasPortal(TransactionId id, int otherPortalId) {
    return isInTransaction(id) && portalId == otherPortalId;
  }

  /** Takes effect between two requests to the executor, which cancels a running one itself. */
  void cancel(SqlException reason) {
    cancellation.completeExceptionally(reason);
  }

  CompletableFuture<ShardReply> openPortal(InputLoader loader) {
    Parameters arguments = request.call().parameters();
    if (definition.inputs().isEmpty()) {
      return bindStatement(arguments);
    }
    return ExchangeStore.runOffLoop(
            loop, () -> loader.loadInputs(definition, arguments, cancellation))
        .thenCompose(
            parameters ->
                bindStatement(parameters)
                    .whenComplete(
                        (reply, _) -> {
                          if (reply instanceof Completed) {
                            // The transaction keeps its request, but PostgreSQL has the arrays now.
                            Arrays.fill(parameters.values(), null);
                          }
                          loader.releaseMemory(definition);
                        }));
  }

  /** Moves about {@code runBytes} from the portal to {@code file}. A failure closes the portal. */
  CompletableFuture<ShardReply> storeRun(Fetch fetch, ExchangeFile file, int runBytes) {
    var run = new Run();
    fetchBatch(
        new Fetch(fetch.shardId(), transactionId, portalId, 0, fetch.queryId()), run, runBytes);
    return run.lastReply
        .thenCompose(
            reply ->
                reply instanceof Completed completed
                    ? ExchangeStore.runOffLoop(loop, () -> writeRun(run, file, completed))
                    : completedFuture(reply))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                executor.executeRequest(
                    origin,
                    new ShardRequest.ClosePortal(fetch.shardId(), transactionId, portalId),
                    _ -> {});
              }
            });
  }

  private CompletableFuture<ShardReply> bindStatement(Parameters parameters) {
    var call = new ShardCall(request.call().statement(), parameters);
    return sendRequest(request.withCall(hasOutput() ? call.withFetchSize(0) : call))
        .whenComplete(
            (reply, _) ->
                portalId = reply instanceof Completed completed ? completed.portalId() : 0);
  }

  private void fetchBatch(Fetch fetch, Run run, int runBytes) {
    sendRequest(fetch)
        .whenCompleteAsync(
            (reply, failure) -> {
              if (reply instanceof Completed completed) {
                run.batches.add(completed.rows());
                run.byteCount += completed.rows().length();
                if (run.notices.size() < MAX_NOTICE_COUNT) {
                  run.notices.addAll(completed.notices());
                }
                if (completed.portalId() != 0 && run.byteCount < runBytes) {
                  fetchBatch(fetch, run, runBytes);
                  return;
                }
              }
              if (failure == null) {
                run.lastReply.complete(reply);
              } else {
                run.lastReply.completeExceptionally(failure);
              }
            },
            loop);
  }

  private ShardReply writeRun(Run run, ExchangeFile file, Completed lastReply) {
    SortedRun sorted = SortedRun.sortRows(run.batches, definition.outputPartition());
    file.appendRun(sorted);
    return new Completed(
        PartitionSizes.encodeSizes(sorted.partitions(), sorted.endOffsets()),
        lastReply.commandTag(),
        lastReply.portalId(),
        run.notices,
        0);
  }

  private CompletableFuture<ShardReply> sendRequest(ShardRequest next) {
    if (cancellation.isDone()) {
      return CompletableFuture.failedFuture(cancellation.exceptionNow());
    }
    var reply = new CompletableFuture<ShardReply>();
    executor.executeRequest(origin, next, reply::complete);
    return reply;
  }
}
