package io.kiloshard.proxy.engine.merge;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Combines and consumes results that arrive in batches. Each method takes over its arguments. */
public final class Results {
  private static final CompletableFuture<Void> DONE = CompletableFuture.allOf();

  /** The batches of many shards can be ready at once, and would delay the loop's other sessions. */
  private static final int YIELD_BYTES = 64 * 1024;

  private Results() {}

  /**
   * Returns the rows of one or more results, one result after the other. The command tag carries
   * the sum of their row counts.
   */
  public static Result concatenate(List<Result> results) {
    return new Concatenation(results).readBatch();
  }

  /** Reads a result to its end, as one batch. Fails with 54000 beyond {@code maxBytes}. */
  public static CompletableFuture<Result> collectRows(Result result, int maxBytes) {
    if (result.continuation() == null && result.rows().length() <= maxBytes) {
      return CompletableFuture.completedFuture(result);
    }
    var output = new RowBatchBuilder();
    return consumeBatches(
            result,
            rows -> {
              appendWithinLimit(output, rows, maxBytes);
              return DONE;
            })
        .thenApply(commandTag -> new Result(output.build(), commandTag, null));
  }

  /**
   * Passes each batch to {@code consumer}, and fetches the next when its future ends. Returns the
   * command tag. If the consumer fails, the result is closed.
   */
  public static CompletableFuture<String> consumeBatches(
      Result result, Function<RowBatch, CompletableFuture<Void>> consumer) {
    var commandTag = new CompletableFuture<String>();
    consumeNextBatch(result, consumer, commandTag);
    return commandTag;
  }

  /** Appends {@code rows}, or throws 54000 if {@code output} would exceed {@code maxBytes}. */
  public static void appendWithinLimit(RowBatchBuilder output, RowBatch rows, int maxBytes) {
    if (rows.length() > maxBytes - output.getLength()) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "an intermediate result exceeds the limit of " + maxBytes + " bytes")
          .withHint("Restrict the statement to fewer rows, or to one shard key.");
    }
    output.appendBatch(rows);
  }

  /** Returns a continuation that passes each batch of {@code source} through {@code mapper}. */
  public static Result.@Nullable Continuation mapContinuation(
      Result.@Nullable Continuation source, Function<Result, CompletableFuture<Result>> mapper) {
    if (source == null) {
      return null;
    }
    return new Result.Continuation() {
      @Override
      public CompletableFuture<Result> fetchNext() {
        return source.fetchNext().thenCompose(mapper);
      }

      @Override
      public CompletableFuture<Result> fetchNext(long maxRowCount) {
        return source.fetchNext(maxRowCount).thenCompose(mapper);
      }

      @Override
      public CompletableFuture<Void> close() {
        return source.close();
      }
    };
  }

  /** Discards the remaining rows of every result. */
  public static CompletableFuture<Void> closeAll(Collection<Result> results) {
    var futures = new ArrayList<CompletableFuture<Void>>();
    for (Result result : results) {
      if (result.continuation() != null) {
        futures.add(result.continuation().close());
      }
    }
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** If {@code future} fails, runs {@code cleanup} and then reports the original failure. */
  public static <T> CompletableFuture<T> cleanUpOnFailure(
      CompletableFuture<T> future, Supplier<CompletableFuture<?>> cleanup) {
    return future.exceptionallyCompose(
        failure ->
            cleanup
                .get()
                .handle(
                    (_, _) -> {
                      throw SqlException.from(failure);
                    }));
  }

  /** Returns {@code result} with batches joined until they end or exceed {@code minBytes}. */
  public static CompletableFuture<Result> prefetchRows(Result result, int minBytes) {
    return prefetchRows(result, minBytes, new RowBatchBuilder());
  }

  private static CompletableFuture<Result> prefetchRows(
      Result batch, int minBytes, RowBatchBuilder output) {
    output.appendBatch(batch.rows());
    Result.Continuation continuation = batch.continuation();
    return continuation == null || output.getLength() > minBytes
        ? CompletableFuture.completedFuture(
            new Result(output.buildCompact(), batch.commandTag(), continuation))
        : Futures.yieldEventLoop()
            .thenCompose(_ -> continuation.fetchNext())
            .thenCompose(next -> prefetchRows(next, minBytes, output));
  }

  // Completes one shared future, since a chain of composed futures would grow with the result.
  private static void consumeNextBatch(
      Result result,
      Function<RowBatch, CompletableFuture<Void>> consumer,
      CompletableFuture<String> commandTag) {
    Result.Continuation continuation = result.continuation();
    CompletableFuture<Void> consumed =
        cleanUpOnFailure(
            DONE.thenCompose(_ -> consumer.apply(result.rows())), () -> closeAll(List.of(result)));
    CompletableFuture<Void> step =
        continuation == null
            ? consumed.thenRun(() -> commandTag.complete(result.commandTag()))
            : consumed
                .thenCompose(
                    _ -> result.rows().length() < YIELD_BYTES ? DONE : Futures.yieldEventLoop())
                .thenCompose(_ -> continuation.fetchNext())
                .thenAccept(next -> consumeNextBatch(next, consumer, commandTag));
    step.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            commandTag.completeExceptionally(failure);
          }
        });
  }
}
