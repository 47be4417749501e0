package io.kiloshard.agent.batch;

import com.github.benmanes.caffeine.cache.Interner;
import io.kiloshard.agent.admission.CatalogBarrier;
import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.admission.StatementProfile;
import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.OverloadDetector;
import io.kiloshard.agent.pacing.BatchPacer;
import io.kiloshard.agent.pacing.BatchSizer;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Queues autocommit statements of one role and one set of settings, and sends whatever has queued
 * as a {@link Batch}: one transaction. PostgreSQL's own timeouts end a statement that would delay
 * the others; it then runs alone. Confined to the event loop.
 */
final class StatementBatcher {

  private static final Map<String, String> TIMEOUTS =
      Map.of(
          "statement_timeout",
          Long.toString(StatementProfile.BATCH_TIMEOUT_MILLIS),
          "lock_timeout",
          "2");

  /**
   * The costs of cached pages. With the defaults, PostgreSQL sorts all rows of a hot key instead of
   * reading a page from the index, or plans every execution again. See journal/shard-planning.md.
   */
  private static final Map<String, String> PLANNER_COSTS =
      Map.of("seq_page_cost", "0.1", "random_page_cost", "0.1");

  /** How long running batches may delay the queue before it gets another backend. */
  private static final long SPILL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The same for cached reads on a disk-bound shard, one of which may need the disk after all. */
  private static final long CACHED_SPILL_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long BACKLOG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Deadlines are rounded up to this, so that one wake-up of the loop serves several shards. */
  private static final long TIMER_RESOLUTION_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** Each batch compares its settings with those of backends that earlier queues have used. */
  private static final Interner<SessionSettings> SETTINGS_INTERNER = Interner.newWeakInterner();

  private final ShardResources shard;
  private final Lane lane;
  private final RecentReads recentReads;
  private final SessionSettings settings;
  private final Consumer<PendingStatement> isolatedRunner;
  private final Deque<PendingStatement> queue = new ArrayDeque<>();
  private final OverloadDetector overloadDetector = OverloadDetector.createForProcess();
  private final Runnable dispatchTask = this::acquireBackend;

  /** Concurrent batches write disjoint buckets, so they never wait for each other's rows. */
  private BucketSet busyBuckets = BucketSet.EMPTY;

  private int runningCount;
  private int nextBatchLimit = BatchSizer.MAX_BATCH_SIZE;
  private long lastSendNanos = Environment.getNanos() - TimeUnit.SECONDS.toNanos(1);
  private long lastDurationNanos;
  private boolean dispatchPending;
  private boolean isExpedited;
  private boolean hasMultiRoundRequest;
  private long multiRoundNanos;
  private @Nullable ScheduledFuture<?> timer;
  private long timerDeadlineNanos;

  StatementBatcher(
      ShardResources shard,
      Lane lane,
      RecentReads recentReads,
      SessionSettings settings,
      Consumer<PendingStatement> isolatedRunner) {
    this.shard = shard;
    this.lane = lane;
    this.recentReads = recentReads;
    boolean cachedPageCosts =
        shard.runtime().getAgent().getConfig().getBoolean(Setting.BATCH_CACHED_PAGE_COSTS);
    this.settings =
        SETTINGS_INTERNER.intern(
            new SessionSettings(settings.getUser(), cachedPageCosts ? PLANNER_COSTS : Map.of())
                .withValues(settings.getValues())
                .withValues(TIMEOUTS));
    this.isolatedRunner = isolatedRunner;
  }

  void addStatement(PendingStatement statement) {
    statement.beginWait(WaitReason.BATCH);
    queue.add(statement);
    if (statement.request.isMultiRound() && !hasMultiRoundRequest) {
      hasMultiRoundRequest = true;
      multiRoundNanos = statement.receivedNanos;
    }
    scheduleDispatch(statement.receivedNanos);
  }

  /** Sends the queued statements without pacing. */
  void expediteBatch() {
    isExpedited = !queue.isEmpty();
    scheduleDispatch(Environment.getNanos());
  }

  boolean isOverloaded(long nowNanos) {
    return !queue.isEmpty()
        && overloadDetector.isOverloaded(queue.size(), nowNanos - queue.element().receivedNanos);
  }

  /** Returns how long the first queued statement has waited, or 0. */
  long getDelayNanos(long nowNanos) {
    return queue.isEmpty() ? 0 : nowNanos - queue.element().receivedNanos;
  }

