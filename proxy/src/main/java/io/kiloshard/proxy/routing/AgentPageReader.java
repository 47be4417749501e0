package io.kiloshard.proxy.routing;

import io.kiloshard.core.clock.TimeInterval;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.health.ListingPlacement;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.pgwire.value.PartitionHashes;
import io.kiloshard.proxy.transport.ClusterView;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.RoutingIndex;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One attempt to read a page from agents, which merge and cache the rows of their shards. Their
 * replies are never combined with those of single shards. See journal/page-cache-isolation.md.
 */
public final class AgentPageReader {
  /** The margin for clocks with different rates, as for leases. */
  private static final double CLOCK_RATE_MARGIN = 1.1;

  private final ClusterView view;
  private final Dispatcher dispatcher;
  private final PageCall call;
  private final boolean isShared;
  private final int sourceCount;
  private final int shardCount;
  private long startNanos;
  private TimeInterval startTime = TimeInterval.UNKNOWN;

  /** A later attempt uses no relay, which may be the reason for it. */
  private boolean isFirstAttempt;

  private boolean isUnordered;

  private BucketSet unavailableBuckets = BucketSet.EMPTY;
  private boolean isRejected;
  private boolean isRetryable = true;

  private AgentPageReader(
      ClusterView view, Dispatcher dispatcher, BucketSet buckets, PageCall call) {
    this.view = view;
    this.dispatcher = dispatcher;
    this.call = call;
    isShared = call.indexLookup() != null || call.lookup() != null && view.sharesPageCache(buckets);
    shardCount = view.getRouting().assignBuckets(buckets).size();
    sourceCount = isShared ? 1 : view.getRouting().assignToAgents(buckets).size();
  }

  /** Implements {@link ScatterGateway#tryReadAgentPage}. */
  static CompletableFuture<Optional<RowBatch>> tryReadPage(
      ClusterView view,
      Dispatcher dispatcher,
      BucketSet buckets,
      PageCall call,
      ScatterGateway.PageMerge merge) {
    return Futures.callSafely(
        () -> {
          var reader = new AgentPageReader(view, dispatcher, buckets, call);
          return reader.runAttempt(
              buckets,
              merge,
              new PageRetryBudget(reader.isShared, reader.shardCount, Environment.getNanos()));
        });
  }

  private CompletableFuture<Optional<RowBatch>> runAttempt(
      BucketSet buckets, ScatterGateway.PageMerge merge, PageRetryBudget budget) {
    isFirstAttempt = budget.isUnused();
    if (isShared) {
      dispatcher.overloadCheck.checkSlowShard(findCachingShard(view.getRouting()));
    } else {
      dispatcher.overloadCheck.checkScatter(buckets);
    }
    Supplier<CompletableFuture<RowBatch>> read =
        () -> {
          startNanos = Environment.getNanos();
          // After an earlier round, the commits must precede the start of the statement instead.
          if (sourceCount > 1 && dispatcher.getValidator().findEarlierOrderCheck() == null) {
            startTime = view.readClusterTime();
          }
          return merge.mergeRows(sourceCount, this::readRows);
        };
    return (isShared
            ? dispatcher.getClient().getPageLimits().runSharedPage(findCachingBucket(), read)
            : read.get())
        .thenCompose(
            rows ->
                isRejected
                    ? retryAttempt(buckets, merge, budget)
                    : CompletableFuture.completedFuture(Optional.of(rows)));
  }

  private CompletableFuture<Optional<RowBatch>> retryAttempt(
      BucketSet buckets, ScatterGateway.PageMerge merge, PageRetryBudget budget) {
    if (isRetryable && unavailableBuckets.isEmpty()) {
      if (isUnordered
          && (!budget.tryConsumeUnorderedAttempt()
              || dispatcher.getValidator().findEarlierOrderCheck() != null)) {
        // Queries of all shards would meet the same commits, so only a cut can help.
        dispatcher.getValidator().hasOrderConflict = true;
        throw new ReadConflictException();
      }
      if (budget.tryConsumeAttempt(Environment.getNanos())) {
        return createNextReader(buckets).runAttempt(buckets, merge, budget);
      }
    } else if (isRetryable) {
      // The probes of all waiting pages would overload a new primary.
      Optional<CompletableFuture<Void>> failover =
          dispatcher.rerouting.waitForFailover(unavailableBuckets);
      if (failover.isPresent() || budget.tryConsumeProbe(Environment.getNanos())) {
        return failover
            .orElseGet(this::probeUnavailableShards)
            .thenCompose(_ -> createNextReader(buckets).runAttempt(buckets, merge, budget));
      }
    }
    return CompletableFuture.completedFuture(Optional.empty());
  }

  private AgentPageReader createNextReader(BucketSet buckets) {
    return new AgentPageReader(view, dispatcher, buckets, call);
  }

