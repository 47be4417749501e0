package io.kiloshard.id;

import io.kiloshard.id.CeilingStore.Ceiling;
import io.kiloshard.id.IdAllocator.Segment;
import io.kiloshard.metadata.Versioned;

/**
 * Leases the segment of one process: it starts at the stored ceiling and grows by compare-and-set.
 * The allocator learns of an extension only once the store has confirmed it. Used by one thread.
 */
final class SegmentLeaser {
  static final long LEASE_AHEAD_MILLIS = 10_000;

  /** The most that a restart adds to the distance between IDs and the clock. */
  static final long MIN_STEP_MILLIS = 500;

  /** When demand outruns the clock, the lease covers this many times the recent consumption. */
  private static final int DEMAND_FACTOR = 4;

  /** The result of one attempt. */
  enum Renewal {
    REFUSED,
    GRANTED,
    /** Granted, but the previous holder may still run, since this process does not own its port. */
    TAKEN_FROM_OTHER_ADDRESS
  }

  private final CeilingStore store;
  private final IdClock clock;
  private final IdAllocator allocator;
  private final long holderToken;
  private final String holderAddress;
  private long generation;
  private long previousPositionMillis;
  private boolean sawOtherAddress;
  private boolean superseded;

  SegmentLeaser(
      CeilingStore store,
      IdClock clock,
      IdAllocator allocator,
      long holderToken,
      String holderAddress) {
    this.store = store;
    this.clock = clock;
    this.allocator = allocator;
    this.holderToken = holderToken;
    this.holderAddress = holderAddress;
  }

  /** Makes one attempt to take the server number over or to extend the segment. */
  Renewal renewLease() {
    if (superseded) {
      return Renewal.REFUSED;
    }
    Versioned<Ceiling> stored = store.readCeiling();
    Ceiling ceiling = stored.value();
    if (generation == 0) {
      sawOtherAddress |= ceiling.generation() > 0 && !holderAddress.equals(ceiling.holderAddress());
      long startMillis = Math.max(ceiling.ceilingMillis(), store.readHighWaterMark());
      previousPositionMillis = Math.max(startMillis, clock.readMillis() - Ids.EPOCH_MILLIS);
      return raiseCeiling(
          new Segment(startMillis, computeCeiling(startMillis)), ceiling.generation() + 1, stored);
    }
    if (ceiling.generation() >= generation && ceiling.holderToken() != holderToken) {
      // The rest of this segment is below the successor's IDs, so issuing it would break the order.
      superseded = true;
      allocator.setSegment(Segment.EMPTY);
      return Renewal.REFUSED;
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

  private Renewal raiseCeiling(Segment segment, long newGeneration, Versioned<Ceiling> stored) {
    var ceiling =
        new Ceiling(
            Ceiling.FORMAT_VERSION,
            segment.ceilingMillis(),
            newGeneration,
            holderToken,
            holderAddress);
    if (!store.replaceCeiling(ceiling, stored.version())) {
      return Renewal.REFUSED;
    }
    store.writeHighWaterMark(segment.ceilingMillis());
    allocator.setSegment(segment);
    generation = newGeneration;
    Renewal renewal = sawOtherAddress ? Renewal.TAKEN_FROM_OTHER_ADDRESS : Renewal.GRANTED;
    sawOtherAddress = false;
    return renewal;
  }
}
