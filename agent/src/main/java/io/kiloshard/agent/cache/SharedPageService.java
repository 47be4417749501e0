package io.kiloshard.agent.cache;

import io.kiloshard.agent.cache.SharedPageMetrics.FailureReason;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers page requests over the shards of all agents from one cache, so that a page costs one
 * message however many agents exist. See journal/shared-page-cache.md. Confined to the event loop.
 */
final class SharedPageService {
  /** Covers a slow agent, whose shard would otherwise get a query for every page. */
  private static final long LEASE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A shard without a lease for this long is down, and reads no longer wait for it. */
  private static final long MAX_LAPSE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long CONSISTENCY_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long RETRY_INTERVAL_MILLIS = 50;
  private static final int RETRIES_PER_TASK = 8;
  private static final int MAX_WAITING_COUNT = 8192;
  private static final int MAX_RESTART_COUNT = 8;

  /** One stall of this agent invalidates one attempt, and its backlog may invalidate another. */
  private static final int BACKOFF_ATTEMPT_COUNT = 2;

  /** Exceeds the attempts in which {@link RevocationBackoff} reaches its maximum. */
  private static final int MAX_SUSPENDED_ATTEMPT_COUNT = 16;

  /** The time from which reads have found a shard without a lease after {@code expiryNanos}. */
  private record Lapse(long expiryNanos, long startNanos) {}

  private final EventLoop loop;
  private final PageService pages;
  private final ChangeSubscriber subscriber;
  private final SubscriberNetwork network;
  private final PageRelay relay;
  private final PageRate rate;
  private final SharedPageMetrics metrics;
  private final Map<Long, SharedPageRead> readsByQueryId = new HashMap<>();
  private final Map<Integer, Lapse> lapsesByShard = new HashMap<>();
  private final List<Runnable> waitingReads = new ArrayList<>();
  private final Queue<Runnable> dueReads = new ArrayDeque<>();
  private boolean isRetryScheduled;
  private boolean hasNewLease;
  private long lastQueryId;

  /** The time from which reads have found the leases inconsistent. */
  private @Nullable Long gapStartNanos;

  SharedPageService(
      EventLoop loop,
      long maxCacheBytes,
      int pagesPerRelaySecond,
      MeterRegistry registry,
      SubscriberNetwork network) {
    this.loop = loop;
    this.network = network;
    pages = new PageService(loop, maxCacheBytes, registry, "kiloshard.shared.page");
    metrics = new SharedPageMetrics(registry);
    subscriber =
        new ChangeSubscriber(loop, pages.getCache(), network, metrics, this::handleNewLease);
    relay = new PageRelay(loop, network);
    rate = new PageRate(pagesPerRelaySecond, loop.ticker().nanoTime());
    FunctionCounter.builder("kiloshard.shared.page.relayed.pages", relay, PageRelay::getPageCount)
        .register(registry);
    FunctionCounter.builder(
            "kiloshard.shared.page.change.batches", subscriber, ChangeSubscriber::getBatchCount)
        .register(registry);
    FunctionCounter.builder(
            "kiloshard.shared.page.confirmations",
            subscriber.witnesses,
            WitnessQuorum::getRequestCount)
        .register(registry);
  }

  void readPage(PageOrigin origin, ShardRequest.ReadPage request, Consumer<ShardReply> replySink) {
    int relayCount = rate.recordPage(loop.ticker().nanoTime());
    SharedPageRead read =
        registerRead(
            origin,
            request,
            relayCount == 0
                ? replySink
                : reply ->
                    replySink.accept(
                        reply instanceof ShardReply.Page page
                            ? page.withRelayCount(relayCount)
                            : reply));
    PageCall.Lookup lookup = request.call().lookup();
    if (lookup != null && request.call().indexLookup() == null) {
      network.recordLoad(lookup.partitionHash());
    }
    startOrEnqueueRead(read);
  }

  /** Forwards {@code request} to the agent of {@code cachingShardId}. */
  void relayPage(
      PageOrigin origin,
      int cachingShardId,
      ShardRequest.ReadPage request,
      Consumer<ShardReply> replySink) {
    SharedPageRead read = registerRead(origin, request, replySink);
    relay.forwardPage(
        new ShardRequest.ReadSharedPage(
            cachingShardId, cachingShardId, read.createRequest(request.group())),
        reply -> sendReply(read, reply));
  }

