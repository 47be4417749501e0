package io.kiloshard.agent.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.MoveAttempt;
import java.sql.Connection;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ImportConfirmationTest extends AgentFixture {
  private static final String READ_MARK = "SELECT last_value FROM kiloshard.commit_marks";

  /** A disk without that mark is refused as stale. */
  @Test
  void targetCommitsAMarkBeforeItConfirmsItsBatches() throws Exception {
    // A new epoch has no client's commit that would cause a mark.
    long epoch = agent.getRuntime().getEpoch();
    agent.getRuntime().restart("a test");
    agent.waitForEpochAfter(epoch);
    var attempt = new MoveAttempt(UUID.randomUUID(), 1, 0, BucketSet.EMPTY);
    try (Connection connection = agent.getRuntime().openConnection()) {
      Queries.execute(connection, "INSERT INTO kiloshard.imports VALUES (?, 3)", attempt.id());
      long previousMark = Queries.queryValue(connection, Long.class, READ_MARK);

      agent
          .getContext()
          .getControlClient()
          .call(
              agent.getContext().getAgentAddress(0),
              MovePeers.CHECK_IMPORT,
              new MovePeers.CheckImport(attempt, 3),
              Boolean.class);

      assertThat(Queries.queryValue(connection, Long.class, READ_MARK)).isGreaterThan(previousMark);
    }
  }
}
