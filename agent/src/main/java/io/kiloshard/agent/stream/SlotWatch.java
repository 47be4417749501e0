package io.kiloshard.agent.stream;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.stream.Slot;
import io.kiloshard.core.stream.SlotRegistry;
import io.kiloshard.metadata.MetadataException;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.metadata.Versioned;
import java.util.List;

/** An agent's view of the replication slots. Thread-safe. */
final class SlotWatch {
  private final MetadataStore metadata;
  private volatile SlotRegistry registry = SlotRegistry.EMPTY;

  SlotWatch(MetadataStore metadata) {
    this.metadata = metadata;
  }

  /** Runs {@code listener}, which must not block, after each change that leaves a usable slot. */
  void startWatch(Runnable listener) {
    metadata.watchRecord(
        SlotRegistry.RECORD_PATH,
        SlotRegistry.class,
        changed -> {
          registry = changed;
          if (!listUsableSlots().isEmpty()) {
            listener.run();
          }
        });
  }

  /** The result may be outdated, and is empty until the watch has read the record. */
  List<Slot> listUsableSlots() {
    return registry.listUsableSlots(Environment.getEpochMillis());
  }

  /** Reads the record, and returns true if that is impossible. */
  boolean mayHaveUsableSlot() {
    try {
      return !metadata.isConnected() || hasUsableSlot();
    } catch (MetadataException e) {
      return true;
    }
  }

  /** Reads the record. */
  boolean hasUsableSlot() {
    return !metadata
        .readRecord(SlotRegistry.RECORD_PATH, SlotRegistry.class)
        .map(Versioned::value)
        .orElse(SlotRegistry.EMPTY)
        .listUsableSlots(Environment.getEpochMillis())
        .isEmpty();
  }

  /** Reads the record only if the watch shows no usable slot. */
  boolean isKnownUnused() {
    return listUsableSlots().isEmpty() && !mayHaveUsableSlot();
  }
}
