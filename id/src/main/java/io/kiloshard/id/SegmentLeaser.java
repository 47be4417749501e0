package io.kiloshard.id;

import io.kiloshard.core.routing.Address;
import io.kiloshard.id.CeilingStore.Ceiling;
import io.kiloshard.id.CeilingStore.Holder;
import io.kiloshard.id.IdAllocator.Segment;
import io.kiloshard.metadata.Versioned;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Leases the segment of one process: it starts at the stored ceiling and grows by compare-and-set.
 * The allocator learns of an extension only once the store has confirmed it. One thread renews.
 */
final class SegmentLeaser {
  static final long LEASE_AHEAD_MILLIS = 10_000;

  /** The most that a restart adds to the distance between IDs and the clock. */
  static final long MIN_STEP_MILLIS = 500;

  /**
   * When IDs advance faster than the clock, the lease covers this many times the recent
   * consumption.
   */
  private static final int DEMAND_FACTOR = 4;

  /** A crash can come between a renewal and its local copy. */
  private static final long MAX_MARK_LAG_MILLIS = 2000;

  private final CeilingStore store;
  private final IdClock clock;
  private final IdAllocator allocator;
  private volatile Holder holder;
  private volatile Set<Address> recordedWitnesses = Set.of();
  private volatile long generation;
  private long previousPositionMillis;
  private volatile Set<Address> predecessorWitnesses = Set.of();
  private volatile boolean superseded;

  SegmentLeaser(CeilingStore store, IdClock clock, IdAllocator allocator, Holder holder) {
    this.store = store;
    this.clock = clock;
    this.allocator = allocator;
    this.holder = holder;
  }

  /** Tries once to take the server number over or to extend the segment; true on success. */
  boolean renewLease() {
    if (superseded) {
      return false;
    }
    Versioned<Ceiling> stored = store.readCeiling();
    Ceiling ceiling = stored.value();
    if (generation == 0) {
      predecessorWitnesses = collectPredecessorWitnesses(ceiling);
      long startMillis = Math.max(ceiling.ceilingMillis(), store.readHighWaterMark());
      previousPositionMillis = Math.max(startMillis, clock.readMillis() - Ids.EPOCH_MILLIS);
      return raiseCeiling(
          new Segment(startMillis, computeCeiling(startMillis)), ceiling.generation() + 1, stored);
    }
    if (ceiling.generation() >= generation && ceiling.holder().token() != holder.token()) {
      // The rest of this segment is below the successor's IDs, so issuing it would break the order.
      superseded = true;
      allocator.setSegment(Segment.EMPTY);
      return false;
    }
    Segment current = allocator.getSegment();
    long highestMillis = Math.max(current.ceilingMillis(), ceiling.ceilingMillis());
    long ceilingMillis = Math.max(highestMillis, computeCeiling(allocator.getPositionMillis()));
    return raiseCeiling(new Segment(current.startMillis(), ceilingMillis), generation, stored);
  }

  /** Returns true once another process has taken the server number over. This is permanent. */
  boolean isSuperseded() {
    return superseded;
  }

  Holder getHolder() {
    return holder;
  }

  /** Replaces the witnesses at the next renewal. Any one thread may call this. */
  void setWitnesses(Set<Address> witnesses) {
    holder = holder.withWitnesses(witnesses);
  }

  /** Returns the witnesses that a successor is certain to find in the store. */
  Set<Address> getRecordedWitnesses() {
    return recordedWitnesses;
  }

  /** Returns 0 until this process holds the server number. */
  long getGeneration() {
    return generation;
  }

  Set<Address> getPredecessorWitnesses() {
    return predecessorWitnesses;
  }

  /** Called, from any thread, once no earlier holder can issue. */
  void removePredecessors() {
    predecessorWitnesses = Set.of();
  }

  private Set<Address> collectPredecessorWitnesses(Ceiling ceiling) {
    var witnesses = new HashSet<>(ceiling.predecessorWitnesses());
    if (!hasHolderExited(ceiling)) {
      witnesses.addAll(ceiling.holder().witnesses());
    }
    return witnesses;
  }

  /**
   * Owning the previous holder's socket proves that it has exited. After a reboot, so does having
   * both its IP address and its disk with the last renewals. A holder that stops cleanly leaves a
   * proof on its disk.
   */
  private boolean hasHolderExited(Ceiling ceiling) {
    Endpoint previous = ceiling.holder().endpoint();
    Endpoint own = Objects.requireNonNull(holder.endpoint());
    boolean hasSameAddress =
        previous == null
            ? holder.address().equals(ceiling.holder().address())
            : own.socketAddress().equals(previous.socketAddress());
    return own.equals(previous)
        || store.hasStopped(ceiling.holder().token())
        || (hasSameAddress
            && store.readHighWaterMark() + MAX_MARK_LAG_MILLIS >= ceiling.ceilingMillis());
  }

  private long computeCeiling(long positionMillis) {
    long stepMillis =
        Math.clamp(
            DEMAND_FACTOR * (positionMillis - previousPositionMillis),
            MIN_STEP_MILLIS,
            IdAllocator.RESERVE_MILLIS);
    previousPositionMillis = Math.max(previousPositionMillis, positionMillis);
    long nowMillis = clock.readMillis() - Ids.EPOCH_MILLIS;
    return Math.min(
        Ids.MAX_MILLIS, Math.max(nowMillis + LEASE_AHEAD_MILLIS, positionMillis + stepMillis));
  }

  private boolean raiseCeiling(Segment segment, long newGeneration, Versioned<Ceiling> stored) {
    var ceiling =
        new Ceiling(
            Ceiling.FORMAT_VERSION,
            segment.ceilingMillis(),
            newGeneration,
            holder,
            predecessorWitnesses);
    // The write can take effect although it fails.
    recordedWitnesses =
        recordedWitnesses.stream()
            .filter(ceiling.holder().witnesses()::contains)
            .collect(Collectors.toSet());
    if (!store.replaceCeiling(ceiling, stored.version())) {
      return false;
    }
    recordedWitnesses = ceiling.holder().witnesses();
    store.writeHighWaterMark(segment.ceilingMillis());
    allocator.setSegment(segment);
    generation = newGeneration;
    return true;
  }
}
