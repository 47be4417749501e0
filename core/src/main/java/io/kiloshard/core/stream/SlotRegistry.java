package io.kiloshard.core.stream;

import io.kiloshard.core.json.Json;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The metadata record of all replication slots. It exists from the first slot's creation on. */
public record SlotRegistry(int formatVersion, List<Slot> slots) {
  public static final String RECORD_PATH = "replication-slots";
  private static final int FORMAT_VERSION = 1;
  public static final SlotRegistry EMPTY = new SlotRegistry(FORMAT_VERSION, List.of());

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

  public SlotRegistry withoutAbandonedSlots(long nowMillis) {
    return withSlots(slots.stream().filter(slot -> !slot.isAbandoned(nowMillis)));
  }

  public SlotRegistry withoutSlot(String name) {
    return withSlots(slots.stream().filter(slot -> !slot.name().equals(name)));
  }

  public SlotRegistry withNewSlot(Slot slot) {
    return withSlots(Stream.concat(slots.stream(), Stream.of(slot)));
  }

  public SlotRegistry mapSlots(UnaryOperator<Slot> change) {
    return withSlots(slots.stream().map(change));
  }

  private SlotRegistry withSlots(Stream<Slot> newSlots) {
    return new SlotRegistry(formatVersion, newSlots.toList());
  }
}
