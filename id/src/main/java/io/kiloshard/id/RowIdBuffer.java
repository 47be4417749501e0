package io.kiloshard.id;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Prefetched row IDs of one event loop. The next range is requested when half of a range is left,
 * its size follows the demand, and ranges expire so that IDs stay close to their row's insert time.
 */
final class RowIdBuffer {
  static final long EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MIN_REFILL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MIN_RANGE_SIZE = 8;

  private record BufferedRange(IdRange range, long receivedNanos) {}

  private static final class Reservation {
    final CompletableFuture<long[]> result = new CompletableFuture<>();
    final long[] ids;
    int filledCount;

    Reservation(int count) {
      ids = new long[count];
    }
  }

  private final RangeSource source;
  private final LongSupplier nanoClock;
  private final Queue<BufferedRange> ranges = new ArrayDeque<>();

  /** Bounded by the sessions of the event loop, since each runs one statement at a time. */
  private final Queue<Reservation> reservations = new ArrayDeque<>();

  /** Buffered IDs minus the IDs that reservations still need. */
  private long balance;

  private int rangeSize = MIN_RANGE_SIZE;
  private long lastRefillNanos;
  private boolean refilling;

  RowIdBuffer(RangeSource source, LongSupplier nanoClock) {
    this.source = source;
    this.nanoClock = nanoClock;
    this.lastRefillNanos = nanoClock.getAsLong() - EXPIRY_NANOS;
  }

  CompletableFuture<long[]> reserveIds(int count) {
    if (count == 0) {
      return CompletableFuture.completedFuture(new long[0]);
    }
    long nowNanos = nanoClock.getAsLong();
    while (!ranges.isEmpty() && nowNanos - ranges.element().receivedNanos() > EXPIRY_NANOS) {
      balance -= ranges.remove().range().getRemainingCount();
    }
    var reservation = new Reservation(count);
    reservations.add(reservation);
    balance -= count;
    fillReservations();
    return reservation.result;
  }

  private void fillReservations() {
    while (!reservations.isEmpty() && !ranges.isEmpty()) {
      Reservation reservation = reservations.element();
      IdRange range = ranges.element().range();
      reservation.filledCount = range.drainTo(reservation.ids, reservation.filledCount);
      if (range.getRemainingCount() == 0) {
        ranges.remove();
      }
      if (reservation.filledCount == reservation.ids.length) {
        reservations.remove().result.complete(reservation.ids);
      }
    }
    if (!refilling && balance < rangeSize / 2) {
      startRefill();
    }
  }

  private void startRefill() {
    long nowNanos = nanoClock.getAsLong();
    long intervalNanos = nowNanos - lastRefillNanos;
    lastRefillNanos = nowNanos;
    if (intervalNanos < MIN_REFILL_INTERVAL_NANOS) {
      rangeSize = Math.min(rangeSize * 2, Ids.Kind.ROW.maxCount);
    } else if (intervalNanos > EXPIRY_NANOS / 2) {
      rangeSize = Math.max(rangeSize / 2, MIN_RANGE_SIZE);
    }
    refilling = true;
    int count = Math.clamp(rangeSize - balance, rangeSize, Ids.Kind.ROW.maxCount);
    source.fetchRange(Ids.Kind.ROW, count).whenComplete(this::finishRefill);
  }

  private void finishRefill(IdRange range, @Nullable Throwable failure) {
    refilling = false;
    if (failure == null) {
      ranges.add(new BufferedRange(range, nanoClock.getAsLong()));
      balance += range.getRemainingCount();
      fillReservations();
    } else {
      List<Reservation> failed = List.copyOf(reservations);
      reservations.clear();
      balance = Math.max(balance, 0);
      failed.forEach(reservation -> reservation.result.completeExceptionally(failure));
    }
  }
}
