package io.kiloshard.core.cpu;

import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * A CPU that no other event loop of the host has claimed. The lock is the abstract name of a socket
 * that is never read, so it needs no file and ends with the process.
 */
record CpuClaim(int cpu, Socket lock) implements AutoCloseable {
  /** Claims a random one of {@code cpus}. Returns null if all are claimed. */
  static @Nullable CpuClaim claimCpu(BitSet cpus) {
    var candidates = new ArrayList<>(cpus.stream().boxed().toList());
    Collections.shuffle(candidates);
    for (int cpu : candidates) {
      var claim = new CpuClaim(cpu, Socket.newSocketDomainDgram());
      try {
        claim.lock.bind(createAddress(cpu));
        return claim;
      } catch (IOException alreadyClaimed) {
        claim.close();
      }
    }
    return null;
  }

  /** Connecting, unlike binding, cannot make a concurrent claim fail. */
  static boolean isClaimed(int cpu) {
    try (var probe = new CpuClaim(cpu, Socket.newSocketDomainDgram())) {
      return probe.lock.connect(createAddress(cpu));
    } catch (IOException unbound) {
      return false;
    }
  }

  private static DomainSocketAddress createAddress(int cpu) {
    return new DomainSocketAddress("\0kiloshard-cpu-" + cpu);
  }

  BitSet toCpus() {
    var cpus = new BitSet();
    cpus.set(cpu);
    return cpus;
  }

  @Override
  public void close() {
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
