package io.kiloshard.id;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntToLongFunction;

/** The latest generation of each server number that one process knows. Thread-safe. */
final class HolderWitness {
  /** The control method that calls {@link #confirmHolder}. */
  static final String METHOD = "id.confirm_holder";

  record Claim(int serverNumber, long generation) {}

  private final AtomicLongArray generations = new AtomicLongArray(Ids.MAX_SERVER_COUNT);
  private volatile boolean loaded;

  /**
   * Recovers, once, what earlier processes at this address were told. The caller must have written
   * to ZooKeeper, so that its reads are not older than this process.
   */
  void loadGenerations(IntToLongFunction storedGenerations) {
    for (int number = 0; !loaded && number < generations.length(); number++) {
      generations.accumulateAndGet(number, storedGenerations.applyAsLong(number), Math::max);
    }
    loaded = true;
  }

  /** Records {@code claim}, and returns whether it is known to be the latest. */
  boolean confirmHolder(Claim claim) {
    boolean wasLoaded = loaded;
    long latest = generations.accumulateAndGet(claim.serverNumber(), claim.generation(), Math::max);
    return wasLoaded && latest == claim.generation();
  }
}
