package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.NO_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lease counts from its batch, so a batch with changes replaces a renewal. */
class LeaseRenewalTest {
  @ParameterizedTest
  @CsvSource({"100000, 40", "200, 50"})
  void tenSecondsTakeFewBatchesAndNoLeaseLapses(int writeGapMillis, int maxBatchCount) {
    var simulation = new SharedPageSimulation(new Random(1), 1, 1, 1 << 20, 30);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.advanceTime(1);
    simulation.batchCount = 0;
    simulation.rejectedPageCount = 0;
    for (int millis = 10; millis <= 10_000; millis += 10) {
      simulation.advanceTime(10);
      if (millis % writeGapMillis == 0) {
        simulation.startWrite(0, false, false);
      }
      simulation.countQueriesOfRead(0, NO_CURSOR);
    }

    assertThat(simulation.batchCount).isBetween(30, maxBatchCount);
    assertThat(
            simulation.rejectedPageCount
                + simulation.refusedReadCount
                + simulation.pendingReadCount)
        .isZero();
    assertThat(simulation.violations).isEmpty();
    assertThat(simulation.countLapses()).isZero();
  }

  @Test
  void lapsesAndDeclinedPagesAreCounted() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 1, 1 << 20, 30);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.delayRepliesFromLastAgent();
    simulation.advanceTime(600);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.advanceTime(1_100);
    simulation.resumeConnections();
    simulation.runAllEvents();

    assertThat(simulation.countFailedAttempts("no_lease")).isOne();
    assertThat(simulation.countLapses()).isPositive();
  }
}
