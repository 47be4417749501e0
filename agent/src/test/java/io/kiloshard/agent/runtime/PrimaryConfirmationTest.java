package io.kiloshard.agent.runtime;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.core.replication.Replication;
import org.junit.jupiter.api.Test;

class PrimaryConfirmationTest extends AgentFixture {
  @Test
  void confirmsOnlyTheNodeThatItServes() {
    String method = Replication.CONFIRM_PRIMARY_METHOD;
    String primary = agent.getRuntime().getInfo().primary();

    agent.callControlMethod(method, new Replication.Primary(0, primary));

    assertThatThrownBy(() -> agent.callControlMethod(method, new Replication.Primary(0, "deposed")))
        .hasMessageContaining("instead of deposed");
  }
}
