package io.kiloshard.proxy.routing;

import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.proxy.transport.ClusterView;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects results until they cover each requested bucket exactly once. */
final class Scatter {
  private final ClusterView view;
  private final Dispatcher dispatcher;
  private final Function<BucketSet, ShardCall> callFactory;
  private final List<ShardResult> results = new ArrayList<>();
  private final CompletableFuture<List<ShardResult>> completion = new CompletableFuture<>();
  private int pendingCount = 1;
  private @Nullable SqlException error;

  private Scatter(
      ClusterView view, Dispatcher dispatcher, Function<BucketSet, ShardCall> callFactory) {
    this.view = view;
    this.dispatcher = dispatcher;
    this.callFactory = callFactory;
  }

  static CompletableFuture<List<ShardResult>> run(
      ClusterView view,
      Dispatcher dispatcher,
      BucketSet buckets,
      Function<BucketSet, ShardCall> callFactory) {
    var scatter = new Scatter(view, dispatcher, callFactory);
    dispatcher.overloadCheck.checkScatter(buckets);
    scatter.sendParts(buckets);
    scatter.finishPart();
    return scatter.completion;
  }

  private void sendParts(BucketSet buckets) {
    List<Assignment> parts = view.getRouting().assignBuckets(buckets);
    dispatcher.recordParts(parts);
    for (Assignment part : parts) {
      sendPart(
          part,
          () ->
              dispatcher
                  .tryExecute(part.shardId(), part.buckets(), callFactory.apply(part.buckets()))
                  .thenApply(
                      result ->
                          result.map(
                              rows -> new ShardResult(part.shardId(), part.buckets(), rows))));
    }
  }

  private void sendPart(
      Assignment part, Supplier<CompletableFuture<Optional<ShardResult>>> attempt) {
    pendingCount++;
    Futures.callSafely(attempt)
        .whenComplete(
            (result, failure) -> {
              if (failure != null) {
                recordError(part, SqlException.from(failure));
              } else if (result.isPresent()) {
                results.add(result.get());
              } else if (error == null) {
                sendParts(part.buckets());
              }
              finishPart();
            });
  }

  private void recordError(Assignment part, SqlException partError) {
    dispatcher.recordPartError(part.shardId(), partError);
    // An error that leads to a retry must not hide another part's error.
    if (error == null
        || error instanceof StaleCatalogException
        || error instanceof ReadConflictException) {
      error = partError;
    }
  }

  private void finishPart() {
    if (--pendingCount > 0) {
      return;
    }
    dispatcher.finishRound();
    SqlException failure =
        error != null || dispatcher.confirmTimestamp() ? error : new ReadConflictException();
    if (failure == null) {
      completion.complete(results);
      return;
    }
    List<Result.Continuation> portals =
        results.stream()
            .map(part -> part.result().continuation())
            .filter(Objects::nonNull)
            .toList();
    Futures.mapConcurrently(portals, Result.Continuation::close)
        .whenComplete((_, _) -> completion.completeExceptionally(failure));
  }
}