  /** Otherwise every page would query all healthy shards during one shard's outage. */
  private CompletableFuture<Void> probeUnavailableShards() {
    ShardStatement query = call.query().statement();
    // A validated read conflicts with a shard's restart, and the page would be repeated on a cut.
    var probe =
        new ShardCall(
            query
                .appendSql(" LIMIT 0")
                .withEffects(query.effects().withoutFlag(Effects.Flag.SCANS_ROWS)),
            call.parameters());
    ShardClient client = dispatcher.getClient();
    PageProbes probes = client.getService(PageProbes.class, _ -> new PageProbes());
    BucketSet probedBuckets =
        PageProbes.selectBuckets(
            probes.omitAnsweredShards(
                view.getRouting().assignBuckets(unavailableBuckets),
                query.sql(),
                startNanos,
                Environment.getNanos()),
            client::isResponsive,
            Environment.getRandom());
    if (probedBuckets.isEmpty()) {
      return CompletableFuture.allOf();
    }
    return client
        .getPageLimits()
        .runPageProbe(() -> Scatter.run(view, dispatcher, probedBuckets, _ -> probe))
        .thenAccept(
            results ->
                results.forEach(
                    result ->
                        probes.recordSuccess(
                            result.shardId(), query.sql(), Environment.getNanos())));
  }

  /** A rejected attempt returns no further rows, which ends its merge. */
  private CompletableFuture<List<ShardResult>> readRows(BucketSet buckets, int rowCount) {
    if (isRejected) {
      return CompletableFuture.completedFuture(List.of());
    }
    RoutingIndex routing = view.getRouting();
    return Futures.mapConcurrently(
        isShared ? List.of(routing.getAllShards()) : routing.assignToAgents(buckets),
        group -> {
          ShardRequest.ReadPage page =
              dispatcher.createPageRequest(group, call, rowCount, startTime);
          ShardRequest request = isShared ? createSharedRequest(routing, page) : page;
          return dispatcher
              .sendPageRequest(group, request)
              .thenApply(
                  reply -> {
                    if (request instanceof ShardRequest.ReadSharedPage shared
                        && reply instanceof ShardReply.Page rows) {
                      getRelayChooser().recordPage(shared.cachingShardId(), rows.relayCount());
                    }
                    return new ShardResult(
                        request.shardId(),
                        group.getBuckets(),
                        Result.ofRows(acceptReply(group, reply)));
                  });
        });
  }

  private ShardRequest createSharedRequest(RoutingIndex routing, ShardRequest.ReadPage page) {
    int cachingShardId = findCachingShard(routing);
    int relayIndex =
        isFirstAttempt
            ? getRelayChooser().chooseRelay(cachingShardId, page.group().getAssignments().size())
            : RelayChooser.NO_RELAY;
    int shardId =
        relayIndex == RelayChooser.NO_RELAY
            ? cachingShardId
            : routing.getOwner(
                ListingPlacement.findRelayBucket(
                    view.getRoutingTable(), view.getSlowMachines(), cachingShardId, relayIndex));
    return new ShardRequest.ReadSharedPage(shardId, cachingShardId, page);
  }

  private RelayChooser getRelayChooser() {
    return dispatcher
        .getClient()
        .getService(
            RelayChooser.class, client -> new RelayChooser(client.getView().proxyLoopCount));
  }

  private int findCachingShard(RoutingIndex routing) {
    return routing.getOwner(findCachingBucket());
  }

  private int findCachingBucket() {
    long partitionHash = Objects.requireNonNull(call.findPartitionHash());
    return ListingPlacement.findCachingBucket(
        view.getRoutingTable(),
        view.getSlowMachines(),
        call.indexLookup() != null
            ? PartitionHashes.getEntryBucket(partitionHash)
            : Buckets.hashInteger(partitionHash));
  }

  /**
   * A cross-shard transaction that ended anywhere before this attempt began is in every reply. One
   * that ended later may be missing from some.
   */
  private RowBatch acceptReply(ShardGroup group, ShardReply reply) {
    switch (reply) {
      case ShardReply.Page page -> {
        if (page.crossShardAgeNanos() > CLOCK_RATE_MARGIN * (Environment.getNanos() - startNanos)) {
          if (hasOrderedCommits(page)) {
            return page.rows();
          }
          isUnordered = true;
        }
      }
      case ShardReply.PageDeclined(BucketSet buckets) -> {
        unavailableBuckets = unavailableBuckets.union(buckets);
        isRetryable &= !buckets.isEmpty();
      }
      default -> {
        if (reply.isRedirect() || reply.isStaleCatalog()) {
          break;
        }
        // The agent is unreachable. Only its own shards depend on it.
        unavailableBuckets =
            unavailableBuckets.union(
                isShared ? BucketSet.of(findCachingBucket()) : group.getBuckets());
      }
    }
    isRejected = true;
    return RowBatch.EMPTY;
  }

  /** See {@link CommitOrderCheck}. */
  private boolean hasOrderedCommits(ShardReply.Page page) {
    ReadValidator validator = dispatcher.getValidator();
    CommitOrderCheck earlier = validator.findEarlierOrderCheck();
    boolean isOrdered =
        earlier != null
            ? earlier.precedesStart(page.commitAgeNanos())
            : shardCount <= 1
                || ReadScope.precedesStart(
                    page.commitAgeNanos(), Environment.getNanos() - startNanos);
    return isOrdered || !validator.checksOrder || !validator.canRepeatAttempt();
  }
}
