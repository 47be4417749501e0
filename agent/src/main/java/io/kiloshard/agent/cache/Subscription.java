package io.kiloshard.agent.cache;

import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.WitnessTerm;
import io.kiloshard.core.shard.WrittenRow;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The publisher's state of one subscriber. A change counts as delivered once the subscriber has
 * acknowledged it, or once every lease from before it has expired or is revoked: later leases
 * arrive with the change. Confined to the event loop.
 */
final class Subscription {
  /** How long the publisher honours a lease. */
  static final long LEASE_TIMEOUT_NANOS = addClockMargin(ChangeBatch.Lease.DURATION_NANOS);

  /** A poll is answered without changes once less than this is left of the lease. */
  private static final long RENEWAL_MARGIN_NANOS =
      LEASE_TIMEOUT_NANOS - ChangeBatch.Lease.DURATION_NANOS / 2;

  private static final int MAX_QUEUED_BYTES = 2 << 20;
  private static final int CHANGE_OVERHEAD_BYTES = 128;

  /**
   * The changes of one batch, and when the leases from before them expire.
   *
   * @param receipt completes like {@code future}, but not by a revocation
   */
  private record Delivery(
      CompletableFuture<Void> future, CompletableFuture<Void> receipt, long deadlineNanos) {
    void complete() {
      future.complete(null);
      receipt.complete(null);
    }
  }

  /** That of the leases in the last batch. */
  private enum LeaseState {
    GRANTED,
    REVOKING,
    REVOKED
  }

  private record PendingPoll(Consumer<ChangeBatch> replySink, long receivedNanos) {}

  private final EventLoop loop;
  private final ChangePublisher publisher;
  private final Runnable disconnector;
  private final BitSet watchedTableSlots = new BitSet();
  private final Set<ChangeBatch.PendingWrite> lateWrites = new LinkedHashSet<>();
  private List<ChangeBatch.Change> queue = new ArrayList<>();
  private int queuedBytes;
  private @Nullable Delivery unsentDelivery;
  private @Nullable Delivery sentDelivery;
  private @Nullable PendingPoll pendingPoll;
  private long leaseExpiryNanos;
  private boolean isClosed;
  private WitnessTerm term = new WitnessTerm(WitnessTerm.INITIAL_ID, 0, List.of());
  private LeaseState leaseState = LeaseState.GRANTED;
  private long watchCount;
  private long batchNumber;
  private long batchNanos;
  private long minRevocationTimeoutNanos;
  private long minBatchIntervalNanos;
  private boolean isBatchScheduled;

  Subscription(ChangePublisher publisher, Runnable disconnector) {
    loop = publisher.loop;
    this.publisher = publisher;
    this.disconnector = disconnector;
    leaseExpiryNanos = loop.ticker().nanoTime();
  }

  /** Returns how long a grantor must honour {@code durationNanos} if clock rates differ. */
  static long addClockMargin(long durationNanos) {
    return durationNanos * 11 / 10;
  }

  /** Returns how long {@code durationNanos} of another host have at least lasted on this one. */
  static long removeClockMargin(long durationNanos) {
    return durationNanos * 10 / 11;
  }

  void beginTerm(WitnessTerm newTerm) {
    term = newTerm;
    publisher.revoker.connectToWitnesses(term);
    requestBatch();
  }

  void recordWatch(int tableSlot) {
    watchCount++;
    watchedTableSlots.set(tableSlot);
  }

  boolean watchesTable(int tableSlot) {
    return tableSlot == Invalidations.ALL_TABLES || watchedTableSlots.get(tableSlot);
  }

  /**
   * Makes the next batch list {@code write}, even if it has ended by then. Its commit does not wait
   * for that batch if it was pending before the subscriber's watch, or the leases are interrupted.
   */
  void addLateWrite(ChangeBatch.PendingWrite write) {
    if (write.spansShards() && !isClosed && lateWrites.add(write)) {
      chargeBytes(CHANGE_OVERHEAD_BYTES);
    }
  }

  /** Completes once {@code change} is delivered. */
  CompletableFuture<Void> publishChange(ChangeBatch.Change change) {
    queueChange(change);
    return requestBatch();
  }

  /** Adds {@code change} to the next batch. */
  void queueChange(ChangeBatch.Change change) {
    if (!isClosed) {
      WrittenRow row = change instanceof ChangeBatch.PartitionChange write ? write.row() : null;
      queue.add(change);
      chargeBytes(CHANGE_OVERHEAD_BYTES + (row == null ? 0 : row.data().length));
    }
  }

  private void chargeBytes(int byteCount) {
    queuedBytes += byteCount;
    if (queuedBytes > MAX_QUEUED_BYTES) {
      close();
    }
  }

  /** Completes once the subscriber answers no page under a lease from before this call. */
  CompletableFuture<Void> requestBatch() {
    return prepareDelivery().future();
  }

  /** Completes once the subscriber has the next batch, or the earlier leases have expired. */
  CompletableFuture<Void> requestReceipt() {
    return prepareDelivery().receipt();
  }

  private Delivery prepareDelivery() {
    Delivery delivery = unsentDelivery;
    if (delivery == null) {
      boolean hasLease = leaseExpiryNanos - loop.ticker().nanoTime() > 0;
      delivery =
          new Delivery(
              hasLease && leaseState != LeaseState.REVOKED
                  ? new CompletableFuture<>()
                  : Deliveries.DELIVERED,
              hasLease ? new CompletableFuture<>() : Deliveries.DELIVERED,
              leaseExpiryNanos);
      unsentDelivery = delivery;
      // The other writes of the same commit join the batch.
      loop.execute(this::sendBatchIfDue);
      scheduleRevocation();
    }
    return delivery;
  }

