package io.kiloshard.agent.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** One subscriber caches a listing that eight agents write. */
class BatchThrottleTest {
  private static final int AGENT_COUNT = 8;
  private static final int KEY_COUNT = 100;

  private final SharedPageSimulation simulation =
      new SharedPageSimulation(new Random(1), 1, AGENT_COUNT, AGENT_COUNT, 1 << 24, 3 * KEY_COUNT);

  @Test
  void busyListingGetsFewerBatchesUntilItsWritesBecomeRare() {
    writeListing(/* writeCount= */ 10_000, /* gapMicros= */ 50);
    simulation.batchCount = 0;
    int maxPendingCount = writeListing(/* writeCount= */ 10_000, /* gapMicros= */ 50);

    // Without the throttle, each of these writes of half a second has a batch of its own.
    assertThat(simulation.batchCount).isLessThan(BatchThrottle.MAX_BATCHES_PER_SECOND * 6 / 10);
    assertThat(maxPendingCount).isBetween(1, (int) (BatchThrottle.MAX_INTERVAL_NANOS / 50_000));

    writeListing(/* writeCount= */ 1_000, /* gapMicros= */ 500);
    assertThat(writeListing(/* writeCount= */ 1_000, /* gapMicros= */ 500)).isZero();
    assertThat(simulation.violations).isEmpty();
    assertThat(simulation.refusedReadCount).isZero();
  }

  /** Returns the most writes that waited for a later batch. Pages are checked meanwhile. */
  private int writeListing(int writeCount, long gapMicros) {
    int maxPendingCount = 0;
    for (int index = 0; index < writeCount; index++) {
      if (index % 20 == 0) {
        simulation.startRead(0, PageSimulation.NO_CURSOR, KEY_COUNT);
      }
      simulation.startWrite(3L * simulation.random.nextInt(KEY_COUNT), false, false);
      simulation.runAllEvents();
      maxPendingCount = Math.max(maxPendingCount, simulation.countPendingWrites());
      simulation.channel.advanceTimeBy(gapMicros, TimeUnit.MICROSECONDS);
      simulation.runAllEvents();
    }
    return maxPendingCount;
  }
}
