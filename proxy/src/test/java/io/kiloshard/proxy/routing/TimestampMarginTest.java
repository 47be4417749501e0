package io.kiloshard.proxy.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimestampMarginTest {
  private final TimestampMargin shared = new TimestampMargin(null);
  private final TimestampMargin margin = new TimestampMargin(shared);

  @Test
  void repeatsFewReadsWithASteadyDelayAndStartsOtherStatementsNearIt() {
    int repetitionCount = 0;
    for (int index = 0; index < 1000; index++) {
      repetitionCount += margin.getNanos() < 2_000_000 ? 1 : 0;
      margin.recordBusyRead(2_000_000);
    }

    assertThat(repetitionCount).isLessThan(50);
    assertThat(new TimestampMargin(shared).getNanos()).isBetween(1_900_000L, 3_000_000L);
  }

  @Test
  void risesLittleAfterOneSlowCall() {
    margin.recordBusyRead(100_000_000);

    assertThat(margin.getNanos()).isLessThan(1_000_000);
  }

  @Test
  void vanishesOnlyForAStatementWhoseRowsAreQuiet() {
    for (int index = 0; index < 100; index++) {
      margin.recordQuietRead();
    }

    assertThat(margin.getNanos()).isLessThan(10_000);
    assertThat(new TimestampMargin(shared).getNanos()).isEqualTo(500_000);
  }
}
