package io.kiloshard.id;

import static io.kiloshard.id.SimulatedIdService.YEAR_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.id.SimulatedIdService.ServerProcess;
import io.kiloshard.metadata.MetadataException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LeaseSimulationTest {
  private final SimulatedIdService service = new SimulatedIdService();

  @Test
  void issuesDisjointRangesUnderRandomFaults() {
    long rangeCount = 0;
    for (int seed = 0; seed < 2000; seed++) {
      rangeCount += new RandomSchedule(seed).runSteps(300);
    }
    assertThat(rangeCount).isGreaterThan(50_000);
  }

  @Test
  void startsAboveHighWaterMarkWhenReplicatedCeilingIsLost() {
    ServerProcess first = startLeasedProcess();
    long lastPosition = first.allocateRowId();
    service.ceilings.add(CeilingStore.ABSENT);
    service.wallClockErrorMillis = -3_600_000;
    assertThat(startLeasedProcess().allocateRowId()).isGreaterThan(lastPosition);
  }

  @Test
  void stopsIssuingOnceSuperseded() {
    ServerProcess paused = startLeasedProcess();
    ServerProcess replacement = startLeasedProcess();
    paused.renewLease();
    replacement.renewLease();
    assertThat(paused.allocateRowId()).isEqualTo(IdAllocator.EXHAUSTED);
    assertThat(replacement.allocateRowId()).isPositive();
  }

  @Test
  void accumulatesNoDriftOverRestarts() {
    for (int restart = 0; restart < 1000; restart++) {
      service.elapsedMillis += 1000;
      assertThat(getLeadMillis(startLeasedProcess()))
          .isBetween(0L, SegmentLeaser.LEASE_AHEAD_MILLIS);
    }
  }

  @Test
  void boundsForwardStepWhileRunningAndAcrossRestart() {
    ServerProcess process = startLeasedProcess();
    service.wallClockErrorMillis = YEAR_MILLIS;
    service.elapsedMillis += 60_000;
    process.renewLease();
    assertThat(getLeadMillis(process)).isEqualTo(600);
    assertThat(getLeadMillis(startLeasedProcess()))
        .isEqualTo(SegmentLeaser.LEASE_AHEAD_MILLIS + 600);
  }

  @Test
  void followsCorrectedClockThatPeerConfirms() {
    service.wallClockErrorMillis = -3_600_000;
    ServerProcess process = startLeasedProcess();
    service.wallClockErrorMillis = 0;
    process.renewLease();
    assertThat(getLeadMillis(process)).isZero();
  }

  @Test
  void usesReserveDenselyAndThenRefusesWithoutRenewals() {
    ServerProcess process = startLeasedProcess();
    service.elapsedMillis += 3_600_000;
    long idCount = 0;
    while (process.allocateRowId() != IdAllocator.EXHAUSTED) {
      idCount++;
    }
    assertThat(idCount).isEqualTo(IdAllocator.RESERVE_MILLIS * 512);
  }

  private ServerProcess startLeasedProcess() {
    ServerProcess process = service.startProcess();
    process.renewLease();
    return process;
  }

  private long getLeadMillis(ServerProcess process) {
    return Ids.getTimestamp(Ids.encodeId(0, process.allocateRowId())).toEpochMilli()
        - service.getTrueMillis();
  }

  /** Interleaves two processes of one server number, with a fault at any storage operation. */
  private static final class RandomSchedule {
    private static final long[] CLOCK_ERRORS_MILLIS = {0, -200, -3_600_000, YEAR_MILLIS};

    private final SimulatedIdService service = new SimulatedIdService();
    private final List<ServerProcess> processes =
        new ArrayList<>(List.of(service.startProcess(), service.startProcess()));
    private final Set<ServerProcess> renewing = new HashSet<>();
    private final Map<ServerProcess, Long> lastEnds = new HashMap<>();
    private final TreeMap<Long, Long> endsByFirstPosition = new TreeMap<>(Map.of(-1L, 0L));
    private final SplittableRandom random;
    private final int seed;

    RandomSchedule(int seed) {
      this.seed = seed;
      this.random = new SplittableRandom(seed);
    }

    int runSteps(int stepCount) {
      service.storageHook = this::injectFault;
      for (int step = 0; step < stepCount; step++) {
        runStep();
      }
      return endsByFirstPosition.size();
    }

    private void injectFault() {
      while (random.nextInt(3) == 0) {
        runStep();
      }
      if (random.nextInt(10) == 0) {
        throw new MetadataException("connection lost");
      }
    }

    private void runStep() {
      int processIndex = random.nextInt(processes.size());
      switch (random.nextInt(20)) {
        case 0 -> processes.set(processIndex, service.startProcess());
        case 1 -> service.wallClockErrorMillis = CLOCK_ERRORS_MILLIS[random.nextInt(4)];
        case 2 -> service.elapsedMillis += random.nextInt(15_000);
        case 3 -> service.highWaterMark = 0;
        case 4 -> service.readLag = Math.max(0, random.nextInt(-4, 3));
        case 5, 6, 7, 8 -> renewLease(processes.get(processIndex));
        default -> allocateRange(processes.get(processIndex));
      }
    }

    private void renewLease(ServerProcess process) {
      if (renewing.add(process)) {
        try {
          process.renewLease();
        } catch (MetadataException expected) {
          // The process continues with its previous segment.
        }
        renewing.remove(process);
      }
    }

    private void allocateRange(ServerProcess process) {
      Ids.Kind kind = random.nextBoolean() ? Ids.Kind.ROW : Ids.Kind.PLAIN;
      int count = random.nextBoolean() ? 1 : random.nextInt(kind.maxCount) + 1;
      long first = process.allocator.allocateRange(kind, count);
      if (first != IdAllocator.EXHAUSTED) {
        long end = first + (long) count * kind.stride;
        assertThat(first % kind.stride).as("alignment, seed %d", seed).isZero();
        assertThat(first)
            .as("order, seed %d", seed)
            .isGreaterThanOrEqualTo(lastEnds.getOrDefault(process, 0L));
        assertThat(endsByFirstPosition.lowerEntry(end).getValue())
            .as("overlap, seed %d", seed)
            .isLessThanOrEqualTo(first);
        lastEnds.put(process, end);
        endsByFirstPosition.put(first, end);
      }
    }
  }
}