  private SharedPageRead registerRead(
      PageOrigin origin, ShardRequest.ReadPage request, Consumer<ShardReply> replySink) {
    var read =
        new SharedPageRead(
            subscriber, origin, request, ++lastQueryId, loop.ticker().nanoTime(), replySink);
    readsByQueryId.put(lastQueryId, read);
    return read;
  }

  /** Cancels the reads from {@code origin} whose proxy's query ID passes {@code queryIdFilter}. */
  void cancelReads(PageOrigin origin, LongPredicate queryIdFilter) {
    readsByQueryId.values().stream()
        .filter(read -> read.origin.equals(origin) && queryIdFilter.test(read.request.queryId()))
        .toList()
        .forEach(
            read -> {
              read.cancelQueries();
              sendReply(read, PageRead.DECLINED);
            });
  }

  private void startOrEnqueueRead(SharedPageRead read) {
    long nowNanos = loop.ticker().nanoTime();
    if (read.checkLeases(
        nowNanos, shardId -> isLeaseAwaited(shardId, nowNanos - read.attemptNanos))) {
      ShardRequest.ReadPage leased = read.createLeasedRequest(nowNanos);
      LongSummaryStatistics versions = read.summarizeVersions(leased.group());
      boolean isConsistent =
          versions.getMin() == versions.getMax()
              && versions.getMin() >= leased.catalogVersion()
              && leased.group().getBuckets().equals(read.request.group().getBuckets());
      if (!read.hasAllLeases() || !isConsistencyAwaited(isConsistent, nowNanos)) {
        if (versions.getMax() > leased.catalogVersion()) {
          sendReply(read, new ShardReply.NotExecuted(ShardReply.Reason.STALE_CATALOG));
          return;
        }
        startRead(read, leased);
        return;
      }
    }
    enqueueRetry(read, () -> startOrEnqueueRead(read));
  }

