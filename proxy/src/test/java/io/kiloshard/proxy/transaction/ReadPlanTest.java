package io.kiloshard.proxy.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.shard.TableSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadPlanTest {
  @ParameterizedTest
  @CsvSource({
    "false, false, 1, 1, 5",
    "false, false, 10, 5, 30",
    "false, false, 10, 21, 0",
    "false, false, 200, 1, 0",
    "true, false, 10, 5, 0",
    "false, true, 10, 5, 0"
  })
  void holdsCommitsOnlyForOneReadOfAtMostTwiceItsCutsDuration(
      boolean hasSeveralRounds, boolean writes, int cutMillis, int readMillis, int expectedMillis) {
    ReadPlan plan =
        new ReadPlan(TableSet.ALL, hasSeveralRounds, writes, false, 0, 100, 0)
            .adaptToDurations(
                TimeUnit.MILLISECONDS.toNanos(cutMillis),
                TimeUnit.MILLISECONDS.toNanos(readMillis));

    assertThat(plan.briefHoldMillis()).isEqualTo(expectedMillis);
    assertThat(plan.union(plan).briefHoldMillis()).as("after a rejection").isZero();
  }
}
