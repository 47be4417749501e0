package io.kiloshard.proxy.gateway;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.core.shard.ShardGroup.Assignment;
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
    dispatcher.checkOverload(buckets);
    scatter.sendParts(buckets);
    scatter.finishPart();
    return scatter.completion;
  }

  /** Sends one request to each agent. The buckets of an agent that declines go to their shards. */
  static CompletableFuture<List<ShardResult>> runByAgent(
      ClusterView view,
      Dispatcher dispatcher,
      BucketSet buckets,
      Function<BucketSet, ShardCall> callFactory,
      PageCall call,
      int rowCount) {
    var scatter = new Scatter(view, dispatcher, callFactory);
    dispatcher.checkOverload(buckets);
    for (ShardGroup group : view.getRouting().assignToAgents(buckets)) {
      scatter.sendPart(
          new Assignment(group.getAssignments().getFirst().shardId(), group.getBuckets()),
          () -> scatter.readGroup(group, call, rowCount));
    }
    scatter.finishPart();
    return scatter.completion;
  }

  /**
   * Asks the one agent that caches the listing for all shards, and then the shards of the buckets
   * that its page omits. Returns nothing if that agent declines.
   */
  static CompletableFuture<Optional<List<ShardResult>>> tryReadSharedPage(
      ClusterView view,
      Dispatcher dispatcher,
      BucketSet buckets,
      Function<BucketSet, ShardCall> callFactory,
      PageCall call,
      int rowCount) {
    RoutingIndex routing = view.getRouting();
    long partitionHash = Objects.requireNonNull(call.lookup()).partitionHash();
    int shardId = routing.getOwner(Buckets.hashInteger(partitionHash));
    return Futures.callSafely(
            () -> dispatcher.tryReadSharedPage(shardId, routing.getAllShards(), call, rowCount))
        .thenCompose(
            page -> {
              if (page.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              var scatter = new Scatter(view, dispatcher, callFactory);
              scatter.addResult(buckets, page.get());
              scatter.finishPart();
              return scatter.completion.thenApply(Optional::of);
            });
  }

  /** After a redirect, the agent still merges the buckets that it has kept. */
  private CompletableFuture<Optional<ShardResult>> readGroup(
      ShardGroup group, PageCall call, int rowCount) {
    return dispatcher
        .tryReadPage(group, call, rowCount)
        .thenCompose(
            result -> {
              if (result.isEmpty()) {
                for (ShardGroup current : view.getRouting().assignToAgents(BucketSet.ALL)) {
                  if (!current.equals(group)
                      && group.getBuckets().containsAll(current.getBuckets())
                      && 2 * current.getBuckets().size() > group.getBuckets().size()) {
                    return dispatcher.tryReadPage(current, call, rowCount);
                  }
                }
              }
              return CompletableFuture.completedFuture(result);
            });
  }

  private void sendParts(BucketSet buckets) {
    for (Assignment part : view.getRouting().assignBuckets(buckets)) {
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
                addResult(part.buckets(), result.get());
              } else if (error == null) {
                sendParts(part.buckets());
              }
              finishPart();
            });
  }

  private void addResult(BucketSet requestedBuckets, ShardResult result) {
    results.add(result);
    if (result.buckets().size() < requestedBuckets.size()) {
      sendParts(requestedBuckets.subtract(result.buckets()));
    }
  }

  private void recordError(Assignment part, SqlException partError) {
    dispatcher.recordPartError(part.shardId(), partError);
    // A stale catalog leads to a retry, which must not hide another part's error.
    if (error == null || error instanceof StaleCatalogException) {
      error = partError;
    }
  }

  private void finishPart() {
    if (--pendingCount > 0) {
      return;
    }
    SqlException failure = error;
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
