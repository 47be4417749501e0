package io.kiloshard.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.simulation.IsolationSimulation.Defect;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CommitSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("simulation.seeds", 3000);

  @Test
  void endsEveryTransactionWithAllPartsAtOneTimestampOrNone() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(new IsolationSimulation(seed, Defect.NONE).runCommitSchedule().violations)
          .as("seed %d", seed)
          .isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(from = "RESOLVE_LEAVES_TRANSACTION_OPEN", to = "LOST_REPLY_COUNTS_AS_REFUSAL")
  void detectsPartialCommitWhenRuleIsBroken(Defect defect) {
    assertViolation(defect, "committed on");
  }

  @ParameterizedTest
  @EnumSource(from = "CEILING_NOT_STORED")
  void detectsWrongTimestampWhenRuleIsBroken(Defect defect) {
    assertViolation(defect, "has the timestamps");
  }

  private static void assertViolation(Defect defect, String expectedText) {
    var violations =
        IntStream.range(0, SEED_COUNT)
            .boxed()
            .flatMap(
                seed ->
                    new IsolationSimulation(seed, defect).runCommitSchedule().violations.stream());
    assertThat(violations.anyMatch(violation -> violation.contains(expectedText))).isTrue();
  }
}
