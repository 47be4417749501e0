package io.kiloshard.agent.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentLateShareTest {
  private final RecentLateShare share = new RecentLateShare();

  @Test
  void detectsAnOverloadAfterALongHealthyPeriodAndItsEnd() {
    recordStatements(5_000_000, 0);
    recordStatements(20_000, 60);
    assertThat(share.isOverloaded()).isTrue();

    recordStatements(20_000, 0);
    assertThat(share.isOverloaded()).isFalse();
  }

  @Test
  void ignoresANoisyMachine() {
    recordStatements(1_000_000, 15);

    assertThat(share.isOverloaded()).isFalse();
  }

  @Test
  void ignoresAShortStall() {
    recordStatements(5000, 100);

    assertThat(share.isOverloaded()).isFalse();
  }

  private void recordStatements(int statementCount, int latePercent) {
    for (int index = 0; index < statementCount; index++) {
      share.recordStatement(index % 100 < latePercent);
    }
  }
}
