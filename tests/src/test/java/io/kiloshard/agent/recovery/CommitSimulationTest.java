package io.kiloshard.agent.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.recovery.CommitSimulation.Defect;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CommitSimulationTest {
  private static final int SEED_COUNT = 3000;

  @Test
  void endsEveryTransactionWithAllPartsOrNone() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(new CommitSimulation(seed, Defect.NONE).findViolations())
          .as("seed %d", seed)
          .isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void detectsPartialCommitWhenRuleIsBroken(Defect defect) {
    var violations =
        IntStream.range(0, SEED_COUNT)
            .boxed()
            .flatMap(seed -> new CommitSimulation(seed, defect).findViolations().stream());
    assertThat(violations.anyMatch(violation -> violation.contains("committed on"))).isTrue();
  }
}