  void handlePoll(ChangePoll poll, Consumer<ChangeBatch> replySink) {
    long nowNanos = loop.ticker().nanoTime();
    if (batchNumber > 0) {
      publisher.revoker.recordAcknowledgement(nowNanos - batchNanos);
    }
    minRevocationTimeoutNanos = poll.minRevocationTimeoutNanos();
    minBatchIntervalNanos = poll.minBatchIntervalNanos();
    Delivery acknowledged = sentDelivery;
    sentDelivery = null;
    pendingPoll = isClosed ? null : new PendingPoll(replySink, nowNanos);
    sendBatchIfDue();
    if (acknowledged != null) {
      acknowledged.complete();
    }
  }

  /**
   * Revokes the leases if a write waits and the last batch is unacknowledged for {@code
   * timeoutNanos}. Returns the time until that can happen, or {@link Long#MAX_VALUE}.
   */
  long revokeIfOverdue(long timeoutNanos) {
    if (!isRevocable()) {
      return Long.MAX_VALUE;
    }
    long remainingNanos =
        batchNanos + Math.max(timeoutNanos, minRevocationTimeoutNanos) - loop.ticker().nanoTime();
    if (remainingNanos > 0) {
      return remainingNanos;
    }
    leaseState = LeaseState.REVOKING;
    long revokedNumber = batchNumber;
    publisher
        .revoker
        .revokeLeases(term, revokedNumber)
        .thenRun(() -> finishRevocation(revokedNumber));
    return Long.MAX_VALUE;
  }

  private boolean isRevocable() {
    return leaseState == LeaseState.GRANTED
        && pendingPoll == null
        && !term.witnesses().isEmpty()
        && (isAwaited(sentDelivery) || isAwaited(unsentDelivery));
  }

  private static boolean isAwaited(@Nullable Delivery delivery) {
    return delivery != null && !delivery.future().isDone();
  }

  private void scheduleRevocation() {
    if (isRevocable()) {
      publisher.revoker.scheduleCheck();
    }
  }

  /** The revocation does not cover the leases of a later batch. */
  private void finishRevocation(long revokedNumber) {
    if (batchNumber == revokedNumber) {
      leaseState = LeaseState.REVOKED;
      for (Delivery delivery : Arrays.asList(sentDelivery, unsentDelivery)) {
        if (delivery != null) {
          delivery.future().complete(null);
        }
      }
    }
  }

  /** Returns true once the subscription is closed and its last lease has expired. */
  boolean checkTimeouts() {
    long nowNanos = loop.ticker().nanoTime();
    sendBatchIfDue();
    boolean hasExpired = nowNanos - leaseExpiryNanos >= 0;
    for (Delivery delivery : Arrays.asList(sentDelivery, unsentDelivery)) {
      if (delivery != null && (hasExpired || nowNanos - delivery.deadlineNanos() >= 0)) {
        delivery.complete();
      }
    }
    return isClosed && hasExpired;
  }

  /** The subscriber may not notice this, so its leases stay in force until they expire. */
  void close() {
    isClosed = true;
    pendingPoll = null;
    queue.clear();
    scheduleRevocation();
    disconnector.run();
  }

  /** Closes the subscription of a subscriber that has stopped using its leases. */
  void unsubscribe() {
    close();
    leaseExpiryNanos = loop.ticker().nanoTime();
    checkTimeouts();
  }

  boolean isClosed() {
    return isClosed;
  }

  private void sendBatchIfDue() {
    if (pendingPoll == null) {
      return;
    }
    long nowNanos = loop.ticker().nanoTime();
    long delayNanos = batchNumber == 0 ? 0 : batchNanos + minBatchIntervalNanos - nowNanos;
    if (leaseState != LeaseState.GRANTED
        || unsentDelivery != null && delayNanos <= 0
        || publisher.hasShards() && leaseExpiryNanos - nowNanos < RENEWAL_MARGIN_NANOS) {
      sendBatch(pendingPoll);
    } else if (unsentDelivery != null && !isBatchScheduled) {
      isBatchScheduled = true;
      loop.schedule(
          () -> {
            isBatchScheduled = false;
            sendBatchIfDue();
          },
          delayNanos,
          TimeUnit.NANOSECONDS);
    }
  }

  private void sendBatch(PendingPoll poll) {
    // The shards decide on their leases afterwards, so a pause in between extends none.
    batchNanos = loop.ticker().nanoTime();
    List<ChangeBatch.PendingWrite> pendingWrites = publisher.listPendingWrites(this);
    pendingWrites.forEach(lateWrites::remove);
    boolean listsEndedWrite = pendingWrites.addAll(lateWrites);
    lateWrites.clear();
    var batch =
        new ChangeBatch(
            queue,
            publisher.grantLeases(),
            pendingWrites,
            term.id(),
            leaseState == LeaseState.REVOKED,
            batchNanos - poll.receivedNanos(),
            watchCount);
    leaseState = LeaseState.GRANTED;
    batchNumber++;
    queue = new ArrayList<>();
    queuedBytes = 0;
    sentDelivery = unsentDelivery;
    unsentDelivery = null;
    pendingPoll = null;
    leaseExpiryNanos = batchNanos + LEASE_TIMEOUT_NANOS;
    if (listsEndedWrite) {
      requestBatch();
    }
    poll.replySink().accept(batch);
    scheduleRevocation();
  }
}
