package io.kiloshard.agent.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchPacerTest {
  private static final long MAX_INTERVAL_NANOS = 4_000_000;

  private final BatchPacer pacer = new BatchPacer(MAX_INTERVAL_NANOS, 0.7, 1);
  private int statementsPerSample = 10;
  private int statementCount;
  private List<Runnable> senders = List.of();

  @Test
  void intervalFollowsCpuUtilization() {
    assertThat(recordSamples(0.5, 1000)).isZero();
    assertThat(recordSamples(0.9, 1000)).isEqualTo(MAX_INTERVAL_NANOS);
    assertThat(recordSamples(0.3, 1000)).isZero();
  }

  @Test
  void smallPoolIsNotDelayedOnABusyHost() {
    assertThat(recordSamples(1, 64)).isZero();
  }

  @Test
  void manySendersArePacedWithFewStatementsInProgress() {
    senders = Stream.generate(pacer::createSenderCounter).limit(300).toList();

    assertThat(recordSamples(0.6, 10)).isZero();
    assertThat(pacer.needsCoalescing()).isFalse();
    assertThat(recordSamples(0.8, 10)).isCloseTo(500_000, withinPercentage(2));
    assertThat(recordSamples(1, 10)).isEqualTo(1_000_000);
    assertThat(pacer.needsCoalescing()).isTrue();

    senders = Collections.nCopies(300, senders.getFirst());
    assertThat(recordSamples(1, 10)).isZero();
    assertThat(pacer.needsCoalescing()).isFalse();
  }

  @Test
  void multiRoundRequestWaitsForAPartOfTheInterval() {
    recordSamples(1, 1000);

    assertThat(pacer.findDeadlineNanos(0, 0)).isBetween(1L, MAX_INTERVAL_NANOS / 2);
    assertThat(pacer.findDeadlineNanos(0, MAX_INTERVAL_NANOS - 1)).isEqualTo(MAX_INTERVAL_NANOS);
  }

  @Test
  void hostTimeCountsOnlyTheAllowedCpus() {
    String statistics =
        """
        cpu  900 0 0 900 0 0 0 0 0 0
        cpu0 500 0 0 500 0 0 0 0 0 0
        cpu1 10 1 2 70 7 3 4 3 0 0
        cpu32 30 0 0 70 0 0 0 0 0 0
        """;
    var allowedCpus = BitSet.valueOf(new long[] {1L << 32 | 1L << 1});

    assertThat(CpuSampler.parseHostTime(statistics, allowedCpus))
        .isEqualTo(new CpuSampler.CpuTime(53, 200));
  }

  @Test
  void busyShardWaitsOnlyUntilABatchIsFull() {
    statementsPerSample = 2000;

    assertThat(recordSamples(1, 1000)).isCloseTo(1_000_000, withinPercentage(1));
  }

  @Test
  void shardsThatSentTogetherSpreadOverTheInterval() {
    recordSamples(1, 1000);

    long[] slots =
        IntStream.range(0, 32)
            .mapToLong(index -> pacer.findNextSlotNanos(2 * index, 0))
            .sorted()
            .toArray();

    for (int index = 1; index < slots.length; index++) {
      assertThat(slots[index] - slots[index - 1])
          .isBetween(MAX_INTERVAL_NANOS / 100, MAX_INTERVAL_NANOS / 10);
    }
  }

  private long recordSamples(double utilization, int pendingCount) {
    for (int index = 0; index < 20; index++) {
      senders.forEach(Runnable::run);
      statementCount += statementsPerSample;
      pacer.recordSample(utilization, new BatchPacer.Demand(pendingCount, statementCount), 0);
    }
    return pacer.getIntervalNanos();
  }
}
