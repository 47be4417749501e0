package io.kiloshard.agent.cache;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import io.kiloshard.core.shard.ShardStatement;
import io.netty.util.concurrent.Ticker;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the shard queries of one page request, and remembers why it has no page. Confined to the
 * event loop.
 */
final class PageQueries {
  private static final int MAX_FETCHED_BYTES = 2 << 20;

  private final Ticker ticker;
  private final PageSource source;
  private final PagePlan plan;
  private final ReadPage request;
  private final List<Assignment> assignments;

  /** The reply to the request if its rows fail. */
  @Nullable ShardReply refusal;

  /** Set at the request's timeout, after which nothing waits for its rows. */
  boolean isAnswered;

  boolean isFirstRound = true;
  int queryCount;
  int fetchedRowCount;
  long maxFetchedBytes = MAX_FETCHED_BYTES;
  private long fetchedBytes;

  /** The start of the newest commit that the request's rows may show. */
  private long commitStartNanos;

  PageQueries(Ticker ticker, PageSource source, PagePlan plan, ReadPage request) {
    this.ticker = ticker;
    commitStartNanos = CommitStarts.computeEarliestNanos(ticker.nanoTime());
    this.source = source;
    this.plan = plan;
    this.request = request;
    assignments = request.group().getAssignments();
  }

  static ShardRequest.Execute createQuery(ReadPage request, Assignment shard, ShardCall call) {
    return new ShardRequest.Execute(
        shard.shardId(),
        call,
        request.settings(),
        null,
        shard.buckets(),
        request.catalogVersion(),
        null,
        request.queryId(),
        request.holdBudgetMillis(),
        request.getCommitCounter(shard.shardId()),
        ReadScope.ofPage(request.call().findPartitionHash()),
        0,
        request.call().query().index() != null,
        /* deadlineTime= */ 0);
  }

  long getCommitStartNanos() {
    return commitStartNanos;
  }

  void recordCommitStart(long startNanos) {
    commitStartNanos = CommitStarts.selectLater(commitStartNanos, startNanos);
  }

  <T> CompletableFuture<T> refusePage(ShardReply reply) {
    refusal = reply;
    return CompletableFuture.failedFuture(new CancellationException());
  }

  GroupMerge createMerge(
      GroupMerge.ShardReader reader, boolean hasBucketColumn, int minRowCount, int maxRowCount) {
    return new GroupMerge(
        reader,
        hasBucketColumn,
        plan.getComparator(),
        request.group(),
        minRowCount,
        maxRowCount,
        source.isDiskBound());
  }

  /** Returns a merge of the page's own query, which starts at its cursor. */
  GroupMerge createPageMerge() {
    return createMerge(
        createReader(request.call().query().statement(), request.call().parameters()),
        /* hasBucketColumn= */ false,
        request.rowCount(),
        request.rowCount());
  }

  GroupMerge.ShardReader createReader(ShardStatement statement, Parameters parameters) {
    return (shardIndex, limit) ->
        queryShard(
            assignments.get(shardIndex),
            new ShardCall(plan.limitStatement(statement, limit), parameters),
            source::dispatchRequest);
  }

  /**
   * Without sharing, every reader of a busy partition would repeat the query for the same write.
   */
  GroupMerge.ShardReader shareQueries(
      GroupMerge.ShardReader reader, Listing listing, long[] versions) {
    return (shardIndex, limit) -> {
      Assignment shard = assignments.get(shardIndex);
      Listing.PendingQuery pending = listing.pendingQueries[shardIndex];
      if (pending != null
          && pending.version() >= versions[shardIndex]
          && pending.limit() >= limit
          && canServeReads(shard, request.getCommitCounter(shard.shardId()))) {
        return pending
            .rows()
            .thenApply(
                rows -> {
                  recordCommitStart(pending.owner().getCommitStartNanos());
                  return rows.sliceRows(0, Math.min(limit, rows.rowCount()));
                })
            .exceptionallyCompose(_ -> reader.readRows(shardIndex, limit));
      }
      var started =
          new Listing.PendingQuery(
              versions[shardIndex], limit, reader.readRows(shardIndex, limit), this);
      listing.pendingQueries[shardIndex] = started;
      return started
          .rows()
          .whenComplete(
              (_, _) -> {
                if (started.equals(listing.pendingQueries[shardIndex])) {
                  listing.pendingQueries[shardIndex] = null;
                }
              });
    };
  }

  /**
   * Returns the buckets of the shards that cannot serve reads. They count as stale, so that a query
   * reports the reason.
   */
  BucketSet findBlockedBuckets() {
    BucketSet blocked = BucketSet.EMPTY;
    for (int index = 0; index < assignments.size(); index++) {
      if (!canServeReads(assignments.get(index), request.commitCounters()[index])) {
        blocked = blocked.union(assignments.get(index).buckets());
      }
    }
    return blocked;
  }

  /** Returns the indexes of the assignments that have one of {@code buckets}. */
  BitSet findIndexes(BucketSet buckets) {
    var indexes = new BitSet();
    for (int index = 0; !buckets.isEmpty() && index < assignments.size(); index++) {
      indexes.set(index, assignments.get(index).buckets().intersects(buckets));
    }
    return indexes;
  }

  boolean canServeReads(Assignment shard, long commitCounter) {
    return source.canServeReads(
        shard.shardId(), shard.buckets(), request.catalogVersion(), commitCounter);
  }

  CompletableFuture<RowBatch> queryShard(
      Assignment shard,
      ShardCall call,
      BiConsumer<ShardRequest.Execute, Consumer<ShardReply>> dispatcher) {
    var rows = new CompletableFuture<RowBatch>();
    queryCount++;
    dispatcher.accept(
        createQuery(request, shard, call),
        reply -> {
          if (reply instanceof ShardReply.Completed completed
              && completed.notices().isEmpty()
              && fetchedBytes < maxFetchedBytes) {
            if (completed.commitAgeNanos() != ShardReply.NO_COMMIT) {
              recordCommitStart(
                  source.computeEventNanos(completed.commitAgeNanos(), ticker.nanoTime()));
            }
            fetchedRowCount += completed.rows().rowCount();
            fetchedBytes += completed.rows().length();
            rows.complete(completed.rows());
          } else {
            refusal = convertRefusal(shard, reply);
            rows.cancel(false);
          }
        });
    if (!isFirstRound) {
      // The page has already waited for one paced batch.
      source.expediteBatches(shard.shardId());
    }
    return rows;
  }

  /** The bucket column reads the shard key, a privilege that the proxy's own query may not need. */
  private static ShardReply convertRefusal(Assignment shard, ShardReply reply) {
    return switch (reply) {
      case ShardReply.Failed(SqlException error) ->
          error.hasSqlState(SqlState.INSUFFICIENT_PRIVILEGE) ? PageRead.DECLINED : reply;
      case ShardReply.NotExecuted refusal when refusal.reason() == ShardReply.Reason.UNAVAILABLE ->
          new ShardReply.PageDeclined(shard.buckets());
      default -> reply.isStaleCatalog() || reply.isRedirect() ? reply : PageRead.DECLINED;
    };
  }
}
