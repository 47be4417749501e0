package io.kiloshard.agent.cache;

import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.WrittenRow;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The publisher's state of one subscriber. A change counts as delivered once the subscriber has
 * acknowledged it, or once every lease from before it has expired: later leases arrive with the
 * change. Confined to the event loop.
 */
final class Subscription {
  /** How long the publisher honours a lease. The margin covers clocks with different rates. */
  static final long LEASE_TIMEOUT_NANOS = ChangeBatch.Lease.DURATION_NANOS * 11 / 10;

  /** A poll is answered without changes once less than this is left of the lease. */
  private static final long RENEWAL_MARGIN_NANOS = LEASE_TIMEOUT_NANOS / 2;

  private static final int MAX_QUEUED_BYTES = 2 << 20;
  private static final int CHANGE_OVERHEAD_BYTES = 128;

  /** The changes of one batch, and when the leases from before them expire. */
  private record Delivery(CompletableFuture<Void> future, long deadlineNanos) {}

  private record PendingPoll(Consumer<ChangeBatch> replySink, long receivedNanos) {}

  private final EventLoop loop;
  private final ChangePublisher publisher;
  private final Runnable disconnector;
  private final BitSet watchedTableSlots = new BitSet();
  private List<ChangeBatch.Change> queue = new ArrayList<>();
  private int queuedBytes;
  private @Nullable Delivery unsentDelivery;
  private @Nullable Delivery sentDelivery;
  private @Nullable PendingPoll pendingPoll;
  private long leaseExpiryNanos;
  private boolean isClosed;

  Subscription(ChangePublisher publisher, Runnable disconnector) {
    loop = publisher.loop;
    this.publisher = publisher;
    this.disconnector = disconnector;
    leaseExpiryNanos = loop.ticker().nanoTime();
  }

  void watchTable(int tableSlot) {
    watchedTableSlots.set(tableSlot);
  }

  boolean watchesTable(int tableSlot) {
    return tableSlot == Invalidations.ALL_TABLES || watchedTableSlots.get(tableSlot);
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
      queuedBytes += CHANGE_OVERHEAD_BYTES + (row == null ? 0 : row.data().length);
      if (queuedBytes > MAX_QUEUED_BYTES) {
        close();
      }
    }
  }

  /** Completes once the subscriber uses no lease that was granted before this call. */
  CompletableFuture<Void> requestBatch() {
    Delivery delivery = unsentDelivery;
    if (delivery == null) {
      boolean hasLease = leaseExpiryNanos - loop.ticker().nanoTime() > 0;
      delivery =
          new Delivery(
              hasLease ? new CompletableFuture<>() : Deliveries.DELIVERED, leaseExpiryNanos);
      unsentDelivery = delivery;
      // The other writes of the same commit join the batch.
      loop.execute(this::sendBatchIfDue);
    }
    return delivery.future();
  }

  void handlePoll(Consumer<ChangeBatch> replySink) {
    Delivery acknowledged = sentDelivery;
    sentDelivery = null;
    pendingPoll = isClosed ? null : new PendingPoll(replySink, loop.ticker().nanoTime());
    sendBatchIfDue();
    if (acknowledged != null) {
      acknowledged.future().complete(null);
    }
  }

  /** Returns true once the subscription is closed and its last lease has expired. */
  boolean checkTimeouts() {
    long nowNanos = loop.ticker().nanoTime();
    sendBatchIfDue();
    boolean hasExpired = nowNanos - leaseExpiryNanos >= 0;
    for (Delivery delivery : Arrays.asList(sentDelivery, unsentDelivery)) {
      if (delivery != null && (hasExpired || nowNanos - delivery.deadlineNanos() >= 0)) {
        delivery.future().complete(null);
      }
    }
    return isClosed && hasExpired;
  }

  /** The subscriber may not notice this, so its leases stay in force until they expire. */
  void close() {
    isClosed = true;
    pendingPoll = null;
    queue.clear();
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
    if (pendingPoll != null
        && (unsentDelivery != null
            || publisher.hasShards()
                && leaseExpiryNanos - loop.ticker().nanoTime() < RENEWAL_MARGIN_NANOS)) {
      sendBatch(pendingPoll);
    }
  }

  private void sendBatch(PendingPoll poll) {
    var batch = new ChangeBatch(queue, publisher.grantLeases(), publisher.listPendingWrites(this));
    queue = new ArrayList<>();
    queuedBytes = 0;
    sentDelivery = unsentDelivery;
    unsentDelivery = null;
    pendingPoll = null;
    leaseExpiryNanos = poll.receivedNanos() + LEASE_TIMEOUT_NANOS;
    poll.replySink().accept(batch);
  }
}