  /** Whether the queue is on its way to overload, so that background work should pause. */
  boolean hasBacklog(long nowNanos) {
    return queue.size() >= BatchSizer.MAX_BATCH_SIZE
        && nowNanos - queue.element().receivedNanos > BACKLOG_DELAY_NANOS;
  }

  void removeFinished() {
    queue.removeIf(PendingRequest::isFinished);
  }

  boolean isIdle() {
    return queue.isEmpty() && runningCount == 0 && !dispatchPending;
  }

  /** Whether the last batch and the current one have taken less than {@code limitNanos}. */
  boolean isFasterThan(long limitNanos, long nowNanos) {
    return lastDurationNanos < limitNanos
        && (runningCount == 0 || runningCount == 1 && nowNanos - lastSendNanos < limitNanos);
  }

  private void scheduleDispatch(long nowNanos) {
    boolean isDiskBound = shard.sizer().isDiskBound();
    if (dispatchPending || queue.isEmpty() || runningCount >= computeConcurrency()) {
      return;
    }
    long deadlineNanos =
        isDiskBound
            ? lastSendNanos
                + (lane == Lane.CACHED_READS ? runningCount * CACHED_SPILL_DELAY_NANOS : 0)
            : findDueNanos() + runningCount * SPILL_DELAY_NANOS;
    if (deadlineNanos == lastSendNanos
        || queue.size() >= nextBatchLimit
        || deadlineNanos - nowNanos <= 0) {
      // The task runs after the event loop has read every ready socket.
      dispatchPending = true;
      shard.runtime().getEventLoop().execute(dispatchTask);
    } else if (timer == null || deadlineNanos - timerDeadlineNanos < 0) {
      setTimer(deadlineNanos);
    }
  }

  private int computeConcurrency() {
    return shard.sizer().isDiskBound()
        ? lane.computeDiskBoundConcurrency(shard.runtime().getAgent().countShards())
        : shard.sizer().getConcurrency();
  }

  private long findDueNanos() {
    BatchPacer pacer = shard.pacer();
    if (isExpedited || pacer.getIntervalNanos() == 0) {
      return lastSendNanos;
    }
    return hasMultiRoundRequest
        ? pacer.findDeadlineNanos(
            clampToLastSend(queue.element().receivedNanos), clampToLastSend(multiRoundNanos))
        : pacer.findNextSlotNanos(shard.runtime().getShardId(), lastSendNanos);
  }

  private long clampToLastSend(long timeNanos) {
    return lastSendNanos + Math.max(0, timeNanos - lastSendNanos);
  }

  private void setTimer(long deadlineNanos) {
    if (timer != null) {
      timer.cancel(false);
    }
    timerDeadlineNanos = deadlineNanos;
    long delayNanos =
        Math.ceilDiv(deadlineNanos, TIMER_RESOLUTION_NANOS) * TIMER_RESOLUTION_NANOS
            - Environment.getNanos();
    timer =
        shard
            .runtime()
            .getEventLoop()
            .schedule(
                () -> {
                  timer = null;
                  scheduleDispatch(Environment.getNanos());
                },
                delayNanos,
                TimeUnit.NANOSECONDS);
  }

  private void acquireBackend() {
    if (!shard.runtime().isOpen()) {
      return;
    }
    BackendPool.Purpose purpose =
        lane == Lane.DISK_READS && shard.pool().hasSpareBackend()
            ? BackendPool.Purpose.SPARE
            : BackendPool.Purpose.SHARED;
    shard.restartOnFailure(
        shard
            .pool()
            .acquireBackend(purpose, settings)
            .handle(
                (backend, failure) -> {
                  if (failure == null) {
                    sendBatchAfterBarrier(purpose, backend);
                  } else {
                    failQueue(SqlException.from(failure));
                  }
                  return backend;
                }));
  }

  /** Only reference writes depend on the members after admission, and they are never batched. */
  private void sendBatchAfterBarrier(BackendPool.Purpose purpose, Backend backend) {
    CatalogBarrier barrier = shard.barrier();
    if (purpose == BackendPool.Purpose.SPARE && barrier.isRaised(CatalogBarrier.Scope.SCHEMA)) {
      // Spare leases are outside the other quotas, so the change's commit could find no backend.
      shard.pool().releaseBackend(purpose, backend);
      barrier.runWhenLowered(CatalogBarrier.Scope.SCHEMA, this::acquireBackend);
    } else {
      barrier.runWhenLowered(CatalogBarrier.Scope.SCHEMA, () -> sendBatch(purpose, backend));
    }
  }