  /** Runs {@code retry} after the next new lease, or after {@link #RETRY_INTERVAL_MILLIS}. */
  private void enqueueRetry(SharedPageRead read, Runnable retry) {
    pages.retainListing(read.request);
    waitingReads.add(retry);
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      loop.schedule(
          () -> {
            isRetryScheduled = false;
            retryWaitingReads();
          },
          RETRY_INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  /** A stall ends all leases, and a retry for each renewal would cause the next stall. */
  private void handleNewLease() {
    if (!hasNewLease) {
      hasNewLease = true;
      loop.execute(
          () -> {
            hasNewLease = false;
            retryWaitingReads();
          });
    }
  }

  private void retryWaitingReads() {
    boolean isRunning = !dueReads.isEmpty();
    dueReads.addAll(waitingReads);
    waitingReads.clear();
    if (!isRunning) {
      runDueReads();
    }
  }

  /** Thousands of pages in one task would outlast the leases for which they have waited. */
  private void runDueReads() {
    if (dueReads.size() > RETRIES_PER_TASK) {
      loop.execute(this::runDueReads);
    }
    Stream.generate(dueReads::poll)
        .limit(Math.min(dueReads.size(), RETRIES_PER_TASK))
        .toList()
        .forEach(Runnable::run);
  }

  private boolean isLeaseAwaited(int shardId, long waitedNanos) {
    long nowNanos = loop.ticker().nanoTime();
    HeldLease lease = subscriber.findLease(shardId);
    long expiryNanos = lease == null ? 0 : lease.expiryNanos;
    Lapse lapse = lapsesByShard.get(shardId);
    if (lapse == null || lapse.expiryNanos() != expiryNanos) {
      lapse = new Lapse(expiryNanos, nowNanos);
      lapsesByShard.put(shardId, lapse);
    }
    return waitedNanos < LEASE_WAIT_NANOS
        && canWait(nowNanos - lapse.startNanos(), MAX_LAPSE_NANOS);
  }

  /** The shards' leases report a cutover or a schema change at slightly different times. */
  private boolean isConsistencyAwaited(boolean isConsistent, long nowNanos) {
    if (isConsistent) {
      gapStartNanos = null;
      return false;
    }
    if (gapStartNanos == null) {
      gapStartNanos = nowNanos;
    }
    return canWait(nowNanos - gapStartNanos, CONSISTENCY_WAIT_NANOS);
  }

  private boolean canWait(long elapsedNanos, long maxNanos) {
    return elapsedNanos < maxNanos && waitingReads.size() + dueReads.size() < MAX_WAITING_COUNT;
  }

  private void startRead(SharedPageRead read, ShardRequest.ReadPage leased) {
    BucketSet missingBuckets =
        read.request.group().getBuckets().subtract(leased.group().getBuckets());
    if (!missingBuckets.isEmpty()) {
      declineWithoutLease(read, missingBuckets);
    } else {
      var validation = new LeaseValidation(subscriber, leased);
      pages.readPage(read, leased, reply -> finishRead(read, leased, validation, reply));
    }
  }

  private void declineWithoutLease(SharedPageRead read, BucketSet buckets) {
    pages.retainListing(read.request);
    metrics.recordFailure(FailureReason.NO_LEASE);
    sendReply(read, new ShardReply.PageDeclined(buckets));
  }

  private void sendReply(SharedPageRead read, ShardReply reply) {
    if (readsByQueryId.remove(read.forwardedQueryId) != null) {
      read.replySink.accept(reply);
    }
  }

  private void sendResult(SharedPageRead read, ShardReply reply) {
    metrics.recordReply(reply, loop.ticker().nanoTime() - read.arrivalNanos);
    sendReply(read, reply);
  }

  private void finishRead(
      SharedPageRead read,
      ShardRequest.ReadPage leased,
      LeaseValidation validation,
      ShardReply reply) {
    if (reply.isRedirect() && ++read.restartCount <= MAX_RESTART_COUNT) {
      startOrEnqueueRead(read);
      return;
    }
    if (!(reply instanceof ShardReply.Page page)) {
      sendResult(read, reply);
      return;
    }
    RowFormat format =
        page.queriedShardIds().isEmpty()
            ? Listing.createFormat(Listing.Key.of(leased), leased.catalogVersion())
            : null;
    if (format != null) {
      subscriber.recordRead(format);
    }
    long readNanos = loop.ticker().nanoTime();
    Deliveries.runAfter(
        subscriber.awaitRevocations(),
        () -> {
          validation.checkOtherPublishers();
          validatePage(read, validation, page, readNanos);
        });
  }

  /** Waits for the interrupted leases, whose renewals tell whether {@code page} lacks a write. */
  private void validatePage(
      SharedPageRead read, LeaseValidation validation, ShardReply.Page page, long readNanos) {
    long nowNanos = loop.ticker().nanoTime();
    validation.checkLeases(nowNanos);
    FailureReason failure = validation.getFailure();
    if (failure == FailureReason.REVOCATION) {
      repeatAttempt(read, page);
    } else if (failure != null) {
      metrics.recordFailure(failure);
      sendReply(read, markRejected(page));
    } else if (!validation.hasAwaitedShards()) {
      sendResult(read, page);
    } else {
      BucketSet overdueBuckets =
          validation.findAwaitedBuckets(shardId -> !isLeaseAwaited(shardId, nowNanos - readNanos));
      if (overdueBuckets.isEmpty()) {
        enqueueRetry(read, () -> validatePage(read, validation, page, readNanos));
      } else {
        declineWithoutLease(read, overdueBuckets);
      }
    }
  }

  private void repeatAttempt(SharedPageRead read, ShardReply.Page page) {
    long nowNanos = loop.ticker().nanoTime();
    metrics.recordFailure(FailureReason.REVOCATION);
    if (read.suspendedAttemptCount >= BACKOFF_ATTEMPT_COUNT) {
      subscriber.backoff.increaseTimeout(read.attemptNanos, nowNanos);
    }
    read.recordSuspendedAttempt(nowNanos);
    if (read.suspendedAttemptCount < MAX_SUSPENDED_ATTEMPT_COUNT) {
      startOrEnqueueRead(read);
    } else {
      sendReply(read, markRejected(page));
    }
  }

  /** The proxy rejects a page during which a cross-shard write may have ended. */
  private static ShardReply markRejected(ShardReply.Page page) {
    return new ShardReply.Page(
        page.rows(),
        page.fetchedRowCount(),
        0,
        page.queriedShardIds(),
        page.commitAgeNanos(),
        page.relayCount());
  }
}
