package io.kiloshard.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.simulation.IsolationSimulation.Defect;
import io.kiloshard.tests.simulation.IsolationSimulation.ReadKind;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IsolationSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("simulation.seeds", 400);

  @Test
  void showsEveryReadWholeTransactions() {
    Map<ReadKind, Integer> readCounts = new EnumMap<>(ReadKind.class);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      IsolationSimulation simulation = new IsolationSimulation(seed, Defect.NONE).runSchedule();
      assertThat(simulation.violations).as("seed %d", seed).isEmpty();
      simulation.readCounts.forEach((kind, count) -> readCounts.merge(kind, count, Integer::sum));
    }
    System.out.println("Checked reads: " + readCounts);
    for (ReadKind kind : ReadKind.values()) {
      assertThat(readCounts.get(kind)).as("%s reads", kind).isGreaterThan(SEED_COUNT);
    }
  }

  @ParameterizedTest
  @EnumSource(from = "NO_FENCES", to = "INQUIRY_RAISES_NO_CLOCK")
  void detectsWrongReadWhenRuleIsBroken(Defect defect) {
    var violations =
        IntStream.range(0, SEED_COUNT)
            .boxed()
            .flatMap(
                seed -> new IsolationSimulation(seed, defect).runSchedule().violations.stream());
    assertThat(violations.anyMatch(text -> text.contains("saw part") || text.contains("missed")))
        .isTrue();
  }
}
