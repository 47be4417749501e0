package io.kiloshard.proxy.engine.merge;

import io.kiloshard.core.shard.Result;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Streams several results of one command in turn, and adds up their row counts. */
final class Concatenation implements Result.Continuation {
  /** Between calls, the rows of the first entry have been returned and its continuation is next. */
  private final ArrayDeque<Result> sources;

  private long rowCount;

  Concatenation(List<Result> sources) {
    this.sources = new ArrayDeque<>(sources);
  }

  Result readBatch() {
    var output = new RowBatchBuilder();
    while (true) {
      Result source = sources.element();
      output.appendBatch(source.rows());
      if (source.continuation() != null) {
        return new Result(output.build(), "", this);
      }
      rowCount += sources.remove().getAffectedRowCount();
      if (sources.isEmpty()) {
        String command = source.commandTag().substring(0, source.commandTag().lastIndexOf(' '));
        return new Result(output.build(), command + ' ' + rowCount, null);
      }
    }
  }

  @Override
  public CompletableFuture<Result> fetchNext() {
    return fetchNext(Long.MAX_VALUE);
  }

  @Override
  public CompletableFuture<Result> fetchNext(long maxRowCount) {
    Result.Continuation continuation = Objects.requireNonNull(sources.remove().continuation());
    return Results.cleanUpOnFailure(continuation.fetchNext(maxRowCount), this::close)
        .thenApply(
            next -> {
              sources.addFirst(next);
              return readBatch();
            });
  }

  @Override
  public CompletableFuture<Void> close() {
    return Results.closeAll(sources);
  }
}
