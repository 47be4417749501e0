package io.kiloshard.proxy.frontend;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SpoolFile;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.transport.Futures;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a result ahead into a file while its client does not read, so that the statement ends and
 * releases its backends. Confined to the event loop. See journal/flow-control.md.
 */
final class ResultSpool implements Result.Continuation {
  private static final long STALL_MILLIS = 1000;
  private static final Executor FILE_EXECUTOR = Thread::startVirtualThread;

  private final EventExecutor loop;
  private final SpoolFile file;

  /** The rest of the result after the file and {@code heldBatch}. */
  private Result.@Nullable Continuation source;

  /** Follows the file: the last batch, a failure, or a batch for which the file had no space. */
  private @Nullable CompletableFuture<Result> heldBatch;

  /** Completes normally when the read-ahead has stopped. */
  private CompletableFuture<Void> readAhead = CompletableFuture.allOf();

  ResultSpool(EventExecutor loop, SpoolFile.Storage storage) {
    this.loop = loop;
    file = new SpoolFile(storage);
  }

  /** Returns {@code result} with this spool as its continuation, if it has one. */
  Result wrapResult(Result result) {
    source = result.continuation();
    return source == null ? result : new Result(result.rows(), result.commandTag(), this);
  }

  /** As {@link #wrapResult}, once the result has ended or the file has no space. */
  CompletableFuture<Result> spoolResult(Result result) {
    Result wrapped = wrapResult(result);
    readAhead = new CompletableFuture<>();
    spoolNextBatch(new CompletableFuture<>());
    return Results.cleanUpOnFailure(
            readAhead.thenCompose(_ -> heldBatch != null ? heldBatch : completedFuture(result)),
            this::close)
        .thenApply(_ -> wrapped);
  }

  /** Reads ahead from {@link #STALL_MILLIS} on, until {@code writable} completes. Returns it. */
  CompletableFuture<Void> spoolUntil(CompletableFuture<Void> writable) {
    var timer =
        loop.schedule(
            () -> {
              readAhead = new CompletableFuture<>();
              spoolNextBatch(writable);
            },
            STALL_MILLIS,
            TimeUnit.MILLISECONDS);
    return writable.whenComplete((_, _) -> timer.cancel(false));
  }

  @Override
  public CompletableFuture<Result> fetchNext() {
    return readAhead.thenCompose(
        _ ->
            file.isEmpty()
                ? takeBatch().thenApply(this::wrapResult)
                : runBlocking(file::removeBatch)
                    .thenApply(rows -> new Result(rows, "", this))
                    .exceptionallyCompose(
                        failure ->
                            close().thenCompose(_ -> CompletableFuture.failedFuture(failure))));
  }

  @Override
  public CompletableFuture<Void> close() {
    return readAhead.thenCompose(
        _ -> {
          FILE_EXECUTOR.execute(file::clear);
          return source == null ? CompletableFuture.allOf() : source.close();
        });
  }

  private CompletableFuture<Result> takeBatch() {
    CompletableFuture<Result> batch = heldBatch;
    heldBatch = null;
    if (batch != null) {
      return batch;
    }
    Result.Continuation continuation = requireNonNull(source);
    source = null;
    return Futures.callSafely(continuation::fetchNext);
  }

  private void spoolNextBatch(CompletableFuture<Void> writable) {
    if (writable.isDone() || source == null || heldBatch != null) {
      readAhead.complete(null);
      return;
    }
    CompletableFuture<Result> batch = takeBatch();
    batch
        .thenCompose(
            result -> {
              source = result.continuation();
              return runBlocking(
                  () -> result.continuation() != null && file.tryAppend(result.rows()));
            })
        .whenComplete(
            (isAppended, failure) -> {
              heldBatch = failure == null && isAppended ? null : batch;
              spoolNextBatch(writable);
            });
  }

  private <T> CompletableFuture<T> runBlocking(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, FILE_EXECUTOR).whenCompleteAsync((_, _) -> {}, loop);
  }
}
