package io.kiloshard.agent.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.pacing.BatchLimiter.Permit;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchPacerTest {
  private static final int MIN_LIMIT = 2;
  private static final long MAX_WAIT_MILLIS = 15;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final BatchPacer pacer =
      new BatchPacer(
          channel.eventLoop(), MIN_LIMIT, TimeUnit.MILLISECONDS.toNanos(MAX_WAIT_MILLIS), 0.9);
  private final List<Permit> granted = new ArrayList<>();

  BatchPacerTest() {
    channel.freezeTime();
    recordSamples(1);
  }

  @Test
  void saturatedHostGrantsTheMinimumAtOnceAndTheRestInOrder() {
    List<Permit> permits = requestPermits(5);
    assertThat(granted).isEqualTo(permits.subList(0, MIN_LIMIT));

    permits.get(1).release();
    permits.get(1).release();
    channel.runPendingTasks();

    assertThat(granted).isEqualTo(permits.subList(0, MIN_LIMIT + 1));
  }

  @Test
  void stalledBatchesStopCountingAfterTheirTimeout() {
    List<Permit> permits = requestPermits(10);

    advanceMillis(TimeUnit.NANOSECONDS.toMillis(BatchLimiter.PERMIT_TIMEOUT_NANOS));
    permits.getFirst().release();
    channel.runPendingTasks();

    assertThat(granted).hasSize(2 * MIN_LIMIT);
  }

  @Test
  void noRequestWaitsLongerThanTheMaximum() {
    requestPermits(100);

    advanceMillis(MAX_WAIT_MILLIS - 1);
    assertThat(granted).hasSizeLessThan(10);
    advanceMillis(1);
    assertThat(granted).hasSize(100);
  }

  @Test
  void expeditedPermitIsGrantedOnceAboveTheLimit() {
    List<Permit> permits = requestPermits(5);

    permits.forEach(permit -> permits.getLast().expedite());
    permits.getFirst().expedite();
    channel.runPendingTasks();

    assertThat(granted).containsExactly(permits.get(0), permits.get(1), permits.getLast());
  }

  @Test
  void limitRisesOnlyWhileBatchesWaitBesideIdleCpus() {
    recordSamples(0.1);
    requestPermits(20);
    assertThat(granted).hasSize(MIN_LIMIT);

    for (int sample = 0; sample < 3; sample++) {
      pacer.recordSample(0.4, 0, 1);
      advanceMillis(1);
    }

    assertThat(granted).hasSize(8 * MIN_LIMIT);
  }

  @Test
  void backlogIsNotSplitToUseTheLastIdleCpus() {
    requestPermits(20);

    for (int sample = 0; sample < 4; sample++) {
      pacer.recordSample(0.75, 0, 16);
      advanceMillis(1);
    }

    assertThat(granted).hasSize(MIN_LIMIT);
  }

  @Test
  void saturatedEventLoopMakesTheHostBusy() {
    recordSamples(0.1);
    assertThat(pacer.isHostBusy()).isFalse();

    for (int sample = 0; sample < 5; sample++) {
      pacer.recordSample(0.1, 0.9, 1);
    }

    assertThat(pacer.isHostBusy()).isTrue();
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

  private List<Permit> requestPermits(int count) {
    List<Permit> permits =
        Stream.generate(() -> pacer.getLimiter().requestPermit(granted::add)).limit(count).toList();
    channel.runPendingTasks();
    return permits;
  }

  private void recordSamples(double hostUtilization) {
    for (int sample = 0; sample < 50; sample++) {
      pacer.recordSample(hostUtilization, 0, 1);
    }
  }

  private void advanceMillis(long millis) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis++) {
      channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
      channel.runScheduledPendingTasks();
      channel.runPendingTasks();
    }
  }
}
