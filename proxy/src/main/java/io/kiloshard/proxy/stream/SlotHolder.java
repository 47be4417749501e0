package io.kiloshard.proxy.stream;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.stream.Lsn;
import io.kiloshard.core.stream.Slot;
import io.kiloshard.core.stream.SlotRegistry;
import io.kiloshard.metadata.MetadataException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The slots that one connection uses: its temporary ones, and the one that it is creating or
 * streaming. It renews their leases, and stores the confirmed position with them. Most methods
 * block, and one of those runs at a time.
 */
public final class SlotHolder {
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** A slot that is being streamed. */
  private static final class Streaming {
    final String name;
    final AtomicLong confirmedLsn = new AtomicLong();
    volatile @Nullable SqlException failure;

    Streaming(String name) {
      this.name = name;
    }
  }

  private final ReplicationSlots slots;
  private final long leaseId = Environment.getRandom().nextLong();
  private final int processId;
  private volatile @Nullable Streaming streaming;
  private @Nullable Thread renewer;
  private volatile boolean isClosed;

  public SlotHolder(ReplicationSlots slots, int processId) {
    this.slots = slots;
    this.processId = processId;
  }

  /**
   * Creates a slot, and returns its consistent point.
   *
   * @param cancellationCheck throws to end the wait for the shards' open write transactions
   * @param timestampChooser returns the slot's timestamp, which is at least its argument
   */
  public long createSlot(
      String name,
      boolean isTemporary,
      Runnable cancellationCheck,
      LongUnaryOperator timestampChooser)
      throws InterruptedException {
    slots.reserveSlot(name, isTemporary, createLease());
    try {
      startRenewals();
      long lsn = Lsn.ofEnd(timestampChooser.applyAsLong(slots.logs.startLogs(cancellationCheck)));
      slots.updateRegistry(
          registry -> {
            Slot slot = requireOwnSlot(registry, name).withStart(lsn);
            return registry.withSlot(isTemporary ? slot : slot.withLease(null));
          });
      return lsn;
    } catch (RuntimeException | InterruptedException e) {
      tryUpdateRegistry(
          registry ->
              registry.findSlot(name).filter(this::isOwn).isPresent()
                  ? registry.withoutSlot(name)
                  : registry);
      throw e;
    }
  }

  /** With {@code waits}, {@code cancellationCheck} throws to end the wait for the slot's user. */
  public void dropSlot(String name, boolean waits, Runnable cancellationCheck)
      throws InterruptedException {
    while (true) {
      try {
        slots.dropSlot(name, createLease());
        return;
      } catch (SqlException e) {
        if (!waits || !e.hasSqlState(SqlState.OBJECT_IN_USE)) {
          throw e;
        }
      }
      cancellationCheck.run();
    }
  }

  public void checkExists(String name) {
    var _ = ReplicationSlots.requireSlot(slots.readRegistry(), name);
  }

  /**
   * Sends the transactions that follow both {@code requestedLsn} and the slot's confirmed position,
   * until the consumer ends the stream.
   *
   * @param startListener runs once the slot is acquired
   */
  public void streamChanges(
      String name,
      long requestedLsn,
      Set<String> publicationNames,
      ChangeSender.Consumer consumer,
      Runnable startListener)
      throws InterruptedException {
    Slot slot =
        ReplicationSlots.requireSlot(
            slots.updateIdleSlot(registry -> acquireSlot(registry, name)), name);
    var started = new Streaming(name);
    streaming = started;
    try {
      startRenewals();
      startListener.run();
      long position = Lsn.toTimestamp(Math.max(requestedLsn, slot.confirmedLsn()));
      new ChangeSender(
              new LogReader(slots.logs, name, position),
              publicationNames,
              consumer,
              slots.changeCounter)
          .sendChanges(
              () -> {
                SqlException failure = started.failure;
                if (failure != null) {
                  throw failure;
                }
              });
    } finally {
      streaming = null;
      updateOwnSlots(
          own ->
              !own.name().equals(name)
                  ? own
                  : own.withConfirmation(started.confirmedLsn.get())
                      .withLease(own.isTemporary() ? own.lease() : null));
    }
  }

  /** Records that the consumer has flushed the changes up to {@code lsn}. Does not block. */
  public void confirmPosition(long lsn) {
    Streaming current = streaming;
    if (current != null) {
      current.confirmedLsn.accumulateAndGet(lsn, Math::max);
    }
  }

  /** Drops the temporary slots in the background. Does not block. */
  public synchronized void close() {
    isClosed = true;
    if (renewer != null) {
      renewer.interrupt();
      Thread.startVirtualThread(
          () ->
              tryUpdateRegistry(
                  registry -> registry.withoutSlots(slot -> slot.isTemporary() && isOwn(slot))));
    }
  }

  private SlotRegistry acquireSlot(SlotRegistry registry, String name) {
    Slot slot = ReplicationSlots.requireIdleSlot(registry, name, createLease());
    ReplicationSlots.requireIntact(slot);
    return registry.withSlot(slot.withLease(createLease()));
  }

  private synchronized void startRenewals() {
    if (renewer == null && !isClosed) {
      renewer = new PeriodicTask(RENEWAL_INTERVAL, this::renewLeases).startThread("slot-leases");
    }
  }

  /** The stream continues while the metadata is unavailable. */
  private void renewLeases() {
    Streaming current = streaming;
    SlotRegistry registry =
        updateOwnSlots(
            slot ->
                current != null && slot.name().equals(current.name)
                    ? slot.withLease(createLease()).withConfirmation(current.confirmedLsn.get())
                    : slot.isTemporary() || !slot.isCreated()
                        ? slot.withLease(createLease())
                        : slot);
    if (current != null && registry != null) {
      try {
        ReplicationSlots.requireIntact(requireOwnSlot(registry, current.name));
      } catch (SqlException e) {
        current.failure = e;
      }
    }
  }

  private @Nullable SlotRegistry updateOwnSlots(UnaryOperator<Slot> change) {
    return tryUpdateRegistry(
        registry -> registry.mapSlots(slot -> isOwn(slot) ? change.apply(slot) : slot));
  }

  /** After a failure, the leases expire and the consumer gets some transactions again. */
  private @Nullable SlotRegistry tryUpdateRegistry(UnaryOperator<SlotRegistry> change) {
    try {
      return slots.updateRegistry(change);
    } catch (MetadataException e) {
      return null;
    }
  }

  private Slot requireOwnSlot(SlotRegistry registry, String name) {
    Slot slot = ReplicationSlots.requireSlot(registry, name);
    if (!isOwn(slot)) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "another connection has taken replication slot \"" + name + "\" after its lease expired");
    }
    return slot;
  }

  private boolean isOwn(Slot slot) {
    return slot.lease() != null && slot.lease().id() == leaseId;
  }

  private Slot.Lease createLease() {
    return new Slot.Lease(leaseId, processId, Environment.getEpochMillis());
  }
}
