package io.kiloshard.agent.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DiskBoundPageTest {
  @Property(tries = 300, seed = "1")
  void pagesReflectEveryAcknowledgedWriteWhileReadAheadChanges(
      @ForAll long seed, @ForAll boolean isShared) {
    var random = new Random(seed);
    int shardCount = 2 + random.nextInt(15);
    int rowCount = random.nextInt(1 << random.nextInt(11));
    PageSimulation simulation =
        isShared
            ? new SharedPageSimulation(random, 2, shardCount, 1 << 20, rowCount)
            : new PageSimulation(random, shardCount, 1 << 20, rowCount);
    int keyCount = 2 << random.nextInt(9);
    for (int step = 0; step < 2_000; step++) {
      simulation.channel.advanceTimeBy(1, TimeUnit.MICROSECONDS);
      simulation.isDiskBound = random.nextInt(10) > 0;
      simulation.runRandomStep(keyCount);
    }
    simulation.runAllEvents();
    assertThat(simulation.violations).isEmpty();
  }
}
