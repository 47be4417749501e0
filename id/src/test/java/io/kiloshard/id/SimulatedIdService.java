package io.kiloshard.id;

import io.kiloshard.id.CeilingStore.Ceiling;
import io.kiloshard.metadata.Versioned;
import java.util.ArrayList;
import java.util.List;

/** One server number's production state machines over simulated clocks and storage. */
final class SimulatedIdService {
  static final long YEAR_MILLIS = 365L * 24 * 3600 * 1000;

  /** Every version of the replicated ceiling. */
  final List<Versioned<Ceiling>> ceilings = new ArrayList<>(List.of(CeilingStore.ABSENT));

  long elapsedMillis;
  long wallClockErrorMillis;
  long highWaterMark;

  /** How many versions a read lags behind. */
  int readLag;

  /** Runs before and after each storage operation; it may throw or run other processes. */
  Runnable storageHook = () -> {};

  private long processCount;

  long getTrueMillis() {
    return Ids.EPOCH_MILLIS + YEAR_MILLIS + elapsedMillis;
  }

  ServerProcess startProcess() {
    var process = new ServerProcess(++processCount);
    process.clock.observeWitness(getTrueMillis());
    return process;
  }

  final class ServerProcess {
    final IdClock clock =
        new IdClock(() -> getTrueMillis() + wallClockErrorMillis, () -> elapsedMillis);
    final IdAllocator allocator = new IdAllocator(clock);
    final SuccessionFence fence = new SuccessionFence(() -> elapsedMillis);
    final SegmentLeaser leaser;

    ServerProcess(long holderToken) {
      leaser =
          new SegmentLeaser(new Storage(), clock, allocator, holderToken, "host-" + holderToken);
    }

    void renewLease() {
      clock.observeWitness(getTrueMillis());
      clock.slewTowardWallClock();
      fence.renewLease(leaser);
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
