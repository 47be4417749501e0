package io.kiloshard.id;

import io.kiloshard.core.routing.Address;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Keeps a replaced process from issuing IDs below those of its successor. A process issues only
 * shortly after ZooKeeper or any one of its witnesses has confirmed that it has no successor. A
 * successor tells all of those witnesses, and waits until their last confirmation has expired.
 */
final class SuccessionFence {
  static final long CONFIRMATION_MILLIS = 3000;

  /** Leaves slack for monotonic clocks of different rates. */
  static final long TAKEOVER_MILLIS = 4000;

  /** Reaches the {@link HolderWitness} of another process. */
  interface WitnessClient {
    /**
     * Reports this process's generation, and returns whether the witness confirms it. Any result
     * proves that the witness confirms no lower generation from now on.
     */
    CompletableFuture<Boolean> confirmHolder(Address witness, long generation);
  }

  private final SegmentLeaser leaser;
  private final WitnessClient witnessClient;
  private final LongSupplier monotonicMillis;
  private final AtomicLong expiryMillis = new AtomicLong(Long.MIN_VALUE);
  private final Map<Address, Long> notificationMillis = new ConcurrentHashMap<>();

  SuccessionFence(SegmentLeaser leaser, WitnessClient witnessClient, LongSupplier monotonicMillis) {
    this.leaser = leaser;
    this.witnessClient = witnessClient;
    this.monotonicMillis = monotonicMillis;
  }

  boolean isOpen() {
    return monotonicMillis.getAsLong() < expiryMillis.get()
        && leaser.getPredecessorWitnesses().isEmpty();
  }

  void renewLease() {
    long startMillis = monotonicMillis.getAsLong();
    if (leaser.renewLease()) {
      recordConfirmation(startMillis);
    }
  }

  /** Does not block, so it keeps running while {@link #renewLease} waits for ZooKeeper. */
  void contactWitnesses() {
    long generation = leaser.getGeneration();
    if (generation == 0 || leaser.isSuperseded()) {
      return;
    }
    long startMillis = monotonicMillis.getAsLong();
    for (Address witness : leaser.getRecordedWitnesses()) {
      witnessClient
          .confirmHolder(witness, generation)
          .thenAccept(
              confirmed -> {
                if (confirmed) {
                  recordConfirmation(startMillis);
                }
              });
    }
    long lastNotificationMillis = Long.MIN_VALUE;
    for (Address witness : leaser.getPredecessorWitnesses()) {
      witnessClient
          .confirmHolder(witness, generation)
          .thenRun(() -> notificationMillis.putIfAbsent(witness, monotonicMillis.getAsLong()));
      lastNotificationMillis =
          Math.max(lastNotificationMillis, notificationMillis.getOrDefault(witness, startMillis));
    }
    if (lastNotificationMillis <= startMillis - TAKEOVER_MILLIS) {
      leaser.removePredecessors();
    }
  }

  /** Returns the witnesses of earlier holders that have not answered. */
  List<Address> listSilentWitnesses() {
    return leaser.getPredecessorWitnesses().stream()
        .filter(witness -> !notificationMillis.containsKey(witness))
        .toList();
  }

  /** Counts the silent witnesses as told, and returns them. */
  List<Address> skipSilentWitnesses() {
    List<Address> witnesses = listSilentWitnesses();
    witnesses.forEach(
        witness -> notificationMillis.putIfAbsent(witness, monotonicMillis.getAsLong()));
    return witnesses;
  }

  private void recordConfirmation(long requestMillis) {
    expiryMillis.accumulateAndGet(requestMillis + CONFIRMATION_MILLIS, Math::max);
  }
}
