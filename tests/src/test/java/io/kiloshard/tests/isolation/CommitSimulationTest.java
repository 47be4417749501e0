package io.kiloshard.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.isolation.IsolationSimulation.Defect;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CommitSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("simulation.seeds", 3000);

  @Test
  void endsEveryTransactionWithAllPartsOrNone() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(new IsolationSimulation(seed, Defect.NONE).runCommitSchedule().violations)
          .as("seed %d", seed)
          .isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(from = "RESOLVE_LEAVES_TRANSACTION_OPEN")
  void detectsPartialCommitWhenRuleIsBroken(Defect defect) {
    var violations =
        IntStream.range(0, SEED_COUNT)
            .boxed()
            .flatMap(
                seed ->
                    new IsolationSimulation(seed, defect).runCommitSchedule().violations.stream());
    assertThat(violations.anyMatch(violation -> violation.contains("committed on"))).isTrue();
  }
}
