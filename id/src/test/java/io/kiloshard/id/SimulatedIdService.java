package io.kiloshard.id;

import io.kiloshard.core.routing.Address;
import io.kiloshard.id.CeilingStore.Ceiling;
import io.kiloshard.id.CeilingStore.Holder;
import io.kiloshard.metadata.Versioned;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One server number's production state machines over simulated clocks and storage. */
final class SimulatedIdService {
  static final long YEAR_MILLIS = 365L * 24 * 3600 * 1000;
  static final List<Address> WITNESS_ADDRESSES =
      List.of(new Address("witness", 1), new Address("witness", 2));

  /** Every version of the replicated ceiling. */
  final List<Versioned<Ceiling>> ceilings = new ArrayList<>(List.of(CeilingStore.ABSENT));

  long elapsedMillis;
  long wallClockErrorMillis;
  long highWaterMark;

  /** The last holder that has stopped cleanly, as the local disk records it. */
  long stoppedToken = -1;

  /** How many versions a read lags behind. */
  int readLag;

  /** Runs before and after each storage operation; it may throw or run other processes. */
  Runnable storageHook = () -> {};

  /** The other two servers. */
  final Map<Address, HolderWitness> witnesses = new HashMap<>();

  private long processCount;

  SimulatedIdService() {
    WITNESS_ADDRESSES.forEach(address -> restartWitness(address).loadGenerations(_ -> 0));
  }

  HolderWitness restartWitness(Address address) {
    witnesses.put(address, new HolderWitness());
    return witnesses.get(address);
  }

  long getTrueMillis() {
    return Ids.EPOCH_MILLIS + YEAR_MILLIS + elapsedMillis;
  }

  ServerProcess startProcess() {
    return startProcess(new Address("host-" + processCount, 1));
  }

  ServerProcess startProcess(Address address) {
    return startProcess(address, new Endpoint("first-boot", address.toString()));
  }

  ServerProcess startProcess(Address address, Endpoint endpoint) {
    var process =
        new ServerProcess(
            new Holder(++processCount, address, Set.copyOf(WITNESS_ADDRESSES), endpoint));
    process.clock.observeWitness(getTrueMillis());
    return process;
  }

  final class ServerProcess {
    final IdClock clock =
        new IdClock(() -> getTrueMillis() + wallClockErrorMillis, () -> elapsedMillis);
    final IdAllocator allocator = new IdAllocator(clock);
    final SuccessionFence fence;
    final Set<Address> unreachableWitnesses = new HashSet<>();
    final SegmentLeaser leaser;

    ServerProcess(Holder holder) {
      leaser = new SegmentLeaser(new Storage(), clock, allocator, holder);
      fence = new SuccessionFence(leaser, this::confirmHolder, () -> elapsedMillis);
    }

    private CompletableFuture<Boolean> confirmHolder(Address witness, long generation) {
      return unreachableWitnesses.contains(witness)
          ? new CompletableFuture<>()
          : CompletableFuture.completedFuture(
              witnesses.get(witness).confirmHolder(new HolderWitness.Claim(0, generation)));
    }

    void renewLease() {
      clock.observeWitness(getTrueMillis());
      clock.slewTowardWallClock();
      fence.renewLease();
    }

    long allocateRowId() {
      return allocator.allocateRange(Ids.Kind.ROW, 1);
    }
  }

  private final class Storage implements CeilingStore {
    @Override
    public Versioned<Ceiling> readCeiling() {
      storageHook.run();
      return ceilings.get(Math.max(0, ceilings.size() - 1 - readLag));
    }

    @Override
    public boolean replaceCeiling(Ceiling ceiling, int expectedVersion) {
      storageHook.run();
      boolean matches = ceilings.getLast().version() == expectedVersion;
      if (matches) {
        ceilings.add(new Versioned<>(ceiling, expectedVersion + 1));
      }
      storageHook.run();
      return matches;
    }

    @Override
    public boolean hasStopped(long token) {
      return token == stoppedToken;
    }

    @Override
    public long readHighWaterMark() {
      return highWaterMark;
    }

    @Override
    public void writeHighWaterMark(long ceilingMillis) {
      highWaterMark = ceilingMillis;
      storageHook.run();
    }
  }
}