  private void failQueue(SqlException error) {
    dispatchPending = false;
    while (!queue.isEmpty()) {
      queue.remove().completeWithError(error);
    }
  }

  private void sendBatch(BackendPool.Purpose purpose, Backend backend) {
    if (backend.isRetired()) {
      shard.pool().releaseBackend(purpose, backend);
      acquireBackend();
      return;
    }
    dispatchPending = false;
    isExpedited = false;
    Batch batch = takeBatch();
    hasMultiRoundRequest &= !queue.isEmpty();
    if (batch.isEmpty()) {
      shard.pool().releaseBackend(purpose, backend);
      return;
    }
    BucketSet writtenBuckets = batch.getWrittenBuckets();
    busyBuckets = writtenBuckets.union(busyBuckets);
    runningCount++;
    long sendNanos = batch.startNanos;
    lastSendNanos = sendNanos;
    shard.metrics().batches.increment();
    shard.barrier().beginBatch();
    shard.restartOnFailure(
        batch
            .runCommands(shard, backend, writtenBuckets)
            .thenAccept(
                outcome -> {
                  runningCount--;
                  lastDurationNanos = Environment.getNanos() - sendNanos;
                  batch.recordLatencies(shard.metrics(), sendNanos + lastDurationNanos);
                  overloadDetector.recordCompletion(queue.size(), sendNanos + lastDurationNanos);
                  busyBuckets =
                      runningCount == 0 ? BucketSet.EMPTY : busyBuckets.subtract(writtenBuckets);
                  shard.pool().releaseBackend(purpose, backend);
                  // The writes end or return to a queue within this task.
                  batch.setWritesMayBeVisible(false);
                  List<PendingStatement> groupRetries =
                      batch.finishGroups(outcome, shard.metrics());
                  batch
                      .finishStatements(outcome, isolatedRunner)
                      .reversed()
                      .forEach(this::requeueStatement);
                  groupRetries.reversed().forEach(this::requeueStatement);
                  batch.finishCommit();
                  if (batch.countUndoneWrites(outcome) > 0) {
                    // These writes replay by themselves, so that later failures cannot starve them.
                    nextBatchLimit = batch.countUndoneWrites(outcome);
                  }
                  shard.barrier().endBatch();
                  scheduleDispatch(Environment.getNanos());
                }));
    scheduleDispatch(sendNanos);
  }

  private void requeueStatement(PendingStatement statement) {
    statement.beginWait(WaitReason.BATCH);
    queue.addFirst(statement);
  }

  private Batch takeBatch() {
    var reads = new ArrayList<PendingStatement>();
    var writes = new ArrayList<PendingStatement>();
    var blocked = new ArrayList<PendingStatement>();
    boolean isDiskBound = shard.sizer().isDiskBound();
    int sizeLimit =
        isDiskBound
            ? Math.min(
                nextBatchLimit, lane.computeDiskBoundSize(queue.size(), computeConcurrency()))
            : nextBatchLimit;
    while (reads.size() + writes.size() < sizeLimit
        && blocked.size() < 4 * BatchSizer.MAX_BATCH_SIZE
        && !queue.isEmpty()) {
      PendingStatement statement = queue.remove();
      statement.abortIfExpired();
      if (statement.abortError != null) {
        statement.completeWithError(statement.abortError);
      } else if (shard.barrier().isStale(statement)) {
        statement.completeWithReply(new NotExecuted(Reason.STALE_CATALOG));
      } else if (!statement.mayWrite()) {
        reads.add(statement);
      } else if (shard.rowQueues().isContended(statement)) {
        isolatedRunner.accept(statement);
      } else if (busyBuckets.intersects(statement.request.buckets())) {
        blocked.add(statement);
      } else {
        writes.add(statement);
      }
    }
    blocked.reversed().forEach(queue::addFirst);
    // Small batches keep the latency low only while the queue is short.
    nextBatchLimit =
        Math.clamp(
            queue.size() / shard.sizer().getConcurrency(),
            shard.sizer().getBatchSize(),
            BatchSizer.MAX_BATCH_SIZE);
    if (isDiskBound) {
      reads.forEach(
          read ->
              recentReads.recordRead(read.request.call(), shard.sizer().getSharedBufferBytes()));
    }
    // Combined reads from disk would share one statement timeout.
    return new Batch(reads, writes, /* combinesReads= */ lane != Lane.DISK_READS);
  }
}
