package io.kiloshard.proxy.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageRetryBudgetTest {
  @ParameterizedTest
  @CsvSource({
    "false, 64, 0, 2, 7",
    "true, 2, 0, 5, 7",
    "true, 64, 0, 63, 31",
    "true, 64, 30, 5, 7"
  })
  void recentSharedPageIsRetriedUpToTheCostOfQueryingAllShards(
      boolean isShared,
      int shardCount,
      int ageSeconds,
      int expectedRetryCount,
      int expectedProbeCount) {
    long nowNanos = TimeUnit.SECONDS.toNanos(ageSeconds);
    var rejected = new PageRetryBudget(isShared, shardCount, 0);
    var declined = new PageRetryBudget(isShared, shardCount, 0);

    assertThat(countRetries(rejected::tryConsumeAttempt, nowNanos)).isEqualTo(expectedRetryCount);
    assertThat(countRetries(declined::tryConsumeProbe, nowNanos)).isEqualTo(expectedProbeCount);
  }

  @ParameterizedTest
  @CsvSource({"false, 0, 2", "false, 2, 0", "true, 0, 2", "true, 2, 2"})
  void otherRejectionsOfASharedPageLeaveItsUnorderedAttempts(
      boolean isShared, int otherRejectionCount, int expectedRetryCount) {
    var budget = new PageRetryBudget(isShared, 64, 0);
    for (int index = 0; index < otherRejectionCount; index++) {
      budget.tryConsumeAttempt(0);
    }

    assertThat(
            countRetries(
                nanos -> budget.tryConsumeUnorderedAttempt() && budget.tryConsumeAttempt(nanos), 0))
        .isEqualTo(expectedRetryCount);
  }

  private static int countRetries(LongPredicate retry, long nowNanos) {
    int retryCount = 0;
    while (retryCount < 1_000 && retry.test(nowNanos)) {
      retryCount++;
    }
    return retryCount;
  }
}
