package io.kiloshard.id;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.id.SimulatedIdService.ServerProcess;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Runs naive generators and ours at 200,000 IDs per simulated second through the same faults. */
class NaiveIdServiceTest {
  private static final int IDS_PER_MILLI = 200;
  private static final int STORE_LATENCY_MILLIS = 20;
  private static final Outcome CORRECT = new Outcome(0, 0);

  private record Outcome(int duplicateCount, int stalledCallCount) {}

  private interface Generator {
    /** Returns an ID, or {@link IdAllocator#EXHAUSTED} if the caller has to wait. */
    long generateId();

    default void runBackgroundTask() {}

    default void restartProcess() {}
  }

  @Test
  void backwardClockStepReissuesIdsOnlyInTimestampGenerator() {
    BiConsumer<SimulatedIdService, Generator> fault =
        (service, _) -> service.wallClockErrorMillis = -200;
    assertThat(runLoad(TimestampGenerator::new, fault).duplicateCount()).isEqualTo(40_000);
    assertThat(runLoad(LeasedGenerator::new, fault)).isEqualTo(CORRECT);
  }

  @Test
  void failoverReissuesIdsOnlyWhenCheckpointTrailsIssuedIds() {
    BiConsumer<SimulatedIdService, Generator> fault = (_, generator) -> generator.restartProcess();
    assertThat(runLoad(_ -> new CheckpointGenerator(), fault).duplicateCount()).isEqualTo(46_000);
    assertThat(runLoad(LeasedGenerator::new, fault)).isEqualTo(CORRECT);
  }

  @Test
  void refillStallsAllCallersOnlyWithoutPrefetch() {
    assertThat(runLoad(BlockingRefillGenerator::new, (_, _) -> {}).stalledCallCount())
        .isEqualTo(12_000);
    assertThat(runLoad(LeasedGenerator::new, (_, _) -> {})).isEqualTo(CORRECT);
  }

  /** Runs for 2 s, with the fault at 1.25 s and a background store write every 500 ms. */
  private static Outcome runLoad(
      Function<SimulatedIdService, Generator> factory,
      BiConsumer<SimulatedIdService, Generator> fault) {
    var service = new SimulatedIdService();
    Generator generator = factory.apply(service);
    Set<Long> issuedIds = new HashSet<>();
    int duplicateCount = 0;
    int stalledCallCount = 0;
    for (; service.elapsedMillis < 2000; service.elapsedMillis++) {
      if (service.elapsedMillis == 1250) {
        fault.accept(service, generator);
      }
      if (service.elapsedMillis % 500 == STORE_LATENCY_MILLIS) {
        generator.runBackgroundTask();
      }
      for (int call = 0; call < IDS_PER_MILLI; call++) {
        long id = generator.generateId();
        if (id == IdAllocator.EXHAUSTED) {
          stalledCallCount++;
        } else if (!issuedIds.add(id)) {
          duplicateCount++;
        }
      }
    }
    return new Outcome(duplicateCount, stalledCallCount);
  }

  private static final class TimestampGenerator implements Generator {
    private final SimulatedIdService service;
    private long lastMillis;
    private int sequence;

    TimestampGenerator(SimulatedIdService service) {
      this.service = service;
    }

    @Override
    public long generateId() {
      long nowMillis = service.getTrueMillis() + service.wallClockErrorMillis;
      sequence = nowMillis == lastMillis ? sequence + 1 : 0;
      lastMillis = nowMillis;
      return nowMillis << 12 | sequence;
    }
  }

  private static final class CheckpointGenerator implements Generator {
    private long nextId;
    private long checkpoint;

    @Override
    public long generateId() {
      return nextId++;
    }

    @Override
    public void runBackgroundTask() {
      checkpoint = nextId;
    }

    @Override
    public void restartProcess() {
      nextId = checkpoint;
    }
  }

  private static final class BlockingRefillGenerator implements Generator {
    private final SimulatedIdService service;
    private long lastId;
    private long refillEndMillis;

    BlockingRefillGenerator(SimulatedIdService service) {
      this.service = service;
    }

    @Override
    public long generateId() {
      if (service.elapsedMillis <= refillEndMillis && lastId > 0 && lastId % 100_000 == 0) {
        return IdAllocator.EXHAUSTED;
      }
      refillEndMillis = service.elapsedMillis + STORE_LATENCY_MILLIS;
      return ++lastId;
    }
  }

  private static final class LeasedGenerator implements Generator {
    private final SimulatedIdService service;
    private ServerProcess process;

    LeasedGenerator(SimulatedIdService service) {
      this.service = service;
      restartProcess();
    }

    @Override
    public long generateId() {
      return process.allocateRowId();
    }

    @Override
    public void runBackgroundTask() {
      process.renewLease();
    }

    @Override
    public void restartProcess() {
      process = service.startProcess();
      process.renewLease();
    }
  }
}
