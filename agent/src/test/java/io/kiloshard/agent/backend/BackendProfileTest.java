package io.kiloshard.agent.backend;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.ShardStatement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BackendProfileTest {
  @Test
  void survivesAControlMessage() {
    var profile =
        new BackendProfile(
            "shop",
            Map.of("TimeZone", "UTC"),
            List.of(ShardStatement.of(ShardStatement.Access.READ, "SELECT $1", new int[] {20})));

    assertThat(Json.decode(Json.encode(profile), BackendProfile.class)).isEqualTo(profile);
  }
}
