package io.kiloshard.agent.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class DrainProgressTest {
  private final List<Integer> limitMillis = new ArrayList<>();

  @Test
  void longTransactionGetsTheTimeoutAndAdvancesTheLimit() {
    assertThat(findExpiryMillis(_ -> 3)).isEqualTo(4000);
    assertThat(limitMillis).containsExactly(500, 1500, 3500);
  }

  @Test
  void shrinkingBacklogKeepsTheLimitAndExtendsTheTimeout() {
    assertThat(findExpiryMillis(millis -> 1000 - millis / 100)).isEqualTo(7000);
    assertThat(limitMillis).isEmpty();
  }

  @Test
  void fluctuatingBacklogAdvancesTheLimit() {
    assertThat(findExpiryMillis(millis -> 100 + millis / 100 % 2)).isEqualTo(4000);
    assertThat(limitMillis).containsExactly(1000, 2000);
  }

  private int findExpiryMillis(IntUnaryOperator countByMillis) {
    var progress = new DrainProgress(0, Drain.TIMEOUT);
    for (int millis = 0; ; millis += 100) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(millis);
      progress.recordCount(nowNanos, countByMillis.applyAsInt(millis));
      if (progress.isExpired(nowNanos)) {
        return millis;
      }
      if (progress.advancesLimit(nowNanos)) {
        limitMillis.add(millis);
      }
    }
  }
}
