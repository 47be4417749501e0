package io.kiloshard.core.stream;

import io.kiloshard.core.json.Json;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The metadata record of all replication slots.
 *
 * @param clockOriginMillis the wall clock's time at timestamp 0, as a proxy has last computed it.
 *     With it, a node without the cluster clock can show a slot's lag
 */
public record SlotRegistry(int formatVersion, long clockOriginMillis, List<Slot> slots) {
  public static final String RECORD_PATH = "replication-slots";
  private static final int FORMAT_VERSION = 1;
  public static final SlotRegistry EMPTY =
      new SlotRegistry(
          FORMAT_VERSION, Instant.parse("2025-01-01T00:00:00Z").toEpochMilli(), List.of());
  private static final long CLOCK_TOLERANCE_MILLIS = 20;

  public SlotRegistry {
    Json.checkFormatVersion("the replication slots", formatVersion, FORMAT_VERSION);
    slots = List.copyOf(slots);
  }

  public Optional<Slot> findSlot(String name) {
    return slots.stream().filter(slot -> slot.name().equals(name)).findAny();
  }

  /** Returns the slots for which the shards must log their changes. */
  public List<Slot> listUsableSlots(long nowMillis) {
    return slots.stream()
        .filter(slot -> slot.lossReason() == null && !slot.isAbandoned(nowMillis))
        .toList();
  }

  public List<SlotStatus> describeSlots(long nowMillis) {
    return SlotStatus.describeSlots(
        this, TimeUnit.MILLISECONDS.toNanos(nowMillis - clockOriginMillis), nowMillis);
  }

  /** Records that cluster time is {@code timestamp} at {@code nowMillis}. */
  public SlotRegistry withClock(long timestamp, long nowMillis) {
    long originMillis = nowMillis - TimeUnit.NANOSECONDS.toMillis(timestamp);
    return Math.abs(originMillis - clockOriginMillis) < CLOCK_TOLERANCE_MILLIS
        ? this
        : new SlotRegistry(formatVersion, originMillis, slots);
  }

  public SlotRegistry withoutAbandonedSlots(long nowMillis) {
    return withoutSlots(slot -> slot.isAbandoned(nowMillis));
  }

  public SlotRegistry withoutSlot(String name) {
    return withoutSlots(slot -> slot.name().equals(name));
  }

  public SlotRegistry withoutSlots(Predicate<Slot> condition) {
    return withSlots(slots.stream().filter(condition.negate()));
  }

  /** Adds {@code slot}, or replaces the one with its name. */
  public SlotRegistry withSlot(Slot slot) {
    return withSlots(
        Stream.concat(withoutSlot(slot.name()).slots.stream(), Stream.of(slot))
            .sorted(Comparator.comparing(Slot::name)));
  }

  public SlotRegistry mapSlots(UnaryOperator<Slot> change) {
    return withSlots(slots.stream().map(change));
  }

  private SlotRegistry withSlots(Stream<Slot> newSlots) {
    return new SlotRegistry(formatVersion, clockOriginMillis, newSlots.toList());
  }
}
