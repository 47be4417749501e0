package io.kiloshard.agent.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.shard.ShardStatement;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StatementProfileTest {
  private final StatementProfile profile =
      new StatementProfile(ShardStatement.of(ShardStatement.Access.READ, "SELECT"));

  @Test
  void stallsOfTheHostLeaveAFastStatementInBatches() {
    for (int stallIndex = 0; stallIndex < 10; stallIndex++) {
      recordBatchedRuns(500);
      recordTimeouts(6);
      assertThat(profile.isSlow()).isFalse();
    }
  }

  @Test
  void statementThatTurnsSlowLeavesTheBatches() {
    recordBatchedRuns(1_000_000);
    recordTimeouts(13);

    assertThat(profile.isSlow()).isTrue();
  }

  private void recordBatchedRuns(int count) {
    for (int index = 0; index < count; index++) {
      profile.recordBatchedRun();
    }
  }

  private void recordTimeouts(int count) {
    for (int index = 0; index < count; index++) {
      profile.recordBatchTimeout();
      profile.recordIsolatedRun(TimeUnit.SECONDS.toNanos(1));
    }
  }
}
