package io.kiloshard.core.cpu;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** A CPU that no other event loop of the host has claimed. */
record CpuClaim(int cpu, HostLock lock) implements AutoCloseable {
  /** Claims a random one of {@code cpus}. Returns null if all are claimed. */
  static @Nullable CpuClaim claimCpu(BitSet cpus) {
    var candidates = new ArrayList<>(cpus.stream().boxed().toList());
    Collections.shuffle(candidates);
    for (int cpu : candidates) {
      HostLock lock = HostLock.tryAcquire(formatLockName(cpu));
      if (lock != null) {
        return new CpuClaim(cpu, lock);
      }
    }
    return null;
  }

  static boolean isClaimed(int cpu) {
    return HostLock.isHeld(formatLockName(cpu));
  }

  private static String formatLockName(int cpu) {
    return "cpu-" + cpu;
  }

  BitSet toCpus() {
    var cpus = new BitSet();
    cpus.set(cpu);
    return cpus;
  }

  @Override
  public void close() {
    lock.close();
  }
}
