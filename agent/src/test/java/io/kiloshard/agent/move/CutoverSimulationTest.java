package io.kiloshard.agent.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class CutoverSimulationTest {
  private static final int SEED_COUNT = 2000;

  @Test
  void keepsOneOwnerWithEveryAcknowledgedWrite() throws Exception {
    assertThat(runSeeds(CutoverSimulation::new)).as("release count").isGreaterThan(SEED_COUNT);
  }

  @Test
  void detectsACutoverThatCatchesUpBeforeTheDrain() {
    LongFunction<CutoverSimulation> faulty =
        seed ->
            new CutoverSimulation(seed) {
              @Override
              public boolean waitForDrain(long timeoutMillis) {
                return true;
              }
            };
    assertThatThrownBy(() -> runSeeds(faulty))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("rows of a shard that serves");
  }

  private static int runSeeds(LongFunction<CutoverSimulation> factory) throws Exception {
    int releaseCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        releaseCount += factory.apply(seed).run();
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
    return releaseCount;
  }
}
